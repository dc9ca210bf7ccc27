package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStreamReader;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyInputStream;

/** Checks that the table still has every row of the chunks that an earlier run of an import finished. */
final class ResumeCheck {
    private static final CSVFormat COPY_FORMAT =
            CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL_NON_NULL).get();

    private final CsvFile file;
    private final Table table;
    private final RowConverter converter;
    private final ImportJournal journal;
    private final Chunks chunks;

    /** Those that identify a row of the file: all of them, if the table generates a part of the key. */
    private final List<Integer> columns;

    private final Long2IntOpenHashMap missingCountsByHash = new Long2IntOpenHashMap();

    ResumeCheck(CsvFile file, ColumnMapping mapping, RowConverter converter, ImportJournal journal, Chunks chunks) {
        this.chunks = chunks;
        this.file = file;
        this.table = mapping.table();
        this.converter = converter;
        this.journal = journal;
        List<Integer> keyColumns = table.primaryKey().stream()
                .filter(mapping.columnByField()::contains)
                .toList();
        this.columns = mapping.determinesPrimaryKey() && !keyColumns.isEmpty() ? keyColumns : mapping.listColumns();
    }

    void checkFinishedRows(Database database) throws IOException, SQLException {
        if (!journal.hasFinishedChunks()) {
            return;
        }
        forEachFinishedRow(row -> missingCountsByHash.addTo(hashValues(converter.convert(row)), 1));
        subtractStoredRows(database);
        if (!missingCountsByHash.isEmpty()) {
            forEachFinishedRow(row -> checkArgument(
                    !missingCountsByHash.containsKey(hashValues(converter.convert(row))),
                    "cannot resume: the row of line %s is no longer in the table; delete the import's journal to start again, after deleting the remaining rows or with --skip-existing to keep them",
                    row.lineNumber()));
        }
    }

    private void forEachFinishedRow(Consumer<CsvFile.Row> action) throws IOException {
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            Streams.stream(chunks.splitRows(rows))
                    .filter(chunk -> journal.wasFinished(chunk.index()))
                    .forEach(chunk -> chunk.rows().forEach(action));
        }
    }

    /** Scans the table once. Without the whole key, a lookup could need a scan for each row. */
    private void subtractStoredRows(Database database) throws IOException, SQLException {
        database.execute("SET lockstep.read_consistency = 'latest'");
        CopyOut copy = database.getCopyManager()
                .copyOut("COPY " + Database.formatTarget(table, columns) + " TO STDOUT (FORMAT csv)");
        try (CSVParser rows = COPY_FORMAT.parse(new InputStreamReader(new PGCopyInputStream(copy), UTF_8))) {
            for (CSVRecord row : rows) {
                Object[] values = new Object[table.columns().size()];
                for (int field = 0; field < columns.size(); field++) {
                    int column = columns.get(field);
                    if (row.get(field) != null) {
                        values[column] = TextFormat.parseStored(
                                row.get(field), table.columns().get(column).type());
                    }
                }
                missingCountsByHash.computeIfPresent(hashValues(values), (_, count) -> count == 1 ? null : count - 1);
            }
        }
    }

    private long hashValues(Object[] values) {
        return KeyCodec.hash(KeyCodec.encodeColumns(values, Ints.toArray(columns)));
    }
}
