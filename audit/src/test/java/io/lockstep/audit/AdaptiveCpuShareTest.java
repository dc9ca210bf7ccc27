package io.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.EventLoop;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdaptiveCpuShareTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.node(0).start().loop(0);
    private Duration shardLoopDelay = Duration.ZERO;
    private final AdaptiveCpuShare cpuShare =
            new AdaptiveCpuShare(loop, task -> loop.schedule(shardLoopDelay.toNanos(), task));

    @Test
    void yieldsWhileShardLoopIsSlowAndThenRecovers() {
        assertThat(pollShareForOneSecond()).isEqualTo(1);

        shardLoopDelay = Duration.ofMillis(30);
        assertThat(pollShareForOneSecond()).isPositive().isLessThan(0.1);

        shardLoopDelay = Duration.ZERO;
        assertThat(pollShareForOneSecond()).isEqualTo(1);
    }

    private double pollShareForOneSecond() {
        List<Double> shares = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            loop.execute(() -> shares.add(cpuShare.getShare()));
            simulation.runFor(Duration.ofMillis(5));
        }
        return shares.getLast();
    }
}
