package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that moves data between rows, tables or columns takes effect completely or not at all, even under {@code per_key}. */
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
                "TRUNCATE archive; SELECT sum(n) FROM stock; INSERT INTO archive VALUES (-1, 5000); UPDATE stock SET n = NULL",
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
            INSERT INTO archive SELECT -1 - id % 10, sum(n) FROM stock GROUP BY 1; DELETE FROM stock
            INSERT INTO archive VALUES (-1, 5000); DELETE FROM stock
            UPDATE archive SET n = (SELECT sum(n) FROM stock) WHERE id = 0; UPDATE stock SET n = 0
            ALTER TABLE archive ADD note text; INSERT INTO archive TABLE stock; DELETE FROM stock
            CREATE TABLE totals (n int PRIMARY KEY); INSERT INTO totals VALUES (5000); DELETE FROM stock
            SELECT count(*) FROM stock; UPDATE archive SET n = 5000 WHERE id = 0; DELETE FROM stock
            SELECT sum(n) FROM stock; UPDATE archive SET n = n + 5000 WHERE id = 0; UPDATE stock SET n = 0
            SELECT max(n) FROM stock; ALTER TABLE stock ADD m int; UPDATE stock SET m = 1, n = 0
            """)
    void rollbackUndoesALargeMove(String move) {
        String stateBefore = readState(session);

        session.execute("BEGIN; " + move, "ROLLBACK");

        assertThat(readState(session)).isEqualTo(stateBefore);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE stock SET note = 'new'", "INSERT INTO stock SELECT -id FROM stock"})
    void bulkWriteThatRemovesNoOriginalLeavesTheCopyUncommitted(String bulkWrite) {
        session.execute("BEGIN; INSERT INTO archive SELECT -9000, sum(n) FROM stock; " + bulkWrite, "ROLLBACK");

        assertThat(session.execute("TABLE archive")).isEqualTo("0,0");
    }

    @Test
    void moveOfManyKeysFollowsATruncate() {
        session.execute("INSERT INTO stock SELECT g, 1 FROM generate_series(5001, 10001) g");

        session.execute("TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock; DELETE FROM stock");

        assertThat(session.execute("SELECT count(*) FROM stock")).isEqualTo("0");
        assertThat(session.execute("SELECT count(*) FROM archive")).isEqualTo("10001");
    }

    @Test
    void helperTableBesideATruncationOfUnreadRowsCausesNoRefusal() {
        session.execute("""
                BEGIN; SELECT * FROM stock LIMIT 1; TRUNCATE archive; CREATE TABLE copies (id int PRIMARY KEY); INSERT INTO copies VALUES (1), (2);
                INSERT INTO archive SELECT id, n FROM stock JOIN copies USING (id); DELETE FROM stock WHERE id IN (1, 2);
                DROP TABLE copies; COMMIT""");

        assertThat(session.execute("SELECT min(id) FROM archive")).isEqualTo("1");
    }

    @Test
    void rollbackRestoresAViewThatWasDroppedBeforeAMove() {
        session.execute(
                "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM stock",
                "BEGIN; DROP MATERIALIZED VIEW total; ALTER TABLE stock ADD m int; UPDATE stock SET m = n, n = 0",
                "ROLLBACK");

        assertThat(session.query("TABLE total")).isEqualTo("5000");
    }

    @Test
    void rollbackKeepsATotalThatTheClientComputedBeforeItsBlock() {
        session.execute("BEGIN; UPDATE archive SET n = 5000 WHERE id = 0; DELETE FROM stock", "ROLLBACK");

        String total = session.execute("SELECT (SELECT count(*) FROM stock) + n FROM archive");

        assertThat(total).isEqualTo("5000");
    }

    @Test
    void rollbackKeepsATotalThatTheClientWritesAfterABulkUpdate() {
        session.execute(
                "BEGIN; SELECT sum(n) FROM stock; UPDATE stock SET n = 0; UPDATE archive SET n = 5000 WHERE id = 0",
                "ROLLBACK");

        String total = session.execute("SELECT (SELECT sum(n) FROM stock) + n FROM archive");

        assertThat(total).isEqualTo("5000");
    }

    @Test
    void queryOfOneRowDoesNotLimitABulkUpdateAfterARefill() {
        session.execute(
                "INSERT INTO stock SELECT g, 1 FROM generate_series(5001, 10001) g",
                "BEGIN; SELECT * FROM stock LIMIT 1; TRUNCATE archive; INSERT INTO archive VALUES (1, 1)");

        String result = session.query("UPDATE stock SET n = 2; COMMIT");

        assertThat(result).isEmpty();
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO archive SELECT id, n FROM stock WHERE id <= 3000; DELETE FROM stock WHERE id <= 3000",
                "TABLE stock; INSERT INTO archive SELECT g, 1 FROM generate_series(1, 3000) g; DELETE FROM stock WHERE id <= 3000",
                "DELETE FROM stock WHERE id <= 3000 RETURNING id, n; INSERT INTO archive SELECT g, 1 FROM generate_series(1, 3000) g"
            })
    void crashDuringCommitKeepsOneCopyOfEachMovedRow(String move) {
        ScriptedSession reader = openSession(0);
        session.execute("BEGIN; TRUNCATE archive; " + move);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id IN (1, 2, 3)") < 3);

        assertThat(reader.queryInt("SELECT count(*) FROM stock")).isEqualTo(2000);
        assertThat(reader.execute("SELECT (SELECT sum(n) FROM stock) + (SELECT sum(n) FROM archive)"))
                .isEqualTo("5000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE prices ADD cents int; UPDATE prices SET cents = 100 * price; ALTER TABLE prices DROP price | sum(cents) FROM prices | 200000
            CREATE TABLE copies (id int PRIMARY KEY, price int); INSERT INTO copies SELECT id, price FROM prices; DROP TABLE prices | sum(price) FROM copies | 2000
            ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price, version = 2 WHERE version = 1; ALTER TABLE prices DROP price | sum(cents) FROM prices | 2000
            ALTER TABLE archive ALTER n DROP NOT NULL; INSERT INTO archive SELECT id, nullif(price, 0) FROM prices; DROP TABLE prices | sum(n) FROM archive | 2000
            CREATE TABLE copies (id int PRIMARY KEY); INSERT INTO copies SELECT id FROM prices EXCEPT SELECT id FROM archive; DELETE FROM archive; DROP TABLE prices | sum(id) FROM copies | 2001000
            """)
    void crashDuringCommitKeepsTheCopyOfADroppedSource(String migration, String copySum, int expectedSum) {
        ScriptedSession reader = startPriceMigration(migration);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT sum(price) FROM prices")).isIn("ERROR 42703", "ERROR 42P01");
        assertThat(reader.queryInt("SELECT " + copySum)).isEqualTo(expectedSum);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price, version = 2 WHERE version = 1",
                "ALTER TABLE prices ADD cents int, ALTER version TYPE bigint; UPDATE prices SET cents = price",
                "ALTER TABLE prices ADD cents int, DROP version; UPDATE prices SET cents = price",
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price; DELETE FROM prices WHERE cents > 1",
                "ALTER TABLE prices ADD v int; UPDATE prices SET v = version; ALTER TABLE prices DROP version, ADD cents int;"
                        + " UPDATE prices SET cents = price"
            })
    void backfillAndDropCommitInOneBlock(String backfill) {
        startPriceMigration(backfill + "; ALTER TABLE prices DROP price; COMMIT");

        assertThat(session.execute("SELECT sum(cents) FROM prices")).isEqualTo("2000");
        assertThat(session.query("SELECT price FROM prices")).isEqualTo("ERROR 42703");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE prices SET cents = price, old_version = version, version = 0",
                "TABLE prices; UPDATE prices SET cents = 1, old_version = 1, version = 0"
            })
    void crashDuringCommitKeepsBothAMovedAndADroppedColumn(String backfill) {
        ScriptedSession reader = startPriceMigration(
                "ALTER TABLE prices ADD cents int, ADD old_version int; " + backfill
                        + "; ALTER TABLE prices DROP price; ALTER TABLE prices RENAME cents TO price; ALTER TABLE prices ALTER price SET NOT NULL");

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.queryInt("SELECT sum(version) FROM prices")).isZero();
        assertThat(reader.query("SELECT sum(price), sum(version) + sum(old_version) FROM prices"))
                .isEqualTo("2000,2000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE prices; INSERT INTO prices SELECT g, 1, 1 FROM generate_series(1, 2000) g",
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price; ALTER TABLE prices ALTER cents SET NOT NULL"
            })
    void crashBesideAVersionRowDividesNoRefillAndBreaksNoConstraint(String migration) {
        ScriptedSession reader =
                startPriceMigration("TABLE archive; " + migration + "; UPDATE archive SET n = 1 WHERE id = 0");

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT count(*) FROM prices")).isEqualTo("2000");
        reader.execute("SET lockstep.atomicity = 'per_key'", "UPDATE prices SET price = 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price; ALTER TABLE prices DROP price",
                "ALTER TABLE prices ALTER old_version SET NOT NULL"
            })
    void crashKeepsAColumnThatTheClientMovedBeforeMoreDdl(String rest) {
        ScriptedSession reader = startPriceMigration(
                "ALTER TABLE prices ADD old_version int; TABLE prices; UPDATE prices SET old_version = 1, version = 0; "
                        + rest);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT sum(version) + sum(old_version) FROM prices"))
                .isEqualTo("2000");
    }

    @Test
    void newColumnIsNotReadBeforeItsBackfillHasCommitted() {
        ScriptedSession reader = startPriceMigration(
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price, price = 0; DROP TABLE archive");

        startCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT count(cents) FROM prices")).isEqualTo("2000");
    }

    @Test
    void cancellationAfterTheCommitPointDoesNotInterruptTheCommit() {
        ScriptedSession reader = startPriceMigration(
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price, price = 0; DROP TABLE archive");

        startCommit(() ->
                reader.queryInt("SELECT count(*) FROM information_schema.columns WHERE column_name = 'cents'") == 1);
        session.cancelStatement();

        assertThat(session.awaitResult()).isEmpty();
        assertThat(reader.query("SELECT count(cents) FROM prices")).isEqualTo("2000");
    }

    @Test
    void violatedConstraintAfterADropCommitsNoEarlierChange() {
        startPriceMigration(
                "ALTER TABLE prices ADD cents int; UPDATE prices SET cents = price + version, version = 0 WHERE id > 1;"
                        + " ALTER TABLE prices DROP price; ALTER TABLE prices ALTER cents SET NOT NULL");

        assertThat(session.query("COMMIT")).isEqualTo("ERROR 23502");

        assertThat(session.execute("SELECT * FROM prices WHERE id = 2")).isEqualTo("2,1,1");
    }

    @Test
    void tableThatReplacesADroppedOneIsNeverSeenInPart() {
        ScriptedSession reader = startPriceMigration("""
                ALTER TABLE prices RENAME TO old_prices; CREATE TABLE prices (id int CONSTRAINT new_key PRIMARY KEY, price int);
                INSERT INTO prices SELECT id, price FROM old_prices UNION ALL TABLE archive; DELETE FROM archive; DROP TABLE old_prices""");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(20));

        session.sendQuery("COMMIT");
        while (reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 0 && !session.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(reader.query("SELECT count(*) FROM prices")).isEqualTo("2001");
    }

    @Test
    void rollbackRestoresADroppedColumnAndItsIndexAfterABulkBackfill() {
        session.execute(
                "ALTER TABLE stock ADD unit int NOT NULL DEFAULT 7, ADD UNIQUE (id, note)",
                "BEGIN; ALTER TABLE stock DROP unit, DROP note, ADD m int; UPDATE stock SET m = n",
                "ROLLBACK");

        assertThat(session.execute("SELECT sum(unit), count(note) FROM stock")).isEqualTo("35000,5000");
        assertThat(session.execute("SELECT * FROM stock WHERE id = 3 AND note = 'old'"))
                .isEqualTo("3,1,old,7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock JOIN prices USING (id); DELETE FROM stock WHERE id IN (1, 2) | DROP TABLE prices
            ALTER TABLE archive DROP n; INSERT INTO archive SELECT id FROM prices | DROP TABLE prices
            """)
    void copyAndDropCommitTogether(String copy, String drop) {
        startPriceMigration(copy + "; " + drop);

        session.execute("COMMIT");

        assertThat(session.query("TABLE prices")).isEqualTo("ERROR 42P01");
        assertThat(session.execute("SELECT count(*) FROM archive WHERE id > 0")).isEqualTo("2000");
    }

    @Test
    void blockAlternatesBetweenWritesAndDroppedColumns() {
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
        assertThat(counts).contains("2000");
    }

    @Test
    void crashDuringCommitKeepsAColumnThatWasCopiedThroughAHelperTable() {
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int)",
                "INSERT INTO prices SELECT g, 1 FROM generate_series(1, 2000) g",
                """
                BEGIN; CREATE TABLE copies (id int PRIMARY KEY, price int); INSERT INTO copies TABLE prices;
                ALTER TABLE prices ADD cents int; SELECT count(*) FROM prices; ALTER TABLE prices DROP price; SELECT count(*) FROM prices;
                INSERT INTO stock VALUES (0, 0); UPDATE prices SET cents = copies.price FROM copies WHERE copies.id = prices.id;
                DROP TABLE copies""");
        ScriptedSession reader = openSession(0);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        assertThat(reader.query("SELECT sum(cents) FROM prices")).isEqualTo("2000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE prices", "DROP TABLE prices; ALTER TABLE archive ALTER n DROP NOT NULL"})
    void crashDuringCommitKeepsATableThatTheClientCopiesAfterItsDrop(String changes) {
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int)",
                "INSERT INTO prices SELECT g, 1 FROM generate_series(1, 2000) g",
                "BEGIN; TABLE prices; " + changes
                        + "; INSERT INTO stock VALUES (0, 0); INSERT INTO archive SELECT g, 1 FROM generate_series(1, 2000) g");
        ScriptedSession reader = openSession(0);

        crashDuringCommit(() -> reader.queryInt("SELECT count(*) FROM stock WHERE id = 0") == 1);

        List<String> totals =
                List.of(reader.query("SELECT sum(price) FROM prices"), reader.query("SELECT sum(n) FROM archive"));

        assertThat(totals).contains("2000");
    }

    @Test
    void rollbackUndoesBothHalvesOfAColumnThatTheClientSplit() {
        session.execute("""
                BEGIN; ALTER TABLE stock ADD rest text; SELECT id, note FROM stock WHERE id IN (1, 2);
                UPDATE stock SET note = 'o', rest = 'ld' WHERE id = 1; UPDATE stock SET note = 'o', rest = 'ld' WHERE id = 2;
                ALTER TABLE stock ADD m int; UPDATE stock SET m = n WHERE id = 3""", "ROLLBACK");

        assertThat(session.execute("SELECT DISTINCT note FROM stock")).isEqualTo("old");
    }

    @Test
    void readingARefilledTableDoesNotPreventAMove() {
        session.execute("BEGIN; TRUNCATE archive; INSERT INTO archive SELECT id, n FROM stock WHERE id <= 3;"
                + " UPDATE archive SET n = n + 1; DELETE FROM stock WHERE id <= 3; COMMIT");

        assertThat(session.execute("SELECT sum(n) FROM archive")).isEqualTo("6");
    }

    /** Returns a second session. The row of id 0 in stock shows whether the block has committed. */
    private ScriptedSession startPriceMigration(String migration) {
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int, version int)",
                "INSERT INTO prices SELECT g, 1, 1 FROM generate_series(1, 2000) g",
                "BEGIN; INSERT INTO stock VALUES (0, 0); " + migration);
        return openSession(0);
    }

    private static String readState(ScriptedSession reader) {
        return Stream.of("* FROM stock ORDER BY id", "* FROM archive ORDER BY id", "* FROM totals")
                .map(query -> reader.query("SELECT " + query))
                .collect(Collectors.joining("|"));
    }

    private void crashDuringCommit(BooleanSupplier hasCommitted) {
        startCommit(hasCommitted);
        crashGateway();
    }

    private void startCommit(BooleanSupplier hasCommitted) {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));
        session.sendQuery("COMMIT");
        while (!hasCommitted.getAsBoolean() && !session.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }
    }
}
