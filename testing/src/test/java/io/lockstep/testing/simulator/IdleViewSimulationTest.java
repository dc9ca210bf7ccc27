package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A view without changes takes no step for a cut, either in its projector or in its replicas. */
class IdleViewSimulationTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 3, 2, 2, 300));

    @Test
    void firstChangeAfterIdleCutsIsVisibleAtItsOwnCut() {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY)");
        cluster.executeWithRetries("CREATE TABLE events (id bigint PRIMARY KEY)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW item_copies AS SELECT id FROM items");
        SqlClient client = new SqlClient(cluster, 0);
        for (int id = 0; id < 8; id++) {
            for (int event = 0; event < 50; event++) {
                execute(client, "INSERT INTO events VALUES (" + (50 * id + event) + ")");
                simulation.runFor(Duration.ofMillis(10));
            }
            execute(client, "INSERT INTO items VALUES (" + id + ")");

            assertThat(execute(client, "SELECT count(*) FROM item_copies WHERE id = " + id)
                            .results())
                    .containsExactly(List.of("1"));
        }
    }

    private SqlClient.Response execute(SqlClient client, String sql) {
        SqlClient.Response response = cluster.executeAndWait(client, SimulatedCluster.RECOVERY_TIMEOUT, sql);
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        return response;
    }
}
