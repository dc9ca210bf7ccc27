package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
    private static final String SUMMARIZE_ITEMS = "SELECT count(*), sum(id), min(label), max(label) FROM items";

    @TempDir
    Path directory;

    @Test
    void restoresOneCutTakenUnderLoadIntoAnotherShardCount() throws Exception {
        String oldToken;
        try (TestCluster source = TestCluster.start(TestCluster.SESSION_READS, "--shards", "4");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            createSchema(source);
            assertSequenceIsExhausted(source);
            assertUncommittedDdlIsNotExported(source);
            AtomicBoolean stopped = new AtomicBoolean();
            Future<Integer> writer = executor.submit(() -> writeChain(source, stopped));
            Commands.Result backup = run("backup", source);
            stopped.set(true);
            backup.requireSuccess();
            assertThat(writer.get()).isGreaterThan(2);
            assertThat(LatestRows.queryRow(source, "SELECT nextval('rewound')")).isEqualTo("11");
            oldToken = LatestRows.queryRow(source, "SHOW lockstep.token");
        }
        try (TestCluster target = TestCluster.start("--shards", "7")) {
            assertCorruptionIsRefused(target);
            assertThat(LatestRows.queryRow(target, "SHOW read_consistency")).isEqualTo("latest");
            run("restore", target).requireSuccess();
            assertThat(LatestRows.queryRow(target, "SHOW read_consistency")).isEqualTo("session");
            assertThat(LatestRows.queryRow(target, "SELECT count(*) = max(id), count(*) > 2 FROM links"))
                    .isEqualTo("t|t");
            assertThat(LatestRows.queryRow(target, "SELECT total FROM link_count"))
                    .isEqualTo(LatestRows.queryRow(target, "SELECT count(*) FROM links"));
            assertThat(LatestRows.queryRow(target, "SELECT body, added FROM memos"))
                    .isEqualTo("tab\tand\\slash|5");
            assertThat(LatestRows.queryRow(target, "INSERT INTO memos (body) VALUES ('new') RETURNING id > 1"))
                    .isEqualTo("t");
            assertThat(LatestRows.queryRow(target, "SELECT sum(oid) FROM public.pg_type"))
                    .isEqualTo("7");
            assertSequenceIsExhausted(target);
            assertThat(LatestRows.queryRow(target, "SELECT nextval('rewound')")).isEqualTo("11");
            assertThatThrownBy(() -> target.execute("INSERT INTO links VALUES (-1, -2)"))
                    .hasMessageContaining("foreign key");
            assertThatThrownBy(() -> target.execute("SET lockstep.token = '" + oldToken + "'"))
                    .hasFieldOrPropertyWithValue("SQLState", "22023");
            try (SqlSession reader = new SqlSession(DriverManager.getConnection(
                    "jdbc:postgresql://127.0.0.1:" + target.getSqlPort(0) + "/lockstep",
                    "reader",
                    "example-password"))) {
                assertThat(reader.query("SELECT count(*), current_setting('lock_timeout'), lower('É') FROM memos"))
                        .isEqualTo("2,3s,é");
                assertThatThrownBy(() -> reader.execute("TABLE links"))
                        .hasFieldOrPropertyWithValue("SQLState", "42501");
            }
            assertThat(
                            LatestRows.queryRow(
                                    target,
                                    "SELECT min, history, obj_description('sales.bills'::regclass), nextval('sales.bills_id_seq') FROM sales.first_state, sales.bills WHERE state = 'late'"))
                    .isEqualTo("late|{open}|Unpaid|3");
            assertThat(run("restore", target).output()).contains("needs an empty cluster");
        }
    }

    @Test
    void resumesAtItsCutAndSurvivesTheLossOfANode() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards", "8")) {
            cluster.execute(
                    "CREATE TABLE items (id bigint PRIMARY KEY, label text)",
                    "SET lockstep.atomicity = 'per_key'",
                    "INSERT INTO items SELECT n, repeat(md5(n::text), 10) FROM generate_series(1, 10000) n");
            String expected = LatestRows.queryRow(cluster, SUMMARIZE_ITEMS);
            killCommandBefore(
                    "backup", cluster, /* forwardsLastMessage= */ true, message -> message.contains(" SHARDS 4 TO "));
            byte[] firstFile = Files.readAllBytes(directory.resolve("rows-000000.gz"));
            Files.write(directory.resolve("rows-000001.gz"), new byte[] {1});
            cluster.execute(
                    "SET lockstep.atomicity = 'per_key'",
                    "DELETE FROM items WHERE id % 2 = 0",
                    "ALTER TABLE items DROP COLUMN label");
            assertThat(run("backup", cluster).output()).contains("continue it with --resume");

            List<String> exportedShards = resumeWhileANodeFails(cluster);

            assertThat(exportedShards)
                    .as("shards exported through the node that fails")
                    .containsExactly("1", "4");
            assertThat(directory.resolve("rows-000000.gz")).hasBinaryContent(firstFile);
            assertThat(directory.toFile().list()).hasSize(8 + 3);
            cluster.startStoppedNodes();
            cluster.execute("DROP TABLE items");
            // The rows of the third file are stored, but it is not recorded.
            AtomicInteger recordedFileCount = new AtomicInteger();
            killCommandBefore(
                    "restore",
                    cluster,
                    /* forwardsLastMessage= */ false,
                    message -> message.contains(" rows-0") && recordedFileCount.incrementAndGet() == 3);

            assertThat(resumeRestoreWhileANodeFails(cluster)).contains("6 of 8 files remain", "Restored 10000 rows");

            assertThat(LatestRows.queryRow(cluster, SUMMARIZE_ITEMS)).isEqualTo(expected);
            assertThat(LatestRows.queryRow(
                            cluster, "SELECT string_agg(tablename, ',') FROM pg_tables WHERE schemaname = 'public'"))
                    .isEqualTo("items");
            assertRepeatedFileAddsNoRowsWithoutAKey(cluster);
        }
    }

    private void assertRepeatedFileAddsNoRowsWithoutAKey(TestCluster cluster) throws Exception {
        cluster.startStoppedNodes();
        MoreFiles.deleteDirectoryContents(directory);
        cluster.execute("DROP TABLE items", "CREATE TABLE notes (body text)", "INSERT INTO notes VALUES ('a'), ('a')");
        run("backup", cluster).requireSuccess();
        cluster.execute("DROP TABLE notes");
        killCommandBefore("restore", cluster, /* forwardsLastMessage= */ false, message -> message.contains(" rows-0"));

        assertThat(run("restore", cluster).requireSuccess()).contains("Continuing an interrupted restore");

        assertThat(LatestRows.queryRow(cluster, "SELECT count(*) FROM notes")).isEqualTo("2");
    }

    /** Node 2 fails when it has received the rows of the second file. */
    private String resumeRestoreWhileANodeFails(TestCluster cluster) throws IOException {
        AtomicInteger finishedCopyCount = new AtomicInteger();
        try (StatementProxy proxy = new StatementProxy(cluster.getSqlPort(2), message -> {
            if (message.contains(" rows-0") && finishedCopyCount.incrementAndGet() == 2) {
                cluster.sendSignal(2, "KILL");
                throw new SQLException("the node has failed");
            }
        })) {
            String url = routeFirstHost(cluster.getUrl(2, 1), cluster.getSqlPort(2), proxy);
            String output = Commands.runLockstep("restore", "--url", url, "--jobs", "1", directory.toString())
                    .requireSuccess();
            assertThat(finishedCopyCount).hasValue(2);
            return output;
        }
    }

    private void killCommandBefore(
            String commandName, TestCluster cluster, boolean forwardsLastMessage, Predicate<String> isLastMessage)
            throws Exception {
        CompletableFuture<Process> process = new CompletableFuture<>();
        try (StatementProxy proxy = new StatementProxy(cluster.getSqlPort(0), message -> {
            if (isLastMessage.test(message)) {
                process.join().destroyForcibly().onExit().join();
                if (!forwardsLastMessage) {
                    throw new SQLException("the client has failed");
                }
            }
        })) {
            ProcessBuilder command = new ProcessBuilder(
                    Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                    commandName,
                    "--jobs",
                    "1",
                    directory.toString());
            command.environment().put("LOCKSTEP_SKIP_BUILD", "1");
            command.environment().put("LOCKSTEP_URL", routeFirstHost(cluster.getUrl(0), cluster.getSqlPort(0), proxy));
            process.complete(command.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start());
            assertThat(process.join().waitFor()).isNotZero();
        }
    }

    /** Returns the first shard of each export that node 2 was asked for. It fails at the second. */
    private List<String> resumeWhileANodeFails(TestCluster cluster) throws IOException {
        List<String> shardIds = new CopyOnWriteArrayList<>();
        try (StatementProxy proxy = new StatementProxy(cluster.getSqlPort(2), message -> {
            Matcher export = Pattern.compile(" SHARDS (\\d+) TO ").matcher(message);
            if (export.find() && shardIds.add(export.group(1)) && shardIds.size() == 2) {
                cluster.sendSignal(2, "KILL");
                throw new SQLException("the node has failed");
            }
        })) {
            String url = routeFirstHost(cluster.getUrl(2, 1), cluster.getSqlPort(2), proxy);
            Commands.runLockstep("backup", "--url", url, "--jobs", "1", "--resume", directory.toString())
                    .requireSuccess();
        }
        return shardIds;
    }

    private static String routeFirstHost(String url, int nodePort, StatementProxy proxy) {
        return url.replace(":" + nodePort, ":" + proxy.getPort()) + "?sslmode=disable";
    }

    private static void createSchema(TestCluster cluster) throws SQLException {
        cluster.execute(
                "CREATE TABLE links (id bigint PRIMARY KEY, previous bigint REFERENCES links)",
                "CREATE MATERIALIZED VIEW link_count AS SELECT count(*) AS total FROM links",
                "CREATE TABLE notes (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, obsolete integer, body text)",
                "INSERT INTO notes (body) VALUES ('tab\tand\\slash')",
                "ALTER TABLE notes DROP COLUMN obsolete",
                "ALTER TABLE notes ADD COLUMN added integer DEFAULT 5",
                "ALTER TABLE notes RENAME TO memos",
                "CREATE SEQUENCE exhausted INCREMENT 10 MAXVALUE 15",
                "CREATE SEQUENCE rewound START 100 MINVALUE 1",
                "SELECT setval('exhausted', 11), setval('rewound', 10)",
                "CREATE TABLE pg_type (oid int PRIMARY KEY)",
                "INSERT INTO public.pg_type VALUES (7)",
                "CREATE SEQUENCE pg_class",
                "SELECT nextval('public.pg_class')",
                "CREATE USER reader PASSWORD 'example-password'",
                "GRANT SELECT ON memos TO reader",
                "ALTER USER reader SET lock_timeout = '3s'",
                "CREATE SCHEMA sales",
                "CREATE TYPE sales.state AS ENUM ('open', 'closed')",
                "ALTER TYPE sales.state ADD VALUE 'late' BEFORE 'closed'",
                "CREATE TABLE sales.bills (state sales.state PRIMARY KEY, id serial, history sales.state[])",
                "INSERT INTO sales.bills (state, history) VALUES ('late', '{open}')",
                "INSERT INTO sales.bills (state) VALUES ('closed')",
                "CREATE MATERIALIZED VIEW sales.first_state AS SELECT min(state) FROM sales.bills",
                "COMMENT ON TABLE sales.bills IS 'Unpaid'");
    }

    /** Inserts rows that each reference the one before, so that every cut holds a gapless prefix. */
    private static int writeChain(TestCluster cluster, AtomicBoolean stopped) throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            int rowCount = 0;
            for (; !stopped.get(); rowCount++) {
                statement.execute("INSERT INTO links VALUES (%d, nullif(%d, 0))".formatted(rowCount + 1, rowCount));
            }
            return rowCount;
        }
    }

    private static void assertUncommittedDdlIsNotExported(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement migration = connection.createStatement()) {
            connection.setAutoCommit(false);
            migration.execute("CREATE TABLE uncommitted (id int PRIMARY KEY)");
            migration.execute("INSERT INTO uncommitted VALUES (1)");
            assertThatThrownBy(() -> cluster.execute("BEGIN READ ONLY", "SELECT definition FROM lockstep.catalog"))
                    .hasFieldOrPropertyWithValue("SQLState", "40001");
            connection.rollback();
        }
    }

    private static void assertSequenceIsExhausted(TestCluster cluster) {
        assertThatThrownBy(() -> cluster.execute("SELECT nextval('exhausted')"))
                .hasMessageContaining("reached maximum value");
    }

    private void assertCorruptionIsRefused(TestCluster target) throws IOException {
        Path dataFile = directory.resolve("rows-000001.gz");
        byte[] content = Files.readAllBytes(dataFile);
        Files.write(dataFile, Arrays.copyOf(content, content.length - 1));
        assertThat(run("restore", target).output()).contains("does not match its checksum");
        Files.write(dataFile, content);
    }

    private Commands.Result run(String command, TestCluster cluster) {
        return Commands.runLockstep(command, "--url", cluster.getUrl(0), directory.toString());
    }
}
