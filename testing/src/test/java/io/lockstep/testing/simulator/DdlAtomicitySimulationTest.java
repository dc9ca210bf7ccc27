package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions with DDL, as other sessions see them and after a crash of their gateway. */
class DdlAtomicitySimulationTest extends ScriptedSimulationBase {
    private static final String REFILL =
            "INSERT INTO prices VALUES (1, 1, 'new'); UPDATE migrations SET version = 'new' WHERE k = 1";

    /** The rows that a rollback restores would be invalid after this had committed. */
    private static final String DELETE_PARENT = "DELETE FROM shops WHERE k = 1 AND id = 2";

    private static final String SELECT_PRICE = "SELECT version FROM prices WHERE k = 1";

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
        Set<String> outcomes = crashAtEachStepOfCommit(SELECT_PRICE, "BEGIN", "TRUNCATE prices", DELETE_PARENT, REFILL);

        assertThat(outcomes).isSubsetOf("old/old", "new/new");
    }

    @Test
    void crashDuringCommitDoesNotKeepRowsWithoutTheirDdl() {
        Set<String> outcomes = crashAtEachStepOfCommit(SELECT_PRICE, "BEGIN", "TRUNCATE prices", REFILL);

        assertThat(outcomes).isSubsetOf("old/old", "new/new");
    }

    @Test
    void crashDuringCommitKeepsAUserOnlyWithItsRows() {
        Set<String> outcomes = crashAtEachStepOfCommit(
                "SELECT count(*) FROM pg_roles WHERE rolname = 'boss'",
                "BEGIN",
                "CREATE USER boss PASSWORD 'secret' SUPERUSER",
                "UPDATE migrations SET version = 'new' WHERE k = 1");

        assertThat(outcomes).containsExactlyInAnyOrder("old/0", "new/1");
    }

    @Test
    void crashDuringCommitKeepsANewTableOnlyWithItsRows() {
        Set<String> outcomes = crashAtEachStepOfCommit(
                "SELECT count(*) FROM pg_class WHERE relname = 'drafts'",
                "BEGIN",
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "UPDATE migrations SET version = 'new' WHERE k = 1");

        assertThat(outcomes).containsExactlyInAnyOrder("old/0", "new/1");
    }

    @Test
    void systemViewsNeverLagBehindTheRowsOfAMigration() {
        owner.execute(
                "BEGIN",
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "UPDATE migrations SET version = 'new' WHERE k = 1");
        ScriptedSession third = openSession(1);
        commitUntilRowsAreVisible();
        third.sendQuery("SELECT to_regclass('drafts') IS NOT NULL");

        assertThat(other.query("SELECT count(*) FROM pg_class WHERE relname = 'drafts'"))
                .isEqualTo("1");
        assertThat(third.awaitResult()).isEqualTo("t");
    }

    @Test
    void unrelatedCatalogReadDoesNotWaitForAnUnresolvedCommit() {
        ScriptedSession third = openSession(1);
        other.execute("CREATE SEQUENCE ids");
        owner.execute("BEGIN", "TRUNCATE prices", REFILL);
        commitUntilRowsAreVisible();
        simulation.node(GATEWAY_ID).kill();
        third.execute("BEGIN", "CREATE SEQUENCE own_ids");

        assertThat(other.query("SELECT nextval('ids'), nextval('i' || 'ds')")).isEqualTo("1,2");
        assertThat(other.query("BEGIN READ ONLY; SELECT count(*) FROM pg_tables WHERE tablename = 'prices'"))
                .isEqualTo("1");
        assertThat(third.query("SELECT nextval('own_' || 'ids')")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER SEQUENCE ids RENAME TO old_ids", "DROP SEQUENCE ids"})
    void sequenceIsFoundAgainAfterItsReplacement(String removal) {
        owner.execute(
                "CREATE SEQUENCE ids", "BEGIN", removal, "CREATE SEQUENCE ids START 100", "SELECT nextval('ids')");
        other.sendQuery("SELECT setval('ids', 500)");
        runForSeconds(1);
        owner.execute("COMMIT");

        assertThat(other.awaitResult()).isEqualTo("500");
        assertThat(other.query("SELECT nextval('ids')")).isEqualTo("501");
    }

    @Test
    void othersUseWhatAnOpenMigrationLeavesAsItIs() {
        owner.execute(
                "CREATE SEQUENCE old_ids",
                "BEGIN",
                "ALTER TABLE migrations ADD extra int",
                "ALTER TABLE prices ADD CHECK (shop > 0)",
                "CREATE SEQUENCE new_ids",
                "DROP SEQUENCE old_ids",
                "TABLE migrations");

        assertThat(other.query("SELECT version FROM migrations")).isEqualTo("old");
        assertThat(other.query("SELECT version FROM migrations WHERE k = 1")).isEqualTo("old");
        assertThat(other.query("UPDATE prices SET version = 'mine' WHERE k = 1"))
                .isEmpty();
        assertThat(other.query("SELECT count(*) FROM information_schema.columns WHERE column_name = 'extra'"))
                .isEqualTo("0");
        assertThat(other.query("SELECT sequence_name FROM lockstep.sequences")).isEqualTo("old_ids");
        assertThat(other.query("SELECT nextval('new_ids')")).isEqualTo("ERROR 42P01");
        assertThat(other.query("SELECT missing FROM migrations")).isEqualTo("ERROR 42703");
        assertThat(other.query("CREATE TABLE IF NOT EXISTS shops (k int PRIMARY KEY)"))
                .isEmpty();
    }

    /** The result is that of {@code statement} without the migration. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE shops ADD extra int                  | TABLE shops                                           | 1,1,Ann
            ALTER TABLE shops DROP name                      | TABLE shops                                           | 1,1,Ann
            ALTER TABLE shops RENAME TO stores               | TABLE stores                                          | ERROR 42P01
            ALTER TABLE shops ALTER name SET DEFAULT 'Bob'   | INSERT INTO shops VALUES (2, 1) RETURNING name        | null
            CREATE UNIQUE INDEX ON shops (k, name)           | INSERT INTO shops VALUES (1, 2, 'Ann') ON CONFLICT DO NOTHING RETURNING id | 2
            CREATE OR REPLACE MATERIALIZED VIEW names AS SELECT upper(name) AS name FROM shops | TABLE names        | Ann
            DROP MATERIALIZED VIEW names                     | TABLE names                                           | Ann
            DROP SEQUENCE ids                                | SELECT nextval('ids')                                 | 1
            DROP TABLE migrations                            | DROP TABLE IF EXISTS migrations; TABLE migrations     | ERROR 42P01
            CREATE TABLE drafts (a int PRIMARY KEY)          | CREATE TABLE IF NOT EXISTS drafts (b int PRIMARY KEY); SELECT count(b) FROM drafts | 0
            """)
    void statementWaitsForTheRollbackOfWhatItWouldSee(String ddl, String statement, String expectedResult) {
        if (ddl.contains("names")) {
            owner.execute("CREATE MATERIALIZED VIEW names AS SELECT name FROM shops");
        }
        owner.execute("CREATE SEQUENCE ids", "BEGIN", ddl, "CREATE TABLE mine (id int PRIMARY KEY)", "TABLE mine");
        other.sendQuery(statement);
        runForSeconds(1);
        assertThat(other.hasResponse()).isFalse();
        owner.execute("ROLLBACK");

        assertThat(other.awaitResult()).isEqualTo(expectedResult);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE USER clerk PASSWORD 'a'  | CREATE USER guest PASSWORD 'b' | DROP USER IF EXISTS guest
            ALTER TABLE shops ADD extra int | CREATE USER guest PASSWORD 'b' | DROP USER IF EXISTS guest
            ALTER TABLE shops ADD extra int | DROP TABLE migrations          | CREATE TABLE IF NOT EXISTS migrations (k int PRIMARY KEY)
            """)
    void blockSkipsNoStatementBecauseOfItsOutdatedSchema(String ownDdl, String concurrentDdl, String statement) {
        owner.execute("BEGIN", ownDdl);
        other.execute("DROP TABLE prices");
        owner.execute(statement);

        other.execute(concurrentDdl);

        assertThat(owner.query(statement)).isEqualTo("ERROR 40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DROP INDEX by_name              | CREATE INDEX IF NOT EXISTS by_name ON versions (k, version)
            DROP TABLE shops CASCADE        | CREATE INDEX IF NOT EXISTS by_name ON versions (k, version)
            ALTER TABLE orders RENAME TO o  | DROP TABLE IF EXISTS public.o, versions
            ALTER TABLE shops ADD extra int | SELECT extra FROM shops
            CREATE OR REPLACE MATERIALIZED VIEW keys AS SELECT k FROM orders | DROP TABLE carts CASCADE; COMMIT
            """)
    void blockThatMissedAConcurrentChangeCanBeRetried(String concurrentDdl, String statements) {
        other.execute(
                "CREATE TABLE carts (k int PRIMARY KEY)",
                "CREATE TABLE orders (k int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW keys AS SELECT k FROM carts",
                "CREATE INDEX by_name ON shops (k, name)");
        owner.execute("BEGIN", "ALTER TABLE migrations RENAME TO versions");
        other.execute(concurrentDdl);

        assertThat(owner.query(statements)).isEqualTo("ERROR 40001");
    }

    @ParameterizedTest
    @CsvSource({"0", "20", "40", "60", "80", "100", "150", "200"})
    void newForeignKeyAcceptsNoChildOfAParentThatItsTransactionDeletes(int delayMillis) {
        owner.execute(
                "CREATE TABLE steps (k int PRIMARY KEY, migration int)",
                "BEGIN",
                "DELETE FROM migrations WHERE k = 1",
                "ALTER TABLE steps ADD FOREIGN KEY (migration) REFERENCES migrations");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(20));
        owner.sendQuery("COMMIT");
        simulation.runFor(Duration.ofMillis(100 + delayMillis));

        other.query("INSERT INTO steps VALUES (2, 1)");

        String orphanCount = owner.awaitResult().isEmpty() ? other.query("SELECT count(*) FROM steps") : "0";
        assertThat(orphanCount).isEqualTo("0");
    }

    @Test
    void unrelatedColumnDoesNotFailASkippedStatement() {
        owner.execute("BEGIN", "CREATE TABLE drafts (id int PRIMARY KEY, note text)");
        other.execute("ALTER TABLE shops ADD extra int");

        assertThat(owner.query("ALTER TABLE drafts ADD IF NOT EXISTS note text; COMMIT"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE migrations                     | ALTER TABLE drafts ADD IF NOT EXISTS note text
            ALTER TABLE migrations RENAME TO versions | ALTER TABLE drafts DROP CONSTRAINT IF EXISTS absent
            DROP TABLE migrations                     | CREATE INDEX by_note ON drafts (note); CREATE INDEX IF NOT EXISTS by_note ON drafts (note)
            DROP TABLE migrations                     | DROP TABLE IF EXISTS absent, drafts
            """)
    void unrelatedDropDoesNotFailASkippedStatement(String concurrentDdl, String statements) {
        owner.execute("BEGIN", "CREATE TABLE drafts (id int PRIMARY KEY, note text)");
        other.execute(concurrentDdl);

        assertThat(owner.query(statements + "; COMMIT")).isEmpty();
    }

    @Test
    void cascadeDropsNoViewThatWasReplacedBeforeItsCommit() {
        other.execute("CREATE MATERIALIZED VIEW keys AS SELECT k FROM prices");
        owner.execute("BEGIN", "DROP TABLE prices CASCADE");
        other.execute("CREATE OR REPLACE MATERIALIZED VIEW keys AS SELECT k FROM shops");

        assertThat(owner.query("COMMIT")).isEqualTo("ERROR 40001");
        assertThat(owner.query("TABLE keys")).isEqualTo("1");
    }

    @Test
    void crashRollsBackAnUncommittedTable() {
        owner.execute("BEGIN", "CREATE TABLE drafts (id int PRIMARY KEY)", "INSERT INTO drafts VALUES (1)");
        crashGateway();
        String result = other.query("SELECT count(*) FROM drafts");

        assertThat(result).isEqualTo("ERROR 42P01");
    }

    @Test
    void uncommittedColumnIsInvisible() {
        owner.execute("BEGIN", "ALTER TABLE migrations ADD COLUMN extra int", "TABLE migrations");
        runForSeconds(1);
        String result = other.query("SELECT extra FROM migrations");

        assertThat(result).isIn("ERROR 42703", "ERROR 55P03");
    }

    @Test
    void uncommittedDropIsInvisible() {
        owner.execute("BEGIN", "ALTER TABLE shops ADD COLUMN extra int", "DROP TABLE migrations", "TABLE shops");
        runForSeconds(1);
        String result = other.query("SELECT version FROM migrations");

        assertThat(result).isIn("old", "ERROR 55P03");
    }

    @Test
    void refilledTableIsNeverSeenEmpty() {
        other.execute("SET lockstep.wait_timeout = '1ms'");
        owner.execute("BEGIN", "TRUNCATE prices", DELETE_PARENT, REFILL);

        assertThat(countPricesDuringCommit()).isNotEmpty().isSubsetOf("1", "ERROR 55P03");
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

        assertThat(result).isEqualTo("Ann");
    }

    @Test
    void refillOfSeveralShardKeyValuesIsNeverSeenEmpty() {
        other.execute("SET lockstep.wait_timeout = '1ms'");
        owner.execute(
                "SET lockstep.atomicity = 'per_key'",
                "BEGIN",
                "TRUNCATE prices",
                DELETE_PARENT,
                REFILL,
                "INSERT INTO shops VALUES (2, 1)");

        assertThat(countPricesDuringCommit()).isNotEmpty().isSubsetOf("1", "ERROR 55P03");
    }

    @Test
    void rollbackOfAnotherSessionsConstraintLeavesACommitWhole() {
        other.execute("BEGIN", "ALTER TABLE migrations ADD CHECK (k > 0)", "TABLE migrations");
        owner.execute(
                "SET lockstep.atomicity = 'per_key'",
                "BEGIN",
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "INSERT INTO migrations VALUES (2, 'new'), (3, 'new')");
        owner.sendQuery("COMMIT");
        runForSeconds(1);
        other.execute("ROLLBACK");

        assertThat(owner.awaitResult()).isEmpty();
        assertThat(other.query("TABLE drafts")).isEmpty();
        assertThat(other.query("SELECT count(*) FROM migrations")).isEqualTo("3");
    }

    @Test
    void queuedUpsertIsNotSkippedByAnUncommittedIndex() {
        ScriptedSession holder = openSession(1);
        holder.execute("BEGIN", "SELECT * FROM shops WHERE k = 1 FOR UPDATE");
        other.sendQuery("INSERT INTO shops VALUES (1, 2, 'Ann') ON CONFLICT DO NOTHING RETURNING id");
        runForSeconds(1);
        owner.execute("BEGIN", "CREATE UNIQUE INDEX ON shops (k, name)", "TABLE shops");
        holder.execute("ROLLBACK");
        runForSeconds(1);
        owner.execute("ROLLBACK");

        assertThat(other.awaitResult()).isEqualTo("2");
    }

    @Test
    void newForeignKeyWaitsForTheRefillOfItsParent() {
        other.execute("CREATE TABLE steps (id int PRIMARY KEY, k int)", "INSERT INTO steps VALUES (5, 1)");
        owner.execute("BEGIN", "TRUNCATE migrations", "INSERT INTO migrations VALUES (1, 'new')");
        other.sendQuery("ALTER TABLE steps ADD FOREIGN KEY (k) REFERENCES migrations");
        runForSeconds(3);
        owner.execute("COMMIT");
        String result = other.awaitResult();

        assertThat(result).isIn("", "ERROR 40001", "ERROR 55P03");
    }

    private Set<String> countPricesDuringCommit() {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        owner.sendQuery("COMMIT");
        Set<String> counts = new TreeSet<>();
        while (!owner.hasResponse()) {
            counts.add(other.query("SELECT count(*) FROM prices WHERE k = 1"));
        }
        assertThat(owner.awaitResult()).isEmpty();
        return counts;
    }

    /** Runs until the owner's COMMIT has changed the version in {@code migrations}, but has not returned. */
    private void commitUntilRowsAreVisible() {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        owner.sendQuery("COMMIT");
        String version;
        do {
            version = other.execute("SELECT version FROM migrations WHERE k = 1");
            assertThat(owner.hasResponse()).isFalse();
        } while (version.equals("old"));
    }

    /**
     * Crashes the gateway after each round trip of the COMMIT of {@code block}, in a new cluster each time. Returns the
     * versions in {@code migrations} that stayed, each with a slash and the result of {@code query}.
     */
    private Set<String> crashAtEachStepOfCommit(String query, String... block) {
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
            outcomes.add(other.execute("SELECT version FROM migrations WHERE k = 1") + "/" + other.execute(query));
            createTables();
        }
    }
}
