package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        assertSameOutput("/usr/bin/python3", SCRIPTS.resolve(script), "");
    }

    @Test
    void sequelizeReadsTheSameAsFromPostgres() {
        assertSameOutput("node", nodeDirectory.resolve("sequelize.mjs"), "");
    }

    /** Knex writes its lock row and its history rows in the transaction of the migrations. */
    @Test
    void knexReadsTheSameAsFromPostgres() {
        assertSameOutput("node", nodeDirectory.resolve("knex.mjs"), "?options=-c%20lockstep.atomicity%3Dper_key");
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

    private static void assertSameOutput(String interpreter, Path script, String lockstepOptions) {
        String expected =
                Commands.run(interpreter, script.toString(), postgres.getUrl()).requireSuccess();

        assertThat(Commands.run(interpreter, script.toString(), cluster.getUrl(2) + lockstepOptions)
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
