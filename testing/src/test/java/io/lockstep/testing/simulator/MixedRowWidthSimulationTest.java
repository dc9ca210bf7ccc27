package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans reserve memory again whenever they meet a row that is wider than all before it. */
class MixedRowWidthSimulationTest {
    private static final int KEY_COUNT = 4;
    private static final int ROW_COUNT = 32;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyKindOfScanReturnsEveryRow(long seed) {
        try (var _ = SimulationLogFilter.install()) {
            Simulation simulation = new Simulation(seed);
            SimulatedCluster cluster = new SimulatedCluster(simulation, 3, new ClusterSettings(3, 3, 1, 0, 1, 2, 300));
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE documents (k int, id int, body text, PRIMARY KEY (k, id))");
            List<String> expected = new ArrayList<>();
            for (int id = 0; id < ROW_COUNT; id++) {
                int length = 1 << simulation.random().nextInt(14, 22);
                cluster.executeSql(
                        0,
                        "INSERT INTO documents VALUES (%d, %d, repeat('x', %d))".formatted(id % KEY_COUNT, id, length));
                expected.add(id + ":" + length);
            }
            String query = "SELECT id || ':' || length(body) AS summary FROM documents";
            cluster.executeSql(0, "CREATE MATERIALIZED VIEW summaries AS " + query);

            for (String sql : List.of(
                    query,
                    query + " WHERE k IN (0, 1, 2, 3)",
                    query + " ORDER BY k DESC, id DESC LIMIT " + ROW_COUNT,
                    "SELECT * FROM summaries")) {
                assertThat(cluster.executeSql(1, sql)).as(sql).containsExactlyInAnyOrderElementsOf(expected);
            }
            assertThat(cluster.executeSql(1, "SELECT lockstep.verify('summaries') ->> 'mismatch_count'"))
                    .containsExactly("0");
        }
    }
}
