package io.lockstep.testing.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A cluster, a PostgreSQL server, and {@code lockstep follow} between them. Each test starts with both databases empty. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FollowTestBase {
    @AutoClose
    TestCluster cluster;

    @AutoClose
    TestPostgres postgres;

    Process follower;
    private Path followerLog;

    @BeforeAll
    void startServers() throws IOException {
        cluster = TestCluster.start("--shards", "8");
        postgres = TestPostgres.start();
        followerLog = cluster.directory().resolve("follower.log");
    }

    @AfterEach
    void emptyDatabases() throws Exception {
        if (follower != null) {
            follower.destroyForcibly().waitFor();
        }
        // A finished cutover refuses this, and has removed the slot itself.
        runFollow("cancel");
        for (String name : queryCluster("SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = 'public'")) {
            cluster.execute("DROP TABLE IF EXISTS " + name + " CASCADE");
        }
        cluster.execute("DROP SCHEMA IF EXISTS lockstep_follow, sales CASCADE");
        executeInSource("DROP SCHEMA IF EXISTS public, sales CASCADE; CREATE SCHEMA public");
        assertThat(
                        querySource(
                                "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary UNION ALL SELECT pubname FROM pg_publication"))
                .isEmpty();
    }

    void launchFollower(String... options) throws IOException {
        ProcessBuilder builder = createCommand(options);
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        follower = builder.redirectErrorStream(true)
                .redirectOutput(followerLog.toFile())
                .start();
    }

    void startFollower(String... options) throws Exception {
        launchFollower(options);
        waitForOutput("following");
    }

    void waitForOutput(String linePrefix) throws Exception {
        waitUntil(() -> readFollowerLog().lines().anyMatch(line -> line.startsWith(linePrefix)));
    }

    /** Waits until the follower has started or resumed following {@code expectedCount} times, which it does after each copy. */
    void waitForCopies(int expectedCount) throws Exception {
        waitUntil(() -> readFollowerLog()
                        .lines()
                        .filter(line -> line.startsWith("following"))
                        .count()
                >= expectedCount);
    }

    /** Fails at once if the follower has ended. */
    void waitUntil(Callable<Boolean> condition) throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!condition.call()) {
            assertThat(follower.isAlive() && stopwatch.elapsed().toMinutes() < 3)
                    .as(readFollowerLog())
                    .isTrue();
            Thread.sleep(20);
        }
    }

    /** Waits for the follower to end with {@code expectedCode}, and returns its output. */
    String waitForExit(int expectedCode) throws Exception {
        assertThat(follower.waitFor(Duration.ofMinutes(3)))
                .as(readFollowerLog())
                .isTrue();
        assertThat(follower.exitValue()).as(readFollowerLog()).isEqualTo(expectedCode);
        return readFollowerLog();
    }

    String readFollowerLog() throws IOException {
        return Files.readString(followerLog);
    }

    Commands.Result runFollow(String... arguments) {
        return Commands.run(createCommand(arguments));
    }

    void executeInSource(String... statements) throws SQLException {
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    List<String> querySource(String sql) throws SQLException {
        try (Connection connection = postgres.connect()) {
            return queryRows(connection, sql);
        }
    }

    List<String> queryCluster(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return queryRows(connection, sql);
        }
    }

    /** Runs {@code sql} as an application would that has just written to the source. */
    List<String> queryAfterSourceWrites(String sql) throws Exception {
        String lsn = querySource("SELECT pg_current_wal_lsn()").getFirst();
        try (Connection connection = cluster.connect(0)) {
            waitUntil(() -> {
                try {
                    return !queryRows(connection, "SELECT lockstep.wait_for_lsn('" + lsn + "')")
                            .isEmpty();
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).isIn("55P03", "57P03");
                    return false;
                }
            });
            return queryRows(connection, sql);
        }
    }

    void assertSameRows(String sql) throws Exception {
        assertThat(queryAfterSourceWrites(sql)).as(sql).containsExactlyInAnyOrderElementsOf(querySource(sql));
    }

    static List<String> queryRows(Connection connection, String sql) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                List<String> values = new ArrayList<>();
                for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                    values.add(rows.getString(i));
                }
                lines.add(String.join("|", values));
            }
        }
        return lines;
    }

    private ProcessBuilder createCommand(String... arguments) {
        ProcessBuilder builder =
                new ProcessBuilder(Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(), "follow");
        Collections.addAll(builder.command(), arguments);
        Collections.addAll(builder.command(), "--source", postgres.getUrl(), "--url", cluster.getUrl(0, 1, 2));
        builder.environment().put("LOCKSTEP_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -Xmx512m");
        return builder;
    }
}
