package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Commits a stream of rows in batches that do not divide a shard key value. A small input is grouped as {@link BulkRowBuffer},
 * and a larger one that can repeat a value by a {@link RowSorter}.
 */
final class BulkWriter {
    /** The held rows, and those of one value after a sort, stay in memory up to the size of this many batches. */
    private static final long MAX_BUFFERED_BATCH_COUNT = 64;

    private final Session session;
    private final BatchQueue batches;
    private final int batchBytes;
    private final boolean needsSort;
    private @Nullable BulkRowBuffer rowBuffer;
    private @Nullable RowSorter sorter;

    BulkWriter(Session session, PreparedWrite write, byte[] parameters) {
        this.session = session;
        this.batches =
                new BatchQueue(session, write, parameters, session.coordinator().hidesRowsOf(write.tableId()));
        this.batchBytes = session.lane().resources().tuning().bulkBatchBytes();
        this.needsSort = write.canRepeatShardKey();
        // A restore repeats a file that has failed.
        this.rowBuffer = write.isRestore()
                ? null
                : new BulkRowBuffer(
                        session.lane().cluster().metadata().shardCount(), MAX_BUFFERED_BATCH_COUNT * batchBytes);
    }

    long committedRowCount() {
        return batches.getCommittedRowCount();
    }

    /** Wait for the result before adding the next row. The caller may reuse {@code row} at once. */
    LoopFuture<Void> addRow(byte[] shardKey, byte[] row, int offset, int length) {
        BulkRowBuffer firstRows = rowBuffer;
        if (firstRows == null) {
            return sorter == null
                    ? batches.addRow(shardKey, row, offset, length)
                    : sorter.addRow(shardKey, row, offset, length);
        }
        if (firstRows.hasCapacity(length)
                && !BatchQueue.isMemoryScarce(session, firstRows.sizeBytes(), firstRows.sizeBytes())) {
            firstRows.addRow(shardKey, row, offset, length);
            return LoopFuture.DONE;
        }
        if (!needsSort) {
            batchBufferedRows();
            return batches.addRow(shardKey, row, offset, length);
        }
        RowSorter newSorter = new RowSorter(session);
        sorter = newSorter;
        rowBuffer = null;
        byte[] copy = Arrays.copyOfRange(row, offset, offset + length);
        return firstRows.moveRowsTo(newSorter).thenCompose(_ -> newSorter.addRow(shardKey, copy, 0, length));
    }

    /** Returns the size of the rows in the session's memory that have been added and not answered. */
    long pendingBytes() {
        return batches.getPendingBytes() + (rowBuffer == null ? 0 : rowBuffer.sizeBytes());
    }

    LoopFuture<Void> finish() {
        batchBufferedRows();
        return sorter == null
                ? batches.flush()
                : new ValueAssembler(session, batches, MAX_BUFFERED_BATCH_COUNT * batchBytes).commitRows(sorter);
    }

    <T> LoopFuture<T> abort(SqlError cause) {
        if (sorter != null) {
            sorter.discardRows();
        }
        return batches.abort(cause);
    }

    private void batchBufferedRows() {
        if (rowBuffer != null) {
            batches.addBatches(rowBuffer.createBatches(batchBytes));
            rowBuffer = null;
        }
    }
}
