package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.ThresholdQueue;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.view.table.IndexTables;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one event loop that wait until a replica on this node can serve a cut, in one queue per replica that is
 * ordered by cut. A cut can be served once the replica has published it and the node has received it from the controller.
 * The publication is almost always the later event, and the only one that wakes the loop.
 */
final class PublicationWaiters {
    private static final int MAX_WAITER_COUNT = 8192;
    /** An empty queue is removed after this long, so that it does not retain a closed replica. */
    private static final long CLEAN_UP_DELAY_NANOS = SECONDS.toNanos(1);

    /** Without {@code tables}, the reads wait for the metadata of their dataflow. */
    private record ReplicaQueue(@Nullable IndexTables tables, ThresholdQueue waiters, Cancellable subscription) {}

    private final EventLoop loop;
    private final ClusterView cluster;
    private final TimeoutQueue timeouts;
    /** A released read may add a queue during the iteration. */
    private final List<ReplicaQueue> queues = new CopyOnWriteArrayList<>();

    private final AtomicBoolean isReleaseScheduled = new AtomicBoolean();
    private final Runnable releaseTask = this::releaseWaiters;
    private final CoalescingTask cleanUpTask;
    private @Nullable Cancellable cutSubscription;
    private int waiterCount;

    PublicationWaiters(EventLoop loop, ClusterView cluster) {
        this.loop = loop;
        this.cluster = cluster;
        this.timeouts = new TimeoutQueue(loop);
        this.cleanUpTask = CoalescingTask.withDelay(loop, CLEAN_UP_DELAY_NANOS, this::removeEmptyQueues);
        cluster.addMetadataListener(loop, () -> queues.forEach(queue -> queue.waiters.releaseAll()));
    }

    boolean isFull() {
        return waiterCount >= MAX_WAITER_COUNT;
    }

    /** The result is true when {@code tables} can serve {@code cut} or the metadata changes, and false after the timeout. */
    LoopFuture<Boolean> awaitCut(@Nullable IndexTables tables, long cut, long timeoutNanos) {
        ReplicaQueue queue = getQueue(tables);
        LoopFuture<Boolean> release = queue.waiters.addWaiter(cut, timeoutNanos);
        waiterCount++;
        release.addCallback((_, _) -> {
            waiterCount--;
            cleanUpTask.schedule();
        });
        // The publisher stores its cut and then loads the threshold, so at least one of the two threads sees both.
        if (getPublishedCut(tables) >= cut) {
            scheduleRelease();
        }
        return release;
    }

    /** Thread-safe. */
    private void scheduleRelease() {
        if (!isReleaseScheduled.getAndSet(true)) {
            loop.execute(releaseTask);
        }
    }

    private void releaseWaiters() {
        isReleaseScheduled.set(false);
        long knownCut = cluster.latestCut().number();
        boolean needsLaterKnownCut = false;
        for (ReplicaQueue queue : queues) {
            long publishedCut = getPublishedCut(queue.tables);
            if (queue.waiters.releaseThrough(Math.min(knownCut, publishedCut))) {
                scheduleRelease();
            } else {
                needsLaterKnownCut |= queue.waiters.isReachedBy(publishedCut);
            }
        }
        if (needsLaterKnownCut && cutSubscription == null) {
            cutSubscription = cluster.addCutListener(loop, releaseTask);
            // The cut may have arrived before the subscription.
            scheduleRelease();
        } else if (!needsLaterKnownCut && cutSubscription != null) {
            cutSubscription.cancel();
            cutSubscription = null;
        }
    }

    private ReplicaQueue getQueue(@Nullable IndexTables tables) {
        for (ReplicaQueue queue : queues) {
            if (Objects.equals(queue.tables, tables)) {
                return queue;
            }
        }
        ThresholdQueue waiters = new ThresholdQueue(timeouts);
        Cancellable subscription = tables == null
                ? Cancellable.NONE
                : tables.addPublicationListener(() -> {
                    if (waiters.isReachedBy(tables.getPublishedCut())) {
                        scheduleRelease();
                    }
                });
        queues.add(new ReplicaQueue(tables, waiters, subscription));
        return queues.getLast();
    }

    private void removeEmptyQueues() {
        List<ReplicaQueue> emptyQueues =
                queues.stream().filter(queue -> queue.waiters.isEmpty()).toList();
        emptyQueues.forEach(queue -> queue.subscription.cancel());
        queues.removeAll(emptyQueues);
    }

    private static long getPublishedCut(@Nullable IndexTables tables) {
        return tables == null ? Long.MAX_VALUE : tables.getPublishedCut();
    }
}
