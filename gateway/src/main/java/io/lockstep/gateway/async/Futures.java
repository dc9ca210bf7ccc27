package io.lockstep.gateway.async;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Helpers for the futures of a session. All of them are created and completed on the session's event loop, so their
 * dependent stages run there too, and nothing ever blocks on one.
 */
public final class Futures {
    /** The result of a step that finished synchronously. Returning it allocates nothing. */
    public static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    public static boolean hasSucceeded(CompletableFuture<?> future) {
        return future.isDone() && !future.isCompletedExceptionally();
    }

    /** Runs {@code step}, and turns an exception that it throws into a failed future. */
    public static <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Runs {@code step} while {@code condition} holds. Synchronous steps do not grow the stack. */
    public static CompletableFuture<Void> repeatWhile(
            BooleanSupplier condition, Supplier<CompletableFuture<Void>> step) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        continueLoop(condition, step, result);
        return result;
    }

    public static <T> CompletableFuture<Void> forEach(Iterable<T> elements, Function<T, CompletableFuture<Void>> step) {
        Iterator<T> iterator = elements.iterator();
        return repeatWhile(iterator::hasNext, () -> step.apply(iterator.next()));
    }

    /** Ends a chain: passes the failure of {@code future}, or null, to {@code callback}. */
    public static void addCallback(CompletableFuture<?> future, Consumer<@Nullable Throwable> callback) {
        var _ = future.whenComplete((_, failure) -> {
            try {
                callback.accept(failure == null ? null : unwrap(failure));
            } catch (RuntimeException e) {
                LOG.error("A session callback failed", e);
            }
        });
    }

    public static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Returns an error callback that fails {@code future}. */
    public static Consumer<SqlError> failing(CompletableFuture<?> future) {
        return error -> future.completeExceptionally(new SqlException(error));
    }

    public static boolean isError(Throwable failure, SqlError error) {
        return unwrap(failure) instanceof SqlException e && e.error().equals(error);
    }

    public static boolean hasSqlState(Throwable failure, String sqlState) {
        return unwrap(failure) instanceof SqlException e && e.error().sqlState().equals(sqlState);
    }

    /** Returns what to tell the client about {@code failure}, and logs it if it is a bug. */
    public static SqlError toSqlError(Throwable failure) {
        return SqlException.convertFailure(unwrap(failure), "internal error");
    }

    private static void continueLoop(
            BooleanSupplier condition, Supplier<CompletableFuture<Void>> step, CompletableFuture<Void> result) {
        try {
            while (condition.getAsBoolean()) {
                CompletableFuture<Void> current = step.get();
                if (!hasSucceeded(current)) {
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
