package io.lockstep.testing.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.CountingOutputStream;
import com.google.common.io.Resources;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.limits.CostlyCalls.Call;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Statements whose work or memory is far beyond that of a page read. */
class CostlyStatementIT {
    private static final int VALUE_LENGTH = SmallCluster.chooseSize(600_000, (16 << 20) - 1024);
    private static final int SESSION_COUNT = 4;
    private static final int MAX_POLL_COUNT = 600;

    /** Takes hours, but little memory. */
    private static final String ENDLESS_CONDITION = "repeat(name, 4000000) LIKE '%' || repeat('a_', 1000000) || 'b'";

    private static SmallCluster cluster;

    private interface SessionScript {
        void run(int sessionIndex, Statement statement) throws Exception;
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = SmallCluster.start();
        cluster.nodes().execute("CREATE TABLE item (id int PRIMARY KEY, name text)");
        cluster.nodes().execute("INSERT INTO item VALUES (1, 'a')");
        cluster.nodes().execute("CREATE MATERIALIZED VIEW item_view AS SELECT id, name FROM item");
    }

    @AfterEach
    void checkNodes(TestInfo test) throws Exception {
        cluster.finishPhase(test.getDisplayName());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ? FROM (SELECT 'a' AS name) AS constant",
                "SELECT ? FROM item WHERE id = 1",
                "SELECT count(*) FROM item WHERE ?",
                "SELECT id FROM item_view WHERE id = 1 AND ?",
                "SELECT id FROM item_view WHERE id = (!)::int",
                "SELECT id FROM item WHERE id = (!)::int",
                "SELECT id FROM item WHERE id IN (1, (!)::int)",
                "SELECT id FROM item WHERE id = (!)::int FOR UPDATE",
                "INSERT INTO item VALUES ((!)::int, 'b')",
                "UPDATE item SET name = (?)::text WHERE id = 1",
                "BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE; DELETE FROM item WHERE id = 1 AND NOT ?"
            })
    void aTimeoutStopsAnExpressionWhereverItRuns(String template) throws Exception {
        String sql = template.replace("?", ENDLESS_CONDITION).replace("!", ENDLESS_CONDITION.replace("name", "'a'"));
        runSessions(1, (_, statement) -> {
            statement.execute("SET statement_timeout = '300ms'");
            assertThat(getSqlState(statement, sql)).isEqualTo(SqlState.QUERY_CANCELED);
        });
        awaitReleasedMemory();
        assertThat(cluster.query(1, "SELECT * FROM item")).isEqualTo("1,a");
    }

    @Test
    void everyFunctionAndCastAnswersOrRefuses() throws Exception {
        List<Call> calls = new ArrayList<>(CostlyCalls.listCalls(2 * VALUE_LENGTH, 8));
        Collections.shuffle(calls, new SplittableRandom(1));
        Multiset<String> names = HashMultiset.create();
        calls.removeIf(call ->
                call.name().startsWith("pg_sleep") || names.add(call.name(), 1) >= SmallCluster.chooseSize(1, 6));
        Queue<Call> queue = new ConcurrentLinkedQueue<>(calls);
        Multiset<String> states = ConcurrentHashMultiset.create();
        runSessions(SESSION_COUNT, (_, statement) -> {
            statement.execute("SET statement_timeout = " + SmallCluster.chooseSize(500, 3000));
            for (Call call = queue.poll(); call != null; call = queue.poll()) {
                String state = getSqlState(statement, "SELECT (" + call.toSql() + ") IS NULL");
                assertThat(state).as(call.toSql()).matches("00000|22...|0A000|3[DF]000|42...|53200|54...|55000|57014");
                states.add(state);
            }
        });
        System.out.println("Outcomes of costly calls: " + states);
        assertThat(states.count("00000")).isGreaterThan(calls.size() / 8);
        awaitReleasedMemory();
    }

    @Test
    void largeIntermediateValuesGiveTheRightAnswerOr53200() throws Exception {
        assertThat(cluster.query(0, "SELECT length(repeat('a', 32 * 1024 * 1024))"))
                .isEqualTo("33554432");
        assertThat(cluster.query(0, "SELECT repeat('a', 1000000) LIKE '%' || repeat('a', 50000) || 'b%'"))
                .isEqualTo("f");
        assertThat(cluster.query(0, "SELECT length(sum(9e131000 + n)::text) FROM generate_series(1, 10) AS n"))
                .isEqualTo("131002");
        runSessions(
                SESSION_COUNT,
                (_, statement) -> assertThat(getSqlState(
                                statement, "SELECT cardinality(string_to_array(repeat('a,', 10000000), ','))"))
                        .isEqualTo(SqlState.OUT_OF_MEMORY));
    }

    @Test
    void movingOffTheLoopRepeatsNoSideEffect() throws Exception {
        cluster.nodes().execute("CREATE SEQUENCE counter");
        assertThat(
                        cluster.query(
                                0,
                                "SELECT nextval('counter'), length(repeat('a', n * n * n * 20000)) FROM generate_series(1, 3) AS n"))
                .isEqualTo("1,20000;2,160000;3,540000");
        assertThat(cluster.query(0, "SELECT nextval('counter'), length(repeat('a', 900000))"))
                .isEqualTo("4,900000");
    }

    @Test
    void viewsAndConstraintsEvaluateCostlyExpressions() throws Exception {
        cluster.nodes()
                .execute("CREATE TABLE job (id int PRIMARY KEY, size int CHECK (length(repeat('a', size)) <> 900001))");
        cluster.nodes().execute("""
                CREATE MATERIALIZED VIEW job_view AS
                SELECT a.id, length(upper(repeat('a', a.size))) AS size
                FROM job a LEFT JOIN job b ON b.id = a.id + 1 AND repeat('a', a.size) < repeat('a', b.size)
                WHERE repeat('a', a.size) NOT LIKE '%b%'""");
        runSessions(SESSION_COUNT, (index, statement) -> {
            statement.execute("INSERT INTO job VALUES (%d, %d)".formatted(index, VALUE_LENGTH + index));
            assertThat(getSqlState(statement, "INSERT INTO job VALUES (9, 900001)"))
                    .isEqualTo(SqlState.CHECK_VIOLATION);
        });
        SmallCluster.ContentCheck check =
                () -> assertThat(cluster.query(1, "SELECT id, size - " + VALUE_LENGTH + " FROM job_view ORDER BY id"))
                        .isEqualTo("0,0;1,1;2,2;3,3");
        if (SmallCluster.IS_FULL_SIZE) {
            cluster.runLifecycle(check, "job_view");
        } else {
            check.run();
        }
        cluster.nodes().execute("DROP MATERIALIZED VIEW job_view");
    }

    @Test
    void wideRowsAreSortedJoinedAggregatedAndCopied() throws Exception {
        int rowCount = 8;
        cluster.nodes().execute("CREATE TABLE wide (id int PRIMARY KEY, body text)");
        try (Connection connection = cluster.nodes().connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO wide VALUES (?, ?)")) {
            for (int id = 0; id < rowCount; id++) {
                insert.setInt(1, id);
                insert.setString(2, "a".repeat(VALUE_LENGTH - 1) + (rowCount - 1 - id) / 2);
                insert.execute();
            }
        }
        runSessions(2, (_, statement) -> {
            assertThat(cluster.query(
                            0, "SELECT right(body, 1) FROM (SELECT body FROM wide ORDER BY body OFFSET 1) AS sorted"))
                    .isEqualTo("0;1;1;2;2;3;3");
            assertThat(cluster.query(0, "SELECT count(*) FROM wide a JOIN wide b ON a.body = b.body"))
                    .isEqualTo("16");
            assertThat(cluster.query(0, "SELECT sum(id) FROM wide GROUP BY body ORDER BY 1"))
                    .isEqualTo("1;5;9;13");
            assertThat(cluster.query(0, "SELECT right(max(body), 1), count(DISTINCT body) FROM wide"))
                    .isEqualTo("3,4");
            assertThat(cluster.query(0, "SELECT body FROM wide WHERE id = 1").length())
                    .isEqualTo(VALUE_LENGTH);
            var output = new CountingOutputStream(OutputStream.nullOutputStream());
            statement.getConnection().unwrap(PGConnection.class).getCopyAPI().copyOut("COPY wide TO STDOUT", output);
            assertThat(output.getCount()).isEqualTo(rowCount * (VALUE_LENGTH + 3L));
        });
        if (SmallCluster.IS_FULL_SIZE) {
            cluster.runLifecycle(() -> assertThat(cluster.query(0, "SELECT count(DISTINCT body) FROM wide"))
                    .isEqualTo("4"));
        }
        cluster.nodes().execute("DROP TABLE wide");
        awaitReleasedMemory();
    }

    @Test
    void longStatementsAnswerOrRefuse() throws Exception {
        int count = SmallCluster.chooseSize(10_000, 160_000);
        List<String> statements = List.of(
                "SELECT count(*) FROM item WHERE length(name) IN (" + joinNumbered("%d", ", ", 3 * count) + ")",
                "SELECT count(*) FROM item WHERE id = 1 AND (" + joinNumbered("name = '%d'", " OR ", count) + ")",
                "SELECT count(*) FROM item WHERE " + joinNumbered("name = '%d'", " OR ", count / 4),
                "SELECT id FROM item_view WHERE id = 1 AND " + joinNumbered("name <> '%d'", " AND ", count),
                "SELECT count(*) FROM (VALUES " + joinNumbered("(%d, 'a')", ", ", count) + ") AS rows",
                "SELECT CASE id " + joinNumbered("WHEN %d THEN 1", " ", count) + " END FROM item",
                "SELECT length('" + "a".repeat(VALUE_LENGTH) + "')");
        runSessions(1, (_, statement) -> {
            for (String sql : statements) {
                assertThat(statement.executeQuery(sql).next()).isTrue();
            }
        });
        runSessions(
                SESSION_COUNT,
                (_, statement) -> statements.forEach(
                        sql -> assertThat(getSqlState(statement, sql)).isIn("00000", SqlState.OUT_OF_MEMORY)));
        awaitReleasedMemory();
    }

    @Test
    void returnedRowsThatAreLargeOnlyWithTheirPaddingAreRefused() throws Exception {
        runSessions(1, (_, statement) -> {
            statement.execute(
                    "CREATE TABLE padded (id int, number int, text char(10000000), PRIMARY KEY (id, number))");
            statement.execute("BEGIN");
            String insert = "INSERT INTO padded VALUES " + joinNumbered("(1, %d, 'a')", ", ", 200) + " RETURNING text";
            assertThat(getSqlState(statement, insert)).isEqualTo(SqlState.OUT_OF_MEMORY);
        });
        awaitReleasedMemory();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM item WHERE length(name) = ANY (?)",
                "SELECT id FROM item WHERE id = 1 AND length(name) = ANY (?)",
                "SELECT id FROM item_view WHERE id = 1 AND length(name) = ANY (?)",
                "UPDATE item SET name = 'a' WHERE id = 1 AND length(name) = ANY (?) RETURNING id"
            })
    void hugeArrayParametersReachEveryRole(String sql) throws SQLException {
        int[] elements =
                IntStream.range(0, SmallCluster.chooseSize(50_000, 1_000_000)).toArray();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            try (Connection connection = cluster.nodes().connect(nodeId);
                    PreparedStatement statement = connection.prepareStatement(sql)) {
                statement.setObject(1, elements);
                ResultSet rows = statement.executeQuery();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isOne();
            }
        }
    }

    @Test
    void idleSessionsKeepNoSentResult() throws Exception {
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < 30; index++) {
                connections.add(cluster.nodes().connect(0));
                connections.getLast().setAutoCommit(false);
                try (Statement statement = connections.getLast().createStatement()) {
                    assertThat(getSqlState(statement, "SELECT repeat('x', 16000000)"))
                            .isEqualTo("00000");
                }
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void heldResultsOfAllSessionsShareOnePool() throws Exception {
        String declaration =
                "DECLARE held CURSOR WITH HOLD FOR SELECT repeat('a', 30000) FROM generate_series(1, 1000)";
        List<Connection> connections = new ArrayList<>();
        List<String> states = new ArrayList<>();
        try {
            for (int index = 0; index < 16; index++) {
                connections.add(cluster.nodes().connect(0));
                states.add(getSqlState(connections.getLast().createStatement(), declaration));
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        assertThat(states).startsWith("00000").containsOnly("00000", SqlState.OUT_OF_MEMORY);
        awaitReleasedMemory();
    }

    private static String joinNumbered(String format, String separator, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static String getSqlState(Statement statement, String sql) {
        try {
            statement.execute(sql);
            return "00000";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    /** Runs concurrent sessions on one node. */
    private static void runSessions(int sessionCount, SessionScript script) throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(sessionCount)) {
            List<Future<?>> sessions = new ArrayList<>();
            for (int index = 0; index < sessionCount; index++) {
                int sessionIndex = index;
                sessions.add(executor.submit(() -> {
                    try (Connection connection = cluster.nodes().connect(0);
                            Statement statement = connection.createStatement()) {
                        statement.setEscapeProcessing(false);
                        script.run(sessionIndex, statement);
                    }
                    return null;
                }));
            }
            for (Future<?> session : sessions) {
                session.get();
            }
        }
    }

    /** A computation that runs on after its statement has ended would keep its reservation. */
    private static void awaitReleasedMemory() throws Exception {
        for (JsonNode node : cluster.nodes().getStatus()) {
            URL url = URI.create("http://127.0.0.1:" + node.get("http_port").asInt() + "/metrics")
                    .toURL();
            for (int attempt = 0;
                    attempt < MAX_POLL_COUNT && !listReservations(url).isEmpty();
                    attempt++) {
                Thread.sleep(50);
            }
            assertThat(listReservations(url)).isEmpty();
        }
    }

    private static List<String> listReservations(URL metricsUrl) throws IOException {
        List<String> lines = Resources.readLines(metricsUrl, UTF_8).stream()
                .filter(line -> line.matches(
                        "lockstep_memory_reserved_bytes.*(computations|sessions|wide_rows|query_operators).*"))
                .toList();
        assertThat(lines).hasSize(4);
        // The reader of the unrelated page keeps a prepared statement.
        return lines.stream()
                .filter(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) > 4096)
                .toList();
    }
}
