package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A write is one statement, however many calls to shards it takes. */
class StatementBoundaryIT extends TwoSessionFixture {
    private static final String SET_PER_KEY = "SET lockstep.atomicity = 'per_key'";

    @BeforeEach
    void createTables() throws SQLException {
        first.execute(
                "DROP TABLE IF EXISTS cells, nodes",
                "CREATE TABLE cells (k int, s int, v int DEFAULT 0, PRIMARY KEY (k, s))",
                "CREATE TABLE nodes (k int, s int, parent int, PRIMARY KEY (k, s), FOREIGN KEY (k, parent) REFERENCES nodes ON DELETE CASCADE)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"transaction", "single_key", "per_key"})
    void subqueriesDoNotSeeTheStatementsWrites(String atomicity) throws SQLException {
        String insert = "INSERT INTO cells SELECT 1, s FROM generate_series(1, 9000) s";
        first.execute(
                "SET lockstep.atomicity = " + atomicity,
                insert,
                insert + " ON CONFLICT (k, s) DO UPDATE SET v = (SELECT v + 1 FROM cells WHERE k = 1 AND s = 1)");
        assertThat(first.query("SELECT v, count(*) FROM cells GROUP BY v")).isEqualTo("1,9000");
        assertThat(
                        first.query(
                                insert
                                        + " ON CONFLICT (k, s) DO UPDATE SET v = 5 RETURNING (SELECT v FROM cells WHERE k = 1 AND s = 1)"))
                .startsWith("1;")
                .doesNotContain("5");
    }

    @ParameterizedTest
    @CsvSource({
        "transaction, 3, 10",
        "transaction, 3, 9000",
        "single_key, 1, 4097",
        "single_key, 1, 8192",
        "per_key, 1, 20000",
        "per_key, 3, 10",
        "per_key, 3, 9000"
    })
    void referenceChecksWaitForTheLastRow(String atomicity, int keyCount, int rowCount) throws SQLException {
        String rows = "(SELECT k, s FROM generate_series(1, %d) k, generate_series(1, %d) s ORDER BY s, k) g"
                .formatted(keyCount, rowCount);
        first.execute("SET lockstep.atomicity = " + atomicity);
        first.assertFails("23503", "INSERT INTO nodes SELECT k, s, CASE WHEN s = 1 THEN 0 END FROM " + rows);
        assertThat(executeUpdate("INSERT INTO nodes SELECT k, s, " + rowCount + " FROM " + rows))
                .isEqualTo(keyCount * rowCount);
    }

    @Test
    void copiedRowsMayReferenceLaterOnes() throws SQLException, IOException {
        int rowCount = 20_000;
        String rows = IntStream.rangeClosed(1, rowCount)
                .mapToObj(s -> "1\t" + s + "\t" + rowCount + "\n")
                .collect(Collectors.joining());
        first.execute("SET lockstep.atomicity = per_key");
        assertThat(first.copyIn("COPY nodes FROM STDIN", rows.getBytes(UTF_8))).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE cells DROP v, ADD x int",
                "DROP TABLE cells; CREATE TABLE cells (k int, s int, v int, w int, PRIMARY KEY (k, s))"
            })
    void bulkWriteDoesNotContinueInOtherColumns(String ddl) throws SQLException {
        CopyIn copy = startBulkCopy("cells");
        second.execute(ddl);
        assertThatThrownBy(copy::endCopy).hasMessageContaining("concurrent schema change");
        assertThat(second.query("SELECT count(*) FROM cells")).isEqualTo("0");
    }

    @Test
    void bulkWriteContinuesAfterAnAddedColumn() throws SQLException {
        CopyIn copy = startBulkCopy("cells (k, s, v, w)");
        second.execute("ALTER TABLE cells ADD x int DEFAULT 4");
        copy.endCopy();
        assertThat(second.query("SELECT v, w, x, count(*) FROM cells GROUP BY 1, 2, 3"))
                .isEqualTo("2,3,4,300");
    }

    @Test
    void cascadeDoesNotReduceTheRowCount() throws SQLException {
        first.execute("INSERT INTO nodes SELECT 1, s, 1 FROM generate_series(1, 4100) s");
        assertThat(executeUpdate("DELETE FROM nodes USING generate_series(1, 4099) g WHERE k = 1 AND s = g"))
                .isEqualTo(4099);
        assertThat(first.query("SELECT count(*) FROM nodes")).isEqualTo("0");
    }

    @Test
    void rollbackToSavepointDiscardsDeferredChecks() throws SQLException {
        first.execute("BEGIN", "INSERT INTO nodes VALUES (1, -1)", "SAVEPOINT s");
        first.assertFails("23505", "INSERT INTO nodes SELECT 1, s % 9000, -5 FROM generate_series(1, 9001) s");
        first.execute("ROLLBACK TO s", "INSERT INTO nodes VALUES (1, -2, -1)", "COMMIT");
        assertThat(first.query("SELECT s FROM nodes ORDER BY s")).isEqualTo("-2;-1");
    }

    @ParameterizedTest
    @CsvSource({"single_key, 2", "single_key, 9000", "per_key, 2", "per_key, 9000"})
    void upsertAffectsEachRowOnce(String atomicity, int rowCount) throws SQLException {
        String upsert = "INSERT INTO cells SELECT 1, %s, s FROM generate_series(1, " + rowCount
                + ") s ON CONFLICT (k, s) DO UPDATE SET ";
        String repeatingUpsert = upsert.replace("%s", "1 + (s - 1) % " + (rowCount - 1));
        first.execute("SET lockstep.atomicity = " + atomicity, "INSERT INTO cells VALUES (1, 1)");
        first.assertFails("21000", upsert.replace("%s", "s") + "s = cells.s + " + (rowCount - 1));
        assertThat(first.query("SELECT * FROM cells")).isEqualTo("1,1,0");

        // The first duplicate does not meet the condition, so it does not affect the row.
        assertThat(executeUpdate(repeatingUpsert + "v = excluded.v WHERE excluded.v > 1"))
                .isEqualTo(rowCount - 1);
        first.assertFails("21000", repeatingUpsert + "v = excluded.v WHERE excluded.v > 0");
        first.assertFails("21000", repeatingUpsert + "v = excluded.v");

        // The first duplicate moves the row, so the second has no conflict.
        assertThat(executeUpdate("INSERT INTO cells VALUES (1, 1), (1, 1) ON CONFLICT (k, s) DO UPDATE SET s = 0"))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 300})
    void refusedKeyChangeCommitsNothing(int keyCount) throws SQLException {
        String insert = "INSERT INTO cells SELECT k, 1 FROM generate_series(1, " + keyCount + ") k";
        first.execute(SET_PER_KEY, insert);
        first.assertFails("23505", "UPDATE cells SET k = 1, v = v + 1");
        first.assertFails("23505", "UPDATE cells SET k = CASE k WHEN 2 THEN 1 ELSE k END, v = v + 1");
        first.assertFails(
                "23505", "UPDATE cells SET k = CASE WHEN k = 2 AND random() < 1 THEN 1 ELSE k END, v = v + 1");
        first.assertFails("25000", insert + " ON CONFLICT (k, s) DO UPDATE SET k = greatest(cells.k, 2), v = 1");
        assertThat(first.query("SELECT sum(v) FROM cells")).isEqualTo("0");
        assertThat(executeUpdate("UPDATE cells SET k = abs(k), v = 1")).isEqualTo(keyCount);

        first.execute("CREATE TABLE links (id int PRIMARY KEY, k int, s int, FOREIGN KEY (k, s) REFERENCES cells)");
        first.execute("INSERT INTO links VALUES (1, 2, 1)");
        first.assertFails("23503", "UPDATE cells SET s = CASE k WHEN 2 THEN 0 ELSE s END, v = 2");
        first.execute("DROP TABLE links");
        assertThat(first.query("SELECT max(v) FROM cells")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 10_001})
    void assignmentThatKeepsTheKeySucceedsAtAnySize(int keyCount) throws SQLException {
        String insert = "INSERT INTO cells SELECT k, 1 FROM generate_series(1, " + keyCount + ") k";
        String upsert = insert + " ON CONFLICT (k, s) DO UPDATE SET s = excluded.s, v = cells.v + 1, k = ";
        first.execute(SET_PER_KEY, insert);
        assertThat(executeUpdate(upsert + "excluded.k")).isEqualTo(keyCount);
        assertThat(executeUpdate(upsert + "coalesce(excluded.k, cells.k)")).isEqualTo(keyCount);
        assertThat(executeUpdate("UPDATE cells SET k = k + 0 * random(), v = v + 1"))
                .isEqualTo(keyCount);
        assertThat(first.query("SELECT DISTINCT v FROM cells")).isEqualTo("3");
    }

    @Test
    void largeWriteWithAUniqueColumnCommitsInPartsOnlyIfAllowed() throws SQLException {
        String create = "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE)";
        String insert = "INSERT INTO codes SELECT g, least(g, %d) FROM generate_series(1, 40000) g";
        first.assertFails("23505", create + "; " + insert.formatted(39999));
        first.execute(create + "; " + insert.formatted(40000));
        first.assertFails("23505", "INSERT INTO codes VALUES (0, 1)");
        first.execute("TRUNCATE codes");

        first.assertFails("23505", insert.formatted(39999));
        assertThat(first.query("SELECT count(*) FROM codes")).isEqualTo("0");
        first.execute(SET_PER_KEY);
        first.assertFails("23505", insert.formatted(39999), "already committed: 32768 rows");
        assertThat(executeUpdate("DELETE FROM codes")).isEqualTo(32768);
        assertThat(executeUpdate(insert.formatted(40000))).isEqualTo(40000);
        first.execute("DROP TABLE codes");
    }

    @Test
    void conditionalUpsertOfOneKeyMayExceedTheTransactionSize() throws SQLException {
        String insert = "INSERT INTO cells SELECT 1, s, %s FROM generate_series(1, 60000) s";
        first.execute(SET_PER_KEY, "ALTER TABLE cells ADD padding text", insert.formatted("0, repeat('x', 600)"));
        assertThat(executeUpdate(insert.formatted("1")
                        + " ON CONFLICT (k, s) DO UPDATE SET v = cells.v + 1 WHERE excluded.v > 0"))
                .isEqualTo(60_000);
        assertThat(first.query("SELECT min(v), max(v) FROM cells")).isEqualTo("1,1");
    }

    @Test
    void randomSubqueryHasOneResult() throws SQLException {
        first.execute(SET_PER_KEY, "INSERT INTO cells SELECT s, s FROM generate_series(1, 200) s");
        assertThat(executeUpdate("DELETE FROM cells WHERE s IN (SELECT s FROM cells ORDER BY random() LIMIT 20)"))
                .isEqualTo(20);
    }

    /** Sends enough rows for a bulk write, but too few to fill a batch. */
    private CopyIn startBulkCopy(String target) throws SQLException {
        first.execute(SET_PER_KEY, "ALTER TABLE cells ADD w int");
        CopyIn copy =
                first.connection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + target + " FROM STDIN");
        for (int k = 0; k < 300; k++) {
            byte[] line = (k + "\t1\t2\t3\n").getBytes(UTF_8);
            copy.writeToCopy(line, 0, line.length);
        }
        copy.flushCopy();
        return copy;
    }

    private int executeUpdate(String sql) throws SQLException {
        try (Statement statement = first.connection().createStatement()) {
            return statement.executeUpdate(sql);
        }
    }
}
