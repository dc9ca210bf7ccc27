package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only projector node is killed until it quarantines its indexes. */
class QuarantineSimulationTest extends ScriptedSimulationBase {
    private static final int PROJECTOR_ID = 3;
    private static final int KILLS_UNTIL_QUARANTINE = 6;

    @Test
    void rebuiltIndexIsNotQuarantinedAfterALaterKill() {
        startClusterWithOneProjector();
        ScriptedSession session = openSession(0);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE MATERIALIZED VIEW history AS TABLE orders");
        runForSeconds(5);
        for (int killCount = 0; killCount < KILLS_UNTIL_QUARANTINE; killCount++) {
            crashProjector();
        }
        session.execute("SET lockstep.wait_timeout = '2s'", "INSERT INTO orders VALUES (1)");
        assertThat(session.query("SELECT count(*) FROM history")).startsWith("ERROR");
        for (int second = 0; second < 30 && session.query("TABLE history").startsWith("ERROR"); second++) {
            runForSeconds(1);
        }
        assertThat(session.query("SELECT count(*) FROM history")).isEqualTo("1");

        // Longer than an index must be stable, and shorter than the retention of its quarantined generation.
        runForSeconds(5);
        crashProjector();

        session.execute("SET lockstep.wait_timeout = '10s'", "INSERT INTO orders VALUES (2)");
        assertThat(session.query("SELECT count(*) FROM history")).isEqualTo("2");
    }

    @Test
    void manyIsolatedIndexesAreRebuiltWithoutATimeoutForEach() {
        int viewCount = 6;
        startClusterWithOneProjector();
        ScriptedSession session = openSession(0);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)");
        for (int i = 0; i < viewCount; i++) {
            session.execute("CREATE MATERIALIZED VIEW history_%d AS SELECT id + %<d AS id FROM orders".formatted(i));
        }
        runForSeconds(5);
        for (int killCount = 0; killCount < KILLS_UNTIL_QUARANTINE; killCount++) {
            crashProjector();
        }
        // Without input, no rebuild finishes after the first quarantine, so the next crash counts against the indexes
        // again.
        simulation
                .network()
                .setInterceptor((_, destination, message) ->
                        destination.equals(Service.PROJECTOR.addressOn(PROJECTOR_ID, destination.lane()))
                                ? null
                                : message);
        runForSeconds(20);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        crashProjector();

        runForSeconds(70);

        for (int i = 0; i < viewCount; i++) {
            assertThat(session.query("TABLE history_" + i)).isEqualTo(String.valueOf(1 + i));
        }
    }

    private void startClusterWithOneProjector() {
        startCluster(
                4,
                new ClusterSettings(3, 3, 1, 0, 1, 1, 300),
                id -> id == PROJECTOR_ID
                        ? List.of(Role.PROJECTOR)
                        : List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY));
    }

    private void crashProjector() {
        simulation.node(PROJECTOR_ID).kill();
        cluster.startNodesAndWait();
        runForSeconds(1);
    }
}
