package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the example applications with psql, as their README says, and expects the output that PostgreSQL gives. */
class ExamplesIT {
    @ParameterizedTest
    @ValueSource(strings = {"issue-tracker", "bookkeeping"})
    void outputEqualsPostgres(String example, @TempDir Path temporaryDirectory) throws IOException {
        Path directory = Commands.PROJECT_ROOT.resolve("examples").resolve(example);
        Path plainViewSchema = Files.writeString(
                temporaryDirectory.resolve("schema.sql"),
                Files.readString(directory.resolve("schema.sql"))
                        .replace("MATERIALIZED VIEW", "VIEW")
                        .replaceAll("CREATE INDEX.*", ""));
        try (TestCluster cluster = TestCluster.start("--shards", "8", "--view-partitions", "2");
                TestPostgres postgres = TestPostgres.start()) {
            String expected = runScripts(postgres.getUrl(), plainViewSchema, directory.resolve("session.sql"));
            assertThat(runScripts(cluster.getUrl(0), directory.resolve("schema.sql"), directory.resolve("session.sql")))
                    .contains("rows)")
                    .isEqualTo(expected);
        }
    }

    private static String runScripts(String url, Path schema, Path session) {
        return Commands.run(
                        TestPostgres.findProgram("psql"),
                        "-Xq",
                        "-v",
                        "ON_ERROR_STOP=1",
                        "-f",
                        schema.toString(),
                        "-f",
                        session.toString(),
                        url)
                .requireSuccess();
    }
}
