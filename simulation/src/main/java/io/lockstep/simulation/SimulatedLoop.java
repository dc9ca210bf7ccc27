package io.lockstep.simulation;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.work.ComputeThread;
import io.lockstep.runtime.work.TaskTracker;
import io.lockstep.runtime.work.WorkMeter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An event loop in virtual time. Random task latencies vary how the loops of one process interleave. */
public final class SimulatedLoop implements EventLoop {
    private static final long START_WALL_CLOCK_MICROS = 1_800_000_000_000_000L;
    private static final long MAX_TASK_LATENCY_NANOS = 20_000;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Simulation simulation;
    private final SimulatedNode node;
    private final MemoryPool computationMemory;
    private final FifoChannel tasks;
    private final TaskTracker taskTracker = new TaskTracker();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Set<BlockingCall<?>> unstartedCalls = new LinkedHashSet<>();
    private long backgroundDelayNanos;
    private boolean paused;
    private boolean terminated;

    /** Unwinds blocking work that would wait for a long time. The work runs again later. */
    static final class RetryLaterError extends Error {}

    SimulatedLoop(Simulation simulation, SimulatedNode node, MemoryPool computationMemory) {
        this.simulation = simulation;
        this.node = node;
        this.computationMemory = computationMemory;
        this.tasks = new FifoChannel(simulation);
    }

    @Override
    public long nowNanos() {
        // Monotonic clocks of different machines have unrelated origins.
        return simulation.nowNanos() + TimeUnit.HOURS.toNanos(node.nodeId() + 1L);
    }

    @Override
    public long wallClockMicros() {
        return START_WALL_CLOCK_MICROS + simulation.nowNanos() / 1000 + node.wallClockOffsetMicros();
    }

    @Override
    public TaskTracker taskTracker() {
        return taskTracker;
    }

    @Override
    public RandomGenerator random() {
        return simulation.random();
    }

    @Override
    public void execute(Runnable task) {
        tasks.schedule(random().nextLong(1, MAX_TASK_LATENCY_NANOS), () -> runTask(task));
    }

    @Override
    public void executeAfterEvents(Runnable task) {
        execute(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        // A timer that expired during a pause can still be cancelled.
        AtomicBoolean cancelled = new AtomicBoolean();
        Cancellable event = simulation.schedule(
                delayNanos,
                () -> runTask(() -> {
                    if (!cancelled.getPlain()) {
                        task.run();
                    }
                }));
        return () -> {
            cancelled.setPlain(true);
            event.cancel();
        };
    }

    @Override
    public <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        BlockingCall<T> call = new BlockingCall<>(work, onSuccess, onFailure);
        unstartedCalls.add(call);
        scheduleBlockingStep(() -> {
            unstartedCalls.remove(call);
            scheduleBlockingStep(call.runWork());
        });
    }

    @Override
    public <T> void runInBackground(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        if (backgroundDelayNanos == 0) {
            runBlocking(work, onSuccess, onFailure);
        } else {
            schedule(backgroundDelayNanos, () -> runBlocking(work, onSuccess, onFailure));
        }
    }

    @Override
    public <T> void runOnComputeThread(Function<ComputeThread, T> work, Consumer<T> onResult) {
        runBlocking(() -> work.apply(new InlineComputeThread()), onResult, node::halt);
    }

    @Override
    public MemoryPool computationMemory() {
        return computationMemory;
    }

    /** Delays each later call of {@link #runInBackground}, to model a machine whose requests leave no core idle. */
    public void setBackgroundDelay(Duration delay) {
        backgroundDelayNanos = delay.toNanos();
    }

    /** Defers all events of this loop until {@link #resume}. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        execute(() -> {});
    }

    void runTask(Runnable task) {
        if (terminated) {
            return;
        }
        deferredTasks.add(task);
        while (!paused && !terminated && !deferredTasks.isEmpty()) {
            try {
                deferredTasks.remove().run();
            } catch (RuntimeException e) {
                if (!terminated) {
                    node.halt(e);
                }
            }
        }
    }

    /** Ends the loop. Some of the pending blocking work runs up to a sync, which is how writes get torn. */
    void terminate() {
        terminated = true;
        for (BlockingCall<?> call : List.copyOf(unstartedCalls)) {
            if (random().nextBoolean()) {
                node.disk().runUntilSync(call::runWork);
            }
        }
        unstartedCalls.clear();
        deferredTasks.clear();
    }

    private void scheduleBlockingStep(Runnable step) {
        simulation.schedule(1 + random().nextLong(node.maxBlockingNanos() / 2 + 1), () -> runTask(step));
    }

    /** Simulated blocking work runs as a task of its loop, so it can use the loop's state directly. */
    private static final class InlineComputeThread implements ComputeThread {
        @Override
        public void yieldCore() {}

        @Override
        public <T> T callOnLoop(Supplier<T> call) {
            return call.get();
        }
    }

    private final class BlockingCall<T> {
        private final Callable<T> work;
        private final Consumer<T> onSuccess;
        private final Consumer<Exception> onFailure;

        BlockingCall(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
            this.work = work;
            this.onSuccess = onSuccess;
            this.onFailure = onFailure;
        }

        /** Returns the callback to run on the loop. */
        Runnable runWork() {
            long startUnits = WorkMeter.getCurrent().getTotalUnits();
            try {
                T result = work.call();
                return () -> onSuccess.accept(result);
            } catch (Exception e) {
                return () -> onFailure.accept(e);
            } catch (RetryLaterError _) {
                return () -> schedule(RETRY_DELAY_NANOS, () -> runBlocking(work, onSuccess, onFailure));
            } finally {
                simulation.addBlockingWork(WorkMeter.getCurrent().getTotalUnits() - startUnits);
            }
        }
    }
}
