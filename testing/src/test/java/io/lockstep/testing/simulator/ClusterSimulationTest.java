package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SeedRunner;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** Runs the production {@code Node} class under seeded faults. docs/testing.md shows how to run many seeds. */
class ClusterSimulationTest {
    private static final int REPLAYED_SEED_INTERVAL = 20;

    @Test
    void promisesHoldUnderFaults() {
        Queue<ClusterScenario.Result> results = new ConcurrentLinkedQueue<>();
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(40, seed -> results.add(runSeed(seed)));
        }
        long writeCount = results.stream()
                .mapToLong(ClusterScenario.Result::acknowledgedWriteCount)
                .sum();
        long readCount = results.stream()
                .mapToLong(ClusterScenario.Result::checkedReadCount)
                .sum();
        long auditCount =
                results.stream().mapToLong(ClusterScenario.Result::auditCount).sum();
        System.out.printf(
                "Cluster simulation: %d seeds, %d acknowledged writes, %d checked reads, %d audits%n",
                results.size(), writeCount, readCount, auditCount);
        assertThat(auditCount).isGreaterThan(results.size());
        assertThat(writeCount).isGreaterThan(results.size());
        assertThat(readCount).isGreaterThan(results.size());
    }

    private static ClusterScenario.Result runSeed(long seed) {
        ClusterScenario.Result result = new ClusterScenario(seed).run();
        if (seed % REPLAYED_SEED_INTERVAL == 0) {
            checkState(result.equals(new ClusterScenario(seed).run()), "determinism: a second run of the seed differs");
        }
        return result;
    }
}
