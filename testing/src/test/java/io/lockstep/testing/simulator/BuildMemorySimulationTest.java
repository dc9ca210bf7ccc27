package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.server.MemoryPlan;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node builds a view of several times its view memory, beside a readable view that takes a part of that memory. */
class BuildMemorySimulationTest extends ScriptedSimulationBase {
    private static final long MEMORY_BYTES = 96 << 20;
    private static final int ROW_BYTES = 500;
    private static final int ROWS_PER_STATEMENT = 200;

    @Test
    void buildEvictsItsOwnBlocksInsteadOfThoseOfAReadableView() {
        createCluster(1, new ClusterSettings(1, 1, 1, 0, 1, 1, 300), _ -> List.of(Role.values()));
        cluster.setMemoryBytes(MEMORY_BYTES);
        cluster.useSoleSeed();
        cluster.startNodesAndWait();
        ScriptedSession session = openSession(0);
        long cacheBytes = new MemoryPlan.Shares(MEMORY_BYTES, List.of(Role.values())).viewCacheBytes();
        int pageCount = createTable(session, "pages", cacheBytes / 4);
        int archiveCount = createTable(session, "archive", 2 * cacheBytes);
        session.execute("CREATE MATERIALIZED VIEW page_view AS SELECT id, body FROM pages");

        session.execute("CREATE MATERIALIZED VIEW archive_view AS SELECT id, body FROM archive");

        assertThat(countDiskReadsOfScan(session, "page_view", pageCount)).isZero();
        assertThat(countDiskReadsOfScan(session, "archive_view", archiveCount)).isPositive();
    }

    /** Returns the number of rows. */
    private static int createTable(ScriptedSession session, String name, long byteCount) {
        session.execute("CREATE TABLE %s (id int PRIMARY KEY, body text)".formatted(name));
        int rowCount = 0;
        for (; (long) rowCount * ROW_BYTES < byteCount; rowCount += ROWS_PER_STATEMENT) {
            session.execute("INSERT INTO %s SELECT i, lpad(i::text, %d, 'x') FROM generate_series(%d, %d) i"
                    .formatted(name, ROW_BYTES, rowCount + 1, rowCount + ROWS_PER_STATEMENT));
        }
        return rowCount;
    }

    private double countDiskReadsOfScan(ScriptedSession session, String viewName, int expectedRowCount) {
        MeterRegistry metrics = simulation.node(0).process().metrics();
        double initialCount = metrics.get("lockstep.view.disk.reads").counter().count();
        assertThat(session.queryInt("SELECT count(body) FROM " + viewName)).isEqualTo(expectedRowCount);
        return metrics.get("lockstep.view.disk.reads").counter().count() - initialCount;
    }
}
