package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

        knownBug.expectFailure("but was: \"0\"");
        assertThat(balance).isEqualTo("100");
    }

    @Test
    void bulkWriteKeepsTheLockOfAnEarlierWrite() {
        owner.execute("BEGIN", "UPDATE accounts SET balance = 0 WHERE id = 1", BULK_WRITE);
        other.execute("SET lock_timeout = '1s'");
        String result = other.query("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE");

        knownBug.expectFailure("but was: \"0\"");
        assertThat(result).isEqualTo("ERROR 55P03");
    }

    @Test
    void failedBulkWriteKeepsNoPartOfOneValue() {
        assertThat(owner.query("INSERT INTO events SELECT 1, g FROM generate_series(1, 20000) g"))
                .isEqualTo("ERROR 23514");
        String hasRows = other.execute("SELECT count(*) > 0 FROM events WHERE k = 1");

        knownBug.expectFailure("but was: \"t\"");
        assertThat(hasRows).isEqualTo("f");
    }

    @Test
    void movedRowIsNeverVisibleUnderBothKeys() {
        int rowCount = runMoveUntilRowCountChanges();

        knownBug.expectIntermittentFailure("but was: 2");
        assertThat(rowCount).isEqualTo(1);
    }

    @Test
    void crashDuringAMoveLeavesOneRow() {
        runMoveUntilRowCountChanges();
        crashGateway();
        int rowCount = other.queryInt("SELECT count(*) FROM accounts");

        knownBug.expectIntermittentFailure("but was: 2");
        assertThat(rowCount).isEqualTo(1);
    }

    /** Commits a move of the account to another shard. Returns the first row count other than 1, or else 1. */
    private int runMoveUntilRowCountChanges() {
        int newKey = owner.findKeyOfShard(owner.queryInt("SELECT lockstep.shard_of(1)") == 0 ? 1 : 0);
        owner.execute("BEGIN", "UPDATE accounts SET id = " + newKey + " WHERE id = 1");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        owner.sendQuery("COMMIT");
        int rowCount = 1;
        while (rowCount == 1 && !owner.hasResponse()) {
            rowCount = other.queryInt("SELECT count(*) FROM accounts");
        }
        return rowCount;
    }
}
