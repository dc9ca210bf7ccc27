package io.lockstep.gateway.schema;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.SchemaParticipant;
import io.lockstep.gateway.transaction.TransactionCoordinator;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The DDL of a session's current transaction, with its table locks, as one participant of the commit. */
public final class SchemaTransaction implements SchemaParticipant {
    private final SchemaContext session;
    private final TableLocks tableLocks;
    private final ProvisionalChanges provisionalChanges;
    private final CommittedSchema committedSchema;
    private final UserChanges userChanges = new UserChanges();
    private @Nullable SchemaChanges changes;
    private ChangePreconditions commitPreconditions = ChangePreconditions.NONE;

    public SchemaTransaction(SchemaContext session) {
        this.session = session;
        this.tableLocks = new TableLocks(session);
        this.provisionalChanges = new ProvisionalChanges(session, tableLocks);
        this.committedSchema = new CommittedSchema(session, tableLocks);
    }

    public CommittedSchema committedSchema() {
        return committedSchema;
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
            changes = new SchemaChanges(session, provisionalChanges);
        }
        return changes;
    }

    /** Returns the schema that statements are bound against, given the one that the transaction would see without its DDL. */
    public Catalog applyPrivateChanges(Catalog published) {
        return userChanges.applyTo(hasUnpublishedChanges() ? getChanges().getLocalCatalog() : published);
    }

    /** Returns the schema to which the private changes were applied, or null if there are none. It lacks later DDL of others. */
    public @Nullable Catalog findPrivateBase() {
        if (hasUnpublishedChanges()) {
            return userChanges.restoreBaseUsers(getChanges().getBaseCatalog());
        }
        return userChanges.isEmpty()
                ? null
                : userChanges.restoreBaseUsers(session.transaction().getPublishedCatalog());
    }

    /** Runs DDL that was bound against {@code catalog}. Outside a block, a change of relations is published at once. */
    public LoopFuture<Void> applyChange(
            Catalog catalog, CatalogChange change, List<SchemaPublisher.Validation> validations) {
        TransactionCoordinator coordinator = session.coordinator();
        if (UserChanges.isUserChange(change)) {
            userChanges.add(catalog, change);
            coordinator.recordScriptStatement();
            return LoopFuture.DONE;
        }
        boolean isFirst = !provisionalChanges.isActive();
        boolean isWholeTransaction = !isActive()
                && !coordinator.rows().isActive()
                && !session.transaction().mayContinue();
        SchemaChanges pending = getChanges();
        pending.add(catalog, change, validations);
        if (coordinator.isInBlock()) {
            return LoopFuture.DONE;
        }
        return Futures.call(() -> isWholeTransaction && pending.canPublishPermanently()
                        ? pending.publishPermanently(List.of())
                        : coordinator.rows().flush().thenCompose(_ -> pending.publishProvisionally()))
                .whenComplete((_, _) -> changes = null)
                .thenRun(coordinator::recordScriptStatement)
                // Without a change in doubt, the statement can be bound again.
                .exceptionallyCompose(failure -> (isFirst && provisionalChanges.isActive()
                                ? provisionalChanges.resolve().thenCompose(_ -> tableLocks.releaseAll())
                                : LoopFuture.DONE)
                        .thenCompose(_ -> LoopFuture.failedFuture(failure)));
    }

    @Override
    public boolean isActive() {
        return changes != null || provisionalChanges.isActive() || !userChanges.isEmpty();
    }

    @Override
    public boolean needsConfirmation() {
        return provisionalChanges.isActive();
    }

    @Override
    public boolean hidesRowsOf(int tableId) {
        return provisionalChanges.discardsRowsOf(tableId);
    }

    @Override
    public LoopFuture<Void> prepare() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        provisionalChanges.checkInEffect(catalog);
        SchemaChanges pending = getChanges();
        boolean changesRelations = provisionalChanges.isActive() || pending.hasUnpublishedChanges();
        if (!changesRelations && userChanges.isEmpty()) {
            return LoopFuture.DONE;
        }
        checkCommit(catalog, changesRelations);
        RowParticipant rows = session.coordinator().rows();
        if (!provisionalChanges.isActive() && !rows.isActive() && pending.canPublishPermanently()) {
            return changesRelations ? pending.publishPermanently(userChanges.listChanges()) : publishUserChanges();
        }
        return publishRemainingChanges(pending);
    }

    private void checkCommit(Catalog catalog, boolean changesRelations) {
        commitPreconditions = new ChangePreconditions(
                Map.of(),
                null,
                session.findAuthor(
                        !changesRelations && userChanges.changesOnlyPasswordOf(session.user())
                                ? Privilege.NONE
                                : Privilege.ADMIN));
        commitPreconditions.checkCatalog(catalog);

        var _ = catalog.apply(new CatalogChange.Batch(userChanges.listChanges()));
    }

    @Override
    public LoopFuture<Void> attachTo(ShardTransaction transaction) {
        return session.callShard(() -> transaction.attachSchemaChanges(provisionalChanges.getOwnerId()))
                .thenCompose(_ -> setCommitPoint(transaction.shardId()));
    }

    @Override
    public LoopFuture<Void> commit() {
        return !userChanges.isEmpty() ? setCommitPoint(null) : provisionalChanges.confirm(commitPreconditions);
    }

    @Override
    public LoopFuture<Void> finishCommit() {
        boolean changesUsers = !userChanges.isEmpty();
        changes = null;
        userChanges.clear();
        LoopFuture<Void> confirmation = provisionalChanges.isActive()
                ? Futures.call(() -> provisionalChanges.confirm(ChangePreconditions.NONE))
                        .exceptionallyCompose(_ -> changesUsers ? resolveUserChanges() : provisionalChanges.resolve())
                : LoopFuture.DONE;
        return confirmation.thenCompose(_ -> tableLocks.releaseAll());
    }

    /** Until the confirmation, locks hide the old relations, but nodes still accept the old users. */
    private LoopFuture<Void> resolveUserChanges() {
        return provisionalChanges.tryResolve().exceptionally(failure -> {
            throw new SqlException(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    "the transaction has committed, but its changes of users may not be in effect yet: "
                            + Futures.toSqlError(failure).message());
        });
    }

    @Override
    public LoopFuture<Void> abort() {
        return provisionalChanges.resolve();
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
        rows.recordRemovedParents();
        return session.token().awaitNode().thenCompose(_ -> {
            Catalog published = session.lane().cluster().metadata().catalog();
            List<Operation.TableReplacement> replacements =
                    TableReplacements.listReplacements(rows.getUsedTableIds(), before, after, published);
            return rows.forEachShardTransaction(
                    transaction -> session.callShard(() -> transaction.adoptSchema(published.version(), replacements))
                            .thenAccept(_ -> {}));
        });
    }

    /** Returns what takes back the changes after this call, or throws if by then some of them have been published, or an earlier one has failed. */
    public Runnable createSavepoint() {
        int changeCount = changes == null ? 0 : changes.size();
        int userChangeCount = userChanges.size();
        return () -> {
            if (provisionalChanges.isInDoubt()) {
                throw new SqlException(
                                SqlState.INVALID_SAVEPOINT_SPECIFICATION,
                                "cannot roll back to a savepoint after a schema change of the transaction has failed")
                        .withHint("Roll back the transaction. A block checks new constraints when it next uses rows.");
            }
            if (changes != null) {
                changes.rollBackTo(changeCount);
            }
            userChanges.rollBackTo(userChangeCount);
        };
    }

    /** Releases the table locks. Never fails. */
    public LoopFuture<Void> finishTransaction() {
        changes = null;
        userChanges.clear();
        committedSchema.clearCache();
        return tableLocks.releaseAll();
    }

    /** Changes of users alone need a lock too, which holds their commit point. */
    private LoopFuture<Void> publishRemainingChanges(SchemaChanges pending) {
        if (pending.hasUnpublishedChanges()) {
            return pending.publishProvisionally();
        }
        return provisionalChanges.isActive()
                ? LoopFuture.DONE
                : provisionalChanges.publish(
                        new CatalogChange.Batch(List.of()), null, commitPreconditions, () -> LoopFuture.DONE);
    }

    private LoopFuture<Void> publishUserChanges() {
        CatalogChange change = new CatalogChange.Batch(userChanges.listChanges());
        return SchemaPublisher.retryConflicts(
                session, () -> SchemaPublisher.publish(session, change, commitPreconditions));
    }

    private LoopFuture<Void> setCommitPoint(@Nullable Integer shardId) {
        return provisionalChanges.setCommitPoint(
                new TableLock.CommitPoint(shardId, userChanges.listChanges()), commitPreconditions);
    }
}
