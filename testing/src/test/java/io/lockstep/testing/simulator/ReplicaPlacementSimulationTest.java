package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas leave a drained node, and return to a zone that is up again. */
class ReplicaPlacementSimulationTest extends ScriptedSimulationBase {
    @Test
    void changeFeedDoesNotBlockADrain() {
        ScriptedSession session = startCluster(4);
        session.execute(
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders");
        int drainedId =
                session.queryInt("SELECT max(node_id) FROM lockstep.nodes WHERE hosted_roles LIKE '%projector%'");
        ScriptedSession subscriber = openSession(0);
        subscriber.sendQuery("COPY (SUBSCRIBE totals) TO STDOUT");
        runForSeconds(2);
        assertThat(subscriber.hasResponse()).isFalse();
        session.execute("ALTER SYSTEM SET drain_node = " + drainedId);
        runForSeconds(90);
        String hostedRoles = session.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + drainedId);

        assertThat(hostedRoles).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void emptiedProjectorRepeatsARecentBuildOnlyIfNoSiblingHasIt(boolean hasSibling) {
        startCluster(
                5,
                DEFAULT_SETTINGS,
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY) : List.of(Role.PROJECTOR));
        ScriptedSession session = openSession(0);
        session.execute(
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "INSERT INTO orders SELECT generate_series(1, 100)",
                "CREATE MATERIALIZED VIEW totals AS SELECT id % 2 AS parity, count(*) FROM orders GROUP BY 1");
        runForSeconds(10);
        for (int nodeId : hasSibling ? List.of(3) : List.of(3, 4)) {
            simulation.node(nodeId).crash();
            simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        }
        AtomicBoolean hasScanned = new AtomicBoolean();
        simulation.network().setInterceptor((sender, _, message) -> {
            if (sender.nodeId() == 3 && message instanceof RpcEndpoint.Request(long _, ShardMessage.ScanRequest _)) {
                hasScanned.set(true);
            }
            return message;
        });
        cluster.startNodesAndWait();
        simulation.node(4).crash();
        session.execute("INSERT INTO orders VALUES (101)");

        assertThat(session.execute("SELECT count FROM totals ORDER BY parity")).isEqualTo("50;51");
        assertThat(session.execute("SELECT generation FROM lockstep.view_builds"))
                .isEqualTo("1");
        assertThat(hasScanned.get()).isNotEqualTo(hasSibling);
    }

    @Test
    void longTransactionDoesNotBlockADrain() {
        ScriptedSession session = startCluster(4);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY, version int)");
        runForSeconds(10);
        int drainedId = session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0");
        int key = session.findKeyOfShard(0);
        ScriptedSession writer = openSession((drainedId + 1) % 4);
        writer.execute("BEGIN", "INSERT INTO orders VALUES (" + key + ", 0) RETURNING id");
        session.execute("ALTER SYSTEM SET drain_node = " + drainedId);
        for (int i = 0; i < 120; i++) {
            // The drain may abort the transaction.
            writer.query("UPDATE orders SET version = version + 1 WHERE id = " + key);
            runForSeconds(5);
        }
        String hostedRoles = session.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + drainedId);

        assertThat(hostedRoles).isEmpty();
    }
}
