package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedLimitSimulationTest {
    @ParameterizedTest
    @CsvSource({"WHERE id <> 9 LIMIT 2, 8 10", "OFFSET 3, 6 7"})
    void viewLimitInheritsTheOrderOfItsSubquery(String clauses, String expectedIds) {
        try (var _ = SimulationLogFilter.install()) {
            SimulatedCluster cluster =
                    new SimulatedCluster(new Simulation(1), 3, new ClusterSettings(1, 3, 1, 0, 1, 2, 300));
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE products (k int, id int, sales int, PRIMARY KEY (k, id))");
            cluster.executeSql(0, "INSERT INTO products SELECT 1, i, 10 * i FROM generate_series(1, 10) i");
            cluster.executeSql(
                    0,
                    "CREATE MATERIALIZED VIEW best AS SELECT * FROM (SELECT id FROM products ORDER BY sales DESC LIMIT 5) p "
                            + clauses);

            assertThat(cluster.executeSql(0, "SELECT id FROM best ORDER BY id"))
                    .containsExactly(expectedIds.split(" "));
        }
    }
}
