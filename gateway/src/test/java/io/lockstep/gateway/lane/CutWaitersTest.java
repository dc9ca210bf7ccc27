package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CutWaitersTest {
    private final Simulation simulation = new Simulation(1);
    private final MutableClusterView cluster = new MutableClusterView(createMetadata(1), createCut(0, 0, 0));
    private final CutWaiters waiters =
            new CutWaiters(cluster, simulation.node(0).start().loop(0));
    private final List<Long> testedCuts = new ArrayList<>();

    @Test
    void waiterOfStalledShardIsNotTestedAtOtherCuts() {
        LoopFuture<Void> wait = awaitPosition(1, 5);
        publishCut(createCut(1, 9, 0));
        publishCut(createCut(2, 10, 4));
        assertThat(wait.isDone()).isFalse();
        publishCut(createCut(3, 10, 5));

        assertThat(wait.hasSucceeded()).isTrue();
        assertThat(testedCuts).containsExactly(0L, 3L);
    }

    @Test
    void oneCutReleasesAllThatItCovers() {
        List<LoopFuture<Void>> waits = LongStream.range(0, 1000)
                .mapToObj(index -> awaitPosition(0, 1000 - index))
                .toList();
        publishCut(createCut(1, 900, 0));

        assertThat(waits.subList(0, 100)).noneMatch(LoopFuture::isDone);
        assertThat(waits.subList(100, 1000)).allMatch(LoopFuture::hasSucceeded);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(waits.getFirst().failure()).hasMessage("lockstep.wait_timeout expired: at cut 1");
    }

    @Test
    void cancelledWaitersDoNotCountAgainstTheLimit() {
        for (int count = 0; count < 20_000; count++) {
            awaitPosition(0, 1).cancel();
        }
        LoopFuture<Void> wait = awaitPosition(0, 1);
        publishCut(createCut(1, 1, 0));

        assertThat(wait.hasSucceeded()).isTrue();
    }

    @Test
    void metadataWithoutCutReleasesItsWaiters() {
        LoopFuture<Void> wait = waiters.awaitCondition(
                cut -> cluster.metadata().version() > 1 ? null : CutWaiters.Threshold.ofCut(cut.number() + 1),
                SECONDS.toNanos(1),
                _ -> "");
        cluster.publishMetadata(createMetadata(2));
        simulation.runFor(Duration.ofMillis(1));

        assertThat(wait.hasSucceeded()).isTrue();
    }

    private LoopFuture<Void> awaitPosition(int shardId, long logIndex) {
        return waiters.awaitCondition(
                cut -> {
                    testedCuts.add(cut.number());
                    return cut.covers(shardId, logIndex) ? null : new CutWaiters.Threshold(shardId, logIndex);
                },
                SECONDS.toNanos(1),
                cut -> "at cut " + cut.number());
    }

    private void publishCut(Cut cut) {
        cluster.publishCut(cut);
        simulation.runFor(Duration.ofMillis(5));
    }

    private static Cut createCut(long number, long... logIndexes) {
        Cut cut = Cut.createEmpty(number, 0, 0, logIndexes.length);
        System.arraycopy(logIndexes, 0, cut.indexes(), 0, logIndexes.length);
        return cut;
    }

    private static ClusterMetadata createMetadata(long version) {
        var controller =
                new GroupPlacement(GroupPlacement.CONTROLLER_GROUP_ID, List.of(), List.of(), List.of(), 0, -1, 0);
        return new ClusterMetadata(
                1,
                version,
                ClusterSettings.DEFAULT,
                Catalog.EMPTY,
                Map.of(),
                controller,
                List.of(),
                Map.of(),
                createCut(0, 0, 0));
    }
}
