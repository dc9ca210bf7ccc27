package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.lockstep.runtime.work.LongTask;
import io.lockstep.runtime.work.TaskOwner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node on which one task of an event loop does not finish, and stores the task's owner. It measures the CPU time
 * of the loop's thread, which a pause, a garbage collection or a busy machine does not raise. See journal/design/stuck-loops.md.
 */
final class LoopWatchdog {
    /** Exceeds the time for which a request waits for a leader, so its resends normally end before a node restarts. */
    static final long MAX_TASK_CPU_NANOS = SECONDS.toNanos(30);

    /** A peer must learn of a long task before the election that it causes, which takes at least 0.9 s. */
    static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private static final long LONG_TASK_CPU_NANOS = MILLISECONDS.toNanos(20);

    /**
     * Up to this CPU time of a task, peers wait for its loop instead of electing other leaders. The largest transaction needs
     * under 1 s, which a busy machine stretches beyond the election timeout. See journal/design/busy-loops.md.
     */
    private static final long MAX_BUSY_TASK_CPU_NANOS = SECONDS.toNanos(2);

    /** A task that exceeds this CPU time is logged. It delays everything on its loop for longer than a failover takes. */
    private static final long SLOW_TASK_CPU_NANOS = SECONDS.toNanos(1);

    private static final Logger LOG = LoggerFactory.getLogger(LoopWatchdog.class);

    /** The task that a loop was running at the last check. */
    private static final class TaskSample {
        final SystemEventLoop loop;
        long taskCount = -1;
        long startCpuNanos;
        long usedCpuNanos;
        boolean hasProgressed;
        long loggedTaskCount = -1;

        @Nullable
        TaskOwner owner;

        TaskSample(SystemEventLoop loop) {
            this.loop = loop;
        }

        void updateUsage() {
            // The count is read between the two clock readings, so the difference lies within one task.
            long cpuNanos = loop.cpuNanos();
            owner = loop.taskTracker().getOwner();
            long currentTaskCount = loop.taskTracker().getTaskCount();
            hasProgressed = currentTaskCount == taskCount && cpuNanos - startCpuNanos > usedCpuNanos;
            if (currentTaskCount == taskCount) {
                usedCpuNanos = cpuNanos - startCpuNanos;
            } else {
                taskCount = currentTaskCount;
                startCpuNanos = loop.cpuNanos();
                usedCpuNanos = 0;
            }
        }
    }

    private final List<TaskSample> samples;
    private final Disk disk;
    private final long maxTaskCpuNanos;
    private final Consumer<Throwable> onStuck;

    LoopWatchdog(List<SystemEventLoop> loops, Disk disk, long maxTaskCpuNanos, Consumer<Throwable> onStuck) {
        this.samples = loops.stream().map(TaskSample::new).toList();
        this.disk = disk;
        this.maxTaskCpuNanos = maxTaskCpuNanos;
        this.onStuck = onStuck;
    }

    /** Tells the loops which owners earlier processes stored. Call it before they start. */
    void loadStuckOwners() {
        List<TaskOwner> owners = StuckOwners.readOwners(disk);
        samples.forEach(sample -> sample.loop.taskTracker().setStuckOwners(owners));
    }

    void checkLoops() {
        samples.forEach(TaskSample::updateUsage);
        reportLongTasks();
        samples.forEach(LoopWatchdog::logIfSlow);
        samples.stream()
                .filter(sample -> sample.usedCpuNanos > maxTaskCpuNanos)
                .findFirst()
                .ifPresent(this::reportStuckTask);
    }

    private void reportLongTasks() {
        SystemEventLoop reporter =
                Collections.min(samples, Comparator.comparingLong(sample -> sample.usedCpuNanos)).loop;
        if (samples.stream().anyMatch(sample -> isBusy(sample) && !sample.loop.equals(reporter))) {
            reporter.execute(reporter.taskTracker()::reportBusyLoop);
        }
        for (TaskSample sample : samples) {
            if (sample.owner != null && sample.usedCpuNanos > LONG_TASK_CPU_NANOS && !sample.loop.equals(reporter)) {
                LongTask task = new LongTask(sample.owner, isStuck(sample));
                reporter.execute(() -> reporter.taskTracker().reportLongTask(task));
            }
        }
    }

    /** A task that waits, as for a stalled disk, uses no CPU time and so is not busy. */
    private static boolean isBusy(TaskSample sample) {
        return sample.hasProgressed
                && sample.usedCpuNanos > LONG_TASK_CPU_NANOS
                && sample.usedCpuNanos < MAX_BUSY_TASK_CPU_NANOS;
    }

    private boolean isStuck(TaskSample sample) {
        return sample.usedCpuNanos > maxTaskCpuNanos / 2;
    }

    private static void logIfSlow(TaskSample sample) {
        if (sample.usedCpuNanos > SLOW_TASK_CPU_NANOS && sample.loggedTaskCount != sample.taskCount) {
            sample.loggedTaskCount = sample.taskCount;
            LOG.warn("A task delays its event loop", describeTask(sample, "slow"));
        }
    }

    private void reportStuckTask(TaskSample stuck) {
        Throwable failure = describeTask(stuck, "stuck");
        try {
            StuckOwners.addOwners(disk, listStuckOwners());
        } finally {
            onStuck.accept(failure);
        }
    }

    private static Throwable describeTask(TaskSample sample, String state) {
        var description = new IllegalStateException("an event loop is %s: one task has used %d s of CPU time for %s"
                .formatted(
                        state,
                        NANOSECONDS.toSeconds(sample.usedCpuNanos),
                        sample.owner == null ? "no known request or view" : sample.owner));
        description.setStackTrace(sample.loop.getStackTrace());
        return description;
    }

    /** Includes the loops that became stuck slightly later, each of which would otherwise cost another restart. */
    private List<TaskOwner> listStuckOwners() {
        List<TaskOwner> owners = new ArrayList<>();
        for (TaskSample sample : samples) {
            if (sample.owner != null && isStuck(sample)) {
                owners.add(sample.owner);
            }
        }
        return owners;
    }
}
