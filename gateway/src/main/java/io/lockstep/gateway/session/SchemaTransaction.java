package io.lockstep.gateway.session;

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
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The DDL of a session's current transaction, with its table locks, as one participant of the commit. */
public final class SchemaTransaction implements SchemaParticipant {
    private final Session session;
    private final TableLocks tableLocks;
    private final ProvisionalChanges provisionalChanges;
    private final CommittedSchema committedSchema;
    private final UserChanges userChanges = new UserChanges();
    private @Nullable SchemaChanges changes;
    private ChangePreconditions commitPreconditions = ChangePreconditions.NONE;
    private boolean commitsBeforeRows;

    SchemaTransaction(Session session) {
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
    Catalog applyPrivateChanges(Catalog published) {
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
            coordinator.recordSchemaStatement();
            return LoopFuture.DONE;
        }
        boolean isFirst = !provisionalChanges.isActive();
        if (!coordinator.isInBlock() && !discardsData()) {
            boolean discards = CatalogUndo.discardsData(catalog, catalog.apply(change));
            if (!isFirst && discards && coordinator.commitsInParts()) {
                // Otherwise, the later parts could not commit the earlier DDL without this one.
                return coordinator.commitSchemaEarly().thenCompose(_ -> applyChange(catalog, change, validations));
            }
        }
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
                .thenRun(coordinator::recordSchemaStatement)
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
    public boolean commitsBeforeRows() {
        return commitsBeforeRows;
    }

    @Override
    public boolean mustCommitWithRows() {
        if (provisionalChanges.hasDependentWrites()) {
            return true;
        }
        if (session.coordinator().isInBlock() || !provisionalChanges.hasLastingWrites()) {
            return false;
        }
        // From a DROP or TRUNCATE on, an error must restore the old rows.
        return !discardsData();
    }

    @Override
    public boolean hasMovedData() {
        // After a drop, a guess would refuse the early commit.
        return provisionalChanges.hasMovedData() || (provisionalChanges.mayHaveMovedData() && !discardsData());
    }

    @Override
    public boolean mayLastWriteMoveData() {
        return provisionalChanges.mayLastWriteMoveData();
    }

    @Override
    public boolean changesUsers() {
        return !userChanges.isEmpty();
    }

    @Override
    public boolean dropsRelations() {
        return provisionalChanges.dropsRelations();
    }

    @Override
    public boolean discardsData() {
        return provisionalChanges.discardsData()
                || (hasUnpublishedChanges()
                        && CatalogUndo.discardsData(
                                getChanges().getBaseCatalog(), getChanges().getLocalCatalog()));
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
        boolean precedesRows = !provisionalChanges.isActive() && pending.precedesRowChanges();
        return publishRemainingChanges(pending).thenCompose(_ -> {
            commitsBeforeRows = rows.hasWrites() && !canCommitInShard() && shouldCommitBeforeRows(precedesRows);
            return commitsBeforeRows ? pinUsedTables() : LoopFuture.DONE;
        });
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
        // Without a commit point, nothing else validates them before the rows commit.
        var _ = catalog.apply(new CatalogChange.Batch(userChanges.listChanges()));
    }

    @Override
    public boolean commitsAroundRows() {
        return hasUnpublishedChanges()
                && session.coordinator().rows().hasWrites()
                && !canCommitInShard()
                && (provisionalChanges.hasDependentWrites() || provisionalChanges.mayHaveMovedData())
                && !provisionalChanges.dependsOnRows()
                && (discardsData() || getChanges().checksOwnWrites());
    }

    @Override
    public LoopFuture<Void> commitAroundRows(Supplier<LoopFuture<Void>> remainingCommit) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        provisionalChanges.checkInEffect(catalog);
        checkCommit(catalog, /* changesRelations= */ true);
        commitsBeforeRows = false;
        return pinUsedTables()
                .thenCompose(_ -> session.coordinator().rows().prepare())
                .thenCompose(_ -> getChanges().publishProvisionally(remainingCommit));
    }

    /**
     * Chooses the part that a node failure may leave alone. The changes may hold the copies of what the rows remove, and the rows
     * those of what the changes discard. A move through the client is only a guess, which must not divide a refill.
     */
    private boolean shouldCommitBeforeRows(boolean precedesRows) {
        Transaction transaction = session.transaction();
        boolean discardsOriginal = provisionalChanges.discardsOriginalOf(transaction.getAllCopies());
        if (provisionalChanges.hasDependentWrites() || provisionalChanges.hasMovedData()) {
            if (discardsOriginal) {
                refuseUnsafeCommit();
            }
            return provisionalChanges.hasDependentWrites() || !discardsOriginal;
        }
        return !discardsOriginal
                && !provisionalChanges.discardsOriginalOf(
                        transaction.getClientReads().getOriginals())
                && (precedesRows || !provisionalChanges.dependsOnRows());
    }

    /** Refuses a commit in parts that a node failure could leave with neither a copy nor its original, whichever part goes first. */
    private void refuseUnsafeCommit() {
        // After an early commit, the rollback itself could discard a part of the committed rows.
        if (!session.coordinator().hasCommittedRows()
                && session.coordinator().rows().getLockedKeys().size() > 1) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "the writes of several shard key values depend on a schema change, which also drops or truncates data that they have copied")
                    .withHint("Run COMMIT before the DROP or TRUNCATE of that data.");
        }
    }

    @Override
    public boolean canCommitInShard() {
        return session.coordinator().rows().getLockedKeys().size() == 1
                || session.coordinator().rows().commitsAtomically();
    }

    @Override
    public LoopFuture<Void> attachTo(ShardTransaction transaction) {
        return session.callShard(() -> transaction.attachSchemaChanges(provisionalChanges.getOwnerId()))
                .thenCompose(_ -> setCommitPoint(transaction.shardId()));
    }

    @Override
    public LoopFuture<Void> commit() {
        return commitsBeforeRows || !userChanges.isEmpty()
                ? setCommitPoint(null)
                : provisionalChanges.confirm(commitPreconditions);
    }

    @Override
    public LoopFuture<Void> finishCommit() {
        boolean changesUsers = changesUsers();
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
        return session.token().awaitNode().thenCompose(_ -> {
            Catalog published = session.lane().cluster().metadata().catalog();
            List<Operation.TableReplacement> replacements =
                    TableReplacements.listReplacements(rows.getUsedTableIds(), before, after, published);
            return rows.forEachShardTransaction(
                    transaction -> session.callShard(() -> transaction.adoptSchema(published.version(), replacements))
                            .thenAccept(_ -> {}));
        });
    }

    /** Returns what takes back the changes after this call, or throws if some of them have been published by then. */
    Runnable createSavepoint() {
        int changeCount = changes == null ? 0 : changes.size();
        int userChangeCount = userChanges.size();
        return () -> {
            if (changes != null) {
                changes.rollBackTo(changeCount);
            }
            userChanges.rollBackTo(userChangeCount);
        };
    }

    /** Releases the table locks. Never fails. */
    LoopFuture<Void> finishTransaction() {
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
                        new CatalogChange.Batch(List.of()),
                        null,
                        commitPreconditions,
                        () -> LoopFuture.DONE,
                        /* remainingCommit= */ null);
    }

    private LoopFuture<Void> publishUserChanges() {
        CatalogChange change = new CatalogChange.Batch(userChanges.listChanges());
        return SchemaPublisher.retryConflicts(
                session, () -> SchemaPublisher.publish(session, change, commitPreconditions));
    }

    /** From then on, only DDL that the shards already know of can invalidate the transaction's plans. */
    private LoopFuture<Void> pinUsedTables() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        CatalogChange pin =
                tableLocks.createPlanLock(session.coordinator().rows().getUsedTableIds(), catalog);
        return SchemaPublisher.retryConflicts(
                        session, () -> SchemaPublisher.publish(session, pin, ChangePreconditions.NONE))
                .thenCompose(_ -> adoptSchema(catalog, catalog));
    }

    private LoopFuture<Void> setCommitPoint(@Nullable Integer shardId) {
        return provisionalChanges.setCommitPoint(
                new TableLock.CommitPoint(shardId, userChanges.listChanges()), commitPreconditions);
    }
}
