package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.Message;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.StateSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads small pages at an index that the store has not passed yet, from the store and the unwritten entries. On a busy
 * shard each short query has another index, and a {@link PinnedState} would force a write and a log read for each.
 */
final class RecentPageReader {
    private static final int MAX_RUNNING_READS = 256;

    /** Each read parses all unwritten entries, which is too slow during a bulk load. */
    private static final int MAX_UNWRITTEN_BYTES = 256 << 10;

    private final ShardStore store;
    private int runningReadCount;

    RecentPageReader(ShardStore store) {
        this.store = store;
    }

    /**
     * Starts a read at an index that {@code state} has applied, or returns false if it needs a pinned state. So do the
     * results {@link PageReader#STARTS_WITH_WIDE_ROW} and {@link PageReader#EXCEEDS_WORK_BUDGET}.
     */
    boolean tryScan(AppliedState state, ScanRequest request, Consumer<Message> responder) {
        if (!request.isSmall() || request.index() < state.writtenIndex() || runningReadCount == MAX_RUNNING_READS) {
            return false;
        }
        List<LogEntry> entries = state.listUnwrittenEntries();
        // Without writes, one pinned state serves many queries.
        if (entries.isEmpty()
                || entries.stream().mapToLong(entry -> entry.payload().length).sum() > MAX_UNWRITTEN_BYTES) {
            return false;
        }
        StateSnapshot snapshot = store.data().openSnapshot();
        runningReadCount++;
        store.smallScanReads().submit(() -> readPage(snapshot, entries, request), page -> {
            runningReadCount--;
            responder.accept(page);
        });
        return true;
    }

    private static Message readPage(StateSnapshot snapshot, List<LogEntry> entries, ScanRequest request) {
        try (snapshot) {
            return PageReader.isTableDropped(snapshot, request)
                    ? new ShardMessage.ScanRefusal(true)
                    : new PageReader(snapshot, collectImages(entries, request), request, false).readPage();
        }
    }

    /** Returns the rows at the request's index for all keys that {@code entries} change. The store may have any version. */
    private static NavigableMap<byte[], Optional<byte[]>> collectImages(List<LogEntry> entries, ScanRequest request) {
        byte[] from = StorageKeys.forRow(request.shardId(), request.storageId(), request.fromKey());
        byte[] to = StorageKeys.forRow(request.shardId(), request.storageId(), request.toKey());
        NavigableMap<byte[], Optional<byte[]>> images = new TreeMap<>(Arrays::compareUnsigned);
        for (LogEntry entry : entries) {
            for (RowChangeCursor change = new RowChangeCursor(entry.payload()); change.next(); ) {
                byte[] key = StorageKeys.forChange(request.shardId(), change);
                if (Arrays.compareUnsigned(key, from) < 0 || Arrays.compareUnsigned(key, to) >= 0) {
                    continue;
                }
                if (entry.index() <= request.index()) {
                    images.put(key, Optional.ofNullable(change.copyAfter()));
                } else {
                    images.putIfAbsent(key, Optional.ofNullable(change.copyBefore()));
                }
            }
        }
        return images;
    }
}
