package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateCancellationSimulationTest {
    private static final Duration REPLICATION_DELAY = Duration.ofMillis(30);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 2, 1, 2, 300));

    /** A query string yields its event loop every few hundred statements, so the test varies the position of its COMMIT. */
    @Test
    void timeoutDuringTheFinalCommitOfAQueryStringIsNoError() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE events (key bigint, id bigint, PRIMARY KEY (key, id))");
        simulation.runFor(Duration.ofSeconds(3));
        SqlClient client = new SqlClient(cluster, 0, "-c statement_timeout=20");
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (!destination.equals(Service.REPLICATION.addressOn(destination.nodeId(), destination.lane()))) {
                return message;
            }
            simulation.schedule(
                    REPLICATION_DELAY.toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });

        for (int id = 0; id < 300; id++) {
            String sql = "SELECT 1;".repeat(id) + "BEGIN; INSERT INTO events VALUES (1, " + id + "); COMMIT";
            List<Response> responses = new ArrayList<>();
            client.sendRequest(new FrontendMessages().addQuery(sql), SqlClient.NO_TIMEOUT, responses::add);
            simulation.runUntil(() -> !responses.isEmpty(), SimulatedCluster.RECOVERY_TIMEOUT);
            assertThat(responses.getFirst().sqlState()).as("%s", responses).isNull();
        }
    }
}
