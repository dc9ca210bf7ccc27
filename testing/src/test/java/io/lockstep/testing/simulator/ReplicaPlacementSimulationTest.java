package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
