package io.lockstep.gateway.lane;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.ThresholdQueue;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one event loop that wait for a cut, in one queue ordered by cut number and one per shard ordered by log
 * index. The loop is woken for new cuts only while there are any.
 */
public final class CutWaiters {
    private static final int MAX_WAITER_COUNT = 8192;
    private static final int CUT_NUMBER = -1;

    /** A log index of {@code shardId} that a cut must cover, or a cut number. */
    public record Threshold(int shardId, long value) {
        public static Threshold ofCut(long cutNumber) {
            return new Threshold(CUT_NUMBER, cutNumber);
        }
    }

    /** What a session waits for. It is tested again at each threshold and, if that is a cut number, after new metadata. */
    @FunctionalInterface
    public interface Condition {
        /** Returns null if {@code cut} satisfies this condition. */
        @Nullable
        Threshold findThreshold(Cut cut);
    }

    private final ClusterView cluster;
    private final EventLoop loop;
    private final TimeoutQueue timeouts;
    private final CoalescingTask releaseTask;
    /** The queue of cut numbers, and then those of the shards. */
    private final List<ThresholdQueue> queues = new ArrayList<>();

    private @Nullable Cancellable subscription;
    private int waiterCount;

    public CutWaiters(ClusterView cluster, EventLoop loop) {
        this.cluster = cluster;
        this.loop = loop;
        this.timeouts = new TimeoutQueue(loop);
        this.releaseTask = new CoalescingTask(loop, this::releaseWaiters);
        cluster.addMetadataListener(loop, () -> getQueue(CUT_NUMBER).releaseAll());
    }

    /** Completes once the latest cut satisfies {@code condition}, or fails with 55P03. It may be cancelled. */
    public LoopFuture<Void> awaitCondition(Condition condition, long timeoutNanos, Function<Cut, String> describeLag) {
        if (waiterCount >= MAX_WAITER_COUNT) {
            throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too many statements are waiting for a cut");
        }
        LoopFuture<Void> result = new LoopFuture<>();
        testCondition(condition, loop.nowNanos() + timeoutNanos, describeLag, result);
        return result;
    }

    private void testCondition(
            Condition condition, long deadlineNanos, Function<Cut, String> describeLag, LoopFuture<Void> result) {
        // Subscribing first ensures that a cut after the one that is tested causes a notification.
        if (subscription == null) {
            subscription = cluster.addCutListener(loop, this::releaseWaiters);
        }
        Cut cut = cluster.latestCut();
        Threshold threshold = condition.findThreshold(cut);
        if (threshold == null) {
            result.complete(null);
            return;
        }
        long remainingNanos = deadlineNanos - loop.nowNanos();
        if (remainingNanos <= 0) {
            result.completeExceptionally(new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE, "lockstep.wait_timeout expired: " + describeLag.apply(cut)));
            return;
        }
        LoopFuture<Boolean> release = getQueue(threshold.shardId).addWaiter(threshold.value, remainingNanos);
        waiterCount++;
        result.setOperation(release);
        release.addCallback((_, cancellation) -> {
            waiterCount--;
            if (cancellation == null) {
                testCondition(condition, deadlineNanos, describeLag, result);
            } else {
                result.completeExceptionally(cancellation);
            }
        });
    }

    private void releaseWaiters() {
        if (waiterCount == 0 && subscription != null) {
            subscription.cancel();
            subscription = null;
        }
        Cut cut = cluster.latestCut();
        for (int shardId = CUT_NUMBER; shardId - CUT_NUMBER < queues.size(); shardId++) {
            if (getQueue(shardId).releaseThrough(shardId == CUT_NUMBER ? cut.number() : cut.index(shardId))) {
                releaseTask.schedule();
            }
        }
    }

    private ThresholdQueue getQueue(int shardId) {
        while (queues.size() <= shardId - CUT_NUMBER) {
            queues.add(new ThresholdQueue(timeouts));
        }
        return queues.get(shardId - CUT_NUMBER);
    }
}
