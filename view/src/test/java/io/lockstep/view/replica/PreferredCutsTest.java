package io.lockstep.view.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.simulation.Simulation;
import io.lockstep.view.SimulatedViews;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster makes one cut per millisecond, so a difference of cuts is a time. */
class PreferredCutsTest {
    private final Simulation simulation = new Simulation(1);
    private final MutableClusterView cluster =
            new MutableClusterView(SimulatedViews.createMetadata(), SimulatedViews.createCut(0));
    private final PreferredCuts cuts =
            new PreferredCuts(simulation.node(0).start().loop(0), cluster, this::recordCuts);
    private long commonLag;
    private long stableLag;

    @ParameterizedTest
    @CsvSource({"1, 40", "25, 40", "60, 90", "300, 350"})
    void stableCutTrailsTheLatestByMoreWhenTheNodeLags(long lag, long expectedStableLag) {
        runWithLags(lag);

        assertThat(commonLag).isEqualTo(lag);
        assertThat(stableLag).isBetween(expectedStableLag - 1, expectedStableLag + 1);
    }

    @ParameterizedTest
    @CsvSource({"1, 45, 45", "1, 55, 1", "300, 345, 345", "300, 355, 300"})
    void replicaHoldsBackTheOthersOnlyWithinTheTolerance(long fastLag, long slowLag, long expectedCommonLag) {
        runWithLags(fastLag, slowLag);

        assertThat(commonLag).isEqualTo(expectedCommonLag);
    }

    @Test
    void bothReachTheLastCutOfAnIdleClusterBesideAStalledReplica() {
        runWithLags(0, 10);

        simulation.runFor(Duration.ofMillis(91));

        assertThat(commonLag).isZero();
        assertThat(stableLag).isZero();
    }

    private void runWithLags(long... lags) {
        for (long number = 1; number <= 1000; number++) {
            simulation.runFor(Duration.ofMillis(1));
            cluster.publishCut(
                    new Cut(number, 0, NANOSECONDS.toMicros(simulation.nowNanos()), new long[1], new long[1]));
            long latest = number;
            cuts.setPublishedCuts(
                    LongStream.of(lags).map(lag -> Math.max(0, latest - lag)).toArray());
        }
    }

    private void recordCuts(long commonCut, long stableCut) {
        commonLag = cluster.latestCut().number() - commonCut;
        stableLag = cluster.latestCut().number() - stableCut;
    }
}
