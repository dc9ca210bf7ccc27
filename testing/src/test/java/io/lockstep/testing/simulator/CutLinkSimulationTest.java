package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.ShardMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster in which two nodes cannot reach each other, but both reach all others. */
class CutLinkSimulationTest extends ScriptedSimulationBase {
    private int leaderId;
    private int gatewayId;
    private int key;

    @BeforeEach
    void createTable() {
        startCluster(
                6,
                DEFAULT_SETTINGS,
                id -> id < 3 ? List.of(Role.CONTROLLER) : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(3);
        session.execute("CREATE TABLE items (k int PRIMARY KEY, total int DEFAULT 0)");
        runForSeconds(10);
        leaderId = session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0");
        gatewayId = leaderId == 3 ? 4 : 3;
        key = session.findKeyOfShard(0);
    }

    @Test
    void writeSucceedsWithoutALinkToTheShardLeader() {
        simulation.network().partition(List.of(gatewayId), List.of(leaderId));
        runForSeconds(60);

        assertThat(openSession(gatewayId).query("INSERT INTO items VALUES (" + key + ") RETURNING 1"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachWriteRunsOnceWhileOneDirectionIsCut(boolean losesResponses) {
        ScriptedSession session = openSession(gatewayId);
        session.execute("INSERT INTO items VALUES (" + key + ")");
        simulation.network().blockLink(losesResponses ? leaderId : gatewayId, losesResponses ? gatewayId : leaderId);

        for (int total = 1; total <= 10; total++) {
            assertThat(incrementTotal(session)).isEqualTo(total);
            assertThat(session.queryInt("SELECT total FROM items WHERE k = " + key))
                    .isEqualTo(total);
            runForSeconds(total % 3);
        }
    }

    @Test
    void busyClientLeavesTheRelayOnceTheLinkReturns() {
        ScriptedSession session = openSession(gatewayId);
        simulation.network().partition(List.of(gatewayId), List.of(leaderId));
        session.execute("INSERT INTO items VALUES (" + key + ")");
        simulation.network().heal();
        for (int index = 0; index < 4; index++) {
            incrementTotal(session);
            simulation.runFor(Duration.ofMillis(500));
        }
        List<ShardMessage.Relayed> relayedMessages = new ArrayList<>();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof ShardMessage.Relayed relayed) {
                relayedMessages.add(relayed);
            }
            return message;
        });

        assertThat(incrementTotal(session)).isEqualTo(5);
        assertThat(relayedMessages).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE items | CREATE TABLE items (k int PRIMARY KEY)",
                "TRUNCATE items",
                "BEGIN; TRUNCATE items; COMMIT",
                "BEGIN; DROP TABLE items; CREATE TABLE items (k int PRIMARY KEY); COMMIT",
                "BEGIN; ALTER TABLE items RENAME TO old_items; ALTER TABLE new_items RENAME TO items; COMMIT"
            })
    void writeThatFollowsAReadOfAReplacedTableSurvives(String sqlOfEachSession) {
        List<ScriptedSession> administrators = new ArrayList<>();
        ScriptedSession reader = openSession(gatewayId);
        ScriptedSession writer = openSession(leaderId);
        int otherKey = reader.findKeyOfShard(
                reader.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + leaderId));
        reader.execute("CREATE TABLE new_items (k int PRIMARY KEY)", "INSERT INTO items VALUES (" + otherKey + ")");
        simulation.network().partition(List.of(leaderId), List.of(0, 1, 2));
        for (String sql : Splitter.on('|').split(sqlOfEachSession)) {
            administrators.add(openSession(gatewayId));
            administrators.getLast().sendQuery(sql);
            simulation.runFor(Duration.ofMillis(200));
        }
        simulation.schedule(Duration.ofSeconds(1).toNanos(), simulation.network()::heal);

        assertThat(reader.query("SELECT k FROM items WHERE k = " + otherKey)).isEmpty();
        writer.execute("INSERT INTO items VALUES (" + key + ")");

        assertThat(administrators).map(ScriptedSession::awaitResult).containsOnly("");
        assertThat(writer.execute("SELECT k FROM items WHERE k = " + key)).isEqualTo(Integer.toString(key));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewsAdvanceWhileTheShardLeaderHasNoLinkToTheController(boolean hasOpenTransaction) {
        ScriptedSession session = openSession(gatewayId);
        session.execute("CREATE MATERIALIZED VIEW totals AS SELECT k, total FROM items");
        if (hasOpenTransaction) {
            openIdleTransaction();
        }
        simulation.network().partition(List.of(leaderId), List.of(0, 1, 2));
        runForSeconds(15);
        session.execute("INSERT INTO items VALUES (" + key + ", 7)");

        assertThat(session.query("SELECT total FROM totals WHERE k = " + key)).isEqualTo("7");
    }

    @Test
    void viewsAdvanceIfASchemaChangeSuspendsTheLeaseOfThatLeader() {
        ScriptedSession session = openSession(gatewayId);
        session.execute("CREATE MATERIALIZED VIEW totals AS SELECT k, total FROM items");
        simulation.network().partition(List.of(leaderId), List.of(0, 1, 2));
        // It takes effect, but may time out.
        session.query("CREATE TABLE unrelated (k int PRIMARY KEY)");
        runForSeconds(15);
        session = openSession(gatewayId);
        session.execute("INSERT INTO items VALUES (" + key + ", 7)");

        assertThat(session.query("SELECT total FROM totals WHERE k = " + key)).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatCannotStoreTheSchemaHandsOverItsShards(boolean hasOpenTransaction) {
        if (hasOpenTransaction) {
            openIdleTransaction();
        }
        ScriptedSession session = openSession(gatewayId);
        session.execute("INSERT INTO items VALUES (" + key + ")");
        simulation.node(leaderId).disk().setUnwritablePaths(List.of("cluster/schema", "cluster/schema-changes"));
        session.execute("CREATE TABLE unrelated (k int PRIMARY KEY)");

        for (int total = 1; total <= 30; total++) {
            assertThat(incrementTotal(session)).isEqualTo(total);
            runForSeconds(1);
            assertThat(session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0"))
                    .isNotEqualTo(leaderId);
        }
    }

    private void openIdleTransaction() {
        openSession(gatewayId)
                .execute("CREATE TABLE notes (k int PRIMARY KEY)", "BEGIN", "INSERT INTO notes VALUES (" + key + ")");
    }

    private int incrementTotal(ScriptedSession session) {
        return session.queryInt("UPDATE items SET total = total + 1 WHERE k = " + key + " RETURNING total");
    }
}
