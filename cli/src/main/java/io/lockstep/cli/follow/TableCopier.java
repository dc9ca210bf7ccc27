package io.lockstep.cli.follow;

import com.google.common.base.Throwables;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Copies tables at one snapshot of the source into their staging tables, in ranges of pages over several connections. */
final class TableCopier {
    private static final long PAGES_PER_RANGE = 512;
    private static final int MESSAGE_BYTES = 64 << 10;

    private record PageRange(SourceTable table, long firstPage) {
        String formatCondition() {
            return "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(firstPage, firstPage + PAGES_PER_RANGE);
        }
    }

    private final DatabaseUrl url;
    private final int connectionCount;

    TableCopier(DatabaseUrl url, int connectionCount) {
        this.url = url;
        this.connectionCount = connectionCount;
    }

    /** Returns the definitions that the tables {@code oids} have at {@code snapshot}. */
    List<SourceTable> copyTables(SourceSnapshot snapshot, Set<Long> oids, Mirror mirror)
            throws SQLException, InterruptedException {
        try (Connection reader = snapshot.openReader()) {
            List<SourceTable> tables = snapshot.source().fetchTables(reader, 0).stream()
                    .filter(table -> oids.contains(table.oid()) && table.problem() == null)
                    .toList();
            Queue<PageRange> ranges = new ConcurrentLinkedQueue<>();
            for (SourceTable table : tables) {
                long pageCount = lockAndCountPages(reader, table);
                for (long page = 0; page < pageCount; page += PAGES_PER_RANGE) {
                    ranges.add(new PageRange(table, page));
                }
            }
            List<String> statements = new ArrayList<>(Migrations.planEnums(
                    mirror.fetchCatalog(), snapshot.source().fetchEnums()));
            tables.forEach(table -> statements.addAll(Migrations.planCreation(table)));
            mirror.execute("BEGIN; " + String.join(";\n", statements) + "; COMMIT");
            copyRanges(snapshot, ranges);
            return tables;
        }
    }

    /** A snapshot does not see the rows of a table that was rewritten after it. The lock prevents that from now on. */
    private static long lockAndCountPages(Connection reader, SourceTable table) throws SQLException {
        Sql.execute(reader, "LOCK TABLE " + table.formatName() + " IN ACCESS SHARE MODE");
        List<Long> counts = Sql.query(reader, row -> row.getLong(1), """
                SELECT pg_relation_size(oid) / current_setting('block_size')::int FROM pg_class
                WHERE oid = ?::oid AND oid = ?::regclass AND relfilenode = pg_relation_filenode(oid)""", table.oid(), table.formatName());
        if (counts.isEmpty()) {
            throw new SQLException(
                    "table " + table.formatName() + " was rewritten as its copy began", SqlState.SERIALIZATION_FAILURE);
        }
        return counts.getFirst();
    }

    private void copyRanges(SourceSnapshot snapshot, Queue<PageRange> ranges)
            throws SQLException, InterruptedException {
        try (RowProgress progress = new RowProgress("Copying", RowProgress.UNKNOWN_TOTAL);
                ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
            List<Callable<Boolean>> workers = IntStream.range(0, Math.min(connectionCount, ranges.size()))
                    .<Callable<Boolean>>mapToObj(index -> () -> {
                        try (Connection reader = snapshot.openReader();
                                RetryingConnection target = new RetryingConnection(url, index)) {
                            for (PageRange range = ranges.poll(); range != null; range = ranges.poll()) {
                                progress.advance(copyRange(reader, target, range));
                            }
                            return true;
                        } finally {
                            ranges.clear();
                        }
                    })
                    .toList();
            for (Future<Boolean> worker : executor.invokeAll(workers)) {
                worker.get();
            }
        } catch (ExecutionException e) {
            // A failure of the source is inside an IOException.
            throw Throwables.getCausalChain(e).stream()
                    .filter(SQLException.class::isInstance)
                    .map(SQLException.class::cast)
                    .findFirst()
                    .orElseGet(() -> new SQLException(e.getCause()));
        }
    }

    private static long copyRange(Connection reader, RetryingConnection target, PageRange range)
            throws IOException, SQLException, InterruptedException {
        AtomicBoolean mayHaveRows = new AtomicBoolean();
        return target.run(database -> {
            try {
                return mayHaveRows.getAndSet(true)
                        ? upsertRows(reader, database, range)
                        : pipeRows(reader, database, range);
            } catch (SQLException e) {
                if (!reader.isValid(0)
                        || reader.unwrap(BaseConnection.class).getTransactionState() != TransactionState.OPEN) {
                    // The snapshot is lost, so another host of the cluster would not help.
                    throw new IOException(e);
                }
                throw new SQLException(
                        "cannot copy table " + range.table.formatName() + ": " + e.getMessage(), e.getSQLState(), e);
            }
        });
    }

    private static long pipeRows(Connection reader, Database database, PageRange range) throws SQLException {
        CopyIn input = database.getCopyManager()
                .copyIn("COPY %s (%s) FROM STDIN"
                        .formatted(range.table.formatStagingName(), range.table.formatColumns()));
        CopyOut output = reader.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + Sql.formatSelect(range.table, range.formatCondition()) + ") TO STDOUT");
        ByteWriter buffer = new ByteWriter();
        try {
            for (byte[] line = output.readFromCopy(); line != null; line = output.readFromCopy()) {
                buffer.writeBytes(line);
                if (buffer.size() >= MESSAGE_BYTES) {
                    input.writeToCopy(buffer.array(), 0, buffer.size());
                    buffer.setSize(0);
                }
            }
        } finally {
            // Cancelling would abort the transaction that holds the snapshot.
            while (output.isActive()) {
                output.readFromCopy();
            }
        }
        input.writeToCopy(buffer.array(), 0, buffer.size());
        return input.endCopy();
    }

    /** Repeats a range of which a failed attempt may have committed a part. */
    private static long upsertRows(Connection reader, Database database, PageRange range) throws SQLException {
        ChangeWriter writer = new ChangeWriter(database.connection(), SourceTable::formatStagingName);
        AtomicLong rowCount = new AtomicLong();
        Sql.scanTable(reader, range.table, range.formatCondition(), row -> {
            writer.addChange(range.table, new PgOutput.Change(range.table.oid(), null, row));
            if (writer.hasSentChanges()) {
                writer.commit();
            }
            rowCount.incrementAndGet();
        });
        writer.commit();
        return rowCount.get();
    }
}
