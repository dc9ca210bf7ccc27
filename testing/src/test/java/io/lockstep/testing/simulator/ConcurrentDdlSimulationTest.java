package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import org.junit.jupiter.api.Test;

class ConcurrentDdlSimulationTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(new Simulation(1), 3, new ClusterSettings(2, 3, 1, 2, 1, 2, 300));

    @Test
    void constraintOfANewTableIgnoresTheTableThatTookItsId() {
        cluster.startNodesAndWait();
        SqlClient migration = new SqlClient(cluster, 0);
        assertThat(executeSql(
                                migration,
                                "BEGIN",
                                "CREATE TABLE mine (id int PRIMARY KEY, amount int)",
                                "ALTER TABLE mine ALTER amount SET NOT NULL")
                        .sqlState())
                .isNull();
        cluster.executeSql(
                0, "CREATE TABLE theirs (id int PRIMARY KEY, amount int)", "INSERT INTO theirs VALUES (1, NULL)");

        Response commit = executeSql(migration, "COMMIT");
        assertThat(commit.sqlState()).as("%s", commit).isEqualTo("40001");
    }

    private Response executeSql(SqlClient client, String... statements) {
        return cluster.executeAndWait(client, SimulatedCluster.RECOVERY_TIMEOUT, statements);
    }
}
