package io.lockstep.shard.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage.PinPositions;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves one replica's tables as of committed positions, and caches the pinned states between pages. */
public final class ScanService {
    private static final int MAX_PIN_COUNT = 64;
    private static final long UNUSED_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long APPLY_POLL_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_APPLY_POLL_COUNT = 20;

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private final UndoBudget budget;
    private final ReplicatedGroup group;
    private final Supplier<AppliedState> state;
    private final RecentPageReader recentPages;
    private final Map<Long, PinnedState> pinsByIndex = new TreeMap<>();
    private final UndoReadQueue<PinnedState> undoReads = new UndoReadQueue<>();
    private boolean closed;

    public ScanService(
            EventLoop loop,
            ShardStore store,
            StateWriter writer,
            UndoBudget budget,
            ReplicatedGroup group,
            Supplier<AppliedState> state) {
        this.loop = loop;
        this.store = store;
        this.writer = writer;
        this.budget = budget;
        this.group = group;
        this.state = state;
        this.recentPages = new RecentPageReader(store);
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

    private void scanApplied(ScanRequest request, Consumer<Message> responder) {
        Consumer<Message> onRecentPage = page -> {
            if (!page.equals(PageReader.STARTS_WITH_WIDE_ROW) && !page.equals(PageReader.EXCEEDS_WORK_BUDGET)) {
                responder.accept(page);
            } else if (closed || !isReadableAt(request.index())) {
                responder.accept(new ScanRefusal(false));
            } else {
                getOrLoadPin(request.index()).scan(request, responder);
            }
        };
        if (pinsByIndex.containsKey(request.index()) || !recentPages.tryScan(state.get(), request, onRecentPage)) {
            getOrLoadPin(request.index()).scan(request, responder);
        }
    }

    public void pin(PinPositions request) {
        int shardId = state.get().shardId();
        LogPosition position = new LogPosition(request.terms()[shardId], request.indexes()[shardId]);
        if (request.released()) {
            Optional.ofNullable(pinsByIndex.get(position.index())).ifPresent(pin -> pin.release(request.holderId()));
        } else if (position.index() > 0) {
            awaitApplied(
                    position,
                    MAX_APPLY_POLL_COUNT,
                    () -> getOrLoadPin(position.index()).hold(request.holderId()),
                    () -> {});
        }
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
        return state.get().appliedIndex() >= index
                && !writer.isDeletingShard(state.get().shardId());
    }

    private PinnedState getOrLoadPin(long index) {
        PinnedState pin = pinsByIndex.get(index);
        if (pin == null || pin.isClosed()) {
            pinsByIndex.values().removeIf(PinnedState::isClosed);
            if (pinsByIndex.size() >= MAX_PIN_COUNT) {
                pinsByIndex.values().stream()
                        .filter(PinnedState::isIdle)
                        .min(Comparator.comparing(PinnedState::isHeld).thenComparingLong(PinnedState::lastUseNanos))
                        .ifPresent(PinnedState::close);
            }
            pin = new PinnedState(loop, store, budget, undoReads);
            pinsByIndex.put(index, pin);
            pin.load(index, state.get(), group, writer);
        }

        return pin;
    }

    public void removeExpiredPins() {
        for (PinnedState pin : pinsByIndex.values()) {
            if (pin.isIdle() && !pin.isHeld() && loop.nowNanos() - pin.lastUseNanos() > UNUSED_TIMEOUT_NANOS) {
                pin.close();
            }
        }
        pinsByIndex.values().removeIf(PinnedState::isClosed);
    }

    public void close() {
        closed = true;
        pinsByIndex.values().forEach(PinnedState::close);
    }
}
