package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.type.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.postgresql.util.PSQLException;

/** The second pass of an import: writes chunks of validated rows. Thread-safe. */
final class ChunkLoader {
    private static final int CHUNK_CHARACTERS = 2 << 20;

    /** Consecutive rows. The same file always gives the same chunks. */
    record Chunk(int index, List<CsvFile.Row> rows) {}

    private final Table table;
    private final List<Integer> columns;
    private final RowConverter converter;
    private final ImportJournal journal;
    private final boolean skipsExistingRows;
    private final AtomicLong insertedRowCount = new AtomicLong();

    ChunkLoader(ColumnMapping mapping, RowConverter converter, ImportJournal journal, boolean skipsExistingRows) {
        this.skipsExistingRows = skipsExistingRows;
        this.table = mapping.table();
        this.columns = mapping.listColumns();
        this.converter = converter;
        this.journal = journal;
    }

    static Iterator<Chunk> splitIntoChunks(Iterator<CsvFile.Row> source, Table table, RowConverter converter) {
        PeekingIterator<CsvFile.Row> rows = Iterators.peekingIterator(source);
        SelfReferences references = SelfReferences.fromTable(table);
        return IntStream.iterate(0, _ -> rows.hasNext(), index -> index + 1)
                .mapToObj(index -> readChunk(index, rows, references, converter))
                .iterator();
    }

    private static Chunk readChunk(
            int index, PeekingIterator<CsvFile.Row> source, SelfReferences references, RowConverter converter) {
        List<CsvFile.Row> rows = new ArrayList<>();
        for (long characterCount = 0; characterCount < 2 * CHUNK_CHARACTERS && source.hasNext(); ) {
            if (characterCount >= CHUNK_CHARACTERS
                    && !references.mayReferenceEachOther(rows.getLast(), requireNonNull(source.peek()), converter)) {
                break;
            }
            rows.add(source.next());
            for (String field : rows.getLast().fields()) {
                characterCount += field == null ? 1 : field.length() + 1;
            }
        }
        return new Chunk(index, rows);
    }

    long getInsertedRowCount() {
        return insertedRowCount.get();
    }

    void load(Database database, Chunk chunk) throws IOException, SQLException {
        if (journal.wasFinished(chunk.index())) {
            return;
        }
        String lines = "lines " + chunk.rows().getFirst().lineNumber() + " to "
                + chunk.rows().getLast().lineNumber();
        boolean wasInterrupted = journal.wasStarted(chunk.index());
        checkArgument(
                !wasInterrupted || columns.containsAll(table.primaryKey()),
                "cannot resume: the file lacks the primary key, so it is unknown which of %s were imported",
                lines);
        journal.markStarted(chunk.index());
        boolean hasWritten = false;
        try {
            for (List<CsvFile.Row> rows : SelfReferences.fromTable(table).splitAtReferences(chunk.rows(), converter)) {
                insertedRowCount.addAndGet(
                        wasInterrupted || skipsExistingRows
                                ? insertMissingRows(database, rows)
                                : copyRows(database, rows));
                hasWritten = true;
            }
        } catch (SQLException e) {
            boolean mayHaveWritten = hasWritten || mayHaveWritten(e);
            if (!mayHaveWritten) {
                journal.markAborted(chunk.index());
            }
            String advice = !mayHaveWritten
                    ? "Nothing in these lines was written. Run the same command to resume; --skip-existing skips rows whose key exists."
                    : columns.containsAll(table.primaryKey())
                            ? "Run the same command to resume; rows in these lines whose key exists are then skipped."
                            : "The import cannot resume, because the file lacks the primary key.";
            throw new SQLException(
                    "the import stopped in " + lines + ": " + e.getMessage() + "\n" + advice, e.getSQLState(), e);
        }
        journal.markFinished(chunk.index());
    }

    /** Only a server error other than 08007 states the outcome, and its message names any committed part. */
    private static boolean mayHaveWritten(SQLException failure) {
        return !(failure instanceof PSQLException driverFailure)
                || driverFailure.getServerErrorMessage() == null
                || !"ERROR".equals(driverFailure.getServerErrorMessage().getSeverity())
                || SqlState.TRANSACTION_RESOLUTION_UNKNOWN.equals(failure.getSQLState())
                || String.valueOf(failure.getMessage()).contains("already committed");
    }

    private long copyRows(Database database, List<CsvFile.Row> rows) throws IOException, SQLException {
        StringBuilder text = new StringBuilder();
        for (CsvFile.Row row : rows) {
            Object[] values = converter.convert(row);
            for (int column : columns) {
                if (values[column] != null) {
                    text.append('"')
                            .append(formatValue(values, column).replace("\"", "\"\""))
                            .append('"');
                }
                text.append(',');
            }
            text.setCharAt(text.length() - 1, '\n');
        }
        return database.getCopyManager()
                .copyIn(
                        "COPY " + Database.formatTarget(table, columns) + " FROM STDIN (FORMAT csv)",
                        new ByteArrayInputStream(text.toString().getBytes(UTF_8)));
    }

    private long insertMissingRows(Database database, List<CsvFile.Row> rows) throws SQLException {
        String sql = "INSERT INTO %s OVERRIDING SYSTEM VALUE VALUES %s ON CONFLICT %s DO NOTHING"
                .formatted(
                        Database.formatTarget(table, columns),
                        formatPlaceholders(),
                        Database.formatColumns(table, table.primaryKey()));
        try (PreparedStatement insert = database.connection().prepareStatement(sql)) {
            for (CsvFile.Row row : SelfReferences.fromTable(table).sortParentsFirst(rows, converter)) {
                bindValues(insert, row);
                insert.addBatch();
            }
            return Arrays.stream(insert.executeBatch()).sum();
        }
    }

    private void bindValues(PreparedStatement statement, CsvFile.Row row) throws SQLException {
        Object[] values = converter.convert(row);
        for (int index = 0; index < columns.size(); index++) {
            int column = columns.get(index);
            statement.setObject(index + 1, values[column] == null ? null : formatValue(values, column), Types.OTHER);
        }
    }

    private String formatPlaceholders() {
        return "(" + String.join(", ", Collections.nCopies(columns.size(), "?")) + ")";
    }

    private String formatValue(Object[] values, int column) {
        return TextFormat.format(values[column], table.columns().get(column).type(), ZoneOffset.UTC);
    }
}
