package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another session's DDL takes effect while a commit has reached only one of its two shards. */
class DdlDuringCommitSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession writer;
    private ScriptedSession other;
    private int delayedNodeId;
    private int firstShardId;
    private int firstKey;
    private int delayedKey;

    @BeforeEach
    void createTable() {
        writer = startClusterWithGateway();
        other = openSession(0);
        writer.execute(
                "CREATE SEQUENCE numbers", "CREATE TABLE lines (k int, i int, n bigint DEFAULT 1, PRIMARY KEY (k, i))");
        // The controller balances the leaders.
        runForSeconds(30);
        delayedNodeId = writer.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 1");
        firstShardId =
                writer.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + delayedNodeId);
        firstKey = writer.findKeyOfShard(firstShardId);
        delayedKey = writer.findKeyOfShard(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INSERT INTO lines VALUES ($k, 2) RETURNING n | ALTER TABLE lines ALTER n SET DEFAULT 2
            INSERT INTO lines VALUES ($k, 2)             | CREATE UNIQUE INDEX ON lines (k, n)
            UPDATE lines SET n = n + 1 WHERE k = $k      | CREATE UNIQUE INDEX ON lines (k, n)
            UPDATE lines SET n = n + 1 WHERE k = $k      | TRUNCATE lines
            SELECT n FROM lines WHERE k = $k             | ALTER TABLE lines ADD note text
            """)
    void blockCommitsOnBothShardsOrNeither(String statement, String ddl) {
        writer.execute("BEGIN", formatInserts(), statement.replace("$k", Integer.toString(delayedKey)));

        boolean isCommitted = commitBeside("COMMIT", ddl);

        assertThat(countFirstLines()).isEqualTo(isCommitted && !ddl.startsWith("TRUNCATE") ? 2 : 0);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "ALTER TABLE lines ALTER n SET DEFAULT nextval('numbers')",
                "ALTER TABLE lines RENAME i TO j",
                "ALTER TABLE lines ADD note text"
            })
    void unansweredWritesCommitOnBothShardsOrNeither(String ddl) {
        boolean isCommitted = commitBeside(formatInserts(), ddl);

        assertThat(other.queryInt("SELECT count(*) FROM lines")).isEqualTo(isCommitted ? 2 : 0);
    }

    @ParameterizedTest
    @CsvSource({"carts", "notes"})
    void deletionDoesNotCascadeThroughALaterKey(String parentName) {
        writer.execute(
                "CREATE TABLE carts (k int, i int, PRIMARY KEY (k, i))",
                "CREATE TABLE notes (k int, i int, PRIMARY KEY (k, i), FOREIGN KEY (k, i) REFERENCES carts ON DELETE CASCADE)",
                "CREATE TABLE items (k int PRIMARY KEY, i int)",
                "INSERT INTO carts VALUES (%1$d, 1), (%1$d, 2)".formatted(delayedKey),
                "INSERT INTO notes VALUES (%1$d, 1), (%1$d, 2)".formatted(delayedKey),
                "INSERT INTO items VALUES (%d, 1)".formatted(delayedKey));
        writer.execute(
                "BEGIN",
                formatInserts(),
                "DELETE FROM carts WHERE k = %1$d AND i = 1; UPDATE items SET i = 2 WHERE k = %1$d"
                        .formatted(delayedKey));

        boolean isCommitted = commitBeside(
                "COMMIT", "ALTER TABLE items ADD FOREIGN KEY (k, i) REFERENCES " + parentName + " ON DELETE CASCADE");

        assertThat(countFirstLines()).isEqualTo(isCommitted ? 2 : 0);
        assertThat(other.execute("SELECT i FROM items")).isEqualTo(isCommitted ? "2" : "1");
    }

    private String formatInserts() {
        return "INSERT INTO lines (k, i) VALUES (%d, 1); INSERT INTO lines (k, i) VALUES (%d, 1)"
                .formatted(firstKey, delayedKey);
    }

    private int countFirstLines() {
        return other.queryInt("SELECT count(*) FROM lines WHERE i = 1");
    }

    /** Runs {@code ddl} once the first shard has prepared {@code sql}, and returns whether that was acknowledged. */
    private boolean commitBeside(String sql, String ddl) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != GATEWAY_ID || destination.nodeId() != delayedNodeId) {
                return message;
            }
            simulation.schedule(Duration.ofMillis(400).toNanos(), () -> network.deliver(sender, destination, message));
            return null;
        });
        String indexQuery = "SELECT commit_index FROM lockstep.shards WHERE shard_id = " + firstShardId;
        runForSeconds(1);
        int initialIndex = other.queryInt(indexQuery);
        writer.sendQuery(sql);
        while (other.queryInt(indexQuery) == initialIndex && !writer.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }
        assertThat(writer.hasResponse()).isFalse();
        other.query(ddl);
        String result = writer.awaitResult();
        assertThat(result).isNotEqualTo("ERROR 08007");
        return !result.startsWith("ERROR");
    }
}
