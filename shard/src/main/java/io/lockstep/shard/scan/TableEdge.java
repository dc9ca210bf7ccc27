package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The first stored rows of one table on one shard, in one scan direction. A small table has all its rows here. Immutable. */
final class TableEdge {
    private static final int MAX_BYTES = ScanRequest.SMALL_PAGE_BYTES;

    /** Enough for the first page of a larger table. */
    private static final int MAX_PARTIAL_ROW_COUNT = 64;

    private static final int OVERHEAD_BYTES = 128;
    private static final int OVERHEAD_BYTES_PER_ROW = 48;

    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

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
        int endIndex = countKeysBefore(isBackward ? from : to);
        for (int index = countKeysBefore(isBackward ? to : from); index < endIndex; index++) {
            if (!visitor.test(ScannedEntry.of(keys.get(index), rows.get(index)))) {
                return;
            }
        }
        if (isComplete || endIndex < keys.size()) {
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

    /** Returns the number of keys below {@code bound}, or in a backward edge of those that are not. */
    private int countKeysBefore(byte[] bound) {
        int index = Collections.binarySearch(keys, bound, isBackward ? KEY_ORDER.reversed() : KEY_ORDER);
        return index < 0 ? -index - 1 : index + (isBackward ? 1 : 0);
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
