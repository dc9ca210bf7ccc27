package io.lockstep.gateway.lane;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayDeque;
import java.util.Queue;

/** Lets long reads take turns, one per loop iteration, so that many of them delay other work no more than one does. */
public final class TurnQueue {
    private final EventLoop loop;

    /** At most one for each connection. */
    private final Queue<LoopFuture<Void>> waiters = new ArrayDeque<>();

    private boolean isScheduled;

    public TurnQueue(EventLoop loop) {
        this.loop = loop;
    }

    public LoopFuture<Void> awaitTurn() {
        LoopFuture<Void> turn = new LoopFuture<>();
        waiters.add(turn);
        scheduleTurn();
        return turn;
    }

    private void scheduleTurn() {
        if (!isScheduled && !waiters.isEmpty()) {
            isScheduled = true;
            loop.executeAtLowPriority(() -> {
                waiters.remove().complete(null);
                isScheduled = false;
                scheduleTurn();
            });
        }
    }
}
