package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions with DDL, as other sessions see them and after a crash of their gateway. */
class DdlAtomicitySimulationTest extends ScriptedSimulationBase {
    private static final String REFILL =
            "INSERT INTO prices VALUES (1, 1, 'new'); UPDATE migrations SET version = 'new' WHERE k = 1";

    /** With a deletion from the parent table, the DDL commits before the rows, and otherwise after them. */
    private static final String DELETE_PARENT = "DELETE FROM shops WHERE k = 1 AND id = 2";

    private ScriptedSession owner;
    private ScriptedSession other;

    @BeforeEach
    void createTables() {
        owner = startClusterWithGateway();
        other = openSession(0);
        owner.execute(
                "CREATE TABLE shops (k int, id int, name text, PRIMARY KEY (k, id))",
                "CREATE TABLE prices (k int, shop int, version text, PRIMARY KEY (k, shop),"
                        + " FOREIGN KEY (k, shop) REFERENCES shops)",
                "CREATE TABLE migrations (k int PRIMARY KEY, version text)",
                "INSERT INTO shops VALUES (1, 1, 'Ann')",
                "INSERT INTO prices VALUES (1, 1, 'old')",
                "INSERT INTO migrations VALUES (1, 'old')");
    }

    @Test
    void crashDuringCommitDoesNotLeaveARefilledTableEmpty() {
        Set<String> outcomes = crashAtEachStepOfCommit("BEGIN", "TRUNCATE prices", DELETE_PARENT, REFILL);

        knownBug.expectFailure("\"old/\"");
        assertThat(outcomes).isSubsetOf("old/old", "new/new");
    }

    @Test
    void crashDuringCommitDoesNotKeepRowsWithoutTheirDdl() {
        Set<String> outcomes = crashAtEachStepOfCommit("BEGIN", "TRUNCATE prices", REFILL);

        knownBug.expectFailure("\"new/old\"");
        assertThat(outcomes).isSubsetOf("old/old", "new/new");
    }

    @Test
    void crashRollsBackAnUncommittedTable() {
        owner.execute("BEGIN", "CREATE TABLE drafts (id int PRIMARY KEY)", "INSERT INTO drafts VALUES (1)");
        crashGateway();
        String result = other.query("SELECT count(*) FROM drafts");

        knownBug.expectFailure("but was: \"0\"");
        assertThat(result).isEqualTo("ERROR 42P01");
    }

    @Test
    void uncommittedColumnIsInvisible() {
        owner.execute("BEGIN", "ALTER TABLE migrations ADD COLUMN extra int", "TABLE migrations");
        runForSeconds(1);
        String result = other.query("SELECT extra FROM migrations");

        knownBug.expectFailure("\"null\"");
        assertThat(result).isIn("ERROR 42703", "ERROR 55P03");
    }

    @Test
    void uncommittedDropIsInvisible() {
        owner.execute("BEGIN", "ALTER TABLE shops ADD COLUMN extra int", "DROP TABLE migrations", "TABLE shops");
        runForSeconds(1);
        String result = other.query("SELECT version FROM migrations");

        knownBug.expectFailure("ERROR 42P01");
        assertThat(result).isIn("old", "ERROR 55P03");
    }

    @Test
    void refilledTableIsNeverSeenEmpty() {
        other.execute("SET lockstep.wait_timeout = '1ms'");
        owner.execute("BEGIN", "TRUNCATE prices", DELETE_PARENT, REFILL);
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        owner.sendQuery("COMMIT");
        Set<String> counts = new TreeSet<>();
        while (!owner.hasResponse()) {
            counts.add(other.query("SELECT count(*) FROM prices WHERE k = 1"));
        }
        assertThat(owner.awaitResult()).isEmpty();

        knownBug.expectFailure("\"0\"");
        assertThat(counts).isNotEmpty().isSubsetOf("1", "ERROR 55P03");
    }

    @Test
    void rollbackUndoesDdlWhileAChildTableIsRefilled() {
        owner.execute("BEGIN", "ALTER TABLE shops RENAME COLUMN name TO full_name", "SELECT full_name FROM shops");
        other.sendQuery("BEGIN; TRUNCATE prices; INSERT INTO prices VALUES (1, 1, 'new')");
        runForSeconds(1);
        owner.sendQuery("ROLLBACK");
        runForSeconds(3);
        assertThat(other.awaitResult()).isEmpty();
        other.execute("COMMIT");
        assertThat(owner.awaitResult()).isEmpty();
        runForSeconds(40);
        String result = other.query("SELECT name FROM shops");

        knownBug.expectFailure("ERROR 42703");
        assertThat(result).isEqualTo("Ann");
    }

    @Test
    void newForeignKeyWaitsForTheRefillOfItsParent() {
        other.execute("CREATE TABLE steps (id int PRIMARY KEY, k int)", "INSERT INTO steps VALUES (5, 1)");
        owner.execute("BEGIN", "TRUNCATE migrations", "INSERT INTO migrations VALUES (1, 'new')");
        other.sendQuery("ALTER TABLE steps ADD FOREIGN KEY (k) REFERENCES migrations");
        runForSeconds(3);
        owner.execute("COMMIT");
        String result = other.awaitResult();

        knownBug.expectFailure("ERROR 23503");
        assertThat(result).isIn("", "ERROR 40001", "ERROR 55P03");
    }

    /**
     * Crashes the gateway after each round trip of the COMMIT of {@code block}, in a new cluster each time. Returns the
     * versions that stayed, as {@code migrations/prices}.
     */
    private Set<String> crashAtEachStepOfCommit(String... block) {
        Duration delay = Duration.ofMillis(50);
        Set<String> outcomes = new TreeSet<>();
        for (int stepCount = 0; ; stepCount++) {
            owner.execute(block);
            delayMessagesFrom(GATEWAY_ID, delay);
            owner.sendQuery("COMMIT");
            if (simulation.tryRunUntil(
                    owner::hasResponse, delay.multipliedBy(stepCount).plus(delay.dividedBy(2)))) {
                assertThat(owner.awaitResult()).isEmpty();
                assertThat(outcomes).isNotEmpty();
                return outcomes;
            }
            crashGateway();
            outcomes.add(other.execute("SELECT version FROM migrations WHERE k = 1") + "/"
                    + other.execute("SELECT version FROM prices WHERE k = 1"));
            createTables();
        }
    }
}
