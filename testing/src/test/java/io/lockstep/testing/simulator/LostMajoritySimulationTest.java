package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows the operator's procedure for a majority that is permanently lost, with a survivor that lacks writes. */
class LostMajoritySimulationTest {
    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2);
    private static final Duration LOAD_DURATION = Duration.ofSeconds(3);

    @Test
    void survivorsServeExactViewsAfterAcceptingDataLoss() {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(16, LostMajoritySimulationTest::runSeed);
        }
    }

    private static void runSeed(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(new Simulation(seed));
        ShopWorkload workload = new ShopWorkload(cluster);
        cluster.startNodesAndWait();
        workload.createSchema();
        IntStream.range(0, 4).forEach(_ -> new SessionClient(workload, 0.8));
        cluster.simulation().runFor(LOAD_DURATION);
        List<String> replicatedWrites = cluster.executeWithRetries("SELECT write_id FROM write_log");
        cluster.simulation().runFor(Duration.ofMillis(100));
        cluster.simulation().network().partition(List.of(0), cluster.nodeIds());
        cluster.simulation().runFor(LOAD_DURATION.multipliedBy(workload.faults.getTimeScale()));
        workload.stopped = true;
        cluster.simulation().network().heal();

        cluster.stopAndLoseNodes(LOST_NODE_IDS);
        assertClusterServes(cluster, replicatedWrites);
        cluster.stopAndLoseNodes(List.of());
        assertClusterServes(cluster, replicatedWrites);
        LOST_NODE_IDS.forEach(cluster::addEmptyNode);
        assertClusterServes(cluster, replicatedWrites);
    }

    private static void assertClusterServes(SimulatedCluster cluster, List<String> replicatedWrites) {
        cluster.startNodesAndWait();
        cluster.executeWithRetries(
                "INSERT INTO products VALUES (" + cluster.simulation().nowNanos() + ", 1, 1) ON CONFLICT DO NOTHING");
        assertThat(cluster.executeWithRetries("SELECT write_id FROM write_log")).containsAll(replicatedWrites);
        for (ShopRelation view : ShopRelation.VIEWS) {
            assertThat(cluster.executeWithRetries("SELECT * FROM " + view.name()))
                    .containsExactlyInAnyOrderElementsOf(cluster.executeWithRetries(view.query()));
        }
    }
}
