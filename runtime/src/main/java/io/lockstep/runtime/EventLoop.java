package io.lockstep.runtime;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.work.ComputeThread;
import io.lockstep.runtime.work.TaskTracker;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * One thread of control, with its clock and randomness. Only {@link #execute} and the clocks may be called from
 * another thread. An exception that escapes a task stops the node.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time, which includes suspensions of the machine. Only leases depend on its rate. */
    long nowNanos();

    /** Returns microseconds since the Unix epoch. It may jump in either direction. */
    long wallClockMicros();

    /** Returns the CPU time that this loop has used. Tasks of a simulated loop take none. */
    default long cpuNanos() {
        return 0;
    }

    TaskTracker taskTracker();

    RandomGenerator random();

    /** Queues {@code task}. Tasks from one thread run in order; pending IO gets a turn before a requeued task. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once after the events of the current iteration, to flush what they batched. */
    void executeAfterEvents(Runnable task);

    /** Runs {@code task} after the other work of the current iteration, and after its messages have been sent. */
    default void executeAtLowPriority(Runnable task) {
        execute(task);
    }

    Cancellable schedule(long delayNanos, Runnable task);

    /**
     * Runs blocking {@code work} on another thread, then one callback on this loop. Several calls may run concurrently
     * and complete in any order. {@code work} must not wait for a loop or for other blocking work.
     */
    <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure);

    /** Like {@link #runBlocking}, at a lower priority: for checkpoints and other work that no request waits for. */
    default <T> void runInBackground(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        runBlocking(work, onSuccess, onFailure);
    }

    /**
     * Runs CPU-bound {@code work}, which must not throw, on another thread, then {@code onResult} on this loop. Roles
     * use it through {@link io.lockstep.runtime.work.Computation}.
     */
    <T> void runOnComputeThread(Function<ComputeThread, T> work, Consumer<T> onResult);

    /** Like {@link #runOnComputeThread}, with the priority and the CPU share of {@link #runInBackground}. */
    default <T> void runOnBackgroundThread(Function<ComputeThread, T> work, Consumer<T> onResult) {
        runOnComputeThread(work, onResult);
    }

    /** Returns the pool that the computations of all loops of this node share. */
    MemoryPool computationMemory();
}
