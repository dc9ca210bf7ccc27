package io.lockstep.shard.scan;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.work.Computation;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows at one index: a snapshot of the store, plus the changes up to that index that it may lack, plus the before
 * images of the later entries that it may have, plus the changes of the committed prepare entries.
 */
final class PinnedState {
    private static final int LOG_READ_BYTES = 1 << 20;
    /** The state of a recent cut does not wait for those of old ones. */
    private static final int MAX_UNQUEUED_ENTRY_COUNT = 256;

    private static final int MAX_ACTIVE_SCANS = 256;

    private final EventLoop loop;
    private final ShardStore store;
    private final UndoBudget budget;
    private final UndoReadQueue<PinnedState> reads;
    private List<ChangeView> preparedChanges;
    /** Oldest first. Written only before {@link #ready} is set. */
    private final List<ChangeView> changes = new ArrayList<>();

    private final List<Runnable> deferredScans = new ArrayList<>();
    private final Map<Long, Long> renewalNanosByHolderId = new HashMap<>();
    private final Map<Long, Boolean> droppedByStorageId = new ConcurrentHashMap<>();
    private @Nullable StateSnapshot snapshot;

    private int runningScanCount;
    private boolean ready;
    private boolean closed;
    private long lastUseNanos;

    PinnedState(
            EventLoop loop,
            ShardStore store,
            UndoBudget budget,
            UndoReadQueue<PinnedState> reads,
            List<ChangeView> preparedChanges) {
        this.preparedChanges = preparedChanges;
        this.loop = loop;
        this.store = store;
        this.budget = budget;
        this.reads = reads;
        this.lastUseNanos = loop.nowNanos();
    }

    /** Reconstructs the rows at {@code index}, which {@code state} has applied, plus the changes of {@code resolvedPrepares}, which it has resolved later. */
    void load(long index, Set<Long> resolvedPrepares, AppliedState state, ReplicatedGroup group, StateWriter writer) {
        UndoImages images = new UndoImages(state.shardId(), resolvedPrepares);
        List<ChangeView> unwritten = state.unwrittenChanges().listViewsThrough(index);
        long unwrittenBytes =
                unwritten.stream().mapToLong(ChangeView::estimateDetachedBytes).sum();
        if (resolvedPrepares.isEmpty()
                && budget.tryRetainChanges(this, state.shardId(), state.writtenIndex(), unwrittenBytes)) {
            unwritten.forEach(view -> changes.add(view.detach()));
            snapshot = store.data().openSnapshot();
            loadUndo(images, group, index + 1, state.capturedIndex());
            return;
        }
        long snapshotIndex = state.appliedIndex();
        writer.openSnapshot(state, opened -> {
            snapshot = opened;
            releaseIfUnused();
            loadUndo(images, group, index + 1, snapshotIndex);
        });
    }

    private void loadUndo(UndoImages images, ReplicatedGroup group, long fromIndex, long toIndex) {
        if (closed) {
            return;
        }
        if (fromIndex > toIndex) {
            changes.add(images.createView());
            changes.addAll(preparedChanges);
            ready = true;
            budget.charge(
                    this,
                    preparedChanges.stream()
                            .mapToLong(ChangeView::estimateDetachedBytes)
                            .sum());
            runDeferredScans();
            return;
        }
        if (toIndex - fromIndex < MAX_UNQUEUED_ENTRY_COUNT) {
            readUndoPage(images, group, fromIndex, toIndex, () -> {});
        } else {
            reads.submit(this, onFinished -> readUndoPage(images, group, fromIndex, toIndex, onFinished));
        }
    }

    private void readUndoPage(
            UndoImages images, ReplicatedGroup group, long fromIndex, long toIndex, Runnable onFinished) {
        group.readEntries(fromIndex, toIndex, LOG_READ_BYTES, entries -> {
            if (closed || entries.isEmpty()) {
                close();
                onFinished.run();
                return;
            }
            entries.forEach(entry -> store.largeArrays().retain(entry.payload()));
            loop.runBlocking(
                    () -> images.addEntries(entries, budget.getMaxBytes()),
                    byteCount -> {
                        entries.forEach(entry -> store.largeArrays().release(entry.payload()));
                        if (!closed) {
                            budget.charge(this, byteCount);
                        }
                        onFinished.run();
                        loadUndo(images, group, entries.getLast().index() + 1, toIndex);
                    },
                    store::haltOnFailure);
        });
    }

    void scan(ScanRequest request, Consumer<Message> responder) {
        lastUseNanos = loop.nowNanos();
        if (closed || runningScanCount + deferredScans.size() >= MAX_ACTIVE_SCANS) {
            responder.accept(new ScanRefusal(closed));
        } else if (!ready) {
            deferredScans.add(() -> scan(request, responder));
        } else {
            runningScanCount++;
            StateSnapshot source = requireNonNull(snapshot);
            Consumer<Message> onPage = page -> {
                runningScanCount--;
                releaseIfUnused();
                responder.accept(page);
            };
            Consumer<Message> onBlockingResult = result -> {
                if (result.equals(PageReader.EXCEEDS_WORK_BUDGET)) {
                    var _ = Computation.startForRequest(
                            loop, responder, () -> readPage(source, request, true), onPage, failure -> {
                                if (failure instanceof StorageException e) {
                                    store.haltOnFailure(e);
                                }
                                onPage.accept(PageReader.convertFailure(request, failure));
                            });
                } else {
                    onPage.accept(result);
                }
            };
            Consumer<Message> onFirstResult = result -> {
                if (result.equals(PageReader.STARTS_WITH_WIDE_ROW)) {
                    store.wideRowReads().submitLong(() -> readPage(source, request, true), onBlockingResult);
                } else {
                    onBlockingResult.accept(result);
                }
            };
            if (request.isSmall()) {
                store.smallScanReads().submit(() -> readPage(source, request, false), onFirstResult);
            } else {
                store.scanReads().submitLong(() -> readPage(source, request, false), onFirstResult);
            }
        }
    }

    private Message readPage(StateSnapshot source, ScanRequest request, boolean readsWideRows) {
        boolean isDropped = droppedByStorageId.computeIfAbsent(
                request.storageId(), _ -> PageReader.isTableDropped(source, request));
        return isDropped
                ? new ScanRefusal(true)
                : new PageReader(source, /* edge= */ null, changes, request, readsWideRows).readPage();
    }

    void hold(long holderId) {
        renewalNanosByHolderId.put(holderId, loop.nowNanos());
    }

    void release(long holderId) {
        renewalNanosByHolderId.remove(holderId);
    }

    boolean isHeld() {
        renewalNanosByHolderId
                .values()
                .removeIf(renewalNanos -> loop.nowNanos() - renewalNanos > ShardMessage.PinPositions.LEASE_NANOS);
        return !renewalNanosByHolderId.isEmpty();
    }

    long lastUseNanos() {
        return lastUseNanos;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isIdle() {
        return runningScanCount == 0 && deferredScans.isEmpty();
    }

    void close() {
        closed = true;
        preparedChanges = List.of();
        budget.release(this);
        reads.cancel(this);
        runDeferredScans();
        releaseIfUnused();
    }

    private void runDeferredScans() {
        List<Runnable> scans = List.copyOf(deferredScans);
        deferredScans.clear();
        scans.forEach(Runnable::run);
    }

    private void releaseIfUnused() {
        if (closed && runningScanCount == 0 && snapshot != null) {
            snapshot.close();
            snapshot = null;
            changes.clear();
        }
    }
}
