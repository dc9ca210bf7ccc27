package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.ThresholdQueue;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** The statements and logins of one event loop that wait for {@link ClusterView#hasLease}. */
public final class LeaseWaiters {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private final int nodeId;
    private final ClusterView cluster;
    private final EventLoop loop;
    private final ThresholdQueue queue;
    private boolean isPolling;

    public LeaseWaiters(int nodeId, ClusterView cluster, EventLoop loop) {
        this.nodeId = nodeId;
        this.cluster = cluster;
        this.loop = loop;
        this.queue = new ThresholdQueue(new TimeoutQueue(loop));
    }

    public boolean hasLease() {
        return cluster.hasLease(loop.nowNanos());
    }

    /** Completes once the node has had a lease at some time after this call, or fails with 57P03. It may be cancelled. */
    public LoopFuture<Void> awaitLease(long timeoutNanos) {
        if (hasLease()) {
            return LoopFuture.DONE;
        }
        LoopFuture<Boolean> release = queue.addWaiter(0, timeoutNanos);
        schedulePoll();
        return release.thenAccept(isReleased -> {
            if (!isReleased) {
                throw new SqlException(
                                SqlState.CANNOT_CONNECT_NOW,
                                "node " + nodeId + " has lost contact with its cluster, so its schema may be outdated")
                        .withHint("Nothing was written. Connect to another node.");
            }
        });
    }

    private void schedulePoll() {
        if (!isPolling && !queue.isEmpty()) {
            isPolling = true;
            loop.schedule(POLL_INTERVAL_NANOS, () -> {
                isPolling = false;
                if (hasLease()) {
                    var _ = queue.releaseThrough(0);
                }
                schedulePoll();
            });
        }
    }
}
