package io.lockstep.gateway.async;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Interrupts the running statement of a session: on a cancel request, a statement timeout or a disconnect. */
public final class Cancellation {
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable SqlError reason;
    private boolean isDeferring;
    private @Nullable SqlError deferredReason;

    public void cancel(SqlError error) {
        if (isDeferring) {
            deferredReason = deferredReason == null ? error : deferredReason;
        } else if (reason == null) {
            reason = error;
            // Nested requests end first. That may complete the outer ones, and even start the next statement.
            for (Runnable listener : List.copyOf(listeners).reversed()) {
                if (listeners.remove(listener)) {
                    listener.run();
                }
            }
        }
    }

    /** Runs {@code steps}, unless the statement is already cancelled. A later cancellation takes effect after them. */
    public LoopFuture<Void> runUninterruptibly(Supplier<LoopFuture<Void>> steps) {
        throwIfCancelled();
        if (isDeferring) {
            return Futures.call(steps);
        }
        isDeferring = true;
        return Futures.call(steps).whenComplete((_, _) -> {
            SqlError error = deferredReason;
            isDeferring = false;
            deferredReason = null;
            if (error != null) {
                cancel(error);
            }
        });
    }

    public boolean isUninterruptible() {
        return isDeferring;
    }

    public void reset() {
        reason = null;
    }

    public @Nullable SqlError reason() {
        return reason;
    }

    /** Replaces another node's report of this cancellation by its reason, which that node does not know. */
    public SqlError explainError(SqlError error) {
        return reason != null && error.sqlState().equals(SqlState.QUERY_CANCELED) ? reason : error;
    }

    public void throwIfCancelled() {
        if (reason != null) {
            throw new SqlException(reason);
        }
    }

    /** Starts a request that completes the future passed to it. A cancellation aborts it and fails the future. */
    public <T> LoopFuture<T> start(Function<LoopFuture<T>, Cancellable> request) {
        if (reason != null) {
            return LoopFuture.failedFuture(new SqlException(reason));
        }
        LoopFuture<T> result = new LoopFuture<>();
        Cancellable handle = request.apply(result);
        return addListener(result, () -> {
            handle.cancel();
            if (reason != null) {
                result.completeExceptionally(new SqlException(reason));
            }
        });
    }

    /** Returns the outcome of {@code operation}, which a cancellation aborts and fails with its reason. */
    public <T> LoopFuture<T> awaitOperation(LoopFuture<T> operation) {
        if (reason != null) {
            operation.cancel();
        }
        return addListener(operation, operation::cancel)
                .exceptionallyCompose(failure -> LoopFuture.failedFuture(
                        failure instanceof CancellationException && reason != null
                                ? new SqlException(reason)
                                : failure));
    }

    /** Like {@link #awaitOperation}, for an operation that a cancelled statement must not even start. */
    public <T> LoopFuture<T> startOperation(Supplier<LoopFuture<T>> operation) {
        return reason == null ? awaitOperation(operation.get()) : LoopFuture.failedFuture(new SqlException(reason));
    }

    /** Waits until {@code future} has succeeded or failed. A cancellation ends the wait, but not the future. */
    public LoopFuture<Void> awaitCompletion(LoopFuture<?> future) {
        return start(done -> {
            Futures.addCallback(future, _ -> done.complete(null));
            return Cancellable.NONE;
        });
    }

    /** Runs {@code listener} on a cancellation before {@code future} completes, and returns the same outcome. */
    public <T> LoopFuture<T> addListener(LoopFuture<T> future, Runnable listener) {
        addListener(listener);
        return future.whenComplete((_, _) -> removeListener(listener));
    }

    /** Runs {@code listener} on the next cancellation, unless it is removed first. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }
}
