package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another session's DDL takes effect between the commits of a transaction's two shard key values. */
class PerKeyCommitSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession writer;
    private ScriptedSession other;
    private int delayedNodeId;
    private int firstKey;
    private int delayedKey;

    @BeforeEach
    void createTable() {
        writer = startClusterWithGateway();
        other = openSession(0);
        writer.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE SEQUENCE numbers",
                "CREATE TABLE lines (k int, i int, n bigint DEFAULT 1, added_at timestamptz DEFAULT now(), PRIMARY KEY (k, i))");
        // The controller balances the leaders.
        runForSeconds(30);
        delayedNodeId = writer.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 1");
        firstKey = writer.findKeyOfShard(
                writer.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + delayedNodeId));
        delayedKey = writer.findKeyOfShard(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO lines VALUES ($k, 2)          | ALTER TABLE lines ADD note text     | 1;1
            INSERT INTO lines VALUES ($k, 2), ($k, 3) | ALTER TABLE lines ADD note text     | 1;1;1
            UPDATE lines SET n = n + 1 WHERE k = $k   | CREATE UNIQUE INDEX ON lines (k, n) | 2
            INSERT INTO lines VALUES ($k, 2, 3, CURRENT_TIMESTAMP)           | ALTER TABLE lines ADD note text | 1;3
            UPDATE lines SET added_at = transaction_timestamp() WHERE k = $k | ALTER TABLE lines ADD note text | 1
            """)
    void blockCommitsItsRemainingValue(String statement, String ddl, String expectedRows) {
        runBlockUntilFirstCommit(statement);
        other.execute(ddl);

        assertThat(writer.awaitResult()).doesNotContain("ERROR");
        assertThat(selectRows(delayedKey)).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO lines VALUES ($k, 2) RETURNING n                | ALTER TABLE lines ALTER n SET DEFAULT 2
            INSERT INTO lines VALUES ($k, 2) ON CONFLICT DO NOTHING     | ALTER TABLE lines ADD note text
            UPDATE lines SET n = random() * 99 WHERE k = $k RETURNING n | ALTER TABLE lines ADD note text
            SELECT n FROM lines WHERE k = $k                            | ALTER TABLE lines ADD note text
            UPDATE lines SET n = n + 1 WHERE k = $k                     | TRUNCATE lines
            """)
    void blockWhoseResultsCouldDifferReportsAPartialCommit(String statement, String ddl) {
        runBlockUntilFirstCommit(statement);
        other.execute(ddl);

        assertThat(writer.awaitResult()).isEqualTo("ERROR 08007");
        assertThat(selectRows(delayedKey)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE items ADD FOREIGN KEY (k, i) REFERENCES carts ON DELETE CASCADE | ERROR 08007 | 1
            ALTER TABLE items ADD FOREIGN KEY (k, i) REFERENCES notes ON DELETE CASCADE | ERROR 08007 | 1
            DROP TABLE notes                                                            | ''          | 2
            CREATE TABLE tags (k int PRIMARY KEY, i int, FOREIGN KEY (k, i) REFERENCES carts ON DELETE CASCADE) | '' | 2
            ALTER TABLE notes ADD note text                                             | ''          | 2
            """)
    void deletionRunsAgainOnlyWithTheSameCascades(String ddl, String expectedResult, String expectedCart) {
        writer.execute(
                "CREATE TABLE carts (k int, i int, PRIMARY KEY (k, i))",
                "CREATE TABLE notes (k int, i int, PRIMARY KEY (k, i), FOREIGN KEY (k, i) REFERENCES carts ON DELETE CASCADE)",
                "CREATE TABLE coupons (k int PRIMARY KEY, i int, FOREIGN KEY (k, i) REFERENCES carts)",
                "CREATE TABLE items (k int PRIMARY KEY, i int)",
                "INSERT INTO carts VALUES (%1$d, 1), (%1$d, 2)".formatted(delayedKey),
                "INSERT INTO notes VALUES (%1$d, 1), (%1$d, 2)".formatted(delayedKey),
                "INSERT INTO items VALUES (%d, 1)".formatted(delayedKey));
        runBlockUntilFirstCommit("DELETE FROM carts WHERE k = $k AND i = 1; UPDATE items SET i = 2 WHERE k = $k");
        other.execute(ddl);

        assertThat(writer.awaitResult()).isEqualTo(expectedResult);
        assertThat(other.execute("SELECT i FROM items WHERE k = " + delayedKey)).isEqualTo(expectedCart);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE lines ALTER n SET DEFAULT nextval('numbers') | ERROR 08007
            ALTER TABLE lines RENAME i TO j                          | ERROR 42703
            """)
    void unansweredWriteThatCannotBePlannedAgainGetsNoRetryableCode(String ddl, String expectedResult) {
        runUntilFirstCommit(formatInserts());
        other.execute(ddl);

        assertThat(writer.awaitResult()).isEqualTo(expectedResult);
        assertThat(selectRows(firstKey)).isEqualTo("1");
        assertThat(selectRows(delayedKey)).isEmpty();
    }

    private String formatInserts() {
        return "INSERT INTO lines (k, i) VALUES (%d, 1); INSERT INTO lines (k, i) VALUES (%d, 1)"
                .formatted(firstKey, delayedKey);
    }

    private void runBlockUntilFirstCommit(String statement) {
        writer.execute("BEGIN", formatInserts(), statement.replace("$k", Integer.toString(delayedKey)));
        runUntilFirstCommit("COMMIT");
    }

    private void runUntilFirstCommit(String sql) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != GATEWAY_ID || destination.nodeId() != delayedNodeId) {
                return message;
            }
            simulation.schedule(Duration.ofMillis(400).toNanos(), () -> network.deliver(sender, destination, message));
            return null;
        });
        writer.sendQuery(sql);
        while (selectRows(firstKey).isEmpty() && !writer.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }
        assertThat(selectRows(delayedKey)).isEmpty();
    }

    private String selectRows(int key) {
        return other.execute("SELECT n FROM lines WHERE k = " + key);
    }
}
