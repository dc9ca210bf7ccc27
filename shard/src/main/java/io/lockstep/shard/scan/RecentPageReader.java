package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.Message;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.storage.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads small pages at an index that the store has not passed yet, from the store and the unwritten entries. On a busy
 * shard each short query has another index, and a {@link PinnedState} for each would retain its snapshot and changes for seconds.
 */
final class RecentPageReader {
    private static final int MAX_RUNNING_READS = 256;

    private final ShardStore store;
    private int runningReadCount;

    RecentPageReader(ShardStore store) {
        this.store = store;
    }

    /**
     * Starts a read at an index that {@code state} has applied, or returns false if it needs a pinned state. So do the
     * results {@link PageReader#STARTS_WITH_WIDE_ROW} and {@link PageReader#EXCEEDS_WORK_BUDGET}.
     */
    boolean tryScan(
            AppliedState state, ScanRequest request, List<ChangeView> preparedChanges, Consumer<Message> responder) {
        if (!request.isSmall() || request.index() < state.capturedIndex() || runningReadCount == MAX_RUNNING_READS) {
            return false;
        }
        List<ChangeView> changes = new ArrayList<>(state.unwrittenChanges().listViewsThrough(request.index()));
        changes.addAll(preparedChanges);
        // Without writes, one pinned state serves many queries.
        if (changes.isEmpty()) {
            return false;
        }
        StateSnapshot snapshot = store.data().openSnapshot();
        runningReadCount++;
        store.smallScanReads().submit(() -> readPage(snapshot, changes, request), page -> {
            runningReadCount--;
            responder.accept(page);
        });
        return true;
    }

    private static Message readPage(StateSnapshot snapshot, List<ChangeView> changes, ScanRequest request) {
        try (snapshot) {
            return PageReader.isTableDropped(snapshot, request)
                    ? new ShardMessage.ScanRefusal(true)
                    : new PageReader(snapshot, changes, request, false).readPage();
        }
    }
}
