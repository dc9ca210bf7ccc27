package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements and blocks with many shard key values are atomic under the default settings. */
class AtomicStatementSimulationTest extends ScriptedSimulationBase {
    private static final String REPRICE_SQL = "UPDATE products SET price = price + 1";
    private static final String CREATE_OFFERS_SQL =
            "CREATE TABLE offers (id int PRIMARY KEY, seller_id int REFERENCES sellers)";

    private ScriptedSession writer;
    private ScriptedSession reader;

    @BeforeEach
    void createTables() {
        writer = startClusterWithGateway();
        reader = openSession(0);
        reader.execute("SET lockstep.read_consistency = 'latest'");
        writer.execute(
                "CREATE TABLE products (id int PRIMARY KEY, price int CHECK (price < 100))",
                "CREATE TABLE reviews (id int PRIMARY KEY, product_id int REFERENCES products, reply_to int REFERENCES reviews)",
                "CREATE MATERIALIZED VIEW prices AS SELECT price, count(*) AS product_count FROM products GROUP BY price");
    }

    @Test
    void viewShowsAllOrNoneOfALargeUpdate() {
        insertProducts(100_000);

        writer.sendQuery(REPRICE_SQL);
        while (!writer.hasResponse()) {
            assertThat(reader.execute("TABLE prices")).isIn("1,100000", "2,100000");
        }

        assertThat(writer.awaitResult()).isEmpty();
        assertThat(reader.execute("TABLE prices")).isEqualTo("2,100000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE TABLE notes (id int PRIMARY KEY); "})
    void feedEndsItsScript(String ddl) {
        String script = ddl + "INSERT INTO products VALUES (1, 1); COPY (SUBSCRIBE prices) TO STDOUT";

        writer.sendQuery(script + "; INSERT INTO products VALUES (2, 1)");
        runForSeconds(5);
        assertThat(reader.execute("SELECT count(*) FROM products")).isEqualTo("0");
        assertThat(writer.awaitResult()).isEqualTo("ERROR 25001");

        writer.sendQuery(script);
        runForSeconds(5);
        assertThat(reader.execute("SELECT count(*) FROM products")).isEqualTo("1");
    }

    @Test
    void violationInOneRowUndoesALargeUpdate() {
        insertProducts(20_000);
        writer.execute("UPDATE products SET price = 99 WHERE id = 19999");

        assertThat(writer.query(REPRICE_SQL)).isEqualTo("ERROR 23514");

        assertThat(reader.execute("TABLE prices ORDER BY price")).isEqualTo("1,19999;99,1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60, 120, 180, 240})
    void gatewayCrashLeavesALargeUpdateWholeAndNoLock(int elapsedMillis) {
        insertProducts(5000);
        writer.execute("BEGIN", REPRICE_SQL);
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(50));

        writer.sendQuery("COMMIT");
        simulation.runFor(Duration.ofMillis(elapsedMillis));
        crashGateway();

        assertThat(reader.execute("TABLE prices")).isIn("1,5000", "2,5000");
        reader.execute("SET lock_timeout = '30s'", "UPDATE products SET price = 7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 6000})
    void childrenReferenceUncommittedParentsOfOtherKeys(int rowCount) {
        String inserts = """
                INSERT INTO products SELECT g, 1 FROM generate_series(1, %1$d) g;
                INSERT INTO reviews SELECT -g, g, g - %1$d - 1 FROM generate_series(1, %1$d) g""".formatted(rowCount);

        writer.execute("BEGIN; " + inserts, "ROLLBACK");
        assertThat(writer.query("INSERT INTO reviews VALUES (-1, 1)")).isEqualTo("ERROR 23503");
        writer.execute(inserts);

        assertThat(reader.queryInt("SELECT count(*) FROM reviews JOIN products p ON p.id = product_id"))
                .isEqualTo(rowCount);
    }

    @Test
    void childCannotReferenceAParentThatWasRolledBack() {
        writer.execute(
                "BEGIN",
                "INSERT INTO products VALUES (1, 1)",
                "SELECT FROM products WHERE id = 2 FOR UPDATE",
                "SAVEPOINT s",
                "INSERT INTO products VALUES (2, 1)",
                "ROLLBACK TO s",
                "INSERT INTO reviews VALUES (10, 1)");

        assertThat(writer.query("INSERT INTO reviews VALUES (11, 2)")).isEqualTo("ERROR 23503");
    }

    @Test
    void childCannotReferenceTheUncommittedParentOfAnotherSession() {
        reader.execute("BEGIN", "INSERT INTO products VALUES (2, 1)");
        writer.execute("BEGIN", "INSERT INTO products VALUES (1, 1)");

        assertThat(writer.query("INSERT INTO reviews VALUES (11, 2)")).isEqualTo("ERROR 23503");
    }

    /** Child 5 has the shard key value of its parent, and the others are on all shards. */
    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM sellers WHERE id = 5", "UPDATE sellers SET id = 500 WHERE id = 5"})
    void childCannotReferenceAParentThatWasRemovedBeforeTheForeignKey(String removalSql) {
        createSellers();
        writer.execute("BEGIN", removalSql, CREATE_OFFERS_SQL, "INSERT INTO offers VALUES (0, 6)", "SAVEPOINT s");

        for (int id = 1; id <= 20; id++) {
            assertThat(writer.query("INSERT INTO offers VALUES (" + id + ", 5)"))
                    .isEqualTo("ERROR 23503");
            writer.execute("ROLLBACK TO s");
        }
        assertThat(writer.query("INSERT INTO offers SELECT g, 5 FROM generate_series(10, 20) g"))
                .isEqualTo("ERROR 23503");
    }

    @Test
    void hiddenLoadCannotReferenceAParentThatWasRemovedBeforeTheForeignKey() {
        createSellers();
        writer.execute("BEGIN", "DELETE FROM sellers WHERE id = 5", CREATE_OFFERS_SQL);

        assertThat(writer.query("INSERT INTO offers SELECT g, 5 FROM generate_series(10, 20000) g"))
                .isEqualTo("ERROR 23503");
    }

    @Test
    void parentKeysAreNotLoadedWhileTheirRemovalIsUncommitted() {
        createSellers();
        writer.execute("BEGIN", "DELETE FROM sellers WHERE id = 5", CREATE_OFFERS_SQL);
        for (int id = 100; id < 500; id++) {
            writer.execute("INSERT INTO offers VALUES (" + -id + ", " + id + ")");
        }
        writer.execute("COMMIT");

        for (int id = 1; id <= 20; id++) {
            assertThat(writer.query("INSERT INTO offers VALUES (" + id + ", 5)"))
                    .isEqualTo("ERROR 23503");
        }
    }

    @Test
    void rollbackToASavepointUndoesTheWritesUnderEveryKey() {
        insertProducts(20);

        writer.execute("BEGIN", REPRICE_SQL, "SAVEPOINT s", REPRICE_SQL, "ROLLBACK TO s", "COMMIT");

        assertThat(reader.execute("TABLE prices")).isEqualTo("2,20");
    }

    @Test
    void rollbackDiscardsTheLoadOfATruncatedTable() {
        writer.execute("CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (0)");

        writer.execute("BEGIN; TRUNCATE events; INSERT INTO events SELECT generate_series(1, 20000)", "ROLLBACK");

        assertThat(reader.execute("TABLE events")).isEqualTo("0");
    }

    private void createSellers() {
        writer.execute(
                "CREATE TABLE sellers (id int PRIMARY KEY)", "INSERT INTO sellers SELECT generate_series(1, 499)");
    }

    private void insertProducts(int rowCount) {
        writer.execute("INSERT INTO products SELECT g, 1 FROM generate_series(1, " + rowCount + ") g");
    }
}
