package io.lockstep.shard.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage.PinPositions;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.protocol.shard.ShardMessage.SizeRequest;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one replica's tables as of committed positions, and caches the pinned states between pages. */
public final class ScanService {
    private static final int MAX_PIN_COUNT = 64;
    private static final long UNUSED_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long APPLY_POLL_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_APPLY_POLL_COUNT = 20;

    /** The prepared changes of one pinned state may take this fraction of the {@link UndoBudget}. */
    private static final int PREPARE_BUDGET_DIVISOR = 8;

    /** What determines the shard's rows at a cut. */
    private record PinKey(long index, List<Long> committedPrepares) {
        PinKey(long index, long[] committedPrepares) {
            this(index, Longs.asList(committedPrepares));
        }
    }

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private final UndoBudget budget;
    private final ReplicatedGroup group;
    private final Supplier<AppliedState> state;
    private final RecentPageReader recentPages;
    private final Map<PinKey, PinnedState> pins = new LinkedHashMap<>();
    private final UndoReadQueue<PinnedState> undoReads = new UndoReadQueue<>();
    private boolean closed;

    public ScanService(
            EventLoop loop,
            ShardStore store,
            StateWriter writer,
            UndoBudget budget,
            TableEdgeCache edges,
            ReplicatedGroup group,
            Supplier<AppliedState> state) {
        this.loop = loop;
        this.store = store;
        this.writer = writer;
        this.budget = budget;
        this.group = group;
        this.state = state;
        this.recentPages = new RecentPageReader(store, edges);
    }

    public void scan(ScanRequest request, Consumer<Message> responder) {
        if (request.index() == 0) {
            responder.accept(new ScanPage(new byte[0], 0, 0, null));
            return;
        }
        awaitApplied(
                new LogPosition(request.term(), request.index()),
                MAX_APPLY_POLL_COUNT,
                () -> scanApplied(request, responder),
                () -> responder.accept(new ScanRefusal(false)));
    }

    /** Returns whether the index of {@code request} has been applied. If not, the next pass of the loop usually applies it. */
    boolean tryReachIndex(ScanRequest request) {
        if (!closed && request.index() > group.commitIndex()) {
            group.markCommitted(new LogPosition(request.term(), request.index()));
        }
        return isReadableAt(request.index());
    }

    /** Returns null if {@code request}, which has no committed prepares, needs {@link #scan}. */
    RecentPageReader.@Nullable Input captureInput(ScanRequest request) {
        return isReadableAt(request.index()) ? recentPages.captureInput(state.get(), request, List.of()) : null;
    }

    private void scanApplied(ScanRequest request, Consumer<Message> responder) {
        PinKey key = new PinKey(request.index(), request.committedPrepares());
        PinnedState pin = findOpenPin(key);
        // Cached rows cost less than a pinned state's snapshot.
        boolean mayUseCache = request.committedPrepares().length == 0 && TableEdgeCache.isWorthCaching(request);
        if (pin != null && !mayUseCache) {
            pin.scan(request, responder);
            return;
        }
        if (!canLoadPrepares(request.committedPrepares())) {
            pin = loadPinIfResolved(key);
            if (pin == null) {
                responder.accept(new ScanRefusal(false));
            } else {
                pin.scan(request, responder);
            }
            return;
        }
        PreparedChanges.loadChanges(state.get(), group, request.committedPrepares(), prepared -> {
            if (prepared == null || !isReadableAt(key.index())) {
                responder.accept(new ScanRefusal(prepared == null));
            } else {
                scanUnpinned(request, key, prepared, responder);
            }
        });
    }

    private void scanUnpinned(ScanRequest request, PinKey key, List<ChangeView> prepared, Consumer<Message> responder) {
        Consumer<Message> onRecentPage = page -> {
            if (!page.equals(PageReader.STARTS_WITH_WIDE_ROW) && !page.equals(PageReader.EXCEEDS_WORK_BUDGET)) {
                responder.accept(page);
            } else if (!isReadableAt(request.index())) {
                responder.accept(new ScanRefusal(false));
            } else {
                getOrLoadPin(key, prepared).scan(request, responder);
            }
        };
        if (!recentPages.tryScan(state.get(), request, prepared, onRecentPage)) {
            getOrLoadPin(key, prepared).scan(request, responder);
        }
    }

    public void estimateSizes(SizeRequest request, Consumer<Message> responder) {
        AppliedState applied = state.get();
        if (applied.appliedIndex() == 0 || !isReadableAt(applied.appliedIndex())) {
            responder.accept(new ScanRefusal(false));
            return;
        }
        List<ChangeView> changes = applied.unwrittenChanges().listViewsThrough(applied.appliedIndex());
        store.scanReads()
                .<Message>submitLong(() -> SizeEstimator.estimateSizes(store.data(), changes, request), responder);
    }

    public void pin(PinPositions request) {
        int shardId = state.get().shardId();
        Cut cut = request.cut();
        PinKey key = new PinKey(cut.index(shardId), cut.getCommittedPrepares(shardId));
        PinnedState pin = findOpenPin(key);
        if (pin != null && request.released()) {
            pin.release(request.holderId());
        } else if (pin != null) {
            pin.hold(request.holderId());
        } else if (!request.released() && key.index() > 0) {
            Runnable loadPin = () -> loadAndHoldPin(key, request.holderId());
            awaitApplied(new LogPosition(cut.term(shardId), key.index()), MAX_APPLY_POLL_COUNT, loadPin, () -> {});
        }
    }

    private void loadAndHoldPin(PinKey key, long holderId) {
        long[] indexes = Longs.toArray(key.committedPrepares());
        if (!canLoadPrepares(indexes)) {
            Optional.ofNullable(loadPinIfResolved(key)).ifPresent(pin -> pin.hold(holderId));
            return;
        }
        PreparedChanges.loadChanges(state.get(), group, indexes, prepared -> {
            if (prepared != null && isReadableAt(key.index())) {
                getOrLoadPin(key, prepared).hold(holderId);
            }
        });
    }

    private boolean canLoadPrepares(long[] indexes) {
        return PreparedChanges.canLoad(group, indexes, budget.getMaxBytes() / PREPARE_BUDGET_DIVISOR);
    }

    /** Takes the prepared changes from the store instead of memory. The leader resolves an entry as soon as a cut lists it. */
    private @Nullable PinnedState loadPinIfResolved(PinKey key) {
        return key.committedPrepares().stream()
                        .allMatch(index -> state.get().prepares().findEntry(index) == null)
                ? getOrLoadPin(key, List.of(), Set.copyOf(key.committedPrepares()))
                : null;
    }

    /** A follower may learn of a commit from the cut before it does from the leader, or even before the entry arrives. */
    private void awaitApplied(LogPosition position, int remainingPollCount, Runnable onApplied, Runnable onTimeout) {
        if (closed || remainingPollCount == 0) {
            onTimeout.run();
            return;
        }
        if (position.index() > group.commitIndex()) {
            group.markCommitted(position);
        }
        if (isReadableAt(position.index())) {
            onApplied.run();
        } else {
            loop.schedule(APPLY_POLL_NANOS, () -> awaitApplied(position, remainingPollCount - 1, onApplied, onTimeout));
        }
    }

    /** Rows that await their deletion may belong to an index after {@code index}. */
    private boolean isReadableAt(long index) {
        return !closed
                && state.get().appliedIndex() >= index
                && !writer.isDeletingShard(state.get().shardId());
    }

    private @Nullable PinnedState findOpenPin(PinKey key) {
        PinnedState pin = pins.get(key);
        return pin == null || pin.isClosed() ? null : pin;
    }

    private PinnedState getOrLoadPin(PinKey key, List<ChangeView> prepared) {
        return getOrLoadPin(key, prepared, Set.of());
    }

    private PinnedState getOrLoadPin(PinKey key, List<ChangeView> prepared, Set<Long> resolvedPrepares) {
        PinnedState pin = findOpenPin(key);
        if (pin == null) {
            pins.values().removeIf(PinnedState::isClosed);
            if (pins.size() >= MAX_PIN_COUNT) {
                pins.values().stream()
                        .filter(PinnedState::isIdle)
                        .min(Comparator.comparing(PinnedState::isHeld).thenComparingLong(PinnedState::lastUseNanos))
                        .ifPresent(PinnedState::close);
            }
            pin = new PinnedState(loop, store, budget, undoReads, prepared);
            pins.put(key, pin);
            pin.load(key.index(), resolvedPrepares, state.get(), group, writer);
        }

        return pin;
    }

    public void removeExpiredPins() {
        for (PinnedState pin : pins.values()) {
            if (pin.isIdle() && !pin.isHeld() && loop.nowNanos() - pin.lastUseNanos() > UNUSED_TIMEOUT_NANOS) {
                pin.close();
            }
        }
        pins.values().removeIf(PinnedState::isClosed);
    }

    public void close() {
        closed = true;
        pins.values().forEach(PinnedState::close);
    }
}
