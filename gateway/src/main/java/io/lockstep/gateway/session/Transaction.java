package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.plan.SessionCommand.TransactionModes;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current transaction of a session: a block after BEGIN, or else the implicit one that lasts until Sync. */
public final class Transaction {
    public static final SqlError FAILED = new SqlError(
            SqlState.IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block");

    private static final int[] NO_KEYS = {};

    private final Session session;
    private final TransactionIsolation isolation;
    private final TableLocks tableLocks;
    private final ProvisionalChanges provisionalChanges;
    private final SavepointStack savepoints = new SavepointStack();
    private Runnable finishListener = () -> {};
    private boolean isInBlock;
    private boolean isFailed;

    private @Nullable Long timestamp;
    private @Nullable ShardTransactions writes;
    private @Nullable SchemaChanges schemaChanges;

    private boolean hasCommittedEarly;
    private boolean hasCommittedSchema;
    private boolean isContinuedByQuery;

    Transaction(Session session) {
        this.session = session;
        this.isolation = new TransactionIsolation(session, this);
        this.tableLocks = new TableLocks(session);
        this.provisionalChanges = new ProvisionalChanges(session, tableLocks);
    }

    public TransactionIsolation isolation() {
        return isolation;
    }

    public void setFinishListener(Runnable listener) {
        finishListener = listener;
    }

    public boolean isInBlock() {
        return isInBlock;
    }

    /** Records whether the query string has statements after the current one. */
    public void setContinuedByQuery(boolean isContinued) {
        isContinuedByQuery = isContinued;
    }

    /** Returns whether this transaction may have statements after the current one, even outside a block. */
    public boolean mayContinue() {
        return isInBlock || isContinuedByQuery || session.connection().isInPipeline();
    }

    public boolean isFailed() {
        return isFailed;
    }

    public boolean hasAccessedRows() {
        return isolation.hasReadWithoutLock() || hasLocked() || schemaChanges != null || provisionalChanges.isActive();
    }

    boolean hasLocked() {
        return writes != null;
    }

    /** Returns the value of {@code now()}. */
    public long getTimestamp() {
        if (timestamp == null) {
            timestamp = DateTimes.fromUnixMicros(session.lane().loop().wallClockMicros());
        }
        return timestamp;
    }

    /** Returns the schema that statements are bound against. */
    public Catalog getCatalog() {
        if (schemaChanges != null && schemaChanges.hasUnpublishedChanges()) {
            return schemaChanges.getLocalCatalog();
        }
        Snapshot snapshot = isolation.getHeldSnapshot();
        return snapshot == null ? session.lane().cluster().metadata().catalog() : snapshot.catalog();
    }

    public boolean hasUnpublishedSchema() {
        return schemaChanges != null && schemaChanges.hasUnpublishedChanges();
    }

    public SchemaChanges getSchemaChanges() {
        if (schemaChanges == null) {
            schemaChanges = new SchemaChanges(session, tableLocks, provisionalChanges);
        }
        return schemaChanges;
    }

    public TableLocks tableLocks() {
        return tableLocks;
    }

    public ProvisionalChanges provisionalChanges() {
        return provisionalChanges;
    }

    public void begin(TransactionModes modes) {
        if (isInBlock) {
            session.sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        isInBlock = true;
        var _ = getTimestamp(); // now() is the time of BEGIN, not of its first call.
        isolation.setModes(modes);
    }

    public Set<ByteKey> getLockedKeys() {
        return writes == null ? Set.of() : writes.keys();
    }

    Stream<LockId> streamHeldLocks() {
        return Stream.concat(tableLocks.streamHeldLocks(), writes == null ? Stream.empty() : writes.streamRowLocks());
    }

    /** Returns the locks that this transaction holds under any of {@code shardKeys}. */
    List<LockId> listRowLocks(List<byte[]> shardKeys) {
        return writes == null ? List.of() : writes.listRowLocks(shardKeys);
    }

    IntSet getUsedTableIds() {
        return writes == null ? IntSet.of() : writes.usedTableIds();
    }

    /** Adds {@code shardKey} to the transaction, and queues {@code call}, if present, until the next {@link #flush} or {@link #commit}. */
    public void enqueue(ByteKey shardKey, @Nullable ShardCall call) {
        if (writes == null) {
            writes = new ShardTransactions(session);
        }
        if (!writes.keys().isEmpty() && !writes.keys().contains(shardKey)) {
            isolation.checkSecondKey();
        }
        isolation.checkLockAllowed();
        writes.add(shardKey, call);
    }

    /** Makes {@code sourceKey} commit only after {@code destinationKey} has. Both keys must have been enqueued. */
    public void recordRowMove(ByteKey sourceKey, ByteKey destinationKey) {
        requireNonNull(writes).recordRowMove(sourceKey, destinationKey);
    }

    /** Records that rows were committed ahead of this transaction, so that a rollback warns about them. */
    public void recordEarlyCommit() {
        hasCommittedEarly = true;
    }

    /** Returns {@code error}, extended by what this transaction has committed despite it. */
    public SqlError describeFailure(SqlError error) {
        if (isolation.getHeldSnapshot() != null && error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            // A failover or a pause can cost a transaction its cut. Frameworks retry 40001, but not 72000.
            return new SqlError(SqlState.SERIALIZATION_FAILURE, error.message()).withHint("Retry the transaction.");
        }
        return hasCommittedEarly ? PartialCommits.describe(error, "earlier writes of this transaction") : error;
    }

    /** Runs DDL that was bound against {@code catalog}. Outside a block it commits together with the writes before it. */
    public LoopFuture<Void> changeSchema(
            Catalog catalog, CatalogChange change, List<SchemaPublisher.Validation> validations) {
        SchemaChanges changes = getSchemaChanges();
        changes.add(catalog, change, validations);
        if (isInBlock) {
            return LoopFuture.DONE;
        }
        return Futures.call(() -> commitSchemaStatement(changes, change))
                .exceptionallyCompose(failure -> changes.rollBack().thenCompose(_ -> LoopFuture.failedFuture(failure)))
                .whenComplete((_, _) -> schemaChanges = null);
    }

    /** Lets the open shard transactions continue after this transaction has published the change from {@code before} to {@code after}. */
    LoopFuture<Void> adoptSchema(Catalog before, Catalog after) {
        return writes == null ? LoopFuture.DONE : writes.adoptSchema(before, after);
    }

    public boolean isQueueFull() {
        return writes != null && writes.isFull();
    }

    /** Runs the queued statements without committing. */
    public LoopFuture<Void> flush() {
        return writes == null ? LoopFuture.DONE : Futures.call(writes::flush);
    }

    /** Commits the writes so far and continues, before an operation that cannot be part of them. Under {@code per_key}, the other keys stay locked. */
    public LoopFuture<Void> commitWritesEarly() {
        checkEarlyCommitAllowed();
        savepoints.clear();
        if (writes != null && writes.hasKeyWithoutWrites() && session.settings().isPerKey()) {
            return writes.commitWrittenKeys().thenAccept(hasCommitted -> hasCommittedEarly |= hasCommitted);
        }
        return writes == null ? LoopFuture.DONE : commitWrites().thenRun(this::recordEarlyCommit);
    }

    public LoopFuture<Void> commit() {
        ShardTransactions committedWrites = writes;
        boolean changesSchema = schemaChanges != null || provisionalChanges.isActive();
        if (committedWrites == null && !changesSchema) {
            return finish(true);
        }
        LoopFuture<Void> outcome = changesSchema ? Futures.call(this::commitRowsAndSchema) : commitWrites();
        return outcome.whenComplete((_, failure) -> {
                    if (failure != null) {
                        // A failed COMMIT ends the block. If a statement before it failed, the client skips the COMMIT.
                        isInBlock &= committedWrites != null && committedWrites.hasUnfinishedWrite();
                        savepoints.clear();
                    }
                })
                .thenCompose(_ -> finish(true));
    }

    /** Never fails. */
    public LoopFuture<Void> rollBack() {
        if (writes != null) {
            writes.rollBackTo(NO_KEYS, false);
        }
        if (hasCommittedSchema) {
            session.sendWarning(
                    SqlState.WARNING,
                    (provisionalChanges.isActive() ? "up to the first DROP TABLE, DROP COLUMN or TRUNCATE, " : "")
                            + "the preceding schema changes stay committed, because they ran outside a transaction block");
        }
        if (hasCommittedEarly) {
            session.sendWarning(
                    SqlState.WARNING,
                    "rows of this transaction stay committed, because a bulk write or a schema change committed them early"
                            + (provisionalChanges.isActive()
                                    ? ", except in the tables that this rollback drops or restores"
                                    : ""));
        }
        return provisionalChanges
                .revert()
                .thenCompose(_ -> schemaChanges == null ? LoopFuture.DONE : schemaChanges.rollBack())
                .thenCompose(_ -> finish(false));
    }

    /** Handles the failure of a statement. Locks are released at once, unless a savepoint can resume the block. */
    public LoopFuture<Void> abort() {
        boolean wasInBlock = isInBlock;
        return (savepoints.isEmpty() ? rollBack() : LoopFuture.DONE).thenRun(() -> {
            isInBlock = wasInBlock;
            isFailed = wasInBlock;
        });
    }

    public void createSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        savepoints.checkCapacity(getLockedKeys().size());
        savepoints.push(new SavepointStack.Savepoint(
                name,
                session.parameters().state(),
                writes == null ? NO_KEYS : writes.createSavepoint(),
                schemaChanges == null ? 0 : schemaChanges.size()));
    }

    public void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.release(name);
    }

    public void rollBackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        SavepointStack.Savepoint savepoint = savepoints.truncateAfter(name);
        if (schemaChanges != null) {
            schemaChanges.rollBackTo(savepoint.schemaChangeCount());
        }
        if (writes != null) {
            // The client may still use what it read after the savepoint, so a repeatable read keeps its lock.
            writes.rollBackTo(savepoint.writes(), isolation.locksReads());
        }
        session.parameters().update(savepoint.parameters());
        isFailed = false;
    }

    public void checkOutsideBlock(String operation) {
        if (isInBlock) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, operation + " cannot run inside a transaction block");
        }
    }

    public void checkInBlock(String operation) {
        if (!isInBlock) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, operation + " can only be used in transaction blocks");
        }
    }

    private LoopFuture<Void> commitSchemaStatement(SchemaChanges changes, CatalogChange change) {
        Catalog before = changes.getBaseCatalog();
        Catalog after = changes.getLocalCatalog();
        // Rows must survive the failure of a later statement, so their removal stays provisional, and so does all DDL
        // after it.
        if (!provisionalChanges.isActive() && !(mayContinue() && CatalogUndo.discardsData(before, after))) {
            boolean hasRowChanges = writes != null;
            return commitRowsAndSchema().thenCompose(_ -> {
                hasCommittedSchema = true;
                hasCommittedEarly |= hasRowChanges;
                return tableLocks.releaseAll();
            });
        }
        checkEarlyCommitAllowed();
        return flush().thenCompose(_ -> before.users().equals(after.users())
                        ? changes.publishProvisionally()
                        : SchemaPublisher.publish(session, change, null, List.of())
                                .thenRun(() -> hasCommittedSchema = true))
                .thenCompose(_ -> commitWritesEarly());
    }

    private void checkEarlyCommitAllowed() {
        if (provisionalChanges.hasDependentWrites()) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "this statement commits rows early, but they depend on a DROP or TRUNCATE that can still be rolled back")
                    .withHint("Run COMMIT after the DROP or TRUNCATE.");
        }
    }

    /** Runs the statements and publishes the schema changes, all of which a rollback can undo, and then commits both. */
    private LoopFuture<Void> commitRowsAndSchema() {
        provisionalChanges.checkInEffect(session.lane().cluster().metadata().catalog());
        SchemaChanges changes = getSchemaChanges();
        // Otherwise the rows go first, so that a node failure discards old rows only if their replacements have
        // committed.
        boolean confirmsFirst =
                provisionalChanges.isActive() ? provisionalChanges.hasDependentWrites() : changes.precedesRowChanges();
        return flush().thenCompose(_ -> changes.publishForCommit()).thenCompose(_ -> {
            ShardTransactions rows = writes;
            if (rows == null) {
                return provisionalChanges.isActive()
                        ? session.cancellation().runUninterruptibly(this::confirmProvisionalChanges)
                        : LoopFuture.DONE;
            }
            return (provisionalChanges.isActive() ? commitInTwoParts(rows, confirmsFirst) : commitWrites())
                    .whenComplete((_, _) -> {
                        if (rows.mayHaveCommitted()) {
                            changes.discardCompensations();
                        }
                    });
        });
    }

    /** Neither part can be undone, so everything that could fail the second one, except an outage, is checked before the first. */
    private LoopFuture<Void> commitInTwoParts(ShardTransactions rows, boolean confirmsFirst) {
        LoopFuture<Void> pinning = confirmsFirst ? getSchemaChanges().pinUsedTables() : LoopFuture.DONE;
        return pinning.thenCompose(_ -> rows.prepareCommit())
                .thenCompose(_ -> session.cancellation()
                        .runUninterruptibly(() -> confirmsFirst
                                ? confirmProvisionalChanges()
                                        .thenCompose(_ -> PartialCommits.runAfter(
                                                "the transaction's schema changes", this::commitWrites))
                                : commitWrites()
                                        .thenCompose(_ -> PartialCommits.runAfter(
                                                "the transaction's row changes", this::confirmProvisionalChanges))));
    }

    private LoopFuture<Void> confirmProvisionalChanges() {
        // Even a confirmation that fails may take effect, and a compensation would then drop the only remaining table.
        getSchemaChanges().discardCompensations();
        return provisionalChanges.confirm();
    }

    private LoopFuture<Void> commitWrites() {
        ShardTransactions committed = requireNonNull(writes);
        GatewayMetrics.OperationMeter meter =
                session.lane().resources().metrics().writes();
        long startNanos = meter.start(session.lane().loop());
        return Futures.call(() -> committed.commit(isInBlock)).thenCompose(_ -> {
            writes = null;
            meter.finish(session.lane().loop(), startNanos);
            return session.settings().isPerKey() ? session.token().awaitVisibility() : LoopFuture.DONE;
        });
    }

    private LoopFuture<Void> finish(boolean isCommitted) {
        finishListener.run();
        session.parameters().finishTransaction(isCommitted);
        isolation.reset();
        savepoints.clear();
        isInBlock = false;
        isFailed = false;
        timestamp = null;
        writes = null;
        schemaChanges = null;
        hasCommittedEarly = false;
        hasCommittedSchema = false;
        isContinuedByQuery = false;
        LoopFuture<Void> release = tableLocks.releaseAll();
        return release.isDone()
                ? session.releaseTransactionLocks()
                : release.thenCompose(_ -> session.releaseTransactionLocks());
    }
}
