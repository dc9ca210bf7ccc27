package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** A token bucket whose waiters proceed in order, and whose rate may change while they wait. */
final class RateLimitedQueue {
    private static final double BURST_SECONDS = 0.05;
    private static final long MIN_TIMER_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_TIMER_NANOS = MILLISECONDS.toNanos(50);

    private record Waiter(long units, LoopFuture<Void> completion) {}

    private final EventLoop loop;
    private final Runnable beforeRelease;
    private final LongConsumer onAcquired;
    private final CoalescingTask releaseTask;

    /** Bounded by the callers, each of which waits for its earlier requests. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private double unitsPerSecond = 1;

    /** Negative after a request larger than the burst, which the following ones repay. */
    private double availableUnits;

    private long waitingUnits;
    private long refillNanos;

    /** While there are waiters, {@code beforeRelease} runs regularly and may set the rate. */
    RateLimitedQueue(EventLoop loop, Runnable beforeRelease, LongConsumer onAcquired) {
        this.loop = loop;
        this.beforeRelease = beforeRelease;
        this.onAcquired = onAcquired;
        releaseTask = new CoalescingTask(
                task -> loop.schedule(Math.clamp(toNanos(-availableUnits), MIN_TIMER_NANOS, MAX_TIMER_NANOS), task),
                this::releaseWaiters);
        refillNanos = loop.nowNanos();
    }

    void setUnitsPerSecond(double rate) {
        unitsPerSecond = rate;
    }

    /** Cancels the debt of earlier requests, so that the next waiter proceeds at once. */
    void cancelDebt() {
        availableUnits = Math.max(0, availableUnits);
    }

    int waiterCount() {
        return waiters.size();
    }

    long estimateDelayNanos() {
        return toNanos(waitingUnits - availableUnits);
    }

    boolean tryAcquire(long units) {
        refill();
        if (!waiters.isEmpty() || availableUnits < 0) {
            return false;
        }
        acquire(units);
        return true;
    }

    LoopFuture<Void> enqueue(long units) {
        waiters.add(new Waiter(units, new LoopFuture<>()));
        waitingUnits += units;
        scheduleRelease();
        return waiters.getLast().completion();
    }

    private void acquire(long units) {
        availableUnits -= units;
        onAcquired.accept(units);
    }

    private void scheduleRelease() {
        if (!waiters.isEmpty()) {
            releaseTask.schedule();
        }
    }

    private void releaseWaiters() {
        refill();
        beforeRelease.run();
        while (!waiters.isEmpty() && availableUnits >= 0) {
            Waiter waiter = waiters.remove();
            waitingUnits -= waiter.units();
            acquire(waiter.units());
            waiter.completion().complete(null);
        }
        scheduleRelease();
    }

    private void refill() {
        long nowNanos = loop.nowNanos();
        availableUnits = Math.min(
                availableUnits + (nowNanos - refillNanos) * unitsPerSecond / 1e9, unitsPerSecond * BURST_SECONDS);
        refillNanos = nowNanos;
    }

    private long toNanos(double units) {
        return (long) (units * 1e9 / unitsPerSecond);
    }
}
