package io.lockstep.testing.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.lockstep.testing.process.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of change that a source can make, without faults. */
final class FollowIT extends FollowTestBase {
    private interface ThrowingRunnable {
        void run() throws Exception;
    }

    private void loadSource() throws Exception {
        executeInSource(
                Files.readString(Commands.PROJECT_ROOT.resolve("testing/src/test/resources/clients/followed.sql")));
    }

    @Test
    void followsEveryKindOfRowChange() throws Exception {
        loadSource();
        startFollower();
        assertThat(readFollowerLog()).contains("\"address\"", "is stored as text");
        cluster.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(quantity) FROM sales.lines");

        executeInSource(
                "UPDATE items SET flag = false",
                "UPDATE items SET id = 20 WHERE id = 2",
                "BEGIN; UPDATE items SET note = 'x' WHERE id = 1; UPDATE items SET id = 10 WHERE id = 1; UPDATE items SET id = 1 WHERE id = 20; COMMIT",
                "BEGIN; INSERT INTO items (id, body) VALUES (4, repeat('new ', 2000)); UPDATE items SET id = 5 WHERE id = 4; DELETE FROM items WHERE id = 3; COMMIT",
                "BEGIN; DELETE FROM items; ROLLBACK",
                "ALTER TYPE sales.status ADD VALUE 'paid' BEFORE 'shipped'",
                "UPDATE items SET status = 'paid' WHERE id = 5",
                "UPDATE sales.lines SET order_id = -order_id - 1 WHERE order_id < 100",
                "DELETE FROM sales.lines WHERE number = 1",
                "UPDATE \"Odd \"\"name\"\"?\" SET \"a b\" = \"a b\" || '!'");

        assertSameRows(
                "SELECT id, body, note, flag, price, tags, profile, raw, data, day, at, span, uid, padded, address, status, status > 'placed' FROM items");
        assertSameRows("TABLE sales.lines");
        assertSameRows("TABLE \"Odd \"\"name\"\"?\"");
        assertThat(runFollow("compare").requireSuccess()).contains("equal: compared 2006 rows of 3 tables");
        executeInSource(
                "BEGIN; UPDATE sales.lines SET quantity = 0; TRUNCATE sales.lines; INSERT INTO sales.lines VALUES (1, 1, '', 7); COMMIT");
        assertThat(queryAfterSourceWrites("TABLE total")).containsExactly("7");
        assertThat(runFollow("status").requireSuccess()).contains("phase: following", "in use");
    }

    @Test
    void followsSchemaChanges() throws Exception {
        executeInSource(
                "CREATE TABLE t (k int PRIMARY KEY, a varchar(3), b int); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2)",
                "CREATE TABLE old (k int PRIMARY KEY)");
        startFollower();

        executeInSource(
                "BEGIN; UPDATE t SET b = 0 WHERE k = 1; ALTER TABLE t ADD c text DEFAULT 'it''s', ADD d int[] DEFAULT '{1,2}', ADD e int; INSERT INTO t (k, c) VALUES (3, NULL); COMMIT");
        assertSameRows("TABLE t");
        executeInSource(
                "BEGIN; ALTER TABLE t DROP b, ALTER a TYPE text; ALTER TABLE t RENAME c TO f; UPDATE t SET a = 'longer' WHERE k = 2; COMMIT");
        assertSameRows("SELECT a, f, * FROM t");
        executeInSource(
                "BEGIN; ALTER TABLE t ADD g int DEFAULT 9; DROP TABLE old; ALTER TABLE t RENAME TO old; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (8); CREATE UNLOGGED TABLE scratch (k int); COMMIT");
        waitForOutput("copying 1 tables");
        executeInSource("INSERT INTO t VALUES (9)");
        // An LSN does not cover DDL, so the new table exists only once the follower reports it.
        waitForCopies(2);
        executeInSource("INSERT INTO t VALUES (10)");

        assertSameRows("TABLE t");
        assertSameRows("TABLE old");
        assertThat(readFollowerLog()).contains("\"scratch\" is unlogged, so it is not followed");
    }

    @Test
    void followsTablesWithoutPrimaryKey() throws Exception {
        loadSource();
        executeInSource(
                "ALTER TABLE items DROP CONSTRAINT items_pkey; INSERT INTO items TABLE items",
                "CREATE TABLE links (product_id bigint, taxon_id bigint); CREATE UNIQUE INDEX links_pair ON links (product_id, taxon_id)",
                "INSERT INTO links SELECT nullif(g / 10, 0), g % 10 FROM generate_series(0, 999) g");
        startFollower();
        cluster.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(taxon_id) FROM links");

        for (String sql : List.of(
                "UPDATE items SET flag = NOT flag, id = -id WHERE ctid IN (SELECT min(ctid) FROM items GROUP BY id)",
                "INSERT INTO items TABLE items",
                "DELETE FROM items WHERE ctid IN (SELECT max(ctid) FROM items GROUP BY id)",
                "ALTER TABLE items ADD rank int DEFAULT 4; UPDATE items SET rank = 5 WHERE id > 0",
                "INSERT INTO items (id, ratio) VALUES (7, 1), (7, 2); DELETE FROM links WHERE product_id = 7",
                "DELETE FROM items WHERE ratio = 2; UPDATE links SET taxon_id = -taxon_id WHERE product_id IS NULL OR product_id = 3",
                "INSERT INTO links VALUES (7, 1); DELETE FROM links WHERE product_id = 7; INSERT INTO links VALUES (7, 2)")) {
            executeInSource(sql);
            assertSameRows("SELECT id, flag, length(body), ratio = 1, ratio = 2 FROM items");
            assertSameRows("TABLE links");
        }

        assertThat(queryCluster("TABLE total")).isEqualTo(querySource("SELECT count(*), sum(taxon_id) FROM links"));
        assertThat(readFollowerLog()).doesNotContain("copied again");
        runFollow("compare").requireSuccess();
        cluster.execute("SET lockstep.follower = on", "INSERT INTO links VALUES (7, 2)");
        assertThat(runFollow("compare").output()).contains("\"links\" differs in the row [7, 2]");
        follower.destroyForcibly().waitFor();
        startFollower("--recopy-table", "links");
        runFollow("cutover").requireSuccess();
        assertThat(queryCluster("SELECT indexname FROM pg_indexes WHERE tablename = 'links'"))
                .containsExactly("links_pair");
        assertThat(queryCluster("TABLE total")).isEqualTo(querySource("SELECT count(*), sum(taxon_id) FROM links"));
    }

    @Test
    void followsAPartitionedTableAsOneTable() throws Exception {
        executeInSource("""
                CREATE TABLE events (id int, month int, note text, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
                CREATE INDEX events_by_note ON events (note);
                CREATE TABLE january PARTITION OF events FOR VALUES IN (1) PARTITION BY HASH (id);
                CREATE TABLE january_even PARTITION OF january FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE january_odd PARTITION OF january FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE february (note text, month int NOT NULL, id int NOT NULL);
                ALTER TABLE events ATTACH PARTITION february FOR VALUES IN (2);
                INSERT INTO events SELECT g, 1 + g % 2, 'n' || g FROM generate_series(1, 100) g""");
        startFollower();
        cluster.execute("CREATE MATERIALIZED VIEW counts AS SELECT month, count(*) FROM events GROUP BY month");

        executeInSource(
                "UPDATE events SET month = 3 - month WHERE id < 10; UPDATE february SET note = 'x' WHERE id > 90",
                "ALTER TABLE events ADD rank int DEFAULT 4; DELETE FROM events WHERE id = 50",
                "CREATE TABLE march PARTITION OF events FOR VALUES IN (3)");
        assertSameRows("TABLE events");
        executeInSource("INSERT INTO events VALUES (1, 3)");
        assertSameRows("TABLE events");
        assertThat(readFollowerLog()).doesNotContain("copied again");

        executeInSource("TRUNCATE february; INSERT INTO events VALUES (2, 3)");
        assertSameRows("TABLE events");
        follower.destroyForcibly().waitFor();
        executeInSource(
                "CREATE TABLE april PARTITION OF events FOR VALUES IN (4); INSERT INTO events VALUES (1, 4)",
                "DROP TABLE april");
        startFollower();
        assertSameRows("TABLE events");

        assertThat(queryCluster("TABLE counts"))
                .containsExactlyInAnyOrderElementsOf(querySource("SELECT month, count(*) FROM events GROUP BY month"));
        runFollow("compare").requireSuccess();
        runFollow("cutover").requireSuccess();
        assertFails(() -> executeInSource("DELETE FROM january_odd"), "25006");
        assertThat(queryCluster("SELECT indexname FROM pg_indexes")).contains("events_by_note");
    }

    @Test
    void copiesOnlyForNewPartitionsThatBringRows() throws Exception {
        executeInSource("CREATE TABLE events (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)");
        startFollower();

        executeInSource(
                "BEGIN; CREATE TABLE january PARTITION OF events FOR VALUES IN (1); INSERT INTO events VALUES (1, 1); COMMIT");
        assertSameRows("TABLE events");
        assertThat(readFollowerLog()).doesNotContain("copied again");

        assertUnchangedUntilNewCopy("TABLE events", () -> executeInSource("""
                BEGIN; CREATE TABLE february (LIKE events); INSERT INTO february VALUES (1, 2);
                ALTER TABLE events ATTACH PARTITION february FOR VALUES IN (2); INSERT INTO events VALUES (2, 2); COMMIT"""));
        assertSameRows("TABLE events");
        assertUnchangedUntilNewCopy("TABLE events", () -> executeInSource("""
                BEGIN; CREATE TABLE march (LIKE events) PARTITION BY LIST (id); CREATE TABLE march_rest PARTITION OF march DEFAULT;
                INSERT INTO march VALUES (1, 3); ALTER TABLE events ATTACH PARTITION march FOR VALUES IN (3);
                INSERT INTO events VALUES (2, 3); COMMIT"""));
        assertSameRows("TABLE events");
    }

    @Test
    void copiesForAnAttachedPartitionWhoseRowsWereDeletedSince() throws Exception {
        executeInSource(
                "CREATE TABLE events (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)",
                "CREATE TABLE u (k int PRIMARY KEY)");
        startFollower();
        follower.destroyForcibly().waitFor();

        executeInSource("""
                BEGIN; CREATE TABLE january (LIKE events); INSERT INTO january VALUES (1, 1);
                ALTER TABLE events ATTACH PARTITION january FOR VALUES IN (1); INSERT INTO u VALUES (1); COMMIT""", "DELETE FROM january", "VACUUM january");

        // Without a copy, a batch that ends before the deletion would show the row of u without that of january.
        assertUnchangedUntilNewCopy("TABLE u", this::launchFollower);
        assertSameRows("SELECT k, (SELECT count(*) FROM events) FROM u");
    }

    @Test
    void keepsItsCopyForAnAttachedPartitionThatNeverHadRows() throws Exception {
        executeInSource("CREATE TABLE events (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)");
        startFollower();
        follower.destroyForcibly().waitFor();

        executeInSource(
                "CREATE TABLE january (LIKE events); ALTER TABLE events ATTACH PARTITION january FOR VALUES IN (1)",
                "VACUUM ANALYZE events");
        startFollower();

        assertSameRows("TABLE events");
        assertThat(readFollowerLog()).doesNotContain("copied again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ENUM ('paid') | 'paid' | RENAME VALUE 'paid' TO 'settled'; ALTER TYPE sales.item ADD VALUE 'paid'
            (x int) | ROW(1) | ADD ATTRIBUTE y int
            """)
    void copiesATableAgainAfterItsTypeChangesTheTextOfItsValues(String definition, String value, String change)
            throws Exception {
        executeInSource(
                "CREATE SCHEMA sales; CREATE TYPE sales.item AS " + definition,
                "CREATE TABLE t (k int PRIMARY KEY, v sales.item); INSERT INTO t VALUES (1, " + value + ")");
        startFollower();
        follower.destroyForcibly().waitFor();

        executeInSource("ALTER TYPE sales.item " + change, "INSERT INTO t VALUES (2)");

        assertUnchangedUntilNewCopy("TABLE t", this::launchFollower);
        assertSameRows("TABLE t");
    }

    @Test
    void stopsIfEnumLabelsExchangeTheirNames() throws Exception {
        executeInSource("""
                CREATE SCHEMA sales; CREATE TYPE sales.status AS ENUM ('a', 'b');
                CREATE TABLE t (k int PRIMARY KEY, v sales.status); INSERT INTO t VALUES (1, 'a')""");
        startFollower();

        executeInSource("""
                BEGIN; ALTER TYPE sales.status RENAME VALUE 'a' TO 'x'; ALTER TYPE sales.status RENAME VALUE 'b' TO 'a';
                ALTER TYPE sales.status RENAME VALUE 'x' TO 'b'; COMMIT""");

        assertThat(waitForExit(2)).contains("was renamed or removed");
    }

    /** A new copy waits for the source's open transactions. One of those shows what readers get between {@code change} and the copy. */
    private void assertUnchangedUntilNewCopy(String sql, ThrowingRunnable change) throws Exception {
        List<String> expectedRows = queryCluster(sql);
        long copyCount = countNewCopies();
        try (Connection connection = postgres.connect()) {
            connection.setAutoCommit(false);
            queryRows(connection, "SELECT pg_current_xact_id()");
            change.run();
            waitUntil(() -> countNewCopies() > copyCount
                    || !Set.copyOf(queryCluster(sql)).equals(Set.copyOf(expectedRows)));
            assertThat(queryCluster(sql)).as(sql).containsExactlyInAnyOrderElementsOf(expectedRows);
        }
    }

    private long countNewCopies() throws IOException {
        return readFollowerLog()
                .lines()
                .filter(line -> line.contains("copied again"))
                .count();
    }

    @Test
    void keepsItsCopyWhenVacuumStoresTheDefaultOfANewColumn() throws Exception {
        executeInSource(
                "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD v int DEFAULT 5");
        startFollower();

        executeInSource("VACUUM FULL t", "INSERT INTO t VALUES (2)");

        assertSameRows("TABLE t");
        assertThat(readFollowerLog()).doesNotContain("copied again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ADD r int DEFAULT random() * 1000 | volatile default
            ALTER TABLE t ALTER v TYPE numeric USING v * 100 | rewritten with a change of its column
            ALTER TABLE t DROP v, ADD v numeric | replaced or changed twice
            TRUNCATE t; ALTER TABLE t ADD r int | volatile default
            """)
    void copiesATableAgainAndKeepsItsViews(String change, String expectedMessage) throws Exception {
        executeInSource(
                "CREATE TABLE t (k int PRIMARY KEY, v numeric); INSERT INTO t VALUES (1, 1); CREATE TABLE u (k int PRIMARY KEY)");
        startFollower();
        cluster.execute("CREATE MATERIALIZED VIEW matches AS SELECT k FROM t JOIN u USING (k)");

        assertUnchangedUntilNewCopy(
                "SELECT *, (SELECT count(*) FROM u) FROM t",
                () -> executeInSource(
                        "BEGIN; " + change + "; INSERT INTO t (k, v) VALUES (2, 2); INSERT INTO u VALUES (2); COMMIT"));

        assertSameRows("TABLE t");
        assertThat(queryCluster("TABLE matches")).containsExactly("2");
        assertThat(readFollowerLog()).contains("\"t\"", expectedMessage);
    }

    @Test
    void copiesATableAgainThatIsRewrittenWithoutALaterChange() throws Exception {
        executeInSource("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
        startFollower();

        executeInSource("ALTER TABLE t ALTER v TYPE bigint USING v * 100");

        waitUntil(() -> readFollowerLog().contains("copied again"));
        executeInSource("INSERT INTO t VALUES (2, 2)");
        assertSameRows("TABLE t");
    }

    @Test
    void copiesTablesAgainWhoseValuesChangedWhileItWasStopped() throws Exception {
        record Case(String table, String extraColumn, String change) {}
        String swap = "ALTER TABLE @ RENAME a TO x; ALTER TABLE @ RENAME b TO a; ALTER TABLE @ RENAME x TO b;";
        List<Case> cases = List.of(
                new Case("rewritten_default", "int DEFAULT 5", "ALTER TABLE @ ALTER c TYPE int USING c + k"),
                new Case(
                        "dropped_expression",
                        "int GENERATED ALWAYS AS (a + b) STORED",
                        "ALTER TABLE @ ALTER c DROP EXPRESSION"),
                new Case(
                        "new_time_zone",
                        "timestamp DEFAULT '2020-01-01 10:00'",
                        "SET timezone = 'UTC'; ALTER TABLE @ ALTER c TYPE timestamptz"),
                new Case("new_text_form", "cidr DEFAULT '10.0.0.1/32'", "ALTER TABLE @ ALTER c TYPE inet"),
                new Case("swapped_twice", "int", swap + "INSERT INTO @ VALUES (2, 20, 200);" + swap),
                new Case("key_added_again", "int", """
                        ALTER TABLE @ DROP CONSTRAINT @_pkey, REPLICA IDENTITY FULL; INSERT INTO @ VALUES (1, 11, 111);
                        DELETE FROM @ WHERE a = 11; ALTER TABLE @ ADD PRIMARY KEY (k)"""));
        for (Case each : cases) {
            executeInSource(
                    ("CREATE TABLE @ (k int PRIMARY KEY, a int, b int); INSERT INTO @ VALUES (1, 10, 100); ALTER TABLE @ ADD c "
                                    + each.extraColumn)
                            .replace("@", each.table));
        }
        startFollower();
        follower.destroyForcibly().waitFor();

        for (Case each : cases) {
            executeInSource((each.change + "; INSERT INTO @ (k) VALUES (3)").replace("@", each.table));
        }
        startFollower();

        assertAll(cases.stream().map(each -> () -> assertSameRows("TABLE " + each.table)));
    }

    @Test
    void stopsBeforeAWrongRowAndResumesWithANewCopy() throws Exception {
        executeInSource("CREATE TABLE t (k int PRIMARY KEY, v numeric); INSERT INTO t VALUES (1, 1)");
        startFollower();
        cluster.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t");

        executeInSource("BEGIN; UPDATE t SET v = 'NaN'; INSERT INTO t VALUES (2, 2); COMMIT");
        assertThat(waitForExit(2)).contains("\"t\"", "NaN", "--recopy-table");
        assertThat(queryCluster("TABLE t")).containsExactly("1|1");
        executeInSource("UPDATE t SET v = 3 WHERE v = 'NaN'");
        startFollower("--recopy-table", "t");
        assertThat(queryCluster("TABLE total")).containsExactly("5");

        executeInSource("BEGIN; ALTER TABLE t ALTER v TYPE text; INSERT INTO t VALUES (3, 'three'); COMMIT");
        assertThat(waitForExit(2)).contains("total", "DROP TABLE \"public\".\"t\" CASCADE");
        assertThat(queryCluster("TABLE t")).containsExactlyInAnyOrder("1|3", "2|2");
        cluster.execute("DROP MATERIALIZED VIEW total");
        startFollower();
        assertSameRows("TABLE t");

        follower.destroyForcibly().waitFor();
        cluster.execute("ALTER TABLE t SET (followed = false); DROP TABLE t CASCADE");
        startFollower();
        waitForOutput("following 1 tables");
        assertSameRows("TABLE t");
    }

    @Test
    void showsNoPartOfATransactionThatRewritesATable() throws Exception {
        executeInSource(
                "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1); CREATE TABLE u (k int PRIMARY KEY)");
        startFollower();
        // The view prevents the new copy, so the state from before the copy remains.
        cluster.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t");
        follower.destroyForcibly().waitFor();

        executeInSource("BEGIN; ALTER TABLE t ALTER v TYPE text; INSERT INTO u VALUES (1); COMMIT");
        launchFollower();

        assertThat(waitForExit(2)).contains("total");
        assertThat(queryCluster("TABLE u")).isEmpty();
    }

    @Test
    void showsNoPartOfARewriteThatWaitsForASynchronousStandby() throws Exception {
        executeInSource(
                "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1); CREATE TABLE u (k int PRIMARY KEY)");
        startFollower();
        String query = "SELECT v, (SELECT count(*) FROM u) FROM t";

        try (var executor = Executors.newSingleThreadExecutor()) {
            setSynchronousStandby("absent");
            Future<?> commit;
            try {
                commit = executor.submit(() -> {
                    executeInSource(
                            "BEGIN; ALTER TABLE t ALTER v TYPE bigint USING v * 100; INSERT INTO u VALUES (1); COMMIT");
                    return null;
                });
                waitUntil(() -> readFollowerLog().contains("is not visible in the source")
                        || !queryCluster("TABLE u").isEmpty());
                assertThat(queryCluster(query)).containsExactly("1|0");
            } finally {
                setSynchronousStandby("");
            }
            commit.get();
        }

        assertThat(queryAfterSourceWrites(query)).containsExactly("100|1");
    }

    @Test
    void refusesToBeASynchronousStandby() throws Exception {
        executeInSource("CREATE TABLE t (k int PRIMARY KEY)");
        startFollower();

        try (var executor = Executors.newSingleThreadExecutor()) {
            try {
                setSynchronousStandby("ANY 1 (absent, *)");
                var _ = executor.submit(() -> {
                    executeInSource("INSERT INTO t VALUES (1)");
                    return null;
                });
                assertThat(waitForExit(2)).contains("synchronous_standby_names");
                assertThat(queryCluster("TABLE t")).isEmpty();
                launchFollower();
                assertThat(waitForExit(2)).contains("synchronous_standby_names").doesNotContain("following");
            } finally {
                setSynchronousStandby("");
            }
        }

        startFollower();
        assertThat(queryAfterSourceWrites("TABLE t")).containsExactly("1");
    }

    private void setSynchronousStandby(String names) throws Exception {
        executeInSource("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'", "SELECT pg_reload_conf()");
        while (!querySource("SHOW synchronous_standby_names").contains(names)) {
            Thread.sleep(20);
        }
        // Commits wait for a standby only after the checkpointer has read the setting.
        executeInSource("CHECKPOINT");
    }

    @Test
    void letsDdlInTheSourceProceedDuringACopy() throws Exception {
        executeInSource(
                "CREATE TABLE large (k int PRIMARY KEY); INSERT INTO large SELECT generate_series(1, 50000)",
                "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
        launchFollower("--jobs", "1");
        String lockQuery = "SELECT FROM pg_locks WHERE relation = 't'::regclass AND mode = 'AccessShareLock'";
        waitUntil(() -> !querySource(lockQuery).isEmpty() || readFollowerLog().contains("following"));

        executeInSource("SET lock_timeout = '3min'", "ALTER TABLE t ADD v int; UPDATE t SET v = 2");

        waitForOutput("following");
        assertSameRows("TABLE t");
    }

    @Test
    void stopsPublishingATableThatItCanNoLongerFollow() throws Exception {
        executeInSource("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
        startFollower();

        executeInSource("ALTER TABLE t REPLICA IDENTITY NOTHING");

        assertThat(waitForExit(2)).contains("\"t\" has a replica identity other than");
        executeInSource("UPDATE t SET k = 2", "ALTER TABLE t REPLICA IDENTITY DEFAULT");
        startFollower();
        assertSameRows("TABLE t");
    }

    @Test
    void refusesAnUnloggedTableAndASlotThatHasMoved() throws Exception {
        executeInSource("CREATE TABLE t (k int PRIMARY KEY); CREATE UNLOGGED TABLE log (line text)");
        launchFollower();
        assertThat(waitForExit(2)).contains("\"log\" is unlogged", "--exclude-table");
        startFollower("--exclude-table", "log");
        follower.destroyForcibly().waitFor();

        executeInSource(
                "UPDATE log SET line = ''; INSERT INTO t VALUES (1)",
                "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
                "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots");
        launchFollower("--exclude-table", "log");

        assertThat(waitForExit(2)).contains("has been advanced beyond");
    }

    @Test
    void comparisonNamesEachDifferingRow() throws Exception {
        loadSource();
        startFollower();
        cluster.execute(
                "SET lockstep.follower = on",
                "UPDATE items SET price = 12.51 WHERE id = 1",
                "DELETE FROM sales.lines WHERE order_id = 7 AND number = 2",
                "INSERT INTO sales.lines VALUES (-5, 0, NULL, NULL)");

        Commands.Result result = runFollow("compare");

        assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
        assertThat(result.output().lines().filter(line -> line.contains("differs")))
                .containsExactlyInAnyOrder(
                        "\"public\".\"items\" differs in the row [1]",
                        "\"sales\".\"lines\" differs in the row [7, 2]",
                        "\"sales\".\"lines\" differs in the row [-5, 0]");
    }

    @Test
    void cutoverAddsDefinitionsAndMovesTheWrites() throws Exception {
        executeInSource("""
                CREATE TABLE customers (id serial PRIMARY KEY, name text NOT NULL DEFAULT 'unnamed' CHECK (name <> ''), tags text[]);
                CREATE TABLE orders (customer_id int REFERENCES customers ON DELETE CASCADE, id bigint GENERATED ALWAYS AS IDENTITY (START 100),
                  reference text, PRIMARY KEY (customer_id, id), UNIQUE (customer_id, reference));
                CREATE INDEX customers_by_name ON customers (name);
                CREATE INDEX customers_by_tag ON customers USING gin (tags);
                CREATE MATERIALIZED VIEW order_counts AS SELECT customer_id, count(*) FROM orders GROUP BY customer_id""");
        startFollower();
        executeInSource(
                "INSERT INTO customers (name) VALUES ('Ann'), ('Bo'); INSERT INTO orders (customer_id, reference) VALUES (1, 'r')");
        assertFails(() -> cluster.execute("INSERT INTO customers VALUES (9)"), "55000");
        Commands.Result refusal = runFollow("cutover");
        assertThat(refusal.exitCode()).isEqualTo(2);
        assertThat(refusal.output()).contains("customers_by_tag").doesNotContain("customers_by_name");
        executeInSource("INSERT INTO customers (name) VALUES ('Cy')");

        runFollow("cutover", "--skip-unsupported").requireSuccess();

        assertThat(waitForExit(0)).contains("stopped, because of the cutover");
        assertFails(() -> executeInSource("DELETE FROM orders"), "25006");
        assertThat(queryCluster("INSERT INTO customers DEFAULT VALUES RETURNING id, name"))
                .containsExactly("4|unnamed");
        assertThat(queryCluster("INSERT INTO orders (customer_id) VALUES (1) RETURNING id"))
                .containsExactly("101");
        assertFails(() -> cluster.execute("INSERT INTO customers (name) VALUES (NULL)"), "23502");
        assertFails(() -> cluster.execute("INSERT INTO customers (name) VALUES ('')"), "23514");
        assertFails(() -> cluster.execute("INSERT INTO orders (customer_id) VALUES (77)"), "23503");
        assertFails(() -> cluster.execute("INSERT INTO orders (customer_id, reference) VALUES (1, 'r')"), "23505");
        assertThat(queryCluster("SELECT indexname FROM pg_indexes")).contains("customers_by_name");
        assertThat(queryCluster("SELECT lockstep.wait_for_lsn('FF/0'), count(*) FROM order_counts"))
                .containsExactly("|1");
        runFollow("cutover").requireSuccess();
    }

    private static void assertFails(ThrowingCallable call, String sqlState) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
