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
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Copies tables at one snapshot of the source into their staging tables, in ranges of pages over several connections. */
final class TableCopier {
    private static final long PAGES_PER_RANGE = 512;
    private static final int MESSAGE_BYTES = 64 << 10;

    /** {@code relationName} names the table or one of its partitions. */
    private record PageRange(SourceTable table, String relationName, long firstPage) {
        String formatQuery() {
            return "SELECT %s FROM %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'"
                    .formatted(table.formatColumns(), relationName, firstPage, firstPage + PAGES_PER_RANGE);
        }
    }

    private final DatabaseUrl url;
    private final int connectionCount;

    TableCopier(DatabaseUrl url, int connectionCount) {
        this.url = url;
        this.connectionCount = connectionCount;
    }

    /** Makes the stream carry the changes of {@code tables}, which must precede their snapshot. Returns their OIDs. */
    Set<Long> publishTables(Source source, Collection<SourceTable> tables) throws SQLException {
        System.out.println("copying " + tables.size() + " tables");
        for (SourceTable table : tables) {
            if (!table.hasKey() && !table.hasFullIdentity()) {
                System.err.println(
                        "table " + table.formatName() + " has no primary key, so it gets REPLICA IDENTITY FULL");
                source.setFullIdentity(table);
            }
            source.setPublished(table, true);
            table.columns().stream()
                    .filter(column -> column.unsupportedType() != null)
                    .forEach(column -> System.err.printf(
                            "column %s of %s has the type %s, and is stored as text%n",
                            column.formatName(), table.formatName(), column.unsupportedType()));
        }
        return tables.stream().map(SourceTable::oid).collect(Collectors.toSet());
    }

    /** Returns the definitions that the tables {@code oids} have at {@code snapshot}. */
    List<SourceTable> copyTables(SourceSnapshot snapshot, Set<Long> oids, Mirror mirror)
            throws SQLException, InterruptedException {
        try (Connection reader = snapshot.openReader()) {
            List<SourceTable> tables = snapshot.source().fetchTables(reader, 0).stream()
                    .filter(table -> oids.contains(table.oid()) && table.problem() == null)
                    .toList();
            List<PageRange> ranges = new ArrayList<>();
            for (SourceTable table : tables) {
                ranges.addAll(lockAndListRanges(reader, table, table.oid(), table.formatName()));
                for (SourceTable.Partition partition : table.partitions()) {
                    if (partition.storesRows()) {
                        ranges.addAll(lockAndListRanges(reader, table, partition.oid(), partition.name()));
                    }
                }
            }
            List<String> statements = new ArrayList<>(Migrations.planEnums(
                    mirror.fetchCatalog(), snapshot.source().fetchEnums()));
            tables.forEach(table -> statements.addAll(Migrations.planCreation(table, snapshot.getLsn())));
            mirror.execute("BEGIN; " + String.join(";\n", statements) + "; COMMIT");
            while (!ranges.isEmpty()) {
                Set<SourceTable> interruptedTables = ConcurrentHashMap.newKeySet();
                copyRanges(snapshot, new ConcurrentLinkedQueue<>(ranges), interruptedTables);
                ranges.removeIf(range -> !interruptedTables.contains(range.table));
                emptyStagingTables(interruptedTables);
            }
            return tables;
        }
    }

    /** A snapshot does not see the rows of a table that was rewritten after it. The lock prevents that from now on. */
    private static List<PageRange> lockAndListRanges(
            Connection reader, SourceTable table, long oid, String relationName) throws SQLException {
        Sql.execute(reader, "LOCK TABLE " + relationName + " IN ACCESS SHARE MODE");
        List<Long> pageCounts = Sql.query(reader, row -> row.getLong(1), """
                SELECT pg_relation_size(oid) / current_setting('block_size')::int FROM pg_class
                WHERE oid = ?::oid AND oid = ?::regclass AND relfilenode = coalesce(pg_relation_filenode(oid), 0)""", oid, relationName);
        if (pageCounts.isEmpty()) {
            throw new SQLException(
                    "table " + relationName + " was rewritten as its copy began", SqlState.SERIALIZATION_FAILURE);
        }
        return LongStream.iterate(0, page -> page < pageCounts.getFirst(), page -> page + PAGES_PER_RANGE)
                .mapToObj(page -> new PageRange(table, relationName, page))
                .toList();
    }

    private void emptyStagingTables(Set<SourceTable> tables) throws SQLException, InterruptedException {
        try (RetryingConnection target = new RetryingConnection(url, 0)) {
            for (SourceTable table : tables) {
                target.run(database -> {
                    database.execute("TRUNCATE " + table.formatStagingName());
                    return true;
                });
            }
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    /** Without a primary key, nothing tells which rows a failed attempt has committed. Such a table is added to {@code interruptedTables}. */
    private void copyRanges(SourceSnapshot snapshot, Queue<PageRange> ranges, Set<SourceTable> interruptedTables)
            throws SQLException, InterruptedException {
        try (RowProgress progress = new RowProgress("Copying", RowProgress.UNKNOWN_TOTAL);
                ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
            List<Callable<Boolean>> workers = IntStream.range(0, Math.min(connectionCount, ranges.size()))
                    .<Callable<Boolean>>mapToObj(index -> () -> {
                        try (Connection reader = snapshot.openReader();
                                RetryingConnection target = new RetryingConnection(url, index)) {
                            // A lock wait here is behind DDL that waits for the locks of copyTables, which is a
                            // deadlock
                            // that the source cannot detect. After the timeout, the copy starts over.
                            Sql.execute(reader, "SET LOCAL lock_timeout = '200ms'");
                            for (PageRange range = ranges.poll(); range != null; range = ranges.poll()) {
                                progress.advance(copyRange(reader, target, range, interruptedTables));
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

    private static long copyRange(
            Connection reader, RetryingConnection target, PageRange range, Set<SourceTable> interruptedTables)
            throws IOException, SQLException, InterruptedException {
        AtomicBoolean mayHaveRows = new AtomicBoolean();
        return target.run(database -> {
            if (mayHaveRows.get() && !range.table.hasKey()) {
                interruptedTables.add(range.table);
            }
            if (interruptedTables.contains(range.table)) {
                return 0L;
            }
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
        CopyOut output =
                reader.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + range.formatQuery() + ") TO STDOUT");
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
        Sql.scanRows(reader, range.formatQuery(), row -> {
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
