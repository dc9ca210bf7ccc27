package io.lockstep.runtime.work;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs metered work off an event loop. At its charges to the {@link WorkMeter}, the work shares the cores with other
 * computations, notices a cancellation, and reserves memory from the node's pool. If that pool is full, the work is
 * interrupted, releases everything, and is repeated once the pool has room. So no computation waits while it holds
 * memory, and they cannot deadlock.
 */
public final class Computation<T> implements Cancellable {
    /** What a computation may use without a reservation, so that small ones never wait behind a large one. */
    private static final long UNRESERVED_BYTES = 256 << 10;

    private static final long MIN_GROWTH_BYTES = 1 << 20;

    private final EventLoop loop;
    private final MemoryPool pool;
    private final Supplier<T> work;
    private final Consumer<T> onSuccess;
    private final Consumer<Throwable> onFailure;
    private boolean isBackground;
    private volatile boolean isCancelled;
    private @Nullable Cancellable memoryRequest;
    private Cancellable keepAlive = Cancellable.NONE;
    private @Nullable MemoryReservation resultMemory;

    // The compute thread uses these during an attempt, and the loop between attempts.
    private MemoryReservation memory;
    private @Nullable ComputeThread thread;
    private long requiredBytes;
    private boolean hasSucceeded;

    private Computation(EventLoop loop, Supplier<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.pool = loop.computationMemory();
        this.work = work;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        this.memory = pool.createReservation();
    }

    /**
     * Starts {@code work}, which must be repeatable after a {@link WorkInterruption}. Exactly one callback runs, on
     * {@code loop}, after the work has stopped.
     *
     * @return stops the work at its next charge, after which {@code onFailure} gets a {@link CancellationException}
     */
    public static <T> Cancellable start(
            EventLoop loop, Supplier<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        Computation<T> computation = new Computation<>(loop, work, onSuccess, onFailure);
        computation.startAttempt();
        return computation;
    }

    /**
     * Like {@link #start}, for a result that may wait before it is used. Unless the work fails or is cancelled, its reserved bytes move to
     * {@code resultMemory}, a reservation of {@link EventLoop#computationMemory} that the caller must release without
     * waiting for another computation.
     */
    public static <T> Cancellable startRetainingMemory(
            EventLoop loop,
            MemoryReservation resultMemory,
            Supplier<T> work,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        Computation<T> computation = new Computation<>(loop, work, onSuccess, onFailure);
        computation.resultMemory = resultMemory;
        computation.startAttempt();
        return computation;
    }

    /** Like {@link #start}, on the cores that requests leave idle. {@code work} should return within milliseconds. */
    public static <T> Cancellable startInBackground(
            EventLoop loop, Supplier<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        Computation<T> computation = new Computation<>(loop, work, onSuccess, onFailure);
        computation.isBackground = true;
        computation.startAttempt();
        return computation;
    }

    /** Like {@link #start}, for a remote request. Its caller does not time out, and cancels the work by cancelling its call. */
    public static <T> Cancellable startForRequest(
            EventLoop loop,
            Consumer<Message> responder,
            Supplier<T> work,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        Computation<T> computation = new Computation<>(loop, work, onSuccess, onFailure);
        computation.keepAlive = RpcEndpoint.keepAlive(responder, computation::cancel);
        computation.startAttempt();
        return computation;
    }

    @Override
    public void cancel() {
        isCancelled = true;
        if (memoryRequest != null) {
            memoryRequest.cancel();
            memoryRequest = null;
            loop.execute(this::onInterrupted);
        }
    }

    void yieldCore() {
        throwIfCancelled();
        requireNonNull(thread).yieldCore();
    }

    <R> R callOnLoop(Supplier<R> call) {
        return requireNonNull(thread).callOnLoop(() -> {
            throwIfCancelled();
            return call.get();
        });
    }

    void reserveMemory(long totalBytes) {
        long missingBytes = totalBytes - UNRESERVED_BYTES - memory.getReservedBytes();
        if (missingBytes <= 0) {
            return;
        }
        long maxGrowthBytes = pool.getCapacityBytes() - memory.getReservedBytes();
        if (missingBytes > maxGrowthBytes) {
            throw new MemoryLimitException(pool, totalBytes, "intermediate values");
        }
        if (!memory.tryGrow(Math.clamp(MIN_GROWTH_BYTES, missingBytes, maxGrowthBytes))) {
            // Doubling bounds the repeated work by a constant factor.
            requiredBytes = Math.min(Math.max(totalBytes, 2 * memory.getReservedBytes()), pool.getCapacityBytes());
            WorkInterruption.throwUnlessInitializingClass();
        }
    }

    private void startAttempt() {
        if (isBackground) {
            loop.runOnBackgroundThread(this::runAttempt, this::finishAttempt);
        } else {
            loop.runOnComputeThread(this::runAttempt, this::finishAttempt);
        }
    }

    private void finishAttempt(Runnable completion) {
        if (resultMemory != null && hasSucceeded && !isCancelled) {
            resultMemory.forceGrow(memory.getReservedBytes());
        }
        memory.release();
        completion.run();
    }

    /** Returns what the loop does next. */
    private Runnable runAttempt(ComputeThread currentThread) {
        thread = currentThread;
        try {
            throwIfCancelled();
            T result = WorkMeter.runWithNewMeter(this, work);
            hasSucceeded = true;
            return () -> finish(onSuccess, result);
        } catch (WorkInterruption _) {
            return this::onInterrupted;
        } catch (RuntimeException | StackOverflowError e) {
            return () -> finish(onFailure, e);
        }
    }

    private void onInterrupted() {
        if (isCancelled) {
            finish(onFailure, new CancellationException());
            return;
        }
        memoryRequest = pool.reserveWhenAvailable(requiredBytes, loop, reservation -> {
            memoryRequest = null;
            memory = reservation;
            startAttempt();
        });
    }

    private <V> void finish(Consumer<V> callback, V outcome) {
        keepAlive.cancel();
        callback.accept(outcome);
    }

    private void throwIfCancelled() {
        if (isCancelled) {
            WorkInterruption.throwUnlessInitializingClass();
        }
    }
}
