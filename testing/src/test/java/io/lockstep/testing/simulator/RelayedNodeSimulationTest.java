package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with a second level in its relay tree, through which a node gets cuts without a link to the controller. */
class RelayedNodeSimulationTest extends ScriptedSimulationBase {
    private static final int NODE_COUNT = 28;

    /** The three shard nodes start in the first level of the tree, or in the second. */
    @ParameterizedTest
    @CsvSource({"4, false", "25, false", "25, true"})
    void leaderWithoutALinkToTheControllerHandsOverItsShards(int firstShardNodeId, boolean isOneWay) {
        startCluster(NODE_COUNT, DEFAULT_SETTINGS, id -> {
            if (id < 3) {
                return List.of(Role.CONTROLLER);
            }
            return List.of(id >= firstShardNodeId && id < firstShardNodeId + 3 ? Role.SHARD : Role.GATEWAY);
        });
        ScriptedSession session = openSession(GATEWAY_ID);
        int key = session.findKeyOfShard(0);
        session.execute("CREATE TABLE items (k int, i int, PRIMARY KEY (k, i))");
        runForSeconds(10);
        int leaderId = session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0");
        String stateQuery = "SELECT state FROM lockstep.nodes WHERE node_id = " + leaderId;
        int controllerLeaderId = cluster.findControllerLeaderId();
        simulation.network().blockLink(leaderId, controllerLeaderId);
        if (!isOneWay) {
            simulation.network().blockLink(controllerLeaderId, leaderId);
        }
        runForSeconds(15);

        for (int rowCount = 1; rowCount <= 20; rowCount++) {
            session.execute("INSERT INTO items VALUES (%d, %d)".formatted(key, rowCount));
            // The scan needs a cut that covers the insert.
            assertThat(session.query("SELECT count(*) FROM items")).isEqualTo(String.valueOf(rowCount));
            assertThat(session.execute(stateQuery)).isEqualTo("down");
            runForSeconds(1);
        }

        simulation.network().heal();
        runForSeconds(5);
        assertThat(session.execute(stateQuery)).isEqualTo("up");
    }
}
