package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement is planned again, and does not fail, if the schema changes in a way that does not affect it. */
class StalePlanSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String INCREMENT = "UPDATE counters SET n = n + 1 WHERE k = 1";

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(1, 3, 1, 0, 1, 2, 300));

    @BeforeEach
    void createTables() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE counters (k int PRIMARY KEY, n int)");
        cluster.executeSql(0, "INSERT INTO counters VALUES (1, 0)");
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE counters SET n = n WHERE k = 1",
                "SELECT n FROM counters WHERE k = 1",
                "SELECT sum(n) FROM counters"
            })
    void everyStatementOfAWaitingRequestIsPlannedAgain(String secondStatement) {
        SqlClient lockHolder = new SqlClient(cluster, 0);
        cluster.executeAndWait(lockHolder, TIMEOUT, "BEGIN", INCREMENT);
        List<SqlClient.Response> responses = new ArrayList<>();
        new SqlClient(cluster, 1)
                .execute(
                        List.of(new SqlClient.Statement(INCREMENT), new SqlClient.Statement(secondStatement)),
                        TIMEOUT,
                        responses::add);
        simulation.runFor(Duration.ofMillis(100));
        cluster.executeSql(0, "ALTER TABLE counters ADD note text");
        cluster.executeAndWait(lockHolder, TIMEOUT, "ROLLBACK");
        simulation.runUntil(() -> !responses.isEmpty(), TIMEOUT);

        assertThat(responses.getFirst().message()).isNull();
        assertThat(cluster.executeSql(0, "SELECT n FROM counters WHERE k = 1")).containsExactly("1");
    }
}
