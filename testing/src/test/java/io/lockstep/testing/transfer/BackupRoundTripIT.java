package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import io.lockstep.testing.KnownBug;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Backs up values at and beyond the limits of input, and restores them with default options on a node of the same size. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BackupRoundTripIT {
    private static final long SEED = 1;

    private static final ImmutableMap<String, List<String>> EDGE_VALUES_BY_TYPE =
            ImmutableMap.<String, List<String>>builder()
                    .put("bigint", List.of("-9223372036854775807 - 1", "9223372036854775807", "127", "128"))
                    .put("numeric", List.of("repeat('9', 131072) || '.' || repeat('9', 16383)", "-0.10", "1e-16383"))
                    .put("numeric(5, 2)", List.of("999.994", "0"))
                    .put("real", List.of("'NaN'", "'-0'", "'1e-45'", "'3.4028235e38'", "0.1"))
                    .put("float8", List.of("'-Infinity'", "'5e-324'", "'1.7976931348623157e308'"))
                    .put(
                            "text",
                            List.of(
                                    "''",
                                    "'NULL'",
                                    "'\\N'",
                                    "'\\.'",
                                    "chr(65279) || 'a'",
                                    "chr(8195)",
                                    "chr(1)",
                                    "E' \\t\\r\\n\"{,}'",
                                    "chr(1114111)"))
                    .put("char(3)", List.of("''", "' a'"))
                    .put("bpchar", List.of("'a  '", "' '"))
                    .put("bytea", List.of("''", "'\\x005c0aff'"))
                    .put("boolean", List.of("true", "false"))
                    .put("uuid", List.of("repeat('f', 32)"))
                    .put("date", List.of("'4714-11-24 BC'", "'5874897-12-31'", "'0001-01-01'", "'-infinity'"))
                    .put("time(0)", List.of("'23:59:59.9'", "'00:00'"))
                    .put(
                            "timestamp(0)",
                            List.of("'294276-12-31 23:59:59.999999'", "'4714-11-24 00:00 BC'", "'infinity'"))
                    .put("timestamptz(3)", List.of("'294276-12-31 23:59:59.999999+00'", "'0001-02-29 12:00+00 BC'"))
                    .put(
                            "interval",
                            List.of("'-2562047788:00:54.775'", "'-1 mon 1 day -00:00:00.000001'", "'290000 years'"))
                    .put(
                            "jsonb",
                            List.of(
                                    "jsonb_build_object(repeat('k', 50000), 1)",
                                    "jsonb_build_array((repeat('[', 999) || repeat(']', 999))::jsonb)",
                                    "'[1e131071, 1.0, \"\\n\\\\\"]'"))
                    .buildOrThrow();

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    private TestCluster source;
    private TestCluster target;
    private Path directory;

    @BeforeAll
    void startClusters() throws IOException {
        source = TestCluster.start("--nodes", "1", "--node-memory", "1g", "--shards", "2");
        target = TestCluster.start("--nodes", "1", "--node-memory", "1g", "--shards", "3");
    }

    @AfterAll
    void stopClusters() throws IOException {
        source.close();
        target.close();
    }

    @BeforeEach
    void dropTables(@TempDir Path backupDirectory) throws SQLException {
        directory = backupDirectory;
        source.execute("DROP TABLE IF EXISTS items, authors CASCADE");
        target.execute("DROP TABLE IF EXISTS items, authors CASCADE");
    }

    @Test
    void restoresEdgeValuesOfEveryType() throws Exception {
        Random random = new Random(SEED);
        List<String> types = EDGE_VALUES_BY_TYPE.keySet().asList();
        source.execute(IntStream.range(0, types.size())
                .mapToObj(index -> "value_%1$d %2$s, array_%1$d %2$s[], ".formatted(index, types.get(index)))
                .collect(Collectors.joining("", "CREATE TABLE items (", "id int PRIMARY KEY)")));
        for (int id = 0; id < 18; id++) {
            StringBuilder row = new StringBuilder();
            for (String type : types) {
                List<String> values =
                        Lists.transform(EDGE_VALUES_BY_TYPE.get(type), value -> "(" + value + ")::" + type);
                String value = values.get(id % values.size());
                row.append(value).append(", ARRAY[").append(value);
                random.ints(id < values.size() ? 0 : random.nextInt(4), -1, values.size())
                        .forEach(index -> row.append(", ").append(index < 0 ? "NULL" : values.get(index)));
                row.append("], ");
            }
            source.execute("INSERT INTO items VALUES (" + row + id + ")");
        }
        source.execute("INSERT INTO items (id) VALUES (-1)");
        assertRowsAreRestored();
    }

    @Test
    void restoresRowsAndKeysThatDdlTookBeyondTheirLimits() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, body text)",
                "INSERT INTO items VALUES (1, repeat('x', 9000))",
                "INSERT INTO items VALUES (2, repeat('x', 16777000))",
                "ALTER TABLE items ADD note text DEFAULT repeat('y', 1000)",
                "CREATE INDEX ON items (id, body)");
        assertRowsAreRestored();
        assertThatThrownBy(() -> target.execute("INSERT INTO items VALUES (3, repeat('x', 9000))"))
                .hasFieldOrPropertyWithValue("SQLState", "54000");
    }

    @Test
    void restoresRowsWithoutColumns() throws Exception {
        source.execute(
                "CREATE TABLE items (dropped int)",
                "INSERT INTO items VALUES (1), (2)",
                "ALTER TABLE items DROP dropped");
        runCommand("backup", source);
        runCommand("restore", target);

        try (Connection connection = target.connect(0);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("DELETE FROM items")).isEqualTo(2);
        }
    }

    @Test
    void restoresRowsWhoseTextExceedsTheLimitsOfANode() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, parts text[], padded char(10000000)[])",
                "INSERT INTO items VALUES (1, ARRAY[repeat('\\', 16000000)], NULL)",
                "INSERT INTO items VALUES (2, NULL, '{a,b,c,d,e,f}')");
        assertRowsAreRestored();
    }

    @Test
    void restoresKeysThatDifferOnlyInTrailingSpaces() throws Exception {
        source.execute("CREATE TABLE items (k int, code char(4), PRIMARY KEY (k, code))");
        insertUntrimmedRows("SELECT 1, unnest(ARRAY['ab', 'ab ', 'ab  ', 'c'])");
        assertThat(hashStoredRows(source)).hasSize(4);
        restoreAsFormatVersion1();
        assertThat(hashStoredRows(target)).isEqualTo(hashStoredRows(source));
    }

    @Test
    void restoresStoredTrailingSpaces() throws Exception {
        source.execute("CREATE TABLE items (k int, code char(3), codes char(3)[], PRIMARY KEY (k, code))");
        insertUntrimmedRows("SELECT 1, unnest(ARRAY['a ', 'b', 'c  ', ' ']), ARRAY['a ', 'b', ' ', '', NULL]");
        assertRowsAreRestored();
    }

    @Test
    void restoresStoredTrailingSpacesFromFormatVersion1() throws Exception {
        source.execute("CREATE TABLE items (code char(2) PRIMARY KEY)");
        insertUntrimmedRows("SELECT 'a '::text");
        restoreAsFormatVersion1();
        String code = LatestRows.queryRow(target, "SELECT '<' || code::text || '>' FROM items");

        knownBug.expectFailure("<a>");
        assertThat(code).isEqualTo("<a >");
    }

    @Test
    void restoresDefaultsThatNameViewsAndIndexes() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, view_name text NOT NULL, index_name text)",
                "CREATE MATERIALIZED VIEW names AS SELECT id, view_name, index_name FROM items",
                "CREATE INDEX by_name ON items (view_name)",
                "ALTER TABLE items ALTER view_name SET DEFAULT 'names'::regclass",
                "ALTER TABLE items ALTER index_name SET DEFAULT 'by_name'::regclass",
                "INSERT INTO items (id) VALUES (1)");
        assertRowsAreRestored();
        target.execute("INSERT INTO items (id) VALUES (2)");
        assertThat(LatestRows.queryRow(target, "SELECT * FROM names WHERE id = 2"))
                .isEqualTo("2|names|by_name");
    }

    @Test
    void restoresDefaultThatNamesAnInvalidView() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, body text)",
                "CREATE MATERIALIZED VIEW samples AS SELECT id % 2 AS parity, max(body) AS body FROM items GROUP BY 1",
                "CREATE TABLE authors (id int PRIMARY KEY, view_name text DEFAULT 'samples'::regclass)",
                "INSERT INTO items VALUES (1, repeat('x', 11000000))");
        runCommand("backup", source);
        assertThat(runCommand("restore", target)).contains("view \"samples\" is invalid");
        target.execute("INSERT INTO authors (id) VALUES (1)");
        assertThat(LatestRows.queryRow(target, "TABLE authors")).isEqualTo("1|samples");
    }

    @Test
    void restoresSequencesWhoseDistanceFromStartOverflowsALong() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY,"
                        + " up bigint GENERATED ALWAYS AS IDENTITY (MINVALUE -9000000000000000000 INCREMENT 1000),"
                        + " down bigint GENERATED ALWAYS AS IDENTITY (MAXVALUE 9000000000000000000 INCREMENT -1000))",
                "SELECT setval('items_up_seq', 1000000000000000000), setval('items_down_seq', -1000000000000000000)");
        runCommand("backup", source);
        runCommand("restore", target);
        assertThat(LatestRows.queryRow(target, "SELECT nextval('items_up_seq'), nextval('items_down_seq')"))
                .isEqualTo("1000000000000001000|-1000000000000001000");
    }

    @Test
    void restoresACatalogAboveTheLimitForNewDefinitions() throws Exception {
        List<String> names = createLargeCatalogBackup(9);
        runCommand("restore", target);
        try {
            assertThat(hashStoredRows(target)).isEqualTo(hashStoredRows(source));
            assertThatThrownBy(() -> target.execute("CREATE TABLE authors (id int PRIMARY KEY)"))
                    .hasMessageContaining("the limit is 4194304");
        } finally {
            target.execute("DROP TABLE " + String.join(", ", names));
        }
    }

    @Test
    void restoresACatalogAboveTwiceTheLimitForNewDefinitions() throws Exception {
        createLargeCatalogBackup(17);
        Throwable failure = catchThrowable(() -> runCommand("restore", target));

        knownBug.expectFailure("but the limit is 8388608");
        assertThat(failure).isNull();
    }

    @Test
    void readsAndRestoresJsonbThatFunctionsNoLongerProduce() throws Exception {
        source.execute("CREATE TABLE items (id int PRIMARY KEY, body jsonb)");
        String deepest = "[".repeat(1000) + "]".repeat(1000);
        for (String call : List.of(
                "jsonb_build_object(repeat('k', 50001), 1)",
                "jsonb_build_object('a', #)",
                "jsonb_build_array(#)",
                "to_jsonb(ARRAY[#])",
                "jsonb_set('{}', '{a}', #)",
                "jsonb_agg(#)")) {
            assertThatThrownBy(() -> source.execute("SELECT " + call.replace("#", "'" + deepest + "'::jsonb")), call)
                    .hasFieldOrPropertyWithValue("SQLState", "54000");
        }
        byte[] row = RowCodec.encode(new Object[] {
            1L, "{\"kind\": \"click\", \"" + "k".repeat(60_000) + "\": " + "[".repeat(50_000) + "]".repeat(50_000) + "}"
        });
        try (Connection connection = source.connect(0)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY items FROM STDIN (FORMAT packed)",
                            new ByteArrayInputStream(Bytes.concat(Ints.toByteArray(row.length), row)));
        }
        assertRowsAreRestored();
        assertThat(LatestRows.queryRow(target, "SELECT body->>'kind' FROM items WHERE body @> '{\"kind\": \"click\"}'"))
                .isEqualTo("click");
    }

    @Test
    void restoresARowWhoseIndexEntriesExceedOneTransaction() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, body text)",
                "INSERT INTO items VALUES (1, repeat('x', 16000000))");
        for (String order : List.of("ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST")) {
            source.execute("CREATE INDEX ON items (id, body " + order + ")");
        }
        assertRowsAreRestored();
        assertThat(LatestRows.queryRow(target, "SELECT count(*) FROM pg_indexes WHERE tablename = 'items'"))
                .isEqualTo("5");
    }

    @Test
    void restoresManyWideRows() throws Exception {
        source.execute("CREATE TABLE items (id int PRIMARY KEY, content bytea)");
        Random random = new Random(SEED);
        try (Connection connection = source.connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO items VALUES (?, ?)")) {
            for (int id = 0; id < 8; id++) {
                insert.setInt(1, id);
                insert.setBytes(2, new byte[random.nextInt(8_000_000, 16_000_000)]);
                insert.execute();
            }
        }
        assertRowsAreRestored();
    }

    @Test
    void readsAndRestoresALongArray() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY, samples int[])",
                "INSERT INTO items VALUES (1, '{" + "7,".repeat(799_999) + "8}')",
                "UPDATE items SET samples = samples || samples WHERE id = 1");
        String expected = "{" + "7,".repeat(799_999) + "8," + "7,".repeat(799_999) + "8}";
        assertThat(LatestRows.queryRow(source, "SELECT samples FROM items WHERE id = 1")
                        .equals(expected))
                .isTrue();
        assertRowsAreRestored();
        assertThat(LatestRows.queryRow(target, "SELECT samples FROM items").equals(expected))
                .isTrue();
    }

    @Test
    void aViewBeyondALimitFailsAlone() throws Exception {
        source.execute(
                "CREATE TABLE authors (id int PRIMARY KEY, age int CHECK (age > 0))",
                "CREATE TABLE items (author_id int REFERENCES authors, id int, body text, PRIMARY KEY (author_id, id))",
                "CREATE MATERIALIZED VIEW samples AS SELECT author_id, max(body) AS body FROM items GROUP BY 1",
                "CREATE INDEX ON samples (author_id)",
                "CREATE MATERIALIZED VIEW lengths AS SELECT length(body) FROM samples",
                "CREATE MATERIALIZED VIEW ages AS SELECT age, count(*) FROM authors GROUP BY age",
                "CREATE INDEX by_body ON items (body)",
                "CREATE INDEX by_age ON authors (age)",
                "INSERT INTO authors VALUES (1, 30)",
                "INSERT INTO items VALUES (1, 1, repeat('x', 11000000))");
        runCommand("backup", source);
        assertThat(runCommand("restore", target))
                .contains(
                        "view \"samples\" is invalid",
                        "view \"lengths\" is invalid",
                        "exceeds the limit",
                        "built 1 views");
        assertThat(LatestRows.queryRow(
                        target, "SELECT count(*) FROM pg_indexes WHERE indexname IN ('by_body', 'by_age')"))
                .isEqualTo("2");
        assertThat(LatestRows.queryRow(target, "TABLE ages")).isEqualTo("30|1");
        assertThatThrownBy(() -> target.execute("INSERT INTO authors VALUES (2, 0)"))
                .hasMessageContaining("authors_age_check");
        assertThatThrownBy(() -> target.execute("INSERT INTO items VALUES (2, 1, '')"))
                .hasMessageContaining("foreign key");
        assertThatThrownBy(() -> target.execute("TABLE samples")).hasMessageContaining("exceeds the limit");
        target.execute(
                "UPDATE items SET body = 'short' WHERE author_id = 1",
                "CREATE OR REPLACE MATERIALIZED VIEW samples AS SELECT author_id, max(body) AS body FROM items GROUP BY 1");
        assertThat(LatestRows.queryRow(target, "TABLE samples")).isEqualTo("1|short");
    }

    @Test
    void sequenceThatIsResetDuringTheBackupContinuesAfterTheSavedRows() throws Exception {
        source.execute(
                "CREATE TABLE items (id serial PRIMARY KEY, padded char(10000000))",
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO items (padded) SELECT '' FROM generate_series(1, 20)");
        // The backup creates its directory after it has chosen the cut.
        directory = directory.resolve("backup");
        CompletableFuture<String> backup = CompletableFuture.supplyAsync(() -> runCommand("backup", source));
        while (!Files.exists(directory) && !backup.isDone()) {
            Thread.sleep(1);
        }
        source.execute("SELECT setval('items_id_seq', 1, false)");
        backup.get();
        runCommand("restore", target);
        assertThat(LatestRows.queryRow(target, "SELECT nextval('items_id_seq') > 20"))
                .isEqualTo("t");
    }

    @Test
    void sequenceThatAdvancesAndIsResetAroundTheCutContinuesAfterTheSavedRows() throws Exception {
        source.execute("CREATE TABLE items (id serial PRIMARY KEY)", "INSERT INTO items DEFAULT VALUES");
        // The insert precedes the first cut. The reset follows it, and precedes the next read of the sequences.
        Queue<Map.Entry<String, List<String>>> statementsByTrigger = new ConcurrentLinkedQueue<>(List.of(
                Map.entry("BEGIN READ ONLY", List.of("INSERT INTO items DEFAULT VALUES")),
                Map.entry(
                        "lockstep.sequences",
                        List.of("DELETE FROM items WHERE id = 2", "SELECT setval('items_id_seq', 1)"))));
        try (StatementProxy proxy = new StatementProxy(source.getSqlPort(0), message -> {
            var next = statementsByTrigger.peek();
            if (next != null && message.contains(next.getKey())) {
                source.execute(statementsByTrigger.remove().getValue().toArray(String[]::new));
            }
        })) {
            String url = source.getUrl(0).replace(":" + source.getSqlPort(0) + "/", ":" + proxy.getPort() + "/");
            Commands.runLockstep("backup", "--url", url + "?sslmode=disable", directory.toString())
                    .requireSuccess();
            proxy.awaitDisconnect();
        }
        assertThat(statementsByTrigger).isEmpty();
        runCommand("restore", target);
        assertThat(Long.parseLong(LatestRows.queryRow(target, "SELECT nextval('items_id_seq')")))
                .isGreaterThan(Long.parseLong(LatestRows.queryRow(target, "SELECT max(id) FROM items")));
    }

    @Test
    void namesFilesWithAsciiDigitsInEveryLocale() throws Exception {
        source.execute("CREATE TABLE items (id int PRIMARY KEY)", "INSERT INTO items VALUES (1)");
        ProcessBuilder backup = new ProcessBuilder(
                Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                "backup",
                "--url",
                source.getUrl(0),
                directory.toString());
        backup.environment().put("LOCKSTEP_JAVA_OPTIONS", "-Duser.language=ar -Duser.country=SA");
        Commands.run(backup).requireSuccess();
        assertThat(directory.resolve("rows-000000.gz")).exists();
    }

    @Test
    void onlyAnAdministratorLoadsPackedRows() throws Exception {
        source.execute(
                "CREATE TABLE items (id int PRIMARY KEY)",
                "CREATE USER writer PASSWORD 'example-password'",
                "GRANT write TO writer");
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + source.getSqlPort(0) + "/lockstep", "writer", "example-password")) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            assertThat(copies.copyIn("COPY items FROM STDIN", new StringReader("1\n")))
                    .isEqualTo(1);
            assertThatThrownBy(() -> copies.copyIn("COPY items FROM STDIN (FORMAT packed)", new StringReader("")))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");
        }
    }

    /** Stores the rows of {@code query} in {@code items} with their trailing spaces, as the casts of feature version 1 did. */
    private void insertUntrimmedRows(String query) throws SQLException, IOException {
        try (Connection connection = source.connect(0)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            ByteArrayOutputStream rows = new ByteArrayOutputStream();
            copies.copyOut("COPY (" + query + ") TO STDOUT (FORMAT packed)", rows);
            copies.copyIn("COPY items FROM STDIN (FORMAT packed)", new ByteArrayInputStream(rows.toByteArray()));
        }
    }

    /** Restores a new backup as format version 1, in which the trailing spaces of {@code char(n)} values are padding. */
    private void restoreAsFormatVersion1() throws IOException {
        runCommand("backup", source);
        editManifest("\"formatVersion\" : 2", "\"formatVersion\" : 1");
        runCommand("restore", target);
    }

    /** Makes a backup with {@code tableCount} more tables of 500 kB each, which release 0.3.0 accepted. Returns their names. */
    private List<String> createLargeCatalogBackup(int tableCount) throws SQLException, IOException {
        source.execute("CREATE TABLE items (id int PRIMARY KEY)", "INSERT INTO items VALUES (1)");
        runCommand("backup", source);
        Path path = directory.resolve("catalog.bin");
        String oldHash = hashFile(path);
        Catalog catalog = Codec.of(Catalog.class).decode(Files.readAllBytes(path));
        List<String> names = IntStream.range(0, tableCount)
                .mapToObj(index -> "large_" + index)
                .toList();
        for (String name : names) {
            TableColumn column = TableColumn.of("id", SqlType.TEXT, true)
                    .withDefault(new Expression.Literal("x".repeat(500_000), SqlType.TEXT), TableColumn.Identity.NONE);
            catalog = catalog.apply(
                    new CatalogChange.CreateTable(Table.of(0, name, List.of(column), List.of(0)), List.of()));
        }
        Files.write(path, Codec.of(Catalog.class).encode(catalog));
        editManifest(oldHash, hashFile(path));
        return names;
    }

    private void editManifest(String oldText, String newText) throws IOException {
        Path manifest = directory.resolve("manifest.json");
        assertThat(manifest).content().contains(oldText);
        Files.writeString(manifest, Files.readString(manifest).replace(oldText, newText));
        Files.writeString(directory.resolve("manifest.sha256"), hashFile(manifest));
    }

    private static String hashFile(Path path) throws IOException {
        return Hashing.sha256().hashBytes(Files.readAllBytes(path)).toString();
    }

    private void assertRowsAreRestored() throws SQLException {
        runCommand("backup", source);
        runCommand("restore", target);
        assertThat(hashStoredRows(target)).isNotEmpty().isEqualTo(hashStoredRows(source));
    }

    private static Set<HashCode> hashStoredRows(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.read_consistency = 'latest'");
            CopyOut copy =
                    connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY items TO STDOUT (FORMAT packed)");
            Set<HashCode> hashes = new HashSet<>();
            for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
                hashes.add(Hashing.sha256().hashBytes(row));
            }
            return hashes;
        }
    }

    private String runCommand(String command, TestCluster cluster) {
        return Commands.runLockstep(command, "--url", cluster.getUrl(0), directory.toString())
                .requireSuccess();
    }
}
