package io.lockstep.view.durability;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one blocking write at a time off the event loop, and repeats it while it fails with an {@link IOException}. */
final class BackgroundWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundWriter.class);
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Consumer<@Nullable Exception> onFinished;
    private Cancellable memoryRequest = Cancellable.NONE;
    private @Nullable MemoryReservation reservation;
    private boolean isRunning;
    private boolean isFailing;
    private boolean isUrgent;
    private boolean isClosed;

    /** {@code onFinished} follows each attempt, and receives the failures that are not repeated. */
    BackgroundWriter(EventLoop loop, Consumer<@Nullable Exception> onFinished) {
        this.loop = loop;
        this.onFinished = onFinished;
    }

    /** Returns whether a thread is inside a write. */
    boolean isRunning() {
        return isRunning;
    }

    /** Returns whether the last attempt failed. */
    boolean isFailing() {
        return isFailing;
    }

    /** Waits for the heap of the next writes, and holds it until {@link #releaseMemory}. */
    void reserveMemory(MemoryPool pool, long byteCount, Runnable onReserved) {
        memoryRequest = pool.reserveWhenAvailable(byteCount, loop, granted -> {
            memoryRequest = Cancellable.NONE;
            reservation = granted;
            onReserved.run();
        });
    }

    boolean hasMemory() {
        return reservation != null;
    }

    void releaseMemory() {
        if (reservation != null) {
            reservation.release();
            reservation = null;
        }
    }

    /** Makes the following writes run at the priority of requests, which would otherwise soon wait for them. */
    void setUrgent(boolean value) {
        isUrgent = value;
    }

    <T> void startWrite(Callable<T> write, Consumer<T> onSuccess) {
        if (isClosed) {
            return;
        }
        isRunning = true;
        Consumer<T> onResult = result -> {
            isRunning = false;
            isFailing = false;
            onSuccess.accept(result);
            onFinished.accept(null);
        };
        Consumer<Exception> onFailure = failure -> {
            isRunning = false;
            isFailing = true;
            if (failure instanceof IOException) {
                LOG.warn("Cannot write view state; retrying: {}", failure.toString());
                loop.schedule(RETRY_DELAY_NANOS, () -> startWrite(write, onSuccess));
            }
            onFinished.accept(failure instanceof IOException ? null : failure);
        };
        if (isUrgent) {
            loop.runBlocking(write, onResult, onFailure);
        } else {
            loop.runInBackground(write, onResult, onFailure);
        }
    }

    /** Starts no further attempt. */
    void close() {
        isClosed = true;
        memoryRequest.cancel();
    }
}
