package io.lockstep.gateway.lane;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Lets long reads take turns, one per loop iteration, so that many of them delay other work no more than one does. */
public final class TurnQueue {
    private final EventLoop loop;

    /** At most one for each connection. */
    private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();

    private boolean isScheduled;

    public TurnQueue(EventLoop loop) {
        this.loop = loop;
    }

    public CompletableFuture<Void> awaitTurn() {
        CompletableFuture<Void> turn = new CompletableFuture<>();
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
