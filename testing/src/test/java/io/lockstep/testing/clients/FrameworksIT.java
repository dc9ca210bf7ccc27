package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs pg_dump and frameworks against Lockstep and PostgreSQL, which both hold {@code dumped.sql}, and compares their output. */
final class FrameworksIT {
    private static final Path SCRIPTS = ClientTestBase.RESOURCE_DIRECTORY;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static TestPostgres postgres;

    private static Path nodeDirectory;

    @BeforeAll
    static void startServers() throws IOException {
        cluster = TestCluster.start("--shards", "8");
        postgres = TestPostgres.start();
        nodeDirectory = ClientTestBase.installNodeClients("node-frameworks");
        runPsql(cluster.getUrl(0), "--file=" + SCRIPTS.resolve("dumped.sql"));
        runPsql(postgres.getUrl(), "--file=" + SCRIPTS.resolve("dumped.sql"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sqlalchemy_models.py", "django_inspect.py"})
    void pythonClientReadsTheSameAsFromPostgres(String script) {
        assertSameOutput("/usr/bin/python3", SCRIPTS.resolve(script));
    }

    @Test
    void djangoMigratesAndUsesItsContribAppsAsInPostgres() {
        assertSameOutput("/usr/bin/python3", SCRIPTS.resolve("django_contrib.py"));
    }

    @Test
    void sequelizeReadsTheSameAsFromPostgres() {
        assertSameOutput("node", nodeDirectory.resolve("sequelize.mjs"));
    }

    @Test
    void knexReadsTheSameAsFromPostgres() {
        assertSameOutput("node", nodeDirectory.resolve("knex.mjs"));
    }

    @Test
    void dumpLoadsIntoPostgresAsTheSameDatabase(@TempDir Path directory) throws IOException {
        Path dump = Files.writeString(directory.resolve("dump.sql"), dumpDatabase(cluster.getUrl(1)));
        String copyUrl = postgres.getUrl().replaceFirst("/postgres$", "/copy");
        runPsql(postgres.getUrl(), "--command=CREATE DATABASE copy");

        runPsql(copyUrl, "--file=" + dump);

        assertThat(listSortedLines(dumpDatabase(copyUrl))).isEqualTo(listSortedLines(dumpDatabase(postgres.getUrl())));
        assertThat(runPsql(copyUrl, "--command=TABLE large_totals")).isEqualTo("1|12.50\n");
    }

    /** A dump copies the rows before it adds the primary keys. */
    @Test
    void dumpOfPostgresLoadsAsTheSameDatabase(@TempDir Path directory) throws IOException, SQLException {
        Path dump = Files.writeString(
                directory.resolve("dump.sql"),
                Commands.run(TestPostgres.findProgram("pg_dump"), postgres.getUrl())
                        .requireSuccess());
        String copyUrl = postgres.getUrl().replaceFirst("/postgres$", "/round_trip");
        runPsql(postgres.getUrl(), "--command=CREATE DATABASE round_trip");
        try (TestCluster empty = TestCluster.start("--shards", "4")) {
            empty.execute(
                    "CREATE USER postgres SUPERUSER PASSWORD 'example-password'",
                    "CREATE USER analyst PASSWORD 'example-password'");

            runPsql(empty.getUrl(0), "--file=" + dump);

            assertThat(runPsql(empty.getUrl(0), "--command=TABLE large_totals")).isEqualTo("1|12.50\n");
            runPsql(copyUrl, "--file=" + Files.writeString(dump, dumpDatabase(empty.getUrl(0))));
        }
        assertThat(listSortedLines(dumpDatabase(copyUrl))).isEqualTo(listSortedLines(dumpDatabase(postgres.getUrl())));
    }

    private static void assertSameOutput(String interpreter, Path script) {
        String expected =
                Commands.run(interpreter, script.toString(), postgres.getUrl()).requireSuccess();

        assertThat(Commands.run(interpreter, script.toString(), cluster.getUrl(2))
                        .requireSuccess())
                .isNotBlank()
                .isEqualTo(expected);
    }

    private static String dumpDatabase(String url) {
        return Commands.run(TestPostgres.findProgram("pg_dump"), "--no-owner", url)
                .requireSuccess();
    }

    /** Rows have no order, each dump has a random key, and PostgreSQL prints a check again with the casts that it has read. */
    private static List<String> listSortedLines(String dump) {
        return dump.lines()
                .filter(line -> !line.matches("\\\\(un)?restrict .*"))
                .map(line -> line.replace("(''::character varying)::text", "''::text"))
                .sorted()
                .toList();
    }

    private static String runPsql(String url, String input) {
        return Commands.run(
                        TestPostgres.findProgram("psql"),
                        "--no-psqlrc",
                        "--quiet",
                        "--tuples-only",
                        "--no-align",
                        "--set=ON_ERROR_STOP=1",
                        input,
                        url)
                .requireSuccess();
    }
}
