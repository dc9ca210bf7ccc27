package io.lockstep.runtime.work;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Runs a node's background threads in short slices, within a share of the CPU that its event loops leave. The kernel
 * alone would let such a thread keep a loop's core for a whole timer tick, whatever its priority.
 */
public final class BackgroundScheduler implements ThreadFactory {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long SLICE_NANOS = MICROSECONDS.toNanos(250);
    /** Beside almost idle loops, short slices only make the threads evict each other's data from the CPU caches. */
    private static final long IDLE_SLICE_NANOS = MILLISECONDS.toNanos(5);

    private static final double MIN_IDLE_SPARE_SHARE = 0.8;
    private static final int ITERATIONS_PER_CHECK = 128;
    private static final long USAGE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    /** Bounds the delay after a long native call, whose harm is already done. */
    private static final long MAX_CHARGE_NANOS = MILLISECONDS.toNanos(2);
    /** The guaranteed share of the loops' cores. If that is too little, backpressure idles the loops, which raises it. */
    private static final double MIN_SHARE = 0.1;
    /** Below 1, so that loops which become busy get the time to show it. */
    private static final double MAX_SHARE = 0.95;

    private final int loopCount;
    private final LongSupplier loopCpuClock;
    private volatile long sliceNanos = SLICE_NANOS;
    private double allowedCores;
    private long sampleNanos;
    private long sampledLoopCpuNanos;
    private long nextSliceNanos;
    private int threadCount;

    /** {@code loopCpuClock} returns the CPU time of all loops together. */
    public BackgroundScheduler(int loopCount, LongSupplier loopCpuClock, long nowNanos) {
        this.loopCount = loopCount;
        this.loopCpuClock = loopCpuClock;
        this.allowedCores = loopCount;
        this.sampleNanos = nowNanos;
        this.nextSliceNanos = nowNanos;
    }

    /**
     * On a background thread whose slice has ended, waits for its next one. Elsewhere it does nothing. Call it about every
     * 100 microseconds, but never while holding a lock that a request needs.
     */
    public static void yieldIfDue() {
        if (Thread.currentThread() instanceof BackgroundThread thread) {
            thread.yieldIfDue();
        }
    }

    /** Like {@link #yieldIfDue()}, for a loop whose iterations are too short to read the clock in each. */
    public static void yieldIfDue(long iteration) {
        if (iteration % ITERATIONS_PER_CHECK == 0) {
            yieldIfDue();
        }
    }

    /** Runs {@code work}, which does not wait between its slices while requests are about to wait for it. */
    public static void runWithUrgency(BooleanSupplier isUrgent, Runnable work) {
        if (!(Thread.currentThread() instanceof BackgroundThread thread)) {
            work.run();
            return;
        }
        thread.isUrgent = isUrgent;
        try {
            work.run();
        } finally {
            thread.isUrgent = () -> false;
        }
    }

    @Override
    public synchronized Thread newThread(Runnable task) {
        return new BackgroundThread(task, "background-" + threadCount++);
    }

    long getSliceNanos() {
        return sliceNanos;
    }

    /** Accounts for a slice that has just ended, and returns the delay before the thread's next one. */
    synchronized long chargeSlice(long cpuNanos, long nowNanos) {
        if (nowNanos - sampleNanos >= USAGE_INTERVAL_NANOS) {
            long loopCpuNanos = loopCpuClock.getAsLong();
            double usedCores = (double) (loopCpuNanos - sampledLoopCpuNanos) / (nowNanos - sampleNanos);
            double spareShare = 1 - usedCores / loopCount;
            // Squared, so that the share shrinks when background work is all that keeps the loops from running.
            allowedCores = loopCount * Math.clamp(spareShare * spareShare, MIN_SHARE, MAX_SHARE);
            sliceNanos = spareShare >= MIN_IDLE_SPARE_SHARE ? IDLE_SLICE_NANOS : SLICE_NANOS;
            sampleNanos = nowNanos;
            sampledLoopCpuNanos = loopCpuNanos;
        }
        long chargedNanos = Math.min(cpuNanos, MAX_CHARGE_NANOS);
        long delayNanos = Math.max(nextSliceNanos - nowNanos, -chargedNanos) + (long) (chargedNanos / allowedCores);
        nextSliceNanos = nowNanos + delayNanos;
        return Math.max(delayNanos, 0);
    }

    private final class BackgroundThread extends Thread {
        private long sliceStartNanos = System.nanoTime();
        private long chargedCpuNanos;
        private BooleanSupplier isUrgent = () -> false;

        BackgroundThread(Runnable task, String name) {
            super(task, name);
            setDaemon(true);
        }

        @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
        void yieldIfDue() {
            long nowNanos = System.nanoTime();
            if (nowNanos - sliceStartNanos < getSliceNanos()) {
                return;
            }
            long cpuNanos = THREADS.getCurrentThreadCpuTime();
            long delayNanos = isUrgent.getAsBoolean() ? 0 : chargeSlice(cpuNanos - chargedCpuNanos, nowNanos);
            chargedCpuNanos = cpuNanos;
            if (delayNanos > 0) {
                LockSupport.parkNanos(delayNanos);
            } else {
                Thread.yield();
            }
            sliceStartNanos = System.nanoTime();
        }
    }
}
