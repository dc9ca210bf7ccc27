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
import org.jspecify.annotations.Nullable;

/**
 * Reads small pages at an index that the store has not passed yet, from the store and the unwritten entries. On a busy
 * shard each short query has another index, and a {@link PinnedState} for each would retain its snapshot and changes for seconds.
 */
final class RecentPageReader {
    private static final int MAX_RUNNING_READS = 256;

    /** What a read needs besides a snapshot of the store, which must be opened in the same task of the loop. */
    record Input(ScanRequest request, TableEdgeCache edges, Object storeVersion, List<ChangeView> changes) {
        /** May return null if the table has been dropped; otherwise see {@link PageReader#hasReadDroppedTable}. Blocks. */
        @Nullable
        PageReader openReader(StateSnapshot snapshot) {
            TableEdge edge = edges.findEdge(storeVersion, request);
            if (edge == null && TableEdgeCache.isWorthCaching(request)) {
                if (PageReader.isTableDropped(snapshot, request)) {
                    return null;
                }
                edge = new TableEdge(OverlayScan.Base.of(snapshot, /* fillsCache= */ true), request);
                edges.putEdge(storeVersion, request, edge);
            }
            return new PageReader(snapshot, edge, changes, request, false);
        }
    }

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
        Input input = runningReadCount == MAX_RUNNING_READS ? null : captureInput(state, request, preparedChanges);
        // Without writes, one pinned state serves many queries.
        if (input == null || (input.changes.isEmpty() && !TableEdgeCache.isWorthCaching(request))) {
            return false;
        }
        StateSnapshot snapshot = store.data().openSnapshot();

        runningReadCount++;
        store.smallScanReads().submit(() -> readPage(snapshot, input), page -> {
            runningReadCount--;
            responder.accept(page);
        });
        return true;
    }

    /** Returns null unless {@code request} is small, and the store has not passed its index, which {@code state} has applied. */
    @Nullable
    Input captureInput(AppliedState state, ScanRequest request, List<ChangeView> preparedChanges) {
        if (!request.isSmall() || request.index() < state.capturedIndex()) {
            return null;
        }
        List<ChangeView> changes = new ArrayList<>(state.unwrittenChanges().listViewsThrough(request.index()));
        changes.addAll(preparedChanges);
        return new Input(request, edges, getStoreVersion(state), changes);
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

    private static Message readPage(StateSnapshot snapshot, Input input) {
        try (snapshot) {
            PageReader reader = input.openReader(snapshot);
            if (reader == null) {
                return new ShardMessage.ScanRefusal(true);
            }
            Message page = reader.readPage();
            return reader.hasReadDroppedTable() ? new ShardMessage.ScanRefusal(true) : page;
        }
    }
}
