package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stays atomic under {@code lockstep.atomicity = 'per_key'}. */
class PerKeyAtomicitySimulationTest extends ScriptedSimulationBase {
    private static final String BULK_WRITE = "INSERT INTO events SELECT g, 1 FROM generate_series(1, 5000) g";

    private ScriptedSession owner;
    private ScriptedSession other;

    @BeforeEach
    void createTables() {
        owner = startClusterWithGateway();
        other = openSession(0);
        other.execute("SET lockstep.read_consistency = 'latest'");
        owner.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
                "CREATE TABLE events (k int, i int CHECK (i < 20000), PRIMARY KEY (k, i))",
                "INSERT INTO accounts VALUES (1, 100)");
    }

    @Test
    void rollbackUndoesAWriteThatPrecedesABulkWrite() {
        owner.execute("BEGIN", "UPDATE accounts SET balance = 0 WHERE id = 1", BULK_WRITE, "ROLLBACK");
        String balance = other.execute("SELECT balance FROM accounts WHERE id = 1");

        assertThat(balance).isEqualTo("100");
    }

    @Test
    void failedBulkWriteReportsTheCommittedRows() {
        owner.execute("INSERT INTO accounts VALUES (70000, 1)");
        // A primary key of one column needs no sort, so batches commit before the input ends.
        String result = owner.query("INSERT INTO accounts SELECT g, 1 FROM generate_series(2, 80000) g");
        int rowCount = other.queryInt("SELECT count(*) FROM accounts WHERE id NOT IN (1, 70000)");

        assertThat(result).isEqualTo("ERROR 23505");
        assertThat(rowCount).isPositive();
        assertThat(owner.getErrorMessage()).contains("(already committed: " + rowCount + " rows)");
    }

    @Test
    void largeWriteIsAtomicAfterOneThatMatchedNoRow() {
        owner.execute("INSERT INTO accounts VALUES (70000, 1)");
        String result = owner.query(
                "DELETE FROM accounts WHERE balance < 0; INSERT INTO accounts SELECT g, 1 FROM generate_series(2, 80000) g");

        assertThat(result).isEqualTo("ERROR 23505");
        assertThat(other.queryInt("SELECT count(*) FROM accounts")).isEqualTo(2);
    }

    @Test
    void deadlockWithUpsertsOfOneQueryStringHasOneVictim() {
        String upsert = "INSERT INTO accounts VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET balance = nextval('ids');";
        other.execute(
                "CREATE SEQUENCE ids",
                "SET lockstep.atomicity = 'per_key'",
                "BEGIN",
                "INSERT INTO accounts VALUES (2, 0)");
        owner.sendQuery(upsert.formatted(1) + upsert.formatted(2));
        runForSeconds(1);

        String otherResult = other.query("UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT");

        assertThat(List.of(otherResult, owner.awaitResult())).containsExactlyInAnyOrder("", "ERROR 40P01");
    }

    @Test
    void bulkWriteKeepsTheLockOfAnEarlierWrite() {
        owner.execute("BEGIN", "UPDATE accounts SET balance = 0 WHERE id = 1", BULK_WRITE);
        other.execute("SET lock_timeout = '1s'");
        String result = other.query("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE");

        assertThat(result).isEqualTo("ERROR 55P03");
    }

    @Test
    void queryStringLoadsParentsAndThenChildrenInBulk() {
        owner.execute("CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts)");
        owner.execute("INSERT INTO accounts SELECT generate_series(2, 11);"
                + " INSERT INTO cards SELECT g, g % 10 + 2 FROM generate_series(1, 300) g");

        assertThat(other.execute("SELECT count(*) FROM cards")).isEqualTo("300");
    }

    @Test
    void failedBulkWriteKeepsNoPartOfOneValue() {
        assertThat(owner.query("INSERT INTO events SELECT 1, g FROM generate_series(1, 20000) g"))
                .isEqualTo("ERROR 23514");
        String hasRows = other.execute("SELECT count(*) > 0 FROM events WHERE k = 1");

        assertThat(hasRows).isEqualTo("f");
    }

    @Test
    void largeWriteInABlockCommitsWithTheBlock() {
        String countRows = "SELECT count(*) FILTER (WHERE k = 1), count(*) FROM events";
        owner.execute("BEGIN", "INSERT INTO events VALUES (1, 0)", BULK_WRITE);
        assertThat(owner.execute(countRows)).isEqualTo("2,5001");
        assertThat(other.execute(countRows)).isEqualTo("0,0");

        owner.execute("COMMIT");

        assertThat(other.execute(countRows)).isEqualTo("2,5001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g % 7, g / 3 FROM generate_series(0, 60000) g",
                "g / 15000, g % 15000 + g / 119999 * 20000 FROM generate_series(0, 119999) g"
            })
    void failedBulkWriteCommitsOnlyWholeValues(String source) {
        assertThat(owner.query("INSERT INTO events SELECT " + source)).isEqualTo("ERROR 23514");

        assertThat(other.execute(selectDividedValues(source))).isEmpty();
    }

    @Test
    void failedBulkWriteOfManyUnsortedRowsCommitsOnlyWholeValues() {
        String source = "g % 5, g / 5 FROM generate_series(0, 100000) g";
        assertThat(owner.query("INSERT INTO events SELECT " + source)).isEqualTo("ERROR 23514");
        String hasDividedValue = other.execute("SELECT EXISTS (" + selectDividedValues(source) + ")");

        assertThat(hasDividedValue).isEqualTo("f");
    }

    @Test
    void failedBulkWriteOfWideUnsortedRowsCommitsOnlyWholeValues() {
        owner.execute("CREATE TABLE documents (k int, i int CHECK (k < 9 OR i < 299), body text, PRIMARY KEY (k, i))");
        assertThat(
                        owner.query(
                                "INSERT INTO documents SELECT g % 10, g / 10, repeat('x', 10000) FROM generate_series(0, 2999) g"))
                .isEqualTo("ERROR 23514");

        assertThat(other.execute("SELECT DISTINCT count(*) FROM documents GROUP BY k"))
                .isEqualTo("300");
    }

    @Test
    void failedBulkUpdateWithAJoinCommitsOnlyWholeValues() {
        owner.execute(
                "CREATE TABLE lines (k int, i int, n int CHECK (n < 69999), PRIMARY KEY (k, i))",
                "INSERT INTO lines SELECT g % 5, g / 5, -1 FROM generate_series(0, 69999) g");
        assertThat(owner.query("""
                UPDATE lines SET n = g FROM generate_series(0, 69999) g WHERE k = g % 5 AND i = g / 5""")).isEqualTo("ERROR 23514");

        assertThat(other.execute("SELECT k FROM lines GROUP BY k HAVING min(n) < 0 AND max(n) >= 0"))
                .isEmpty();
    }

    @Test
    void sortedBulkWriteKeepsTheOrderWithinAValue() {
        owner.execute(
                "CREATE TABLE lines (k int, i int, n int, PRIMARY KEY (k, i))",
                "INSERT INTO lines SELECT g % 100, 1, g FROM generate_series(0, 69999) g ON CONFLICT DO NOTHING");

        assertThat(other.execute("SELECT count(*), max(n) FROM lines")).isEqualTo("100,99");
    }

    @Test
    void failedBulkWriteKeepsNoPartOfALargeValue() {
        owner.execute("CREATE TABLE documents (k int, i int CHECK (i < 600), body text, PRIMARY KEY (k, i))");
        assertThat(owner.query("INSERT INTO documents SELECT 1, g, repeat('x', 10000) FROM generate_series(1, 600) g"))
                .isEqualTo("ERROR 23514");
        String hasRows = other.execute("SELECT count(*) > 0 FROM documents");

        assertThat(hasRows).isEqualTo("f");
    }

    @Test
    void failedBulkWriteKeepsNoPartOfAValueThatExceedsATransaction() {
        owner.execute("CREATE TABLE documents (k int, i int CHECK (i < 80), body text, PRIMARY KEY (k, i))");
        assertThat(owner.query("INSERT INTO documents SELECT 1, g, repeat('x', 1 << 20) FROM generate_series(1, 80) g"))
                .isEqualTo("ERROR 23514");
        String rowCount = other.execute("SELECT count(*) FROM documents");

        knownBug.expectFailure("but was: \"79\"");
        assertThat(rowCount).isEqualTo("0");
    }

    @Test
    void oversizedKeyLeavesNoPartOfItsValue() {
        owner.execute("CREATE TABLE names (k int, name text, PRIMARY KEY (k, name))");
        assertThat(
                        owner.query(
                                "INSERT INTO names SELECT 1, g || repeat('x', 100 + g / 2000 * 9000) FROM generate_series(1, 2000) g"))
                .isEqualTo("ERROR 54000");

        assertThat(other.execute("SELECT count(*) FROM names")).isEqualTo("0");
    }

    @Test
    void sortedBulkWriteKeepsWideRowsIntact() {
        String source = "SELECT g % 3, g, repeat(md5(g::text), g * g * 40) FROM generate_series(1, 36) g";
        owner.execute(
                "CREATE TABLE documents (k int, i int, body text, PRIMARY KEY (k, i))",
                "INSERT INTO documents " + source);

        assertThat(other.execute(
                        "SELECT count(*) FROM documents WHERE k = i % 3 AND body = repeat(md5(i::text), i * i * 40)"))
                .isEqualTo("36");
    }

    @Test
    void rowOfALargeValueMayPrecedeItsParent() {
        owner.execute(
                "CREATE TABLE posts (k int, i int, parent int, body text, PRIMARY KEY (k, i), FOREIGN KEY (k, parent) REFERENCES posts)",
                "INSERT INTO posts SELECT g % 2, g / 2, 599, repeat('x', 10000) FROM generate_series(0, 1199) g");

        assertThat(other.execute("SELECT count(*) FROM posts")).isEqualTo("1200");
    }

    @Test
    void largeValueStartsOverAfterASchemaChange() {
        startLargeValue();
        other.execute("ALTER TABLE documents ADD note text");

        assertThat(owner.awaitResult()).doesNotContain("ERROR");
        assertThat(other.execute("SELECT count(*) FROM documents")).isEqualTo("1000");
    }

    @Test
    void largeValueStartsOverAfterItsLeaderRestarts() {
        startLargeValue();
        IntStream.range(0, GATEWAY_ID).forEach(nodeId -> simulation.node(nodeId).kill());
        cluster.startNodesAndWait();

        assertThat(owner.awaitResult()).doesNotContain("ERROR");
        assertThat(owner.execute("SELECT count(*) FROM documents")).isEqualTo("1000");
    }

    @Test
    void sortWithoutDiskSpaceCommitsNothing() {
        owner.execute("CREATE TABLE documents (k int, i int, body text, PRIMARY KEY (k, i))");
        simulation.node(GATEWAY_ID).disk().setUsableBytes(500 << 20);

        assertThat(owner.query(
                        "INSERT INTO documents SELECT g, g, repeat('x', 100000) FROM generate_series(1, 2000) g"))
                .isEqualTo("ERROR 53100");
        assertThat(other.execute("SELECT count(*) FROM documents")).isEqualTo("0");
    }

    @Test
    void bulkWriteCommitsNothingUnderALockThatItHasLost() {
        String rows = IntStream.range(0, 5000).mapToObj(i -> "1\t" + i + "\n").collect(Collectors.joining());
        owner.execute("BEGIN", "SELECT FROM events WHERE k = 1 FOR UPDATE");
        owner.sendMessages(
                new FrontendMessages().addQuery("COPY events FROM STDIN").addCopyData(rows));
        runForSeconds(1);
        isolateNode(GATEWAY_ID);
        other.execute("INSERT INTO events VALUES (1, -1)");
        simulation.network().heal();
        runForSeconds(5);
        owner.finishCopy();

        assertThat(owner.awaitResult()).isEqualTo("ERROR 40001");
        assertThat(other.execute("SELECT count(*) FROM events")).isEqualTo("1");
    }

    @Test
    void movedRowIsNeverVisibleUnderBothKeys() {
        int rowCount = runMoveUntilInserted();

        assertThat(rowCount).isEqualTo(1);
    }

    @Test
    void crashDuringAMoveLeavesOneRow() {
        runMoveUntilInserted();
        crashGateway();
        int rowCount = other.queryInt("SELECT count(*) FROM accounts");

        assertThat(rowCount).isEqualTo(1);
    }

    /** Sends a bulk write of 1,000 rows under one value, and waits until its first part has locked the value. */
    private void startLargeValue() {
        owner.execute("CREATE TABLE documents (k int, i int, body text, PRIMARY KEY (k, i))");
        other.execute("SET lock_timeout = '10ms'");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(300));
        owner.sendQuery("INSERT INTO documents SELECT 1, g, repeat('x', 10000) FROM generate_series(1, 1000) g");
        while (!other.query("SELECT FROM documents WHERE k = 1 AND i = 0 FOR UPDATE")
                .equals("ERROR 55P03")) {
            assertThat(owner.hasResponse())
                    .as("the write ended without an open transaction")
                    .isFalse();
            simulation.runFor(Duration.ofMillis(10));
        }
        other.execute("RESET lock_timeout");
    }

    private static String selectDividedValues(String source) {
        return "SELECT k FROM (SELECT k, count(*) FROM events GROUP BY k EXCEPT SELECT k, count(*) FROM (SELECT "
                + source + ") input (k, i) GROUP BY k) divided";
    }

    /** Commits a move of the account to another shard, until its new row is visible. Returns the row count of that time. */
    private int runMoveUntilInserted() {
        int newKey = owner.findKeyOfShard(owner.queryInt("SELECT lockstep.shard_of(1)") == 0 ? 1 : 0);
        owner.execute("BEGIN", "UPDATE accounts SET id = " + newKey + " WHERE id = 1");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        owner.sendQuery("COMMIT");
        // A scan would wait for a cut, which can take longer than the time between the two commits.
        String countRows = "SELECT count(*) FROM accounts WHERE id = ";
        while (!owner.hasResponse()) {
            int oldRowCount = other.queryInt(countRows + 1);
            if (other.queryInt(countRows + newKey) > 0) {
                break;
            }
            assertThat(oldRowCount)
                    .as("rows under the old key before the new one exists")
                    .isOne();
            simulation.runFor(Duration.ofMillis(1));
        }
        return other.queryInt(countRows + newKey) + other.queryInt(countRows + 1);
    }
}
