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
import io.lockstep.shard.state.ReplicaState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves one replica's tables as of committed positions, and caches the pinned states between pages. */
public final class ScanService {
    private static final int MAX_PIN_COUNT = 64;
    private static final long PAGE_LEASE_NANOS = SECONDS.toNanos(10);
    private static final long APPLY_POLL_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_APPLY_POLL_COUNT = 20;

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private final UndoBudget budget;
    private final ReplicatedGroup group;
    private final Supplier<ReplicaState> state;
    private final Map<Long, PinnedState> pinsByIndex = new TreeMap<>();
    private boolean closed;

    public ScanService(
            EventLoop loop,
            ShardStore store,
            StateWriter writer,
            UndoBudget budget,
            ReplicatedGroup group,
            Supplier<ReplicaState> state) {
        this.loop = loop;
        this.store = store;
        this.writer = writer;
        this.budget = budget;
        this.group = group;
        this.state = state;
    }

    public void scan(ScanRequest request, Consumer<Message> responder) {
        if (request.index() == 0) {
            responder.accept(new ScanPage(new byte[0], 0, null));
            return;
        }
        awaitApplied(
                new LogPosition(request.term(), request.index()),
                MAX_APPLY_POLL_COUNT,
                () -> leasePin(request.index(), PAGE_LEASE_NANOS).scan(request, responder),
                () -> responder.accept(new ScanRefusal(false)));
    }

    public void pin(LogPosition position) {
        if (position.index() > 0) {
            awaitApplied(
                    position,
                    MAX_APPLY_POLL_COUNT,
                    () -> leasePin(position.index(), PinPositions.LEASE_NANOS),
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
        if (state.get().appliedPosition().index() >= position.index()) {
            onApplied.run();
        } else {
            loop.schedule(APPLY_POLL_NANOS, () -> awaitApplied(position, remainingPollCount - 1, onApplied, onTimeout));
        }
    }

    private PinnedState leasePin(long index, long leaseNanos) {
        PinnedState pin = pinsByIndex.get(index);
        if (pin == null || pin.isClosed()) {
            if (pinsByIndex.size() >= MAX_PIN_COUNT) {
                pinsByIndex.values().stream()
                        .filter(PinnedState::isIdle)
                        .min(Comparator.comparingLong(idle -> idle.expiryNanos))
                        .ifPresent(PinnedState::close);
                pinsByIndex.values().removeIf(PinnedState::isClosed);
            }
            pin = new PinnedState(loop, store, budget);
            pinsByIndex.put(index, pin);
            pin.load(index, state.get(), group, writer);
        }
        pin.expiryNanos = Math.max(pin.expiryNanos, loop.nowNanos() + leaseNanos);
        return pin;
    }

    public void removeExpiredPins() {
        for (PinnedState pin : pinsByIndex.values()) {
            if (pin.isIdle() && loop.nowNanos() - pin.expiryNanos > 0) {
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
