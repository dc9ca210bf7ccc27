package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.Relations;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens what each release stored, and compares it with PostgreSQL's result for the script that wrote it. */
class ReleasedDataIT {
    private static final Path RELEASES = Commands.PROJECT_ROOT.resolve("testing/src/test/resources/releases");
    private static final String RELEASE_WITH_DEFINITIONS = "0.3.0-from-0.2.0";
    private static final String VERSION_1_RELEASE = "feature-version-1";
    private static final String VERSION_2_RELEASE = "feature-version-2";
    private static final List<String> RELATIONS = List.of("authors", "books", "author_totals", "catalogue", "dearest");

    @TempDir
    Path directory;

    static List<String> listReleases() {
        return List.of("0.3.0-from-0.1.0", RELEASE_WITH_DEFINITIONS, "0.3.0", VERSION_1_RELEASE, VERSION_2_RELEASE);
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void opensDataDirectories(String release) throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards", "4")) {
            cluster.stop();
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                MoreFiles.deleteRecursively(cluster.getDataDirectory(nodeId));
            }
            extractRelease(release, cluster.directory());
            List<Path> blockFiles = listViewBlockFiles(cluster.directory());
            cluster.startStoppedNodes();

            assertThat(LatestRows.queryRow(cluster, "SHOW read_consistency")).isEqualTo("session");
            if (hasFeatureVersion(release)) {
                String token =
                        Files.readString(cluster.directory().resolve("token")).strip();
                cluster.execute("SET lockstep.session = '" + token + "'", "TABLE catalogue");
            }

            assertContents(cluster, release);
            // A replica that cannot read its checkpoint deletes these files, and recomputes the same rows.
            blockFiles.stream()
                    .filter(file -> !isRebuilt(release, file))
                    .forEach(file -> assertThat(file).exists());
            cluster.execute(
                    "CREATE TABLE units (k int, code char(3), PRIMARY KEY (k, code))",
                    "CREATE TABLE goods (k int PRIMARY KEY, code text, FOREIGN KEY (k, code) REFERENCES units)",
                    "INSERT INTO units VALUES (1, 'kg')",
                    "INSERT INTO goods VALUES (1, 'kg ')");
            assertViewsAreCorrected(cluster, release);
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void restoresBackup(String release) throws Exception {
        extractRelease(release, directory);
        try (TestCluster cluster = TestCluster.start()) {
            Commands.runLockstep(
                            "restore",
                            "--url",
                            cluster.getUrl(0),
                            directory.resolve("backup").toString())
                    .requireSuccess();
            assertContents(cluster, release);
            assertViewsAreCorrected(cluster, release);
        }
    }

    /** The upgrade corrects the views agreements and shares, whose dataflows have the ids 7 and 8. */
    private static boolean isRebuilt(String release, Path blockFile) {
        return release.equals(VERSION_1_RELEASE)
                && (blockFile.getParent().endsWith("7-0")
                        || blockFile.getParent().endsWith("8-0"));
    }

    private static boolean hasFeatureVersion(String release) {
        return List.of(VERSION_1_RELEASE, VERSION_2_RELEASE).contains(release);
    }

    private static void extractRelease(String release, Path target) {
        Commands.run("tar", "-xzf", RELEASES.resolve(release + "/stored.tar.gz").toString(), "-C", target.toString())
                .requireSuccess();
    }

    private static List<Path> listViewBlockFiles(Path clusterDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(clusterDirectory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("blocks-"))
                    .toList();
        }
    }

    /** Checks the relations of definitions.sql, whose stored expressions had other results in 0.3.0. */
    private static void assertDefinitionsAreRebound(TestCluster cluster) throws Exception {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            assertThat(Relations.copySortedRows(connection, "symbol_labels"))
                    .hasSize(20)
                    .contains("1\taa   |");
            assertThat(Relations.copySortedRows(connection, "label_lengths")).containsExactly("6\t20");
            assertThat(Relations.copySortedRows(connection, "matches"))
                    .hasSize(12)
                    .allMatch(row -> row.endsWith("\tnote\tf"));

            assertThat(Relations.copySortedRows(connection, "lockstep.invalid_definitions"))
                    .singleElement()
                    .asString()
                    .startsWith("symbols\tcheck\tstarts_with_letter\t");
            String insert = "INSERT INTO symbols (id, symbol) VALUES (21, '%s')";
            assertThatThrownBy(() -> statement.execute(insert.formatted("b")))
                    .hasMessageContainingAll(
                            "starts_with_letter", "is invalid since an upgrade", "invalid regular expression");
            statement.execute("DELETE FROM symbols WHERE id = 1");
            statement.execute("ALTER TABLE symbols DROP CONSTRAINT starts_with_letter");
            assertThatThrownBy(() -> statement.execute(insert.formatted("B"))).hasMessageContaining("codes_code_check");
            statement.execute(insert.formatted("b"));
            assertThat(Relations.copySortedRows(connection, "symbols"))
                    .hasSize(20)
                    .allMatch(row -> row.endsWith("\ta-c"));
            assertThat(Relations.copySortedRows(connection, "label_lengths")).containsExactly("6\t20");
        }
    }

    private static void assertContents(TestCluster cluster, String release) throws Exception {
        if (release.equals(RELEASE_WITH_DEFINITIONS)) {
            assertDefinitionsAreRebound(cluster);
        }
        try (TestPostgres postgres = TestPostgres.start();
                Connection reference = postgres.connect();
                Statement expected = reference.createStatement();
                Connection lockstep = cluster.connect(0);
                Statement actual = lockstep.createStatement()) {
            expected.execute(Files.readString(RELEASES.resolve("contents.sql"))
                    .replaceAll("CREATE INDEX.*", "")
                    .replace("MATERIALIZED ", ""));
            assertThat(LatestRows.queryRow(cluster, "SELECT lower('ÉA'), 'É' ILIKE 'é'"))
                    .isEqualTo("Éa|f");
            // The deletion retracts rows from the stored operator state.
            for (String sql :
                    List.of("SET lockstep.read_consistency = 'latest'", "DELETE FROM books WHERE shelf = 'shelf 1'")) {
                expected.execute(sql);
                actual.execute(sql);
                for (String relation : RELATIONS) {
                    assertThat(Relations.copySortedRows(lockstep, relation))
                            .as(relation)
                            .isNotEmpty()
                            .isEqualTo(Relations.copySortedRows(reference, relation));
                }
            }
        }
    }

    /** Checks the views of version-1.sql, and verifies all views. */
    private static void assertViewsAreCorrected(TestCluster cluster, String release) throws Exception {
        if (hasFeatureVersion(release)) {
            try (Connection connection = cluster.connect(0)) {
                assertThat(Relations.copySortedRows(connection, "agreements")).containsExactly("1\tt");
                assertThat(Relations.copySortedRows(connection, "shares")).containsExactly("1\t\\N");
                assertThat(Relations.copySortedRows(connection, "answered_ids")).containsExactly("1");
            }
        }
        Commands.runLockstep("verify", "--url", cluster.getUrl(0)).requireSuccess();
    }
}
