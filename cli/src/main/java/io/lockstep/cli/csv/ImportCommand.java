package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.ParallelLoader;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.client.UrlOption;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.type.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep import}: validates a whole CSV file, then loads it over several connections. */
@Command(
        name = "import",
        description = "Load a CSV file into a table. The whole file is validated first; an interrupted load resumes.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class ImportCommand implements Callable<Integer> {
    @Mixin
    UrlOption target;

    @Parameters(index = "0", paramLabel = "TABLE")
    String tableName;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "A file with a header row, or with all columns in the table's order.")
    Path path;

    @Option(names = "--jobs", description = "Number of connections.")
    int connectionCount = 4;

    @Option(names = "--encoding", description = "Encoding of a file without a byte-order mark.")
    Charset charset = UTF_8;

    @Option(names = "--decimal-mark", description = "point or comma, if the file does not show which.")
    RegionalFormat.@Nullable DecimalMark decimalMark;

    @Option(names = "--date-order", description = "dmy or mdy, if the file does not show which.")
    RegionalFormat.@Nullable DateOrder dateOrder;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "The unquoted text that stands for NULL, such as NULL or \\N.")
    @Nullable
    String nullMarker;

    @Option(names = "--time-zone", description = "Time zone of timestamps without an offset.")
    ZoneId timeZone = ZoneId.of("UTC");

    @Option(names = "--ignore-extra-columns", description = "Skip the columns that the table does not have.")
    boolean ignoresExtraColumns;

    @Option(
            names = "--no-header",
            description = "Treat every row as data, if the file does not show that it has no header.")
    boolean hasNoHeader;

    @Option(names = "--skip-existing", description = "Skip the rows whose primary key the table already has.")
    boolean skipsExistingRows;

    @Option(names = "--journal", description = "File that records the progress (default: FILE.import-journal).")
    @Nullable
    Path journalPath;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
        checkArgument(Files.isRegularFile(path), "%s does not exist or is not a regular file", path);
        Table table = fetchTable();
        try {
            CsvFile file =
                    nullMarker == null ? inspectFile(table) : inspectFile(table).withNullMarker(nullMarker);
            ColumnMapping mapping = ColumnMapping.match(table, file.header(), ignoresExtraColumns);
            file = file.withMapping(mapping);
            checkArgument(
                    !skipsExistingRows || mapping.determinesPrimaryKey(),
                    "--skip-existing needs the primary key %s in the file, because a generated key identifies no existing row",
                    Database.formatColumns(table, table.primaryKey()));
            mapping.listIgnoredNames(file.header())
                    .forEach(name ->
                            System.err.println("Skipping column \"" + name + "\", which the table does not have."));
            RowConverter converter = new RowConverter(
                    file,
                    mapping,
                    new RegionalFormat(decimalMark, dateOrder, file.format().getDelimiterString()),
                    timeZone);
            long rowCount;
            try (RowProgress progress = new RowProgress("Validating", RowProgress.UNKNOWN_TOTAL)) {
                rowCount = new FileValidator(file, mapping, converter).validate(() -> progress.advance(1));
            }
            file.readTitleRows()
                    .forEach(row ->
                            System.err.println("Skipping line " + row.lineNumber() + ", which is above the header."));
            loadRows(file, mapping, converter, rowCount);
            return 0;
        } catch (UncheckedIOException e) {
            checkArgument(
                    !(e.getCause() instanceof CharacterCodingException),
                    "%s is not valid %s; pass --encoding, for example windows-1252",
                    path,
                    charset);
            throw new IOException(
                    "cannot read " + path + ": " + requireNonNull(e.getCause()).getMessage(), e);
        }
    }

    private CsvFile inspectFile(Table table) throws IOException {
        CsvFile withHeader = hasNoHeader
                ? null
                : CsvFile.findHeader(path, charset, name -> ColumnMapping.findColumn(table, name) >= 0);
        if (withHeader != null) {
            return withHeader;
        }
        List<TableColumn> columns =
                table.getVisibleColumns().stream().map(table.columns()::get).toList();
        List<String> names = columns.stream().map(TableColumn::name).toList();
        CsvFile file = CsvFile.assumeHeader(path, charset, names);
        // In any other table, validation refuses a header with unknown names as a row of the wrong types.
        checkArgument(
                hasNoHeader
                        || !columns.stream()
                                .allMatch(column -> column.type().isString()
                                        || column.type().is(TypeKind.BYTEA)),
                "the first row of %s names none of the columns %s; correct the header, or pass --no-header if that row is data",
                path,
                names);
        System.err.println("The file has no header; reading its fields as the columns " + names + ".");
        return file;
    }

    private Table fetchTable() throws SQLException {
        try (Database database = Database.connect(target.parseUrl(), 0)) {
            Catalog catalog = database.fetchCatalog();
            String name = catalog.findRelation(tableName) != null
                    ? tableName
                    : tableName.toLowerCase(Locale.ROOT).replaceFirst("^public\\.", "");
            checkArgument(
                    !(catalog.findRelation(name) instanceof View),
                    "\"%s\" is a materialized view; import into its tables",
                    tableName);
            Table table = catalog.findTable(name);
            checkArgument(table != null, "table \"%s\" does not exist", tableName);
            checkArgument(
                    table.hasDeclaredKey(), "table \"%s\" needs a primary key, by which an import resumes", tableName);
            return table.withColumns(table.columns().stream()
                    .map(column -> column.withType(catalog.attachEnumValues(column.type())))
                    .toList());
        }
    }

    private void loadRows(CsvFile file, ColumnMapping mapping, RowConverter converter, long rowCount)
            throws IOException, SQLException, InterruptedException, ExecutionException {
        ImportJournal journal = new ImportJournal(
                journalPath != null ? journalPath : Path.of(path + ".import-journal"),
                computeIdentity(mapping.table()),
                formatReadingOptions());
        Chunks chunks = new Chunks(file, mapping.table(), converter);
        try (Database database = Database.connect(target.parseUrl(), 0)) {
            new ResumeCheck(file, mapping, converter, journal, chunks).checkFinishedRows(database);
        }
        ChunkLoader loader =
                new ChunkLoader(mapping, converter, journal, skipsExistingRows, chunks.hasSelfReferences());
        try (Stream<CsvFile.Row> rows = file.readDataRows();
                RowProgress progress = new RowProgress("Importing", rowCount)) {
            ParallelLoader.loadAll(
                    target.parseUrl(),
                    // A row may reference one of the previous chunk.
                    chunks.hasSelfReferences() ? 1 : connectionCount,
                    chunks.splitRows(rows),
                    (database, chunk) -> {
                        loader.load(database, chunk);
                        progress.advance(chunk.rows().size());
                    });
        }
        journal.delete();
        long skippedRowCount = rowCount - loader.getInsertedRowCount();
        System.out.println("Imported " + loader.getInsertedRowCount() + " rows into "
                + mapping.table().name()
                + (skippedRowCount == 0 ? "." : "; " + skippedRowCount + " rows existed already."));
    }

    private String formatReadingOptions() {
        return "--encoding " + charset + " --time-zone " + timeZone
                + (decimalMark == null ? "" : " --decimal-mark " + decimalMark)
                + (dateOrder == null ? "" : " --date-order " + dateOrder)
                + (nullMarker == null ? "" : " --null '" + nullMarker + "'")
                + (hasNoHeader ? " --no-header" : "");
    }

    private String computeIdentity(Table table) throws IOException, SQLException {
        try (Database database = Database.connect(target.parseUrl(), 0)) {
            return database.fetchClusterId() + " " + table.storageId() + " "
                    + MoreFiles.asByteSource(path).hash(Hashing.sha256());
        }
    }
}
