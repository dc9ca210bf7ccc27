package io.lockstep.shard.scan;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.work.Computation;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's rows at one index: a later snapshot of the store, plus the before images of the entries in between. */
final class PinnedState {
    private static final int LOG_READ_BYTES = 1 << 20;
    /** The state of a recent cut does not wait for those of old ones. */
    private static final int MAX_UNQUEUED_ENTRY_COUNT = 256;

    private static final int UNDO_OVERHEAD_BYTES = 128;

    private static final int MAX_ACTIVE_SCANS = 256;

    private final EventLoop loop;
    private final ShardStore store;
    private final UndoBudget budget;
    private final UndoReadQueue<PinnedState> reads;
    /** Written only before {@link #ready} is set. */
    private final NavigableMap<byte[], Optional<byte[]>> beforeImages = new TreeMap<>(Arrays::compareUnsigned);

    private final List<Runnable> deferredScans = new ArrayList<>();
    private final Map<Long, Long> renewalNanosByHolderId = new HashMap<>();
    private final Map<Long, Boolean> droppedByStorageId = new ConcurrentHashMap<>();
    private @Nullable StateSnapshot snapshot;

    private int runningScanCount;
    private boolean ready;
    private boolean closed;
    private long lastUseNanos;

    PinnedState(EventLoop loop, ShardStore store, UndoBudget budget, UndoReadQueue<PinnedState> reads) {
        this.loop = loop;
        this.store = store;
        this.budget = budget;
        this.reads = reads;
        this.lastUseNanos = loop.nowNanos();
    }

    /** Reconstructs the rows at {@code index}, which {@code state} has applied. */
    void load(long index, AppliedState state, ReplicatedGroup group, StateWriter writer) {
        long snapshotIndex = state.appliedPosition().index();
        writer.openSnapshot(state, opened -> {
            snapshot = opened;
            releaseIfUnused();
            loadUndo(state.shardId(), group, index + 1, snapshotIndex);
        });
    }

    private void loadUndo(int shardId, ReplicatedGroup group, long fromIndex, long toIndex) {
        if (closed) {
            beforeImages.clear();
            return;
        }
        if (fromIndex > toIndex) {
            ready = true;
            runDeferredScans();
            return;
        }
        if (toIndex - fromIndex < MAX_UNQUEUED_ENTRY_COUNT) {
            readUndoPage(shardId, group, fromIndex, toIndex, () -> {});
        } else {
            reads.submit(this, onFinished -> readUndoPage(shardId, group, fromIndex, toIndex, onFinished));
        }
    }

    private void readUndoPage(int shardId, ReplicatedGroup group, long fromIndex, long toIndex, Runnable onFinished) {
        group.readEntries(fromIndex, toIndex, LOG_READ_BYTES, entries -> {
            if (closed || entries.isEmpty()) {
                close();
                onFinished.run();
                return;
            }
            entries.forEach(entry -> store.largeArrays().retain(entry.payload()));
            loop.runBlocking(
                    () -> addBeforeImages(shardId, entries),
                    byteCount -> {
                        entries.forEach(entry -> store.largeArrays().release(entry.payload()));
                        if (!closed) {
                            budget.charge(this, byteCount);
                        }
                        onFinished.run();
                        loadUndo(shardId, group, entries.getLast().index() + 1, toIndex);
                    },
                    store::haltOnFailure);
        });
    }

    /** Returns their size. It stops once that exceeds the whole budget, which then closes this state. */
    private long addBeforeImages(int shardId, List<LogEntry> entries) {
        long byteCount = 0;
        for (LogEntry entry : entries) {
            RowChangeCursor change = new RowChangeCursor(entry.payload());
            while (byteCount <= budget.getMaxBytes() && change.next()) {
                byte[] key = StorageKeys.forChange(shardId, change);
                if (!beforeImages.containsKey(key)) {
                    beforeImages.put(key, Optional.ofNullable(change.copyBefore()));
                    byteCount += UNDO_OVERHEAD_BYTES + key.length + change.beforeLength();
                }
            }
        }
        return byteCount;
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
                : new PageReader(source, beforeImages, request, readsWideRows).readPage();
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
        }
    }
}
