package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed {@code per_key} transaction keeps one copy of the data that it has moved, and restores what it has dropped. */
class MovedRowsSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createTables() {
        session = startClusterWithGateway();
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE stock (id int PRIMARY KEY, n int, note text)",
                "CREATE TABLE archive (id int PRIMARY KEY, n int NOT NULL)",
                "INSERT INTO stock SELECT g, 1, 'old' FROM generate_series(1, 5000) g",
                "INSERT INTO archive VALUES (0, 0)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM stock WHERE id = 3",
                "INSERT INTO archive SELECT id, n FROM stock WHERE id = 3; DELETE FROM stock WHERE id = 3"
            })
    void failedRefillRestoresTheOldRowsDespiteASmallDeletion(String deletion) {
        session.execute("UPDATE stock SET n = NULL WHERE id = 4999");

        assertThat(session.query("TRUNCATE archive; " + deletion + "; INSERT INTO archive SELECT id, n FROM stock"))
                .isEqualTo("ERROR 23502");

        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
        assertThat(session.execute("SELECT count(*) FROM stock")).isEqualTo("5000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE archive; ALTER TABLE stock ADD m int; UPDATE stock SET m = n, note = 'new'",
                "DROP TABLE archive; ALTER TABLE stock ADD m int; UPDATE stock SET m = n, n = NULL",
                "ALTER TABLE stock ADD m int; UPDATE stock SET m = n; DROP TABLE archive; UPDATE stock SET n = NULL",
                "TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock; DELETE FROM stock",
                "TRUNCATE archive; INSERT INTO archive VALUES (-1, 5000); DELETE FROM stock",
                "CREATE USER clerk PASSWORD 'secret'; ALTER TABLE stock ADD m int; UPDATE stock SET m = n, n = NULL"
            })
    void rollbackUndoesDropsAndUsersBesideAMove(String migration) {
        session.execute("BEGIN; " + migration, "ROLLBACK");

        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
        assertThat(session.execute("SELECT sum(n) FROM stock")).isEqualTo("5000");
        assertThat(session.query("DROP USER clerk")).isEqualTo("ERROR 42704");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO archive SELECT -1 - id % 10, sum(n) FROM stock GROUP BY 1; DELETE FROM stock         | sum(n) FROM archive
            INSERT INTO archive VALUES (-1, 5000); DELETE FROM stock                                         | sum(n) FROM archive
            UPDATE archive SET n = (SELECT sum(n) FROM stock) WHERE id = 0; UPDATE stock SET n = 0           | sum(n) FROM archive
            ALTER TABLE archive ADD note text; INSERT INTO archive TABLE stock; DELETE FROM stock            | count(note) FROM archive
            CREATE TABLE totals (n int PRIMARY KEY); INSERT INTO totals VALUES (5000); DELETE FROM stock     | n FROM totals
            """)
    void rollbackKeepsTheCopyOfWhatABulkWriteRemoved(String move, String total) {
        session.execute("BEGIN; " + move, "ROLLBACK");

        assertThat(session.execute("SELECT " + total)).isEqualTo("5000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE stock SET note = 'new'", "INSERT INTO stock SELECT -id FROM stock"})
    void bulkWriteThatRemovesNoOriginalLeavesTheCopyUncommitted(String bulkWrite) {
        session.execute("BEGIN; INSERT INTO archive SELECT -9000, sum(n) FROM stock; " + bulkWrite, "ROLLBACK");

        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
    }

    @Test
    void moveBeyondTheLimitOfATransactionIsRefusedAfterATruncate() {
        session.execute("INSERT INTO stock SELECT g, 1 FROM generate_series(5001, 10001) g");

        assertThat(session.query("TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock; DELETE FROM stock"))
                .isEqualTo("ERROR 54000");

        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
        assertThat(session.execute("SELECT count(*) FROM stock")).isEqualTo("10001");
    }

    @Test
    void blockUsesANewColumnAfterAMove() {
        session.execute("""
                BEGIN; CREATE TABLE copies (id int PRIMARY KEY); INSERT INTO copies SELECT id FROM stock WHERE id = 1;
                DELETE FROM stock WHERE id = 1; ALTER TABLE stock ADD m int; UPDATE stock SET m = 2 WHERE id = 2; COMMIT""");

        assertThat(session.execute("SELECT sum(m), count(*), (TABLE copies) FROM stock"))
                .isEqualTo("2,4999,1");
    }

    @ParameterizedTest
    @CsvSource({"BEGIN;, ; COMMIT", "'', ''"})
    void migrationThatSplitsAColumnAfterADropIsAtomic(String prefix, String suffix) {
        session.execute(
                "CREATE TABLE people (id int PRIMARY KEY, name text)",
                "INSERT INTO people VALUES (1, 'Al Po'), (2, 'Cy Wu')");
        String migration = prefix + """
                DROP TABLE archive; ALTER TABLE people ADD last_name text;
                UPDATE people SET last_name = split_part(name, ' ', 2), name = split_part(name, ' ', 1);
                ALTER TABLE people ALTER last_name SET NOT NULL; INSERT INTO people VALUES (3, 'Bo', 'Ng')""";

        assertThat(session.query(migration + "; SELECT 1/0")).isEqualTo("ERROR 22012");
        session.execute("ROLLBACK");
        assertThat(session.execute("SELECT * FROM people ORDER BY id")).isEqualTo("1,Al Po;2,Cy Wu");
        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");

        session.execute(migration + suffix);
        assertThat(session.execute("SELECT * FROM people ORDER BY id")).isEqualTo("1,Al,Po;2,Cy,Wu;3,Bo,Ng");
    }

    @Test
    void crashDuringCommitKeepsOneCopyOfEachMovedRow() {
        ScriptedSession reader = openSession(0);
        session.execute("BEGIN; TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock WHERE id <= 3000;"
                + " DELETE FROM stock WHERE id <= 3000");

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id IN (1, 2, 3)") < 3);

        assertThat(reader.queryInt("SELECT count(*) FROM stock")).isBetween(2001, 4999);
        assertThat(reader.execute("SELECT (SELECT sum(n) FROM stock) + (SELECT sum(n) FROM archive)"))
                .isEqualTo("5000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = 100 * price; ALTER TABLE prices DROP price",
                "CREATE TABLE copies (id int PRIMARY KEY, price int); INSERT INTO copies SELECT id, price FROM prices; DROP TABLE prices"
            })
    void crashDuringCommitKeepsTheDroppedSourceOfACopy(String migration) {
        ScriptedSession reader = startPriceMigration(migration);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT sum(price) FROM prices")).isEqualTo("2000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price, version = 2 WHERE version = 1           | ALTER TABLE prices DROP price
            ALTER TABLE archive ALTER n DROP NOT NULL; INSERT INTO archive SELECT id, nullif(price, 0) FROM prices     | DROP TABLE prices
            TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock JOIN prices USING (id); DELETE FROM stock WHERE id IN (1, 2) | DROP TABLE prices
            CREATE TABLE copies (id int PRIMARY KEY); INSERT INTO copies SELECT id FROM prices EXCEPT SELECT id FROM archive; DELETE FROM archive | DROP TABLE prices
            """)
    void commitWithoutASafeOrderIsRefusedUntilItIsDivided(String copy, String drop) {
        startPriceMigration(copy + "; " + drop);

        assertThat(session.query("COMMIT")).isEqualTo("ERROR 25001");

        assertThat(session.execute("SELECT sum(price), sum(version) FROM prices"))
                .isEqualTo("2000,2000");
        assertThat(session.execute("SELECT count(*) FROM stock")).isEqualTo("5000");
        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
        session.execute("BEGIN; " + copy + "; COMMIT", drop);
    }

    @Test
    void commitIsNotRefusedOnceRowsHaveCommittedEarly() {
        session.execute(
                "CREATE TABLE people (id int PRIMARY KEY, name text, fax text, price int)",
                "INSERT INTO people VALUES (1, 'Al Po', '', 1), (2, 'Cy Wu', '', 2)");

        session.execute("""
                BEGIN; ALTER TABLE people ADD last_name text;
                UPDATE people SET name = 'Al', last_name = 'Po' WHERE id = 1; UPDATE people SET name = 'Cy', last_name = 'Wu' WHERE id = 2;
                ALTER TABLE people DROP fax; ALTER TABLE people ADD cents int; UPDATE people SET cents = price * 100;
                ALTER TABLE people DROP price; COMMIT""");

        assertThat(session.execute("TABLE people ORDER BY id")).isEqualTo("1,Al,Po,100;2,Cy,Wu,200");
    }

    @Test
    void crashDuringCommitKeepsAColumnOrItsCopyThroughTheClient() {
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int, version int NOT NULL)",
                "INSERT INTO prices SELECT g, 1, 1 FROM generate_series(1, 2000) g",
                "BEGIN; ALTER TABLE prices ADD cents int, ALTER version DROP NOT NULL; INSERT INTO stock VALUES (0, 0);"
                        + " UPDATE prices SET cents = 100; ALTER TABLE prices DROP price");
        ScriptedSession reader = openSession(0);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        List<String> counts = List.of(
                reader.query("SELECT count(price) FROM prices"), reader.query("SELECT count(cents) FROM prices"));
        knownBug.expectFailure("[\"ERROR 42703\"");
        assertThat(counts).contains("2000");
    }

    @Test
    void readingARefilledTableDoesNotPreventAMove() {
        session.execute("BEGIN; TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock WHERE id <= 3;"
                + " UPDATE archive SET n = n + 1; DELETE FROM stock WHERE id <= 3; COMMIT");

        assertThat(session.execute("SELECT sum(n) FROM archive")).isEqualTo("6");
    }

    @Test
    void rollbackKeepsATotalThatTheClientComputedBeforeABulkDeletion() {
        session.execute("BEGIN; UPDATE archive SET n = 5000 WHERE id = 0; DELETE FROM stock", "ROLLBACK");

        String total = session.execute("SELECT (SELECT count(*) FROM stock) + n FROM archive");

        knownBug.expectFailure("but was: \"0\"");
        assertThat(total).isEqualTo("5000");
    }

    /** Returns a second session. The block's first row, which is among the first to commit, is that of id 0 in stock. */
    private ScriptedSession startPriceMigration(String migration) {
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int, version int)",
                "INSERT INTO prices SELECT g, 1, 1 FROM generate_series(1, 2000) g",
                "BEGIN; INSERT INTO stock VALUES (0, 0); " + migration);
        return openSession(0);
    }

    private void crashDuringCommit(BooleanSupplier hasCommittedSomeRows) {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        session.sendQuery("COMMIT");
        while (!hasCommittedSomeRows.getAsBoolean() && !session.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }
        crashGateway();
    }
}
