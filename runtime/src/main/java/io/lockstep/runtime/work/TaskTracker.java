package io.lockstep.runtime.work;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the watchdog what one event loop is running, and tells the roles which owners they must not run again. Only the
 * loop writes, and the getters are thread-safe.
 */
public final class TaskTracker {
    /** Spans ten checks of the watchdog. */
    private static final long PEER_TASK_EXPIRY_NANOS = SECONDS.toNanos(1);

    private static final int MAX_PEER_TASK_COUNT = 4096;

    private record PeerTask(long expiryNanos, boolean isStuck) {}

    private final SequencedMap<TaskOwner, PeerTask> peerTasks = new LinkedHashMap<>();
    private final AtomicLong taskCount = new AtomicLong();
    private final AtomicReference<@Nullable TaskOwner> owner = new AtomicReference<>();
    private Set<TaskOwner> stuckOwners = Set.of();
    private volatile Consumer<LongTask> longTaskListener = _ -> {};
    private volatile Runnable busyLoopListener = () -> {};

    public void countTask() {
        taskCount.setRelease(taskCount.getPlain() + 1);
    }

    public long getTaskCount() {
        return taskCount.getAcquire();
    }

    public void runForOwner(TaskOwner newOwner, Runnable work) {
        TaskOwner previousOwner = replaceOwner(newOwner);
        try {
            work.run();
        } finally {
            replaceOwner(previousOwner);
        }
    }

    /** Attributes the following work to {@code newOwner}. The caller restores the result in a {@code finally} block. */
    public @Nullable TaskOwner replaceOwner(@Nullable TaskOwner newOwner) {
        TaskOwner previousOwner = owner.getPlain();
        owner.setRelease(newOwner);
        return previousOwner;
    }

    public @Nullable TaskOwner getOwner() {
        return owner.getAcquire();
    }

    public void setStuckOwners(Collection<TaskOwner> owners) {
        stuckOwners = Set.copyOf(owners);
    }

    /** Returns whether a task of {@code candidate} made the watchdog end an earlier process of this node, or is stuck on a peer. */
    public boolean wasStuck(TaskOwner candidate) {
        PeerTask peerTask = findPeerTask(candidate);
        return stuckOwners.contains(candidate) || (peerTask != null && peerTask.isStuck);
    }

    /** Thread-safe. {@code listener} runs on this loop. */
    public void setLongTaskListener(Consumer<LongTask> listener) {
        longTaskListener = listener;
    }

    /** Reports {@code task} on behalf of another loop of this node, which it blocks. */
    public void reportLongTask(LongTask task) {
        longTaskListener.accept(task);
    }

    /** Thread-safe. {@code listener} runs on this loop. */
    public void setBusyLoopListener(Runnable listener) {
        busyLoopListener = listener;
    }

    /** Reports that another loop of this node is a {@link BusyLoop}. */
    public void reportBusyLoop() {
        busyLoopListener.run();
    }

    public void recordPeerTask(LongTask task, long nowNanos) {
        peerTasks.putLast(
                task.owner(),
                new PeerTask(nowNanos + PEER_TASK_EXPIRY_NANOS, task.isStuck() || wasStuck(task.owner())));
        if (peerTasks.size() > MAX_PEER_TASK_COUNT) {
            peerTasks.pollFirstEntry();
        }
    }

    /** Returns whether a task of {@code candidate} is blocking a loop of another node, and so would block this one too. */
    public boolean isBlockingPeer(TaskOwner candidate, LongSupplier nanoClock) {
        PeerTask peerTask = findPeerTask(candidate);
        return peerTask != null && nanoClock.getAsLong() - peerTask.expiryNanos < 0;
    }

    private @Nullable PeerTask findPeerTask(TaskOwner candidate) {
        return peerTasks.isEmpty() ? null : peerTasks.get(candidate);
    }
}
