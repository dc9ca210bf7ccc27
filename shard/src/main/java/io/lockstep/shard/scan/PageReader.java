package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.state.OverlayScan;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.FragmentExecution;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StorageException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one page of a table from a snapshot and the row images that replace its rows. It blocks. */
final class PageReader implements StateSnapshot.ValueVisitor {
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** The result of a read whose first row is wide. It is repeated on {@link ShardStore#wideRowReads}. */
    static final Message STARTS_WITH_WIDE_ROW = new Message() {};

    /** The result of a read whose fragment exceeds the work budget. It is repeated as a computation. */
    static final Message EXCEEDS_WORK_BUDGET = new Message() {};

    private final StateSnapshot snapshot;
    private final NavigableMap<byte[], Optional<byte[]>> images;
    private final ScanRequest request;
    private final boolean isBackward;
    private final int maxBytes;
    private final ByteWriter rows = new ByteWriter();
    private @Nullable FragmentExecution fragment;
    private int rowCount;
    private int scannedBytes;
    private final int maxRowBytes;
    private int refusedRowBytes;

    /** The storage key of the first row that did not fit. */
    private byte @Nullable [] unreadKey;

    PageReader(
            StateSnapshot snapshot,
            NavigableMap<byte[], Optional<byte[]>> images,
            ScanRequest request,
            boolean readsWideRows) {
        this.maxRowBytes =
                readsWideRows ? request.maxRowBytes() : Math.min(request.maxRowBytes(), LargeArrays.MIN_BYTES);
        this.snapshot = snapshot;
        this.images = images;
        this.request = request;
        this.isBackward = request.access() == ScanRequest.Access.BACKWARD;
        this.maxBytes = Math.clamp(request.maxBytes(), 1, MAX_PAGE_BYTES);
    }

    static boolean isTableDropped(StateSnapshot snapshot, ScanRequest request) {
        return snapshot.get(StorageKeys.forDroppedTable(request.shardId(), request.storageId())) != null;
    }

    Message readPage() {
        return Objects.requireNonNullElse(
                WorkMeter.tryWithinBudget(WorkMeter.BLOCKING_BUDGET_UNITS, this::readRows), EXCEEDS_WORK_BUDGET);
    }

    static Message convertFailure(ScanRequest request, Throwable failure) {
        return new ShardMessage.ScanFailure(
                SqlException.convertFailure(failure, "scan of shard " + request.shardId() + " failed"));
    }

    private Message readRows() {
        try {
            fragment =
                    request.fragment() == null ? null : new FragmentExecution(ScanFragment.decode(request.fragment()));
            if (request.access() == ScanRequest.Access.ONE_KEY) {
                readRow();
            } else {
                scanRows();
            }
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
            byte[] nextKey = getNextKey();
            return fragment == null
                    ? new ScanPage(rows.toByteArray(), rowCount, nextKey)
                    : new ScanPage(fragment.finishPage(), fragment.getOutputRowCount(), nextKey);
        } catch (StorageException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            return convertFailure(request, e);
        }
    }

    private void readRow() {
        byte[] key = toStorageKey(request.fromKey());
        byte[] row = images.containsKey(key) ? images.get(key).orElse(null) : snapshot.get(key);
        if (row != null) {
            visit(row, row.length);
        }
    }

    /** Reading keys doubles the cost of a scan, so it merges by key only from the first image on. */
    private void scanRows() {
        byte[] from = toStorageKey(request.fromKey());
        byte[] to = toStorageKey(request.toKey());
        byte[] imageKey = isBackward ? images.lowerKey(to) : images.ceilingKey(from);
        if (imageKey == null
                || Arrays.compareUnsigned(imageKey, from) < 0
                || Arrays.compareUnsigned(imageKey, to) >= 0) {
            scanSnapshot(from, to);
        } else if (isBackward) {
            scanSnapshot(KeyCodec.getSuccessor(imageKey), to);
            mergeImages(from, KeyCodec.getSuccessor(imageKey));
        } else {
            scanSnapshot(from, imageKey);
            mergeImages(imageKey, to);
        }
    }

    private void scanSnapshot(byte[] from, byte[] to) {
        unreadKey = snapshot.scanValues(from, to, isBackward, request.isSmall(), this);
    }

    private void mergeImages(byte[] from, byte[] to) {
        if (unreadKey == null) {
            OverlayScan.run(snapshot::scan, images, image -> image.orElse(null), from, to, isBackward, (key, row) -> {
                unreadKey = visit(row, row.length) ? null : key;
                return unreadKey == null;
            });
        }
    }

    @Override
    public boolean acceptsLength(int length) {
        if (length > maxRowBytes) {
            refusedRowBytes = length;
            return false;
        }
        if (isFull()) {
            return false;
        }
        if (length > LargeArrays.MIN_BYTES && WorkMeter.getCurrent().isInComputation()) {
            // Unlike the queue for wide rows, computations run concurrently.
            ValueCosts.chargeEncodedRow(length);
        }
        return true;
    }

    @Override
    public boolean visit(byte[] buffer, int length) {
        if (!acceptsLength(length)) {
            return false;
        }
        scannedBytes += 1 + length;
        if (fragment != null) {
            fragment.addRow(buffer, length);
        } else {
            rows.writeLengthPrefixed(buffer, 0, length);
            rowCount++;
        }
        return true;
    }

    private boolean isFull() {
        return scannedBytes >= maxBytes || (fragment != null && fragment.isFull());
    }

    private byte[] toStorageKey(byte[] primaryKey) {
        return StorageKeys.forRow(request.shardId(), request.storageId(), primaryKey);
    }

    private byte @Nullable [] getNextKey() {
        if (unreadKey == null) {
            return null;
        }
        byte[] primaryKey = Arrays.copyOfRange(unreadKey, StorageKeys.TABLE_PREFIX_BYTES, unreadKey.length);
        return isBackward ? KeyCodec.getSuccessor(primaryKey) : primaryKey;
    }
}
