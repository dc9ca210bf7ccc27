package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.SchemaParticipant;
import io.lockstep.gateway.transaction.TransactionCoordinator;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The DDL of a session's current transaction, with its table locks, as one participant of the commit. */
public final class SchemaTransaction implements SchemaParticipant {
    private final Session session;
    private final TableLocks tableLocks;
    private final ProvisionalChanges provisionalChanges;
    private @Nullable SchemaChanges changes;
    private boolean commitsBeforeRows;

    SchemaTransaction(Session session) {
        this.session = session;
        this.tableLocks = new TableLocks(session);
        this.provisionalChanges = new ProvisionalChanges(session, tableLocks);
    }

    public TableLocks tableLocks() {
        return tableLocks;
    }

    public ProvisionalChanges provisionalChanges() {
        return provisionalChanges;
    }

    public boolean hasUnpublishedChanges() {
        return changes != null && changes.hasUnpublishedChanges();
    }

    /** Returns whether unpublished DDL has created {@code relationId}. That id is a prediction, and may be another session's. */
    public boolean isUnpublished(int relationId) {
        return hasUnpublishedChanges() && getChanges().getBaseCatalog().findRelation(relationId) == null;
    }

    /** Fails with 40001 if another session has renamed {@code relationId} since the block has taken its private catalog. */
    public void checkNotRenamed(int relationId) {
        CatalogObject bound =
                hasUnpublishedChanges() ? getChanges().getBaseCatalog().findRelation(relationId) : null;
        if (bound != null) {
            new ChangePreconditions(Map.of(relationId, bound.name()), null, null)
                    .checkCatalog(session.lane().cluster().metadata().catalog());
        }
    }

    public SchemaChanges getChanges() {
        if (changes == null) {
            changes = new SchemaChanges(session, tableLocks, provisionalChanges);
        }
        return changes;
    }

    /**
     * Runs DDL that was bound against {@code catalog}. Outside a block it commits together with the writes before it.
     */
    public LoopFuture<Void> applyChange(
            Catalog catalog, CatalogChange change, List<SchemaPublisher.Validation> validations) {
        SchemaChanges pending = getChanges();
        pending.add(catalog, change, validations);
        if (session.coordinator().isInBlock()) {
            return LoopFuture.DONE;
        }
        return Futures.call(() -> commitStatement(pending, change))
                .exceptionallyCompose(failure -> pending.rollBack().thenCompose(_ -> LoopFuture.failedFuture(failure)))
                .whenComplete((_, _) -> changes = null);
    }

    @Override
    public boolean isActive() {
        return changes != null || provisionalChanges.isActive();
    }

    @Override
    public boolean needsConfirmation() {
        return provisionalChanges.isActive();
    }

    @Override
    public boolean commitsBeforeRows() {
        return commitsBeforeRows;
    }

    @Override
    public void checkEarlyCommitAllowed() {
        if (provisionalChanges.hasDependentWrites()) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "this statement commits rows early, but they depend on a DROP or TRUNCATE that can still be rolled back")
                    .withHint("Run COMMIT after the DROP or TRUNCATE.");
        }
    }

    @Override
    public LoopFuture<Void> prepare() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        provisionalChanges.checkInEffect(catalog);
        SchemaChanges pending = getChanges();
        pending.checkPrivilege(catalog);
        // Otherwise the rows go first, so that a node failure discards old rows only if their replacements
        // have committed.
        commitsBeforeRows =
                provisionalChanges.isActive() ? provisionalChanges.hasDependentWrites() : pending.precedesRowChanges();
        return pending.publishForCommit()
                .thenCompose(_ -> commitsBeforeRows
                                && needsConfirmation()
                                && session.coordinator().rows().isActive()
                        ? pending.pinUsedTables()
                        : LoopFuture.DONE);
    }

    @Override
    public LoopFuture<Void> commit() {
        // Even a confirmation that fails may take effect, and a compensation would then drop the only remaining table.
        getChanges().discardCompensations();
        return provisionalChanges.confirm();
    }

    @Override
    public LoopFuture<Void> abort() {
        return provisionalChanges.revert().thenCompose(_ -> changes == null ? LoopFuture.DONE : changes.rollBack());
    }

    /**
     * Lets the open shard transactions continue after this transaction has published the change from {@code before} to
     * {@code after}.
     */
    LoopFuture<Void> adoptSchema(Catalog before, Catalog after) {
        RowParticipant rows = session.coordinator().rows();
        if (!rows.isActive()) {
            return LoopFuture.DONE;
        }
        return session.token().awaitNode().thenCompose(_ -> {
            Catalog published = session.lane().cluster().metadata().catalog();
            List<Operation.TableReplacement> replacements =
                    TableReplacements.listReplacements(rows.getUsedTableIds(), before, after, published);
            return rows.forEachShardTransaction(
                    transaction -> session.callShard(() -> transaction.adoptSchema(published.version(), replacements))
                            .thenAccept(_ -> {}));
        });
    }

    int countChanges() {
        return changes == null ? 0 : changes.size();
    }

    void rollBackTo(int changeCount) {
        if (changes != null) {
            changes.rollBackTo(changeCount);
        }
    }

    /** Releases the table locks. Never fails. */
    LoopFuture<Void> finishTransaction() {
        changes = null;
        return tableLocks.releaseAll();
    }

    private LoopFuture<Void> commitStatement(SchemaChanges pending, CatalogChange change) {
        TransactionCoordinator coordinator = session.coordinator();
        Catalog before = pending.getBaseCatalog();
        Catalog after = pending.getLocalCatalog();
        // Rows must survive the failure of a later statement, so their removal stays provisional, and so does all DDL
        // after it.
        if (!provisionalChanges.isActive()
                && !(session.transaction().mayContinue() && CatalogUndo.discardsData(before, after))) {
            return coordinator.commitSchemaEarly().thenCompose(_ -> tableLocks.releaseAll());
        }
        checkEarlyCommitAllowed();
        return coordinator
                .rows()
                .flush()
                .thenCompose(_ -> before.users().equals(after.users())
                        ? pending.publishProvisionally()
                        : SchemaPublisher.publish(session, change, pending.createPreconditions())
                                .thenRun(coordinator::recordEarlySchemaCommit))
                .thenCompose(_ -> coordinator.commitWritesEarly());
    }
}
