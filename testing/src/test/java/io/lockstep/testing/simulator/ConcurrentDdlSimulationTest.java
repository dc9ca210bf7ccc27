package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE items RENAME TO articles | CREATE TABLE items (id int PRIMARY KEY)
            ALTER INDEX items_amount RENAME TO renamed | CREATE SEQUENCE items_amount
            CREATE SEQUENCE added | CREATE TABLE theirs (id int PRIMARY KEY DEFAULT nextval('added'))
            ALTER TABLE items ALTER amount DROP DEFAULT | DROP SEQUENCE amounts
            CREATE OR REPLACE MATERIALIZED VIEW page AS SELECT id, id AS size FROM items | ALTER TABLE items DROP size
            """)
    void schemaChangeThatWouldPreventARollbackWaits(String blockStatement, String otherStatement) {
        cluster.startNodesAndWait();
        cluster.executeSql(
                0,
                "CREATE SEQUENCE amounts",
                "CREATE TABLE items (id int PRIMARY KEY, size int, amount int DEFAULT nextval('amounts'))",
                "CREATE INDEX items_amount ON items (id, amount)",
                "CREATE MATERIALIZED VIEW page AS SELECT id, size FROM items");
        SqlClient migration = new SqlClient(cluster, 0);
        SqlClient other = new SqlClient(cluster, 1);
        String[] block = {"BEGIN", blockStatement, "CREATE TABLE mine (id int PRIMARY KEY)", "SELECT * FROM mine"};
        assertThat(executeSql(migration, block).message()).isNull();

        assertThat(executeSql(other, otherStatement).sqlState()).isEqualTo("55P03");

        executeSql(migration, "ROLLBACK");
        assertThat(executeSql(migration, "SELECT * FROM mine").sqlState()).isEqualTo("42P01");
        assertThat(executeSql(migration, block).message()).isNull();
        assertThat(executeSql(migration, "COMMIT").message()).isNull();
        assertThat(executeSql(other, otherStatement).message()).isNull();
    }

    private Response executeSql(SqlClient client, String... statements) {
        return cluster.executeAndWait(client, SimulatedCluster.RECOVERY_TIMEOUT, statements);
    }
}
