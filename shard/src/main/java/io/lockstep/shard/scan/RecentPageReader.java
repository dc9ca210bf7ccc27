package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.Message;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.storage.StateSnapshot;
import java.lang.ref.WeakReference;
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
    private final TableEdgeCache edges;
    private int runningReadCount;

    /** Stands for the stored rows of {@link #versionState} between these two indexes. */
    private Object storeVersion = new Object();

    private WeakReference<AppliedState> versionState = new WeakReference<>(null);
    private long versionWrittenIndex;
    private long versionCapturedIndex;

    RecentPageReader(ShardStore store, TableEdgeCache edges) {
        this.store = store;
        this.edges = edges;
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
        if (changes.isEmpty() && !TableEdgeCache.isWorthCaching(request)) {
            return false;
        }
        StateSnapshot snapshot = store.data().openSnapshot();
        Object version = getStoreVersion(state);
        runningReadCount++;
        store.smallScanReads().submit(() -> readPage(snapshot, version, changes, request), page -> {
            runningReadCount--;
            responder.accept(page);
        });
        return true;
    }

    /**
     * The store has each row as of some index from the written to the captured one, and the unwritten changes bring any such
     * mixture to the index of a request. So rows that were read under the same two indexes can replace it.
     */
    private Object getStoreVersion(AppliedState state) {
        if (!versionState.refersTo(state)
                || versionWrittenIndex != state.writtenIndex()
                || versionCapturedIndex != state.capturedIndex()) {
            storeVersion = new Object();
            versionState = new WeakReference<>(state);
            versionWrittenIndex = state.writtenIndex();
            versionCapturedIndex = state.capturedIndex();
        }
        return storeVersion;
    }

    private Message readPage(StateSnapshot snapshot, Object version, List<ChangeView> changes, ScanRequest request) {
        try (snapshot) {
            TableEdge edge = edges.findEdge(version, request);
            if ((edge == null || !edge.isComplete()) && PageReader.isTableDropped(snapshot, request)) {
                return new ShardMessage.ScanRefusal(true);
            }
            if (edge == null && TableEdgeCache.isWorthCaching(request)) {
                edge = new TableEdge(OverlayScan.Base.of(snapshot, /* fillsCache= */ true), request);
                edges.putEdge(version, request, edge);
            }
            return new PageReader(snapshot, edge, changes, request, false).readPage();
        }
    }
}
