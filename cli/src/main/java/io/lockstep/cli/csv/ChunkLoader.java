package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.type.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** The second pass of an import: writes chunks of validated rows. Thread-safe. */
final class ChunkLoader {
    private static final int INSERT_ROW_COUNT = 4096;

    private final Table table;
    private final List<Integer> columns;
    private final RowConverter converter;
    private final ImportJournal journal;
    private final boolean skipsExistingRows;
    private final boolean hasSelfReferences;
    private final AtomicLong insertedRowCount = new AtomicLong();

    ChunkLoader(
            ColumnMapping mapping,
            RowConverter converter,
            ImportJournal journal,
            boolean skipsExistingRows,
            boolean hasSelfReferences) {
        this.hasSelfReferences = hasSelfReferences;
        this.skipsExistingRows = skipsExistingRows;
        this.table = mapping.table();
        this.columns = mapping.listColumns();
        this.converter = converter;
        this.journal = journal;
    }

    long getInsertedRowCount() {
        return insertedRowCount.get();
    }

    void load(Database database, Chunks.Chunk chunk) throws IOException, SQLException {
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
        boolean insertsMissingRows = wasInterrupted || skipsExistingRows;
        try {
            if (hasSelfReferences) {
                database.execute("SET lockstep.atomicity = 'transaction'");
            }
            if (insertsMissingRows) {
                // References between the rows of one statement are checked after all of them.
                for (List<CsvFile.Row> rows : Lists.partition(
                        chunk.rows(), hasSelfReferences ? chunk.rows().size() : INSERT_ROW_COUNT)) {
                    insertedRowCount.addAndGet(insertMissingRows(database, rows));
                }
            } else {
                insertedRowCount.addAndGet(copyRows(database, chunk.rows()));
            }
        } catch (SQLException e) {
            boolean mayHaveWritten = insertsMissingRows || mayHaveWritten(e);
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
        PGConnection connection = database.connection().unwrap(PGConnection.class);
        StringJoiner tuples = new StringJoiner(",");
        for (CsvFile.Row row : rows) {
            Object[] values = converter.convert(row);
            StringJoiner tuple = new StringJoiner(",", "(", ")");
            for (int column : columns) {
                tuple.add(
                        values[column] == null
                                ? "NULL"
                                : "'" + connection.escapeLiteral(formatValue(values, column)) + "'");
            }
            tuples.add(tuple.toString());
        }
        try (Statement insert = database.connection().createStatement()) {
            return insert.executeLargeUpdate(
                    "INSERT INTO %s OVERRIDING SYSTEM VALUE VALUES %s ON CONFLICT %s DO NOTHING"
                            .formatted(
                                    Database.formatTarget(table, columns),
                                    tuples,
                                    Database.formatColumns(table, table.primaryKey())));
        }
    }

    private String formatValue(Object[] values, int column) {
        return TextFormat.format(values[column], table.columns().get(column).type(), ZoneOffset.UTC);
    }
}
