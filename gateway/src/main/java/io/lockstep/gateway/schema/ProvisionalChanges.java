package io.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The DDL that a transaction has published, but not committed. The old relations and their rows are kept until the commit confirms
 * the changes. Only the controller restores them: at a rollback, or if this node fails.
 */
public final class ProvisionalChanges {
    private final SchemaContext session;
    private final TableLocks tableLocks;
    private @Nullable TableLock lock;
    private boolean hasPublished;
    /** Whether a change may be in effect although it, or the check of its new constraints, has not succeeded. */
    private boolean isInDoubt;

    ProvisionalChanges(SchemaContext session, TableLocks tableLocks) {
        this.session = session;
        this.tableLocks = tableLocks;
    }

    public boolean isInDoubt() {
        return isInDoubt;
    }

    public boolean isActive() {
        return lock != null;
    }

    /**
     * Like {@link SchemaPublisher#publish}, but the change lasts only if the transaction commits.
     *
     * @param verification runs once the change is in effect; if it fails, the transaction cannot commit
     */
    LoopFuture<Void> publish(
            CatalogChange change,
            @Nullable Catalog base,
            ChangePreconditions preconditions,
            Supplier<LoopFuture<Void>> verification) {
        checkInEffect(session.lane().cluster().metadata().catalog());
        lock = tableLocks.createLock();
        isInDoubt = true;
        return SchemaPublisher.publish(
                        session, new CatalogChange.Provisional(lock, !hasPublished, change), base, preconditions)
                .whenComplete((_, failure) -> {
                    hasPublished |= failure == null;
                    if (failure != null && !Futures.hasSqlState(failure, SqlState.TRANSACTION_RESOLUTION_UNKNOWN)) {
                        isInDoubt = false;
                        lock = hasPublished ? lock : null;
                    }
                })
                .thenCompose(_ -> verification.get())
                .thenRun(() -> isInDoubt = false);
    }

    /** Throws if the changes have failed, or if the controller has reverted them in {@code catalog}. */
    public void checkInEffect(Catalog catalog) {
        if (isActive() && (isInDoubt || findLock(catalog) == null)) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
    }

    /** Returns whether the changes have created or truncated {@code tableId}. */
    boolean discardsRowsOf(int tableId) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        TableLock held = findLock(catalog);
        Table table = catalog.findTable(tableId);
        return held != null && table != null && requireNonNull(held.undo()).discardsRows(table);
    }

    /** From then on {@code commitPoint} decides whether the changes last, and {@link #resolve} applies that decision. */
    LoopFuture<Void> setCommitPoint(TableLock.CommitPoint commitPoint, ChangePreconditions preconditions) {
        CatalogChange preparation = new CatalogChange.PrepareProvisional(getOwnerId(), commitPoint);
        return SchemaPublisher.retryConflicts(
                session, () -> SchemaPublisher.publish(session, preparation, preconditions));
    }

    /** Other sessions read from the cut of the confirmation on, so this waits until a cut has the session's rows. */
    LoopFuture<Void> confirm(ChangePreconditions preconditions) {
        return SchemaPublisher.publish(session, new CatalogChange.ConfirmProvisional(getOwnerId()), preconditions)
                .thenRun(this::reset);
    }

    /** Makes the controller revert the changes, or confirm them if their commit point has committed them. Never fails. */
    LoopFuture<Void> resolve() {
        return tryResolve().exceptionally(failure -> {
            session.sendWarning(
                    SqlState.WARNING,
                    "the changed relations stay locked until the transaction has ended in the background: "
                            + Futures.toSqlError(failure).message());
            return null;
        });
    }

    /** Like {@link #resolve}, but fails if that has to continue in the background. */
    LoopFuture<Void> tryResolve() {
        if (lock == null) {
            return LoopFuture.DONE;
        }
        CatalogChange reversal = new CatalogChange.RevertProvisional(lock.ownerId());
        reset();
        session.cancellation().reset();
        return session.cancellation()
                .runUninterruptibly(() -> SchemaPublisher.publish(session, reversal, ChangePreconditions.NONE))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        var _ = tableLocks.sendRelease(reversal);
                    }
                });
    }

    UUID getOwnerId() {
        return requireNonNull(lock).ownerId();
    }

    private @Nullable TableLock findLock(Catalog catalog) {
        return lock == null ? null : catalog.findProvisionalLock(lock.ownerId());
    }

    private void reset() {
        lock = null;
        hasPublished = false;
        isInDoubt = false;
    }
}
