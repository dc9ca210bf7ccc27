package io.lockstep.gateway.async;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loops over the asynchronous steps of a session, and conversions between their failures and SQL errors. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    /** Runs {@code step}, and turns an exception that it throws into a failed future. */
    public static <T> LoopFuture<T> call(Supplier<LoopFuture<T>> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            return LoopFuture.failedFuture(e);
        }
    }

    /** Runs {@code step} while {@code condition} holds. Synchronous steps do not grow the stack. */
    public static LoopFuture<Void> repeatWhile(BooleanSupplier condition, Supplier<LoopFuture<Void>> step) {
        LoopFuture<Void> result = new LoopFuture<>();
        continueLoop(condition, step, result);
        return result;
    }

    public static <T> LoopFuture<Void> forEach(Iterable<T> elements, Function<T, LoopFuture<Void>> step) {
        Iterator<T> iterator = elements.iterator();
        return repeatWhile(iterator::hasNext, () -> step.apply(iterator.next()));
    }

    /**
     * Ends a chain: passes the failure of {@code future}, or null, to {@code callback}. An exception from it is logged,
     * because a bug in one session must not stop the node.
     */
    public static void addCallback(LoopFuture<?> future, Consumer<@Nullable Throwable> callback) {
        future.addCallback((_, failure) -> {
            try {
                callback.accept(failure);
            } catch (RuntimeException e) {
                LOG.error("A session callback failed", e);
            }
        });
    }

    /** Returns an error callback that fails {@code future}. */
    public static Consumer<SqlError> failing(LoopFuture<?> future) {
        return error -> future.completeExceptionally(new SqlException(error));
    }

    public static boolean isError(Throwable failure, SqlError error) {
        return failure instanceof SqlException e && e.error().equals(error);
    }

    public static boolean hasSqlState(Throwable failure, String sqlState) {
        return failure instanceof SqlException e && e.error().sqlState().equals(sqlState);
    }

    /** Returns what to tell the client about {@code failure}, and logs it if it is a bug. */
    public static SqlError toSqlError(Throwable failure) {
        return SqlException.convertFailure(failure);
    }

    private static void continueLoop(
            BooleanSupplier condition, Supplier<LoopFuture<Void>> step, LoopFuture<Void> result) {
        try {
            while (condition.getAsBoolean()) {
                LoopFuture<Void> current = step.get();
                if (!current.hasSucceeded()) {
                    addCallback(current, failure -> {
                        if (failure == null) {
                            continueLoop(condition, step, result);
                        } else {
                            result.completeExceptionally(failure);
                        }
                    });
                    return;
                }
            }
            result.complete(null);
        } catch (RuntimeException | StackOverflowError e) {
            result.completeExceptionally(e);
        }
    }
}
