package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table that is being replaced must not disturb the users of other relations. */
class ReplacedTableSimulationTest extends ScriptedSimulationBase {
    private static final String[] SCHEMA = {
        "CREATE TABLE products (id int PRIMARY KEY)", "CREATE TABLE reviews (id int PRIMARY KEY REFERENCES products)"
    };

    @Test
    void parentStaysWritableIfTheGatewayOfATruncationCrashes() {
        ScriptedSession administrator = startClusterWithGateway();
        administrator.execute(SCHEMA);
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(200));
        administrator.sendQuery("TRUNCATE reviews");
        simulation.runFor(Duration.ofMillis(300));
        simulation.node(GATEWAY_ID).kill();
        String result = openSession(0).query("INSERT INTO products VALUES (1)");

        knownBug.expectFailure("ERROR 55P03");
        assertThat(result).isEmpty();
    }

    @Test
    void parentStaysWritableWhileATruncationWaitsForAnotherShard() {
        startCluster(
                3,
                new ClusterSettings(3, 1, 1, 0, 1, 1, 300),
                id -> id == 0 ? List.of(Role.values()) : List.of(Role.SHARD));
        ScriptedSession administrator = openSession(0);
        administrator.execute(SCHEMA);
        runForSeconds(30);
        int key = administrator.findKeyOfShard(
                administrator.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id = 0"));
        simulation.node(2).kill();
        runForSeconds(10);
        administrator.sendQuery("TRUNCATE reviews");
        runForSeconds(1);
        String result = openSession(0).query("INSERT INTO products VALUES (" + key + ")");

        knownBug.expectFailure("ERROR 55P03");
        assertThat(result).isEmpty();
    }

    @Test
    void readOnlyTransactionSurvivesTheRenamingOfAnIndex() {
        ScriptedSession administrator = startCluster();
        administrator.execute(SCHEMA);
        administrator.execute("CREATE MATERIALIZED VIEW pages AS TABLE products", "CREATE INDEX by_id ON pages (id)");
        ScriptedSession reader = openSession(1);
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "TABLE pages");
        administrator.execute(
                "BEGIN", "ALTER TABLE reviews RENAME TO old_reviews", "ALTER INDEX by_id RENAME TO by_key", "COMMIT");
        String result = reader.query("TABLE pages");

        knownBug.expectFailure("ERROR 40001");
        assertThat(result).isEmpty();
    }
}
