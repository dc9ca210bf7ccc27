package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which two nodes cannot reach each other, but both reach all others. */
class CutLinkSimulationTest extends ScriptedSimulationBase {
    @Test
    void writeSucceedsWithoutALinkToTheShardLeader() {
        startCluster(
                6,
                DEFAULT_SETTINGS,
                id -> id < 3 ? List.of(Role.CONTROLLER) : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(3);
        session.execute("CREATE TABLE items (k int PRIMARY KEY)");
        runForSeconds(10);
        int leaderId = session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0");
        int gatewayId = leaderId == 3 ? 4 : 3;
        String insert = "INSERT INTO items VALUES (" + session.findKeyOfShard(0) + ") RETURNING 1";
        simulation.network().partition(List.of(gatewayId), List.of(leaderId));
        runForSeconds(60);
        String result = openSession(gatewayId).query(insert);

        knownBug.expectFailure("ERROR 57P03");
        assertThat(result).isEqualTo("1");
    }
}
