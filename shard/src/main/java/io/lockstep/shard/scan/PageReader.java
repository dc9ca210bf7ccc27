package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StorageException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one page of a table from a snapshot and the changes, oldest first, that replace its rows. It blocks. */
final class PageReader {
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** The result of a read whose first row is wide. It is repeated on {@link ShardStore#wideRowReads}. */
    static final Message STARTS_WITH_WIDE_ROW = new Message() {};

    /** The result of a read whose fragment exceeds the work budget. It is repeated as a computation. */
    static final Message EXCEEDS_WORK_BUDGET = new Message() {};

    private final StateSnapshot snapshot;
    private final @Nullable TableEdge edge;
    private final List<ChangeView> changes;
    private final ScanRequest request;
    private final boolean isBackward;
    private final int maxBytes;

    private int scannedRowCount;
    private int scannedBytes;
    private final int maxRowBytes;
    private int refusedRowBytes;
    private boolean hasEmptyStoredRange;

    /** The storage key of the first row that did not fit. */
    private byte @Nullable [] unreadKey;

    PageReader(
            StateSnapshot snapshot,
            @Nullable TableEdge edge,
            List<ChangeView> changes,
            ScanRequest request,
            boolean readsWideRows) {
        this.maxRowBytes =
                readsWideRows ? request.maxRowBytes() : Math.min(request.maxRowBytes(), LargeArrays.MIN_BYTES);
        this.snapshot = snapshot;
        this.edge = edge;
        this.changes = changes;
        this.request = request;
        this.isBackward = request.access() == ScanRequest.Access.BACKWARD;
        this.maxBytes = Math.clamp(request.maxBytes(), 1, MAX_PAGE_BYTES);
    }

    static boolean isTableDropped(StateSnapshot snapshot, ScanRequest request) {
        return snapshot.get(StorageKeys.forDroppedTable(request.shardId(), Math.abs(request.storageId()))) != null;
    }

    /**
     * Returns whether the rows that were read are void. A table's rows vanish together with the arrival of its marker, so only a
     * read that has found the store empty needs to look that up.
     */
    boolean hasReadDroppedTable() {
        return hasEmptyStoredRange && isTableDropped(snapshot, request);
    }

    Message readPage() {
        return readWithinBudget(request, this::readRows);
    }

    /** Returns the result of {@code read}, the failure of its fragment, or {@link #EXCEEDS_WORK_BUDGET}. */
    static Message readWithinBudget(ScanRequest request, Supplier<Message> read) {
        Message response = WorkMeter.tryWithinBudget(WorkMeter.BLOCKING_BUDGET_UNITS, () -> {
            try {
                return read.get();
            } catch (StorageException e) {
                throw e;
            } catch (RuntimeException | StackOverflowError e) {
                return convertFailure(request, e);
            }
        });
        return Objects.requireNonNullElse(response, EXCEEDS_WORK_BUDGET);
    }

    static Message convertFailure(ScanRequest request, Throwable failure) {
        return new ShardMessage.ScanFailure(
                SqlException.convertFailure(failure, "scan of shard " + request.shardId() + " failed"));
    }

    private Message readRows() {
        PageRows rows = PageRows.createForShard(request.fragment());
        scanRows(rows);
        if (scannedBytes == 0 && refusedRowBytes > 0) {
            return refusedRowBytes <= request.maxRowBytes()
                    ? STARTS_WITH_WIDE_ROW
                    : new ShardMessage.ScanFailure(
                            new SqlError(
                                    SqlState.OUT_OF_MEMORY,
                                    "row of " + refusedRowBytes + " bytes exceeds the scan's limit of "
                                            + request.maxRowBytes() + " bytes"),
                            refusedRowBytes);
        }
        return rows.finishPage(scannedRowCount, getNextKey());
    }

    int getScannedRowCount() {
        return scannedRowCount;
    }

    /** Adds the rows of the request's range to {@code rows}, up to {@link #getNextKey}. */
    void scanRows(PageRows rows) {
        byte[] from = toStorageKey(request.fromKey());
        if (request.access() == ScanRequest.Access.ONE_KEY) {
            OverlayScan.run(
                    (key, _, _, visitor) -> lookUpRow(key, visitor),
                    changes,
                    from,
                    KeyCodec.getSuccessor(from),
                    false,
                    entry -> addRow(entry, rows));
        } else {
            OverlayScan.Base stored = this::scanStore;
            OverlayScan.run(
                    edge == null ? stored : (start, end, _, visitor) -> edge.scan(stored, start, end, visitor),
                    changes,
                    from,
                    toStorageKey(request.toKey()),
                    isBackward,
                    entry -> addRow(entry, rows));
        }
    }

    private void scanStore(byte[] from, byte[] to, boolean isReverse, Predicate<ScannedEntry> visitor) {
        hasEmptyStoredRange = true;
        snapshot.scanInPlace(from, to, isReverse, request.isSmall(), entry -> {
            hasEmptyStoredRange = false;
            return visitor.test(entry);
        });
    }

    private void lookUpRow(byte[] key, Predicate<ScannedEntry> visitor) {
        byte[] row = snapshot.get(key);
        hasEmptyStoredRange = row == null;
        if (row != null) {
            var _ = visitor.test(ScannedEntry.of(key, row));
        }
    }

    private boolean acceptsLength(int length, PageRows rows) {
        if (length > maxRowBytes) {
            refusedRowBytes = length;
            return false;
        }
        if (scannedBytes >= maxBytes || rows.isFull()) {
            return false;
        }
        if (length > LargeArrays.MIN_BYTES && WorkMeter.getCurrent().isInComputation()) {
            // Unlike the queue for wide rows, computations run concurrently.
            ValueCosts.chargeEncodedRow(length);
        }
        return true;
    }

    private boolean addRow(ScannedEntry entry, PageRows rows) {
        if (!rows.needsRow(entry)) {
            return false;
        }
        if (!acceptsLength(entry.getValueLength(), rows)) {
            unreadKey = entry.getKey().toByteArray();
            return false;
        }
        BackgroundScheduler.yieldIfDue(++scannedRowCount);
        scannedBytes += 1 + entry.getValueLength();
        rows.addRow(entry);
        return true;
    }

    private byte[] toStorageKey(byte[] primaryKey) {
        return request.storageId() < 0
                ? StorageKeys.forIndexEntry(request.shardId(), -request.storageId(), primaryKey)
                : StorageKeys.forRow(request.shardId(), request.storageId(), primaryKey);
    }

    byte @Nullable [] getNextKey() {
        if (unreadKey == null) {
            return null;
        }
        byte[] primaryKey = Arrays.copyOfRange(unreadKey, StorageKeys.TABLE_PREFIX_BYTES, unreadKey.length);
        return isBackward ? KeyCodec.getSuccessor(primaryKey) : primaryKey;
    }
}
