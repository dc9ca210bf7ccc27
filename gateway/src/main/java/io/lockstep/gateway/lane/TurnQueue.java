package io.lockstep.gateway.lane;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayDeque;
import java.util.Queue;

/** Lets long reads take turns, one per loop iteration, so that many of them delay other work no more than one does. */
public final class TurnQueue {
    private final CoalescingTask turnTask;

    /** At most one for each connection. */
    private final Queue<LoopFuture<Void>> waiters = new ArrayDeque<>();

    public TurnQueue(EventLoop loop) {
        this.turnTask = new CoalescingTask(loop::executeAtLowPriority, this::runTurn);
    }

    public LoopFuture<Void> awaitTurn() {
        LoopFuture<Void> turn = new LoopFuture<>();
        waiters.add(turn);
        turnTask.schedule();
        return turn;
    }

    private void runTurn() {
        waiters.remove().complete(null);
        if (!waiters.isEmpty()) {
            turnTask.schedule();
        }
    }
}
