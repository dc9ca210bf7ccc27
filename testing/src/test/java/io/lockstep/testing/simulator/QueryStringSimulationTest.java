package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several statements in one simple query. */
class QueryStringSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createTable() {
        session = startCluster();
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)");
    }

    @Test
    void shownTokenCoversTheEarlierWrite() {
        session.execute("INSERT INTO orders VALUES (1)");
        String tokenBeforeWrite = session.execute("SHOW lockstep.token");
        String shownToken = session.execute("DELETE FROM orders WHERE id = 1; SHOW lockstep.token");
        assertThat(session.getReportedToken()).isNotEqualTo(tokenBeforeWrite);

        assertThat(shownToken).isEqualTo(session.getReportedToken());
    }

    @Test
    void errorRollsBackEarlierWritesAndDdl() {
        assertThat(session.query("INSERT INTO orders VALUES (1); CREATE TABLE notes (id int PRIMARY KEY); SELECT 1/0"))
                .isEqualTo("ERROR 22012");
        List<String> counts =
                List.of(session.query("SELECT count(*) FROM orders"), session.query("SELECT count(*) FROM notes"));

        assertThat(counts).containsExactly("0", "ERROR 42P01");
    }

    @Test
    void errorRollsBackTheWritesOnBothSidesOfDdl() {
        assertThat(session.query("""
                INSERT INTO orders VALUES (1); ALTER TABLE orders ADD cents int; CREATE UNIQUE INDEX ON orders (id, cents);
                UPDATE orders SET cents = 5 WHERE id = 1; CREATE USER clerk PASSWORD 'secret'; SELECT 1/0""")).isEqualTo("ERROR 22012");

        assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo("0");
        assertThat(session.query("SELECT cents FROM orders")).isEqualTo("ERROR 42703");
        assertThat(session.query("DROP USER clerk")).isEqualTo("ERROR 42704");
    }

    @ParameterizedTest
    @ValueSource(strings = {"transaction", "per_key"})
    void scriptUsesAnotherShardKeyValueAfterEachDdlStatement(String atomicity) {
        session.execute("SET lockstep.atomicity = '" + atomicity + "'");
        String script = """
                CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
                CREATE TABLE carts (id int PRIMARY KEY, customer int REFERENCES customers); INSERT INTO carts VALUES (2, 1);
                CREATE MATERIALIZED VIEW totals AS SELECT customer, count(*) AS n FROM carts GROUP BY customer;
                """;

        assertThat(session.query(script + "SELECT n / 0 FROM totals")).isEqualTo("ERROR 22012");
        assertThat(session.query("TABLE customers")).isEqualTo("ERROR 42P01");
        assertThat(session.query(script + "TABLE totals")).isEqualTo("1,1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            transaction | CREATE SEQUENCE ids; INSERT INTO orders VALUES (2)
            transaction | BEGIN; INSERT INTO orders VALUES (2)
            transaction | TRUNCATE drafts; INSERT INTO orders VALUES (2)
            per_key     | TRUNCATE drafts; INSERT INTO orders VALUES (2)
            per_key     | INSERT INTO drafts SELECT generate_series FROM generate_series(1, 300)
            """)
    void failedScriptMovesNoRow(String atomicity, String nextPart) {
        session.execute(
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "INSERT INTO orders VALUES (1)",
                "SET lockstep.atomicity = '" + atomicity + "'");

        assertThat(session.query("""
                CREATE TABLE archive (id int PRIMARY KEY); INSERT INTO archive SELECT id FROM orders WHERE id = 1;
                DELETE FROM orders WHERE id = 1;""" + nextPart + "; SELECT 1/0")).isEqualTo("ERROR 22012");
        session.execute("ROLLBACK");

        assertThat(List.of(session.query("SELECT id FROM orders WHERE id = 1"), session.query("TABLE archive")))
                .containsExactly("1", "ERROR 42P01");
    }

    @Test
    void failedScriptKeepsTheRowsThatItMovedAfterADrop() {
        session.execute("CREATE TABLE archive (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)");
        assertThat(session.query("""
                TRUNCATE archive; INSERT INTO archive SELECT id FROM orders WHERE id = 1; DELETE FROM orders WHERE id = 1;
                CREATE SEQUENCE ids; INSERT INTO orders VALUES (2); SELECT 1/0""")).startsWith("ERROR");
        int copyCount =
                session.queryInt("SELECT count(*) FROM orders") + session.queryInt("SELECT count(*) FROM archive");

        assertThat(copyCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE copies (id int PRIMARY KEY, n int); INSERT INTO copies TABLE stock; DELETE FROM stock | sum(n) FROM copies | ERROR 42P01
            ALTER TABLE stock ADD m int; UPDATE stock SET m = n, n = NULL                              | sum(m) FROM stock  | ERROR 42703
            """)
    void rollbackUndoesLargeMoves(String move, String sum, String expectedError) {
        createStock();

        session.execute("BEGIN; " + move, "ROLLBACK");

        assertThat(session.query("SELECT " + sum)).isEqualTo(expectedError);
        assertThat(session.execute("SELECT sum(n) FROM stock")).isEqualTo("5000");
    }

    @Test
    void rollbackUndoesTheDdlOfABackfill() {
        createStock();

        session.execute(
                "BEGIN; ALTER TABLE stock ADD m int; UPDATE stock SET m = n; TRUNCATE archive; INSERT INTO archive SELECT id, m FROM stock",
                "ROLLBACK");

        assertThat(session.query("SELECT m FROM stock")).isEqualTo("ERROR 42703");
        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
    }

    @Test
    void errorRollsBackAWriteBeforeDdlAndAViewRead() {
        assertThat(
                        session.query(
                                "INSERT INTO orders VALUES (1); CREATE MATERIALIZED VIEW ids AS TABLE orders; TABLE ids; SELECT 1/0"))
                .isEqualTo("ERROR 22012");
        int rowCount = session.queryInt("SELECT count(*) FROM orders");

        assertThat(rowCount).isEqualTo(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            single_key | TABLE totals                                                                        | 1,12
            per_key    | TABLE totals                                                                        | 1,12
            single_key | SELECT cents FROM totals WHERE id = 1                                               | 12
            single_key | TABLE largest                                                                       | 12
            single_key | SELECT id FROM orders WHERE id IN (SELECT id FROM totals WHERE cents = 12)          | 1
            single_key | INSERT INTO lines SELECT id, 3, cents FROM totals RETURNING cents                   | 12
            single_key | UPDATE lines SET cents = (TABLE largest) WHERE id = 1 AND n = 1 RETURNING cents     | 12
            single_key | DECLARE c CURSOR WITH HOLD FOR TABLE totals; FETCH ALL FROM c                       | 1,12
            single_key | PREPARE p AS TABLE totals; EXECUTE p                                                | 1,12
            single_key | DELETE FROM orders WHERE id = 1; SELECT count(*) FROM totals                        | 0
            """)
    void viewAfterDdlShowsTheUncommittedWritesOfItsScript(String atomicity, String read, String expectedRows) {
        session.execute("SET lockstep.atomicity = '" + atomicity + "'");
        String script = """
                CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE, n int, cents int, PRIMARY KEY (id, n));
                INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1, 5), (1, 2, 7);
                CREATE MATERIALIZED VIEW totals AS SELECT id, sum(cents) AS cents FROM orders JOIN lines USING (id) GROUP BY id;
                CREATE MATERIALIZED VIEW largest AS SELECT max(cents) AS cents FROM totals;
                """ + read;

        assertThat(session.query(script + "; SELECT 1/0")).isEqualTo("ERROR 22012");
        assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo("0");
        assertThat(session.query("TABLE lines")).isEqualTo("ERROR 42P01");
        session.execute("DEALLOCATE ALL");
        assertThat(session.query(script)).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id + 1 FROM ids", "SELECT 2 FROM ids", "VALUES ((SELECT max(id) + 1 FROM ids))"})
    void scriptWritesUnderAnotherValueFromAViewOfItsEarlierWrites(String source) {
        session.execute(
                "INSERT INTO orders VALUES (1); CREATE MATERIALIZED VIEW ids AS TABLE orders; INSERT INTO orders "
                        + source);

        assertThat(session.query("SELECT id FROM ids ORDER BY id")).isEqualTo("1;2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REFRESH MATERIALIZED VIEW ids",
                "CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY)",
                "DROP TABLE IF EXISTS absent"
            })
    void ddlThatChangesNoDefinitionCommitsNothing(String ddl) {
        session.execute("CREATE MATERIALIZED VIEW ids AS TABLE orders");

        assertThat(session.query("INSERT INTO orders VALUES (1); " + ddl + "; SELECT 1/0"))
                .isEqualTo("ERROR 22012");
        assertThat(session.query("INSERT INTO orders VALUES (1); " + ddl + "; TABLE ids"))
                .isEqualTo("1");
        session.execute("INSERT INTO orders VALUES (2); " + ddl + "; INSERT INTO orders VALUES (3)");
        session.execute("INSERT INTO orders VALUES (4); " + ddl + "; BEGIN; INSERT INTO orders VALUES (5); ROLLBACK");

        assertThat(session.query("TABLE ids ORDER BY id")).isEqualTo("1;2;3");
    }

    @Test
    void blockWritesANewTableDirectlyAfterAnOldOne() {
        session.execute("""
                BEGIN; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO orders VALUES (1); INSERT INTO notes VALUES (1); COMMIT""");

        assertThat(session.execute("SELECT count(*) FROM orders, notes")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE",
                "BEGIN; INSERT INTO notes VALUES (1); INSERT INTO orders VALUES (1, 5)",
                "BEGIN; ALTER TABLE notes ADD body text; INSERT INTO notes VALUES (1, 'a')",
                "BEGIN; SAVEPOINT s; DROP TABLE notes; ROLLBACK TO s; INSERT INTO notes VALUES (1)",
                "BEGIN; SET LOCAL lockstep.atomicity = 'per_key'",
                "SELECT id FROM notes WHERE id = 1; TABLE notes; BEGIN; BEGIN"
            })
    void beginTakesEarlierDdlIntoTheBlock(String block) {
        String script =
                "CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE orders ADD cents int; CREATE USER clerk PASSWORD 'a'; "
                        + block;
        ScriptedSession other = openSession(1);

        session.execute(script, "ROLLBACK");

        assertThat(other.query("TABLE notes")).isEqualTo("ERROR 42P01");
        assertThat(other.query("SELECT cents FROM orders")).isEqualTo("ERROR 42703");
        assertThat(other.query("DROP USER clerk")).isEqualTo("ERROR 42704");

        session.execute(script, "COMMIT");

        assertThat(other.query("DROP USER clerk; SELECT cents FROM orders; SELECT id FROM notes"))
                .isEqualTo(block.contains("INSERT") ? "1" : "");
    }

    @Test
    void errorInABlockRollsBackTheDdlBeforeIt() {
        assertThat(session.query("CREATE TABLE notes (id int PRIMARY KEY); BEGIN; SELECT 1/0; COMMIT"))
                .isEqualTo("ERROR 22012");
        session.execute("ROLLBACK");

        assertThat(session.query("TABLE notes")).isEqualTo("ERROR 42P01");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO notes VALUES (1); BEGIN",
                "SET lockstep.atomicity = 'per_key'; BEGIN",
                "BEGIN READ ONLY",
                "ALTER SYSTEM SET resume_node = 1"
            })
    void errorRollsBackTheDdlOfTheWholeScript(String statements) {
        assertThat(session.query("CREATE TABLE notes (id int PRIMARY KEY); " + statements + "; SELECT 1/0"))
                .isEqualTo("ERROR 22012");
        session.execute("ROLLBACK");

        assertThat(session.query("SELECT count(*) FROM notes WHERE id = 2")).isEqualTo("ERROR 42P01");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SET LOCAL lock_timeout = 0; SET LOCAL lockstep.atomicity = 'per_key' | 5000
            SELECT set_config('lockstep.atomicity', 'per_key', true)             | 5000
            SET TRANSACTION ISOLATION LEVEL SERIALIZABLE                         | 1
            SHOW lock_timeout; SET LOCAL lockstep.atomicity = 'per_key'          | 5000
            RESET ALL; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE              | 1
            SET transaction_isolation = 'serializable'                           | 1
            """)
    void ddlBeforeABlockDoesNotRestrictItsSettings(String settings, int rowCount) {
        session.execute("ALTER TABLE orders ALTER id TYPE bigint; BEGIN; " + settings
                + "; INSERT INTO orders SELECT g FROM generate_series(1, " + rowCount + ") g; COMMIT");

        assertThat(session.queryInt("SELECT count(*) FROM orders")).isEqualTo(rowCount);
    }

    @Test
    void ddlBeforeABlockDoesNotRestrictIt() {
        session.execute(
                "CREATE SEQUENCE ids; BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO orders VALUES (0); COMMIT",
                "SET lockstep.atomicity = 'per_key'",
                "ALTER TABLE orders ALTER id TYPE bigint; BEGIN; INSERT INTO orders SELECT g FROM generate_series(1, 5000) g; COMMIT");

        assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo("5001");
    }

    @Test
    void scriptCannotUseTwoShardKeyValuesUnderSingleKey() {
        session.execute("SET lockstep.atomicity = 'single_key'");

        assertThat(session.query(
                        "INSERT INTO orders VALUES (1); CREATE SEQUENCE ids; INSERT INTO orders VALUES (2), (3)"))
                .isEqualTo("ERROR 25000");
        assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo("0");
    }

    @Test
    void blockAfterAScriptCommitsTheWritesOfBoth() {
        session.execute(
                "INSERT INTO orders VALUES (1); CREATE SEQUENCE ids; BEGIN; INSERT INTO orders VALUES (2); COMMIT");

        assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo("2");
    }

    @Test
    void queryAfterAFailedPipelinedWriteIsDiscarded() {
        session.execute("INSERT INTO orders VALUES (1)");
        session.sendMessages(new FrontendMessages()
                .addParse("insert", "INSERT INTO orders VALUES (1)")
                .addParse("delete", "DELETE FROM orders WHERE id = 1")
                .addBind("", "insert")
                .addExecute("", 0)
                .addQuery("SELECT 1")
                .addBind("", "delete")
                .addExecute("", 0)
                .addSync());
        assertThat(session.awaitResult()).isEqualTo("ERROR 23505");
        runForSeconds(1);

        assertThat(session.query("SELECT id FROM orders")).isEqualTo("1");
    }

    @Test
    void statementTimeoutAppliesToEachStatement() {
        session.execute("SET statement_timeout = '1s'");
        String result = session.query("SELECT pg_sleep(0.6); SELECT pg_sleep(0.6); SELECT 1");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void statementTimeoutFollowsAnEarlierSet() {
        String result =
                session.query("SELECT pg_sleep(0.01); SET statement_timeout = '200ms'; SELECT pg_sleep(2); SELECT 1");

        assertThat(result).isEqualTo("ERROR 57014");
    }

    private void createStock() {
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE TABLE archive (id int PRIMARY KEY, n int)",
                "INSERT INTO stock SELECT g, 1 FROM generate_series(1, 5000) g",
                "INSERT INTO archive VALUES (0, 0)");
    }
}
