package io.lockstep.runtime.work;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells the watchdog what one event loop is running, and tells the roles which owners they must not run again. Only the
 * loop writes, and the getters are thread-safe.
 */
public final class TaskTracker {
    private final AtomicLong taskCount = new AtomicLong();
    private final AtomicReference<@Nullable TaskOwner> owner = new AtomicReference<>();
    private Set<TaskOwner> stuckOwners = Set.of();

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

    /** Returns whether a task of {@code candidate} made the watchdog end an earlier process of this node. */
    public boolean wasStuck(TaskOwner candidate) {
        return stuckOwners.contains(candidate);
    }
}
