package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoRecord;
import io.lockstep.sql.plan.WritePlan;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The published DDL of a transaction from the first change on that no compensation could undo, such as a DROP TABLE. The old
 * relations and their rows are kept until the commit confirms the changes. A rollback restores them, and so does the
 * controller if this node fails.
 */
public final class ProvisionalChanges {
    private final Session session;
    private final TableLocks tableLocks;
    private @Nullable TableLock lock;
    private boolean hasPublished;
    /** Whether a change may be in effect although it, or the check of its new constraints, has not succeeded. */
    private boolean isInDoubt;
    /** Whether the transaction has written rows that the restored schema might not allow. */
    private boolean hasDependentWrites;

    ProvisionalChanges(Session session, TableLocks tableLocks) {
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
        lock = tableLocks.createLock(List.of(), List.of(), List.of(), List.of());
        isInDoubt = true;
        return SchemaPublisher.publish(
                        session,
                        new CatalogChange.Provisional(lock, !hasPublished, change),
                        base,
                        preconditions,
                        List.of())
                .whenComplete((_, failure) -> {
                    hasPublished |= failure == null;
                    if (failure != null
                            && (Futures.isError(failure, TableLock.CONFLICT)
                                    || ChangePreconditions.isStaleBinding(failure))) {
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

    /** Records a write under {@code catalog}, which has passed {@link #checkInEffect}. */
    public void recordWrite(Catalog catalog, WritePlan write) {
        TableLock held = findLock(catalog);
        if (held == null) {
            return;
        }
        UndoRecord undo = requireNonNull(held.undo());
        Table table = catalog.getTable(write.tableId());
        hasDependentWrites |= undo.restoresConstraints(table)
                || (removesKeys(table, write)
                        && ShardPlan.listRelatedTables(catalog, table.id()).stream()
                                .anyMatch(related ->
                                        held.tableIds().contains(related.id()) && !undo.discardsRows(related)));
    }

    /** Returns whether the changes have to be confirmed before the transaction's rows commit. */
    boolean hasDependentWrites() {
        return hasDependentWrites;
    }

    LoopFuture<Void> confirm() {
        if (lock == null) {
            return LoopFuture.DONE;
        }
        CatalogChange confirmation = new CatalogChange.ConfirmProvisional(lock.ownerId());
        // Other sessions read from the cut of the confirmation on, so that cut must have the new rows.
        return session.token()
                .awaitVisibility()
                .thenCompose(_ -> SchemaPublisher.publish(session, confirmation, ChangePreconditions.NONE))
                .thenRun(this::reset);
    }

    /** Never fails. */
    LoopFuture<Void> revert() {
        if (lock == null) {
            return LoopFuture.DONE;
        }
        CatalogChange reversal = new CatalogChange.RevertProvisional(lock.ownerId());
        reset();
        session.cancellation().reset();
        return session.cancellation()
                .runUninterruptibly(() -> SchemaPublisher.publish(session, reversal, ChangePreconditions.NONE))
                .exceptionally(failure -> {
                    session.sendWarning(
                            SqlState.WARNING,
                            "the dropped or truncated relations will be restored in the background: "
                                    + Futures.toSqlError(failure).message());
                    var _ = tableLocks.sendRelease(reversal);
                    return null;
                });
    }

    private static boolean removesKeys(Table table, WritePlan write) {
        List<WritePlan.Assignment> assignments = switch (write) {
            case WritePlan.Update update -> update.assignments();
            case WritePlan.Insert insert
            when insert.onConflict() != null -> insert.onConflict().assignments();
            default -> List.of();
        };
        return write instanceof WritePlan.Delete
                || assignments.stream()
                        .anyMatch(assignment -> table.primaryKey().contains(assignment.column()));
    }

    private @Nullable TableLock findLock(Catalog catalog) {
        return lock == null ? null : catalog.findProvisionalLock(lock.ownerId());
    }

    private void reset() {
        lock = null;
        hasPublished = false;
        isInDoubt = false;
        hasDependentWrites = false;
    }
}
