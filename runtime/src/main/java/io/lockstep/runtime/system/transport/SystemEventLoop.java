package io.lockstep.runtime.system.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.os.BootClock;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.runtime.work.ComputeThread;
import io.lockstep.runtime.work.TaskTracker;
import io.netty.channel.ManualIoEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * An event loop on its own thread. An iteration handles IO and timers, then queued tasks, then low-priority tasks, and
 * flushes after each of the three.
 */
public final class SystemEventLoop implements EventLoop {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Lets a message pass through the roles of one loop without waiting for low-priority tasks at each. */
    private static final int ROUNDS_BEFORE_LOW_PRIORITY = 3;

    /** No further round starts after this long, because then the tasks are a backlog rather than one message. */
    private static final long MAX_ROUNDS_NANOS = MILLISECONDS.toNanos(1);

    private final Thread thread;
    private final ManualIoEventLoop io;
    private final Executor blockingExecutor;
    private final Executor backgroundExecutor;
    private final ComputeThreads computeThreads;
    private final Consumer<Throwable> onFatalError;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final TaskTracker taskTracker = new TaskTracker();
    private final Queue<Runnable> localTasks = new ArrayDeque<>();
    private final Queue<Runnable> lowPriorityTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterEventTasks = new ArrayDeque<>();
    private final Queue<Runnable> socketFlushes = new ArrayDeque<>();

    public SystemEventLoop(
            String name,
            Executor blockingExecutor,
            Executor backgroundExecutor,
            ComputeThreads computeThreads,
            Consumer<Throwable> onFatalError) {
        this.thread = new Thread(this::run, name);
        this.io = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
        this.blockingExecutor = blockingExecutor;
        this.backgroundExecutor = backgroundExecutor;
        this.computeThreads = computeThreads;
        this.onFatalError = onFatalError;
    }

    public void start() {
        thread.start();
    }

    public void stop() {
        io.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }

    public io.netty.channel.EventLoop io() {
        return io;
    }

    public StackTraceElement[] getStackTrace() {
        return thread.getStackTrace();
    }

    public boolean isCurrentThread() {
        return io.inEventLoop();
    }

    @Override
    public long nowNanos() {
        return BootClock.readNanos();
    }

    @Override
    public long wallClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public long cpuNanos() {
        return THREADS.getThreadCpuTime(thread.threadId());
    }

    @Override
    public TaskTracker taskTracker() {
        return taskTracker;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        if (isCurrentThread()) {
            localTasks.add(task);
        } else {
            io.execute(() -> runGuarded(task));
        }
    }

    @Override
    public void executeAfterEvents(Runnable task) {
        afterEventTasks.add(task);
    }

    @Override
    public void executeAtLowPriority(Runnable task) {
        lowPriorityTasks.add(task);
    }

    /** Runs {@code flush} last in this iteration, so that one socket write carries the output of every role. */
    public void scheduleSocketFlush(Runnable flush) {
        socketFlushes.add(flush);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        Future<?> timer = io.schedule(() -> runGuarded(task), delayNanos, NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        runOnExecutor(blockingExecutor, work, onSuccess, onFailure);
    }

    @Override
    public <T> void runInBackground(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        runOnExecutor(backgroundExecutor, work, onSuccess, onFailure);
    }

    @Override
    public <T> void runOnComputeThread(Function<ComputeThread, T> work, Consumer<T> onResult) {
        computeThreads.startTask(
                this,
                computeThread -> runGuarded(() -> {
                    T result = work.apply(computeThread);
                    execute(() -> onResult.accept(result));
                }));
    }

    @Override
    public <T> void runOnBackgroundThread(Function<ComputeThread, T> work, Consumer<T> onResult) {
        backgroundExecutor.execute(() -> runGuarded(() -> {
            T result = work.apply(new ComputeThreads.RunningThread(this, BackgroundScheduler::yieldIfDue));
            execute(() -> onResult.accept(result));
        }));
    }

    @Override
    public MemoryPool computationMemory() {
        return computeThreads.memory();
    }

    private <T> void runOnExecutor(
            Executor executor, Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        executor.execute(() -> runGuarded(() -> {
            Runnable callback;
            try {
                T result = work.call();
                callback = () -> onSuccess.accept(result);
            } catch (Exception e) {
                callback = () -> onFailure.accept(e);
            }
            execute(callback);
        }));
    }

    public void runGuarded(Runnable task) {
        if (isCurrentThread()) {
            taskTracker.countTask();
        }
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFatalError.accept(e);
        }
    }

    private void run() {
        while (!io.isTerminated()) {
            // The replies to what has just arrived must not wait for the queued tasks, which may take milliseconds.
            flushOutput();
            runTaskRounds();
            runAndFlush(lowPriorityTasks);
            // The socket handlers of one iteration count as a task.
            taskTracker.countTask();
            if (localTasks.isEmpty() && lowPriorityTasks.isEmpty()) {
                io.run(0);
            } else {
                io.runNow();
            }
        }
    }

    private void runTaskRounds() {
        long startNanos = nowNanos();
        int roundCount = 0;
        do {
            runAndFlush(localTasks);
        } while (++roundCount < ROUNDS_BEFORE_LOW_PRIORITY
                && !localTasks.isEmpty()
                && !lowPriorityTasks.isEmpty()
                && nowNanos() - startNanos < MAX_ROUNDS_NANOS);
    }

    private void runAndFlush(Queue<Runnable> tasks) {
        // Only the tasks queued so far, so that a task which requeues itself cannot starve IO.
        for (int remaining = tasks.size(); remaining > 0; remaining--) {
            runGuarded(tasks.remove());
        }
        flushOutput();
    }

    private void flushOutput() {
        drain(afterEventTasks);
        drain(socketFlushes);
    }

    private void drain(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            runGuarded(tasks.remove());
        }
    }
}
