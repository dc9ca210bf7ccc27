package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportIT {
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.start("--shards", "4");
        cluster.execute(
                "CREATE TABLE products (id bigint PRIMARY KEY, price numeric CHECK (price > 0))",
                "CREATE TABLE orders (id bigint PRIMARY KEY, product bigint REFERENCES products, note text)",
                "INSERT INTO products VALUES (1, 1)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void writesNothingIfAnyRowIsInvalid() throws IOException, SQLException {
        Commands.Result result = runImport(
                "products", Files.writeString(directory.resolve("products.csv"), "id,price\n10,5\n11,five\n12,-1\n"));
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("line 3, column \"price\"", "line 4 violates check constraint");
        assertThat(LatestRows.queryRow(cluster, "SELECT count(*) FROM products WHERE id = 10"))
                .isEqualTo("0");
    }

    @Test
    void refusesAView() throws IOException, SQLException {
        cluster.execute("CREATE MATERIALIZED VIEW product_ids AS SELECT id FROM products");

        Commands.Result result = runImport("product_ids", Files.writeString(directory.resolve("ids.csv"), "id\n10\n"));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("is a materialized view");
    }

    @Test
    void resumesAfterFailureWithoutLosingOrRepeatingRows() throws IOException, SQLException {
        String rows = IntStream.rangeClosed(1, 30_000)
                .mapToObj(id -> id + "," + (id == 25_000 ? 2 : 1) + "," + "x".repeat(200))
                .collect(Collectors.joining("\n"));
        Path file = Files.writeString(directory.resolve("orders.csv"), "id,product,note\n" + rows);
        assertThat(runImport("orders", file).output()).contains("violates foreign key constraint", "resume");
        cluster.execute("INSERT INTO products VALUES (2, 1)");
        assertThat(Commands.runLockstep(
                                "import",
                                "--encoding",
                                "windows-1252",
                                "--url",
                                cluster.getUrl(0),
                                "orders",
                                file.toString())
                        .output())
                .contains("resume it with the same options", "--encoding UTF-8");
        assertThat(runImport("orders", file).requireSuccess()).contains("rows existed already");
        assertThat(LatestRows.queryRow(cluster, "SELECT count(*), sum(product) FROM orders"))
                .isEqualTo("30000|30001");
        assertThat(Path.of(file + ".import-journal")).doesNotExist();
    }

    @Test
    void fileWithoutKeysResumesAfterAFailureThatWroteNothing() throws IOException, SQLException {
        cluster.execute("CREATE TABLE notes (id serial PRIMARY KEY, product bigint REFERENCES products)");
        Path file = Files.writeString(directory.resolve("notes.csv"), "product\n3\n3\n");

        assertThat(runImport("notes", file).output()).contains("Nothing in these lines was written");
        cluster.execute("INSERT INTO products VALUES (3, 1)");

        assertThat(runImport("notes", file).requireSuccess()).contains("Imported 2 rows");
    }

    @Test
    void readsFileWithoutHeaderInColumnOrder() throws IOException, SQLException {
        Path file = Files.writeString(directory.resolve("products.csv"), "30;1,5\n31;2,25\n");

        assertThat(runImport("products", file).requireSuccess()).contains("has no header", "Imported 2 rows");
        assertThat(LatestRows.queryRow(cluster, "SELECT sum(price) FROM products WHERE id IN (30, 31)"))
                .isEqualTo("3.75");
    }

    @Test
    void doesNotLoadUnknownHeaderAsData() throws IOException, SQLException {
        cluster.execute("CREATE TABLE terms (term text PRIMARY KEY, meaning text)");
        Path file = Files.writeString(directory.resolve("terms.csv"), "Nummer,Preis\n40,1\n");

        assertThat(runImport("products", file).output()).contains("has no header", "line 1, column \"id\"");
        assertThat(runImport("terms", file).output()).contains("--no-header");
        assertThat(Commands.runLockstep("import", "--no-header", "--url", cluster.getUrl(0), "terms", file.toString())
                        .requireSuccess())
                .contains("Imported 2 rows");
    }

    @Test
    void skipExistingRefusesAFileWhoseKeysAreGenerated() throws IOException, SQLException {
        cluster.execute(
                "CREATE TABLE labels (id serial PRIMARY KEY, label text)",
                "INSERT INTO labels VALUES (1, 'existing')",
                "CREATE TABLE tenant_labels (tenant bigint DEFAULT 1, label text, PRIMARY KEY (tenant, label))",
                "INSERT INTO tenant_labels VALUES (1, 'a')");
        String file = Files.writeString(directory.resolve("labels.csv"), "label\na\nb\n")
                .toString();

        assertThat(Commands.runLockstep("import", "--skip-existing", "--url", cluster.getUrl(0), "labels", file)
                        .output())
                .contains("--skip-existing needs the primary key");
        assertThat(Commands.runLockstep("import", "--skip-existing", "--url", cluster.getUrl(0), "tenant_labels", file)
                        .requireSuccess())
                .contains("Imported 1 rows", "1 rows existed");
    }

    @Test
    void refusesToResumeAfterTheImportedRowsWereDeleted() throws IOException, SQLException {
        cluster.execute("CREATE TABLE reviews (id bigint PRIMARY KEY, product bigint REFERENCES products, body text)");
        // The first row fills a chunk.
        Path file = Files.writeString(
                directory.resolve("reviews.csv"), "id,product,body\n1,1," + "x".repeat(2 << 20) + "\n2,4,y\n");
        assertThat(runImport("reviews", file).output()).contains("violates foreign key constraint");
        cluster.execute("DELETE FROM reviews WHERE id = 1", "INSERT INTO products VALUES (4, 1)");

        assertThat(runImport("reviews", file).output()).contains("the row of line 2 is no longer in the table");
    }

    @Test
    void resumesWithGeneratedKeysOnlyIfEveryFinishedRowExists() throws IOException, SQLException {
        cluster.execute(
                "CREATE TABLE ratings (product bigint REFERENCES products, id serial, body text, PRIMARY KEY (product, id))",
                "INSERT INTO ratings (product, body) VALUES (1, '')");
        // The third row fills a chunk.
        Path file = Files.writeString(
                directory.resolve("ratings.csv"), "product,body\n1,\n1,\n1," + "x".repeat(2 << 20) + "\n5,y\n");
        assertThat(runImport("ratings", file).output()).contains("violates foreign key constraint");
        String id = LatestRows.queryRow(cluster, "SELECT max(id) FROM ratings WHERE body IS NULL");
        cluster.execute("DELETE FROM ratings WHERE product = 1 AND id = " + id, "INSERT INTO products VALUES (5, 1)");
        assertThat(runImport("ratings", file).output()).contains("the row of line 2 is no longer in the table");
        cluster.execute("INSERT INTO ratings (product) VALUES (1)");
        assertThat(runImport("ratings", file).requireSuccess()).contains("Imported 1 rows", "3 rows existed");
    }

    @Test
    void loadsATableThatHasTheNameOfASystemTable() throws IOException, SQLException {
        cluster.execute("CREATE TABLE pg_class (id int PRIMARY KEY)");
        runImport("pg_class", Files.writeString(directory.resolve("ids.csv"), "id\n7\n"))
                .requireSuccess();
        assertThat(LatestRows.queryRow(cluster, "SELECT id FROM public.pg_class"))
                .isEqualTo("7");
    }

    @Test
    void skipExistingKeepsExistingRows() throws IOException, SQLException {
        Path file = Files.writeString(directory.resolve("products.csv"), "id,price\n1,9\n20,9\n");

        Commands.runLockstep("import", "--skip-existing", "--url", cluster.getUrl(0), "products", file.toString())
                .requireSuccess();

        assertThat(LatestRows.queryRow(cluster, "SELECT sum(price) FROM products WHERE id IN (1, 20)"))
                .isEqualTo("10");
    }

    @Test
    void validationFindsDefaultedAndLongKeys() throws IOException, SQLException {
        cluster.execute("CREATE TABLE captions (tenant int DEFAULT 1, id text, PRIMARY KEY (tenant, id))");
        Path file = Files.writeString(directory.resolve("captions.csv"), "id\na\nb\na\n" + "x".repeat(10_000));

        assertThat(runImport("captions", file).output())
                .contains("nothing was imported", "line 4 repeats the key of line 2", "line 5: the key of");
    }

    @Test
    void readsADateWithTwoSeparators() throws IOException, SQLException {
        cluster.execute("CREATE TABLE days (id int PRIMARY KEY, day date)");
        runImport("days", Files.writeString(directory.resolve("days.csv"), "id,day\n1,10/2-2024\n2,31/1/2024\n"))
                .requireSuccess();

        assertThat(LatestRows.queryRow(cluster, "SELECT day FROM days WHERE id = 1"))
                .isEqualTo("2024-02-10");
    }

    @Test
    void loadsRowsThatReferenceEarlierOnes() throws IOException, SQLException {
        cluster.execute(
                "CREATE TABLE employees (id int PRIMARY KEY, manager int REFERENCES employees)",
                "CREATE TABLE replies (post int, id int, parent int, body text, PRIMARY KEY (post, id),"
                        + " FOREIGN KEY (post, parent) REFERENCES replies)");
        String employees = IntStream.rangeClosed(2, 20_000)
                .mapToObj(id -> id + "," + id / 2)
                .collect(Collectors.joining("\n", "id,manager\n1,\n", ""));
        String replies = IntStream.rangeClosed(2, 30_000)
                .mapToObj(id -> "1," + id + "," + (id - 1) + "," + "x".repeat(200))
                .collect(Collectors.joining("\n", "post,id,parent,body\n1,1,,x\n", ""));

        assertThat(runImport("employees", Files.writeString(directory.resolve("employees.csv"), employees))
                        .output())
                .contains("Imported 20000 rows");
        assertThat(runImport("replies", Files.writeString(directory.resolve("replies.csv"), replies))
                        .output())
                .contains("Imported 30000 rows");
    }

    @Test
    void loadsAForwardReferenceUnderOneShardKeyValue() throws IOException, SQLException {
        cluster.execute("CREATE TABLE pages (site int, id int, next_site int, next_id int, PRIMARY KEY (site, id),"
                + " FOREIGN KEY (next_site, next_id) REFERENCES pages)");
        Path file = Files.writeString(
                directory.resolve("pages.csv"), "site,id,next_site,next_id\n1,1,1,3\n1,2,1,1\n1,3,,\n");

        assertThat(runImport("pages", file).output()).contains("Imported 3 rows");
    }

    @Test
    void loadsChildrenBeforeTheirParentsInSeveralChunks() throws IOException, SQLException {
        createCommentTable("comments");
        String content = IntStream.range(0, 300)
                .mapToObj(id -> id / 100 + "," + id + "," + (id % 100 == 99 ? "" : id + 1) + "," + "x".repeat(9000))
                .collect(Collectors.joining("\n", "post,id,parent,body\n", ""));
        Path file = Files.writeString(directory.resolve("comments.csv"), content);

        assertThat(runImport("comments", file).output()).contains("Imported 300 rows");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipExistingLoadsAChildBeforeItsParent(boolean isCycle) throws IOException, SQLException {
        String table = "comments_" + isCycle;
        createCommentTable(table);
        Path file = Files.writeString(
                directory.resolve(table + ".csv"), "post,id,parent\n1,1,2\n1,2,3\n1,3," + (isCycle ? "1" : ""));
        String output = Commands.runLockstep(
                        "import", "--url", cluster.getUrl(0), "--skip-existing", table, file.toString())
                .output();

        assertThat(output).contains("Imported 3 rows");
    }

    @Test
    void loadsAChildWhoseParentIsInALaterChunk() throws IOException, SQLException {
        createCommentTable("distant_comments");
        Path file = Files.writeString(
                directory.resolve("distant.csv"),
                "post,id,parent,body\n1,1,2,x\n2,1,," + "x".repeat(3 << 20) + "\n1,2,,x\n");
        String output = runImport("distant_comments", file).output();

        assertThat(output).contains("Imported 3 rows");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsCyclesAcrossShardKeyValues(boolean skipsExisting) throws IOException, SQLException {
        String table = "cycles_" + skipsExisting;
        cluster.execute(
                "CREATE TABLE " + table + " (id int PRIMARY KEY, next bigint REFERENCES " + table + ", note text)");
        String content = IntStream.range(0, 50_000)
                .mapToObj(id -> id + "," + (id / 25_000 * 25_000 + (id + 1) % 25_000) + ",it's {fn x} \\ ?")
                .collect(Collectors.joining("\n", "id,next,note\n", ""));
        Path file = Files.writeString(directory.resolve(table + ".csv"), content);
        String option = skipsExisting ? "--skip-existing" : "--jobs=4";

        assertThat(Commands.runLockstep("import", "--url", cluster.getUrl(0), option, table, file.toString())
                        .output())
                .contains("Imported 50000 rows");
    }

    private static void createCommentTable(String name) throws SQLException {
        cluster.execute("CREATE TABLE " + name + " (post int, id int, parent int, body text, PRIMARY KEY (post, id),"
                + " FOREIGN KEY (post, parent) REFERENCES " + name + ")");
    }

    private static Commands.Result runImport(String table, Path file) {
        return Commands.runLockstep("import", "--url", cluster.getUrl(0, 1, 2), table, file.toString());
    }
}
