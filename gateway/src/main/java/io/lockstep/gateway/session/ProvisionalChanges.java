package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.transaction.PartialCommits;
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
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The DDL that a transaction has published, but not committed. The old relations and their rows are kept until the commit confirms
 * the changes. Only the controller restores them: at a rollback, or if this node fails.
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
    /** Whether a new constraint may hold only with the transaction's uncommitted rows. */
    private boolean usesOwnWrites;
    /** Whether the transaction has, since its first change, written a table whose rows a rollback keeps. */
    private boolean hasLastingWrites;

    private RowMoves moves = new RowMoves();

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
     * @param remainingCommit if present, the earlier changes become permanent with this one's publication, and it commits the rest
     */
    LoopFuture<Void> publish(
            CatalogChange change,
            @Nullable Catalog base,
            ChangePreconditions preconditions,
            Supplier<LoopFuture<Void>> verification,
            @Nullable Supplier<LoopFuture<Void>> remainingCommit) {
        checkInEffect(session.lane().cluster().metadata().catalog());
        lock = tableLocks.createLock(List.of());
        isInDoubt = true;
        return SchemaPublisher.publish(
                        session,
                        new CatalogChange.Provisional(lock, !hasPublished, change, remainingCommit != null),
                        base,
                        preconditions)
                .whenComplete((_, failure) -> {
                    hasPublished |= failure == null;
                    if (failure != null && !Futures.hasSqlState(failure, SqlState.TRANSACTION_RESOLUTION_UNKNOWN)) {
                        isInDoubt = false;
                        lock = hasPublished ? lock : null;
                    }
                })
                .thenCompose(_ -> remainingCommit == null
                        ? verifyChange(verification)
                        : continueCommit(() -> verifyChange(verification).thenCompose(_ -> remainingCommit.get())));
    }

    private LoopFuture<Void> verifyChange(Supplier<LoopFuture<Void>> verification) {
        return verification.get().thenRun(() -> isInDoubt = false);
    }

    /** A part of the transaction has committed, so even a cancellation that has already arrived is too late. */
    private LoopFuture<Void> continueCommit(Supplier<LoopFuture<Void>> steps) {
        session.coordinator().recordEarlySchemaCommit();
        session.cancellation().reset();
        return session.cancellation()
                .runUninterruptibly(
                        () -> PartialCommits.runAfter("the schema changes that the writes have used", steps));
    }

    /** Throws if the changes have failed, or if the controller has reverted them in {@code catalog}. */
    public void checkInEffect(Catalog catalog) {
        if (isActive() && (isInDoubt || findLock(catalog) == null)) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
    }

    /** Records a write under the published {@code catalog}, which has passed {@link #checkInEffect}. */
    public void recordWrite(Catalog catalog, WriteFootprint write) {
        TableLock held = findLock(catalog);
        Table table = catalog.findTable(write.target().tableId());
        if (held == null || table == null) {
            return;
        }
        UndoRecord undo = requireNonNull(held.undo());
        hasLastingWrites |= !undo.discardsRows(table);
        moves.recordWrite(catalog, held, table, write, session.transaction().getClientReads());
        hasDependentWrites |= undo.restoresConstraints(table)
                && (write.insertsRows() || write.deletesRows() || !undo.discardsUpdate(table, write.assignedColumns()));
        if (!hasDependentWrites && removesKeys(table, write)) {
            Set<Integer> parentIds = undo.listRestoredParentIds(catalog);
            hasDependentWrites = ShardPlan.listRelatedTables(catalog, table.id()).stream()
                    .anyMatch(related -> parentIds.contains(related.id()) && !undo.discardsRows(related));
        }
    }

    /** Returns whether the transaction's rows must not commit unless the changes do. */
    boolean hasDependentWrites() {
        return hasDependentWrites;
    }

    boolean hasLastingWrites() {
        return hasLastingWrites;
    }

    /** Returns whether a rollback could discard the only copy of data that the transaction's writes have moved. */
    boolean hasMovedData() {
        return moves.hasMovedData();
    }

    boolean mayHaveMovedData() {
        return moves.mayHaveMovedData();
    }

    boolean mayLastWriteMoveData() {
        return moves.mayLastWriteMoveData();
    }

    void recordUseOfOwnWrites() {
        usesOwnWrites = true;
    }

    /** Returns whether the changes would lose data, or leave a constraint violated, if they committed without the rows. */
    boolean dependsOnRows() {
        return usesOwnWrites || discardsData();
    }

    /** Returns whether the changes have dropped or truncated a table, or dropped a column. */
    boolean discardsData() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        TableLock held = findLock(catalog);
        return held != null && requireNonNull(held.undo()).restoresData(catalog);
    }

    /** Returns whether the changes discard an original of {@code copies}. A helper table counts only if its own source may be gone too. */
    boolean discardsOriginalOf(RowCopies copies) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        TableLock held = findLock(catalog);
        return held != null
                && copies.isOriginalDiscarded(null, catalog)
                && session.transaction()
                        .collectAllReads()
                        .isOriginalDiscarded(requireNonNull(held.undo()).originals(), catalog);
    }

    boolean dropsRelations() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        TableLock held = findLock(catalog);
        return held != null && requireNonNull(held.undo()).restoresRelations(catalog);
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

    private static boolean removesKeys(Table table, WriteFootprint write) {
        return write.deletesRows() || write.assignedColumns().stream().anyMatch(table.primaryKey()::contains);
    }

    private @Nullable TableLock findLock(Catalog catalog) {
        return lock == null ? null : catalog.findProvisionalLock(lock.ownerId());
    }

    private void reset() {
        lock = null;
        hasPublished = false;
        isInDoubt = false;
        hasDependentWrites = false;
        usesOwnWrites = false;
        hasLastingWrites = false;
        moves = new RowMoves();
    }
}
