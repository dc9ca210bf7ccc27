package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that drop or truncate tables and then refill them, and what their failure restores. */
class SetupScriptIT extends TwoSessionFixture {
    private static final String SETUP = """
            DROP TABLE IF EXISTS stations CASCADE;
            CREATE TABLE stations (id int PRIMARY KEY, name text NOT NULL);
            INSERT INTO stations VALUES (1, 'Basel');
            DROP TABLE IF EXISTS readings CASCADE;
            CREATE TABLE readings (station int REFERENCES stations, id serial, level int, PRIMARY KEY (station, id), UNIQUE (station, level));
            INSERT INTO readings (station, level) VALUES (1, 5);
            CREATE MATERIALIZED VIEW peaks AS SELECT name, max(level) FROM readings JOIN stations s ON s.id = station GROUP BY name;
            CREATE INDEX ON peaks (name);
            INSERT INTO stations VALUES (2, 'Mainz');
            """;
    private static final String REFILL = "TRUNCATE readings; INSERT INTO readings VALUES (1, 9, 7);";

    @BeforeEach
    void runSetup() throws Exception {
        first.execute(SETUP);
        second.mergeToken(first);
    }

    @Test
    void recreatedTableIsNotConfusedWithAConcurrentlyCreatedOne() throws Exception {
        first.execute("BEGIN", "DROP TABLE readings CASCADE", "CREATE TABLE readings (id int PRIMARY KEY)");
        // On the same node, so that its catalog has the new table, which takes the same id.
        try (var session = new SqlSession(DriverManager.getConnection(cluster.getJdbcUrl(0)))) {
            session.execute("CREATE TABLE concurrently_created (id int PRIMARY KEY)");
        }

        first.assertFails("40001", "SELECT count(*) FROM readings");
        first.execute("ROLLBACK");
        assertOriginalState(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void failedQueryStringRestoresTablesAndViews(String queryMode) throws Exception {
        try (var session =
                new SqlSession(DriverManager.getConnection(cluster.getJdbcUrl(0) + "&preferQueryMode=" + queryMode))) {
            session.assertFails(
                    "23503", REFILL + "INSERT INTO readings VALUES (1, 8, 8); DELETE FROM stations WHERE id = 1");
            session.assertFails("42703", "ALTER TABLE stations DROP name CASCADE; CREATE INDEX ON stations (missing)");
            session.assertFails("22012", SETUP.replace("Basel", "Bonn") + "SELECT 1 / 0");
            assertOriginalState(session);

            session.execute(REFILL);
            assertThat(session.query("TABLE peaks")).isEqualTo("Basel,7");
            session.execute(SETUP.replace("Basel", "Bonn"));
            assertThat(session.query("TABLE peaks")).isEqualTo("Bonn,5");
        }
    }

    @Test
    void failedBulkLoadRestoresTheTruncatedRows() throws Exception {
        first.execute("SET lockstep.atomicity = 'per_key'");
        String reload =
                "TRUNCATE stations CASCADE; INSERT INTO stations SELECT i, 'new' FROM generate_series(1, 5000) i;";

        first.assertFails("23502", reload + "INSERT INTO stations VALUES (0, NULL)");
        assertOriginalState(first);

        first.execute(reload);
        assertThat(first.query("SELECT count(*) FROM stations")).isEqualTo("5000");
    }

    @Test
    void othersWaitForWhatARollbackWouldDiscardOrInvalidate() throws Exception {
        first.execute(
                "BEGIN",
                REFILL,
                "DROP MATERIALIZED VIEW peaks",
                "CREATE TABLE notes (id int PRIMARY KEY)",
                "TABLE notes");
        second.mergeToken(first);
        second.execute("SET lockstep.wait_timeout = '300ms'");
        for (String sql : List.of(
                "TABLE readings",
                "INSERT INTO readings VALUES (2, 1, 1)",
                "DELETE FROM stations WHERE id = 2",
                "TRUNCATE readings",
                "DROP TABLE stations CASCADE",
                "CREATE TABLE peaks (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW note_ids AS TABLE notes")) {
            second.assertFails("55P03", sql, "open transaction");
        }
        second.execute("RESET ALL", "CREATE TABLE unrelated (id int PRIMARY KEY)");
        assertThat(second.query("SELECT count(*) FROM stations")).isEqualTo("2");

        first.execute("ROLLBACK");

        assertOriginalState(first);
        first.assertFails("42P01", "TABLE notes");
        first.execute("DROP TABLE unrelated");
    }

    @Test
    void rollbackKeepsEveryAcknowledgedWriteOfOtherSessions() throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        second.execute("SET lockstep.wait_timeout = '60s'");
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> rowCount = executor.submit(() -> {
                int id = 0;
                do {
                    second.execute("INSERT INTO readings VALUES (2, " + ++id + ")");
                } while (!isFinished.get());
                return id;
            });
            try {
                for (int i = 0; i < 5; i++) {
                    first.assertFails("22012", REFILL + "SELECT 1 / 0");
                }
            } finally {
                isFinished.set(true);
            }

            String expected = rowCount.get().toString();
            assertThat(first.query("SELECT count(*) FROM readings WHERE station = 2"))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"session", "latest"})
    void otherSessionsNeverSeeTheViewOfATruncatedTableEmpty(String consistency) throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        second.execute("SET lockstep.wait_timeout = '60s'", "SET lockstep.read_consistency = '" + consistency + "'");
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Set<String>> rowCounts = executor.submit(() -> {
                Set<String> counts = new TreeSet<>();
                do {
                    counts.add(second.query("SELECT count(*) FROM peaks WHERE name = 'Basel'"));
                } while (!isFinished.get());
                return counts;
            });
            try {
                for (int i = 0; i < 10; i++) {
                    first.execute("BEGIN", REFILL, i % 2 == 0 ? "COMMIT" : "ROLLBACK");
                }
            } finally {
                isFinished.set(true);
            }
            assertThat(rowCounts.get()).containsExactly("1");
        }
    }

    @Test
    void rowsThatViolateTheOldSchemaCommitOnlyWithTheChange() throws Exception {
        first.execute("CREATE TABLE ledger (id int PRIMARY KEY)");
        for (String script : List.of(
                "TRUNCATE readings; DELETE FROM stations WHERE id = 1;",
                "ALTER TABLE stations DROP name CASCADE; INSERT INTO stations VALUES (3);",
                "DROP TABLE stations CASCADE; INSERT INTO readings VALUES (3, 1, 1);")) {
            first.assertFails(
                    "22012", script + "CREATE SEQUENCE ledger_ids; INSERT INTO ledger VALUES (77); SELECT 1/0");
            first.assertFails("22012", script + "CREATE SEQUENCE ledger_ids; SELECT 1/0");
        }
        assertOriginalState(first);

        first.execute(
                "TRUNCATE readings; DELETE FROM stations WHERE id = 1",
                "ALTER TABLE stations DROP name CASCADE; INSERT INTO stations VALUES (3)");
        assertThat(first.query("TABLE stations ORDER BY id")).isEqualTo("2;3");
    }

    @Test
    void truncatesAParentOfOtherShardsOnlyWithItsChildren() throws Exception {
        first.execute("ALTER TABLE readings ADD upstream int REFERENCES stations");

        first.assertFails("0A000", "TRUNCATE stations", "Truncate both at the same time");
        first.execute("TRUNCATE stations, readings");
        assertThat(first.query("SELECT count(*) FROM stations")).isEqualTo("0");
    }

    @Test
    void failureOfTheSessionsNodeRestoresTheTables() throws Exception {
        first.execute(
                "BEGIN", "DROP TABLE readings CASCADE", "TRUNCATE stations", "INSERT INTO stations VALUES (3, 'Bonn')");
        second.mergeToken(first);
        cluster.killNode(0);
        cluster.startStoppedNodes();

        second.execute("SET lockstep.wait_timeout = '60s'");
        assertOriginalState(second);
    }

    private static void assertOriginalState(SqlSession session) throws Exception {
        assertThat(session.query("TABLE stations ORDER BY id")).isEqualTo("1,Basel;2,Mainz");
        assertThat(session.query("TABLE readings")).isEqualTo("1,1,5");
        assertThat(session.query("TABLE peaks")).isEqualTo("Basel,5");
        assertThat(session.query("SELECT nextval('readings_id_seq') > 1")).isEqualTo("t");
        session.assertFails("23505", "INSERT INTO readings VALUES (1, 2, 5)");
        session.assertFails("23503", "INSERT INTO readings VALUES (4, 1, 1)");
    }
}
