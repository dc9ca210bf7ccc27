package io.lockstep.runtime.system.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.work.ComputeThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the CPU-bound work of a node on a few cores. Each task has a virtual thread, and they take the cores in turn, so
 * that a long task does not delay a short one until its end.
 */
public final class ComputeThreads {
    /** Bounds the memory that tasks use without a reservation. */
    private static final int MAX_STARTED_TASKS = 64;

    private final ThreadFactory threads = Thread.ofVirtual().name("compute").factory();
    private final Semaphore taskPermits = new Semaphore(MAX_STARTED_TASKS, true);
    private final Semaphore corePermits;
    private final MemoryPool memory;

    public ComputeThreads(int coreCount, MemoryPool memory) {
        this.corePermits = new Semaphore(coreCount, true);
        this.memory = memory;
    }

    MemoryPool memory() {
        return memory;
    }

    void startTask(Executor loop, Consumer<ComputeThread> task) {
        threads.newThread(() -> {
                    taskPermits.acquireUninterruptibly();
                    corePermits.acquireUninterruptibly();
                    try {
                        task.accept(new RunningThread(loop, this::yieldCore));
                    } finally {
                        corePermits.release();
                        taskPermits.release();
                    }
                })
                .start();
    }

    private void yieldCore() {
        corePermits.release();
        corePermits.acquireUninterruptibly();
    }

    record RunningThread(Executor loop, Runnable onYield) implements ComputeThread {
        @Override
        public void yieldCore() {
            onYield.run();
        }

        @Override
        public <T> T callOnLoop(Supplier<T> call) {
            try {
                return CompletableFuture.supplyAsync(call, loop).join();
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
                throw e;
            }
        }
    }
}
