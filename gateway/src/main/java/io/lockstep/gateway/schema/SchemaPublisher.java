package io.lockstep.gateway.schema;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends schema changes to the controller. */
public final class SchemaPublisher {
    private static final long CONFLICT_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

    /** Fails if an existing row violates a new constraint. */
    public interface Validation {
        /** Reading the transaction's own writes makes it use the altered table, so it must then adopt the change. */
        LoopFuture<Void> checkRows(boolean readsOwnWrites);

        /** Runs once every shard enforces the change. {@code before} is the catalog to which it was applied. */
        default LoopFuture<Void> checkEnforcedRows(Catalog before, boolean readsOwnWrites) {
            return checkRows(readsOwnWrites);
        }
    }

    private SchemaPublisher() {}

    /** Waits until no node answers from before a change that the controller has applied, even one that failed with 08007. */
    public static LoopFuture<Void> awaitEarlierChanges(SchemaContext session) {
        return publish(session, new CatalogChange.Batch(List.of()), ChangePreconditions.NONE);
    }

    /** Publishes a {@code change} that predicts no ids. */
    static LoopFuture<Void> publish(SchemaContext session, CatalogChange change, ChangePreconditions preconditions) {
        return publish(session, change, null, preconditions);
    }

    /**
     * Publishes {@code change}.
     *
     * @param base the catalog from which {@code change} has predicted the ids of its new objects, if it has
     */
    static LoopFuture<Void> publish(
            SchemaContext session, CatalogChange change, @Nullable Catalog base, ChangePreconditions preconditions) {
        return session.changeSchema(() -> session.lane().controller().changeCatalog(change, base, preconditions));
    }

    /** Repeats {@code attempt} while it conflicts with a table lock, for at most {@code lockstep.wait_timeout}. */
    static LoopFuture<Void> retryConflicts(SchemaContext session, Supplier<LoopFuture<Void>> attempt) {
        return Futures.call(attempt)
                .exceptionallyCompose(failure -> retryAfterConflict(
                        session,
                        failure,
                        attempt,
                        session.lane().loop().nowNanos() + session.settings().waitTimeoutNanos()));
    }

    private static LoopFuture<Void> retryAfterConflict(
            SchemaContext session, Throwable failure, Supplier<LoopFuture<Void>> attempt, long deadlineNanos) {
        if (!Futures.isError(failure, TableLock.CONFLICT)
                || session.lane().loop().nowNanos() - deadlineNanos >= 0) {
            return LoopFuture.failedFuture(failure);
        }
        return session.sleep(CONFLICT_RETRY_DELAY_NANOS)
                .thenCompose(_ -> attempt.get())
                .exceptionallyCompose(next -> retryAfterConflict(session, next, attempt, deadlineNanos));
    }
}
