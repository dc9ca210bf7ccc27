package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.server.MemoryPlan;
import io.lockstep.simulation.SimulatedProcess;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scattered updates change the blocks of a view that exceeds its node's memory faster than background threads store them. */
class UrgentCheckpointSimulationTest extends ScriptedSimulationBase {
    private static final long MEMORY_BYTES = 96 << 20;
    private static final int ROW_BYTES = 160;
    private static final int ROWS_PER_INSERT = 1000;
    private static final int ROWS_PER_UPDATE = 50;
    private static final int UPDATE_COUNT = 200;
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);
    private static final Duration BACKGROUND_DELAY = Duration.ofSeconds(1);

    @Test
    void viewDoesNotWaitForCheckpointsWhileBackgroundWorkIsDelayed() {
        createCluster(1, new ClusterSettings(1, 1, 1, 0, 1, 1, 300), _ -> List.of(Role.values()));
        cluster.setMemoryBytes(MEMORY_BYTES);
        cluster.useSoleSeed();
        cluster.startNodesAndWait();
        ScriptedSession session = openSession(0);
        long cacheBytes = new MemoryPlan.Shares(MEMORY_BYTES, List.of(Role.values())).viewCacheBytes();
        int rowCount = createView(session, 2 * cacheBytes);
        SimulatedProcess process = simulation.node(0).process();
        for (int lane = 0; lane < process.loopCount(); lane++) {
            process.loop(lane).setBackgroundDelay(BACKGROUND_DELAY);
        }

        Gauge usedBytes =
                process.metrics().get("lockstep.view.memory.used.bytes").gauge();
        double maxUsedBytes = 0;
        long maxLatencyNanos = 0;
        for (int version = 1; version <= UPDATE_COUNT; version++) {
            maxLatencyNanos = Math.max(maxLatencyNanos, measureUpdateAndReadNanos(session, rowCount, version));
            maxUsedBytes = Math.max(maxUsedBytes, usedBytes.value());
            simulation.runFor(UPDATE_INTERVAL);
        }

        assertThat(Duration.ofNanos(maxLatencyNanos))
                .as("longest time until the view shows an update")
                .isLessThan(BACKGROUND_DELAY.dividedBy(2));
        // Checkpoints that became urgent only at 95% would leave no margin for a larger view.
        assertThat(maxUsedBytes / cacheBytes)
                .as("largest share of the view memory in use")
                .isLessThan(0.94);
    }

    /** Returns the number of rows. They are incompressible, so that a checkpoint needs several slices. */
    private static int createView(ScriptedSession session, long byteCount) {
        session.execute("CREATE TABLE pages (id int PRIMARY KEY, version int, body text)");
        int rowCount = 0;
        for (; (long) rowCount * ROW_BYTES < byteCount; rowCount += ROWS_PER_INSERT) {
            session.execute("""
                    INSERT INTO pages
                    SELECT i, 0, md5(i || 'a') || md5(i || 'b') || md5(i || 'c') || md5(i || 'd')
                    FROM generate_series(%d, %d) i""".formatted(rowCount, rowCount + ROWS_PER_INSERT - 1));
        }
        session.execute("""
                BEGIN;
                CREATE MATERIALIZED VIEW page_view AS SELECT id, version, body FROM pages;
                CREATE INDEX page_view_by_id ON page_view (id);
                COMMIT""");
        return rowCount;
    }

    private long measureUpdateAndReadNanos(ScriptedSession session, int rowCount, int version) {
        List<String> ids = simulation
                .random()
                .ints(ROWS_PER_UPDATE, 0, rowCount)
                .mapToObj(Integer::toString)
                .toList();
        long startNanos = simulation.nowNanos();
        session.execute("UPDATE pages SET version = %d WHERE id IN (%s)".formatted(version, String.join(", ", ids)));
        assertThat(session.queryInt("SELECT version FROM page_view WHERE id = " + ids.getFirst()))
                .isEqualTo(version);
        return simulation.nowNanos() - startNanos;
    }
}
