package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The first stored rows of one table on one shard, in one scan direction. A small table has all its rows here. Immutable. */
final class TableEdge {
    private static final int MAX_BYTES = ScanRequest.SMALL_PAGE_BYTES;

    /** Enough for the first page of a larger table. */
    private static final int MAX_PARTIAL_ROW_COUNT = 64;

    private static final int OVERHEAD_BYTES = 128;
    private static final int OVERHEAD_BYTES_PER_ROW = 48;

    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> rows = new ArrayList<>();
    private final boolean isBackward;
    private boolean isComplete = true;
    private int rowBytes;

    /** Reads the table of {@code request} in its direction. Blocks. */
    TableEdge(OverlayScan.Base store, ScanRequest request) {
        isBackward = request.access() == ScanRequest.Access.BACKWARD;
        byte[] prefix = StorageKeys.forRow(request.shardId(), request.storageId(), new byte[0]);
        store.scan(prefix, KeyCodec.prefixEnd(prefix), isBackward, this::tryAddRow);
        if (!isComplete && keys.size() > MAX_PARTIAL_ROW_COUNT) {
            keys.subList(MAX_PARTIAL_ROW_COUNT, keys.size()).clear();
            rows.subList(MAX_PARTIAL_ROW_COUNT, rows.size()).clear();
        }
    }

    /** Returns whether no scan of this table needs the store. */
    boolean isComplete() {
        return isComplete;
    }

    int estimateBytes() {
        int byteCount = OVERHEAD_BYTES;
        for (int index = 0; index < keys.size(); index++) {
            byteCount += OVERHEAD_BYTES_PER_ROW + keys.get(index).length + rows.get(index).length;
        }
        return byteCount;
    }

    /** Visits the rows in {@code [from, to)} in this edge's direction, and continues in {@code store} after the last. */
    void scan(OverlayScan.Base store, byte[] from, byte[] to, Predicate<ScannedEntry> visitor) {
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            boolean isBelowRange = Arrays.compareUnsigned(key, from) < 0;
            boolean isAboveRange = !isBelowRange && Arrays.compareUnsigned(key, to) >= 0;
            if (isBackward ? isBelowRange : isAboveRange) {
                return;
            }
            if (!isBelowRange && !isAboveRange && !visitor.test(ScannedEntry.of(key, rows.get(index)))) {
                return;
            }
        }
        if (isComplete) {
            return;
        }
        if (keys.isEmpty()) {
            store.scan(from, to, isBackward, visitor);
        } else if (isBackward) {
            store.scan(from, Arrays.compareUnsigned(keys.getLast(), to) < 0 ? keys.getLast() : to, true, visitor);
        } else {
            byte[] next = KeyCodec.getSuccessor(keys.getLast());
            store.scan(Arrays.compareUnsigned(next, from) > 0 ? next : from, to, false, visitor);
        }
    }

    private boolean tryAddRow(ScannedEntry entry) {
        rowBytes += entry.getKey().length() + entry.getValueLength();
        isComplete = rowBytes <= MAX_BYTES;
        if (isComplete) {
            keys.add(entry.getKey().toByteArray());
            rows.add(entry.getValue().toByteArray());
        }
        return isComplete;
    }
}
