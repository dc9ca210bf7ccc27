package io.lockstep.gateway.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.gateway.lane.WritePacer;
import io.lockstep.gateway.transaction.TransactionState.Block;
import io.lockstep.gateway.transaction.TransactionState.Committing;
import io.lockstep.gateway.transaction.TransactionState.Failed;
import io.lockstep.gateway.transaction.TransactionState.Implicit;
import io.lockstep.gateway.transaction.TransactionState.Started;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.storage.ByteKey;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one session's transactions, one at a time: keeps their state, and decides how and when their participants end.
 */
public final class TransactionCoordinator {
    private final TransactionContext context;
    private final EventLoop loop;
    private final GatewayMetrics.OperationMeter commitMeter;
    private final SchemaParticipant schema;
    private final SavepointStack savepoints;
    private RowParticipant rows;
    private TransactionState state = TransactionState.IDLE;

    /** Whether {@link #rows} has writes from before a DDL statement outside a block. */
    private boolean hasRowsBeforeDdl;

    /** Whether those writes depend on the provisional schema changes. */
    private boolean areRowsBeforeDdlDependent;

    /** Whether those writes have moved data into a table or column that a rollback discards. */
    private boolean haveRowsBeforeDdlMovedData;

    /** Those writes, from the use of another shard key value until they have committed. */
    private @Nullable RowParticipant detachedRows;

    private boolean hasOnlyDdlBeforeBlock;
    private boolean hasCommittedRows;
    private boolean hasCommittedSchema;

    public TransactionCoordinator(
            TransactionContext context,
            SchemaParticipant schema,
            EventLoop loop,
            ShardClient shards,
            WritePacer pacer,
            GatewayMetrics.OperationMeter commitMeter) {
        this.context = context;
        this.savepoints = new SavepointStack(context);
        this.schema = schema;
        this.loop = loop;
        this.commitMeter = commitMeter;
        this.rows = new RowParticipant(context, shards, pacer);
    }

    /** Returns the current row changes. A commit or a rollback may replace the object. */
    public RowParticipant rows() {
        return rows;
    }

    public boolean isInBlock() {
        return state instanceof Block || isFailed() || (state instanceof Committing committing && committing.isBlock());
    }

    public boolean isFailed() {
        return state instanceof Failed;
    }

    /** Returns the value of {@code now()}. */
    public long getTimestamp() {
        long timestamp = chooseTimestamp();
        if (!(state instanceof Started)) {
            state = new Implicit(timestamp);
        }
        return timestamp;
    }

    public void beginBlock() {
        checkAcceptsStatements();
        if (isInBlock()) {
            context.sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        hasOnlyDdlBeforeBlock = !isInBlock() && schema.isActive() && !schema.discardsData();
        state = new Block(chooseTimestamp());
        hasRowsBeforeDdl = false;
    }

    /** Returns whether the block holds nothing but DDL from before its BEGIN, which may still commit without it. */
    public boolean hasOnlyDdlBeforeBlock() {
        return hasOnlyDdlBeforeBlock;
    }

    /** From then on, the DDL from before BEGIN ends with the block. */
    public void recordBlockStatement() {
        hasOnlyDdlBeforeBlock = false;
    }

    /** Commits that DDL, and continues the block. Requires {@link #hasOnlyDdlBeforeBlock}. */
    public LoopFuture<Void> commitDdlBeforeBlock() {
        hasOnlyDdlBeforeBlock = false;
        return commitRowsAndSchemaEarly();
    }

    /** After a failure, the caller must {@link #abort}. */
    public LoopFuture<Void> commit() {
        checkAcceptsStatements();
        boolean hasOtherParts = schema.isActive() || detachedRows != null;
        if (!rows.isActive() && !hasOtherParts) {
            return finishTransaction(true);
        }
        state = new Committing(chooseTimestamp(), isInBlock());
        return (hasOtherParts ? commitRowsAndSchema() : commitRows()).handleCompose((_, failure) -> {
            if (failure == null) {
                return finishTransaction(true);
            }
            // A failed COMMIT ends the block. If a statement before it failed, the client skips the COMMIT.
            if (isInBlock() && rows.hasUnfinishedWrite()) {
                state = new Block(getTimestamp());
            } else {
                state = new Implicit(getTimestamp());
                savepoints.clear();
            }
            return LoopFuture.failedFuture(failure);
        });
    }

    /**
     * Commits the writes so far and continues, before an operation that cannot be part of them. Under {@code per_key},
     * the other keys stay locked.
     */
    public LoopFuture<Void> commitWritesEarly() {
        return detachedRows == null
                ? commitEarly(schema.mustCommitWithRows(), schema.hasMovedData())
                : rows.flush().thenCompose(_ -> commitWritesEarly());
    }

    /** Outside a block, commits the DDL and the writes so far, and continues. */
    public LoopFuture<Void> commitSchemaEarly() {
        return isInBlock() || !schema.isActive() ? LoopFuture.DONE : commitRowsAndSchemaEarly();
    }

    private LoopFuture<Void> commitRowsAndSchemaEarly() {
        savepoints.clear();
        boolean hasRowChanges = rows.hasWrites();
        return commitRowsAndSchema().thenRun(() -> {
            hasCommittedSchema = true;
            hasCommittedRows |= hasRowChanges;
        });
    }

    /**
     * Records a DDL statement. Outside a block, it divides a script into parts that may use different shard key values. The
     * writes of one part commit early only if a later one needs that.
     */
    public void recordSchemaStatement() {
        if (!isInBlock() && rows.isActive()) {
            hasRowsBeforeDdl = true;
            areRowsBeforeDdlDependent = schema.mustCommitWithRows();
            haveRowsBeforeDdlMovedData = schema.hasMovedData();
            if (!context.isPerKey() || !hasUncommittableMove()) {
                rows.allowDetaching();
            }
        }
    }

    public boolean hasCommittedRows() {
        return hasCommittedRows;
    }

    /** Returns whether the transaction has committed rows early, or may do so under {@code per_key}. */
    public boolean commitsInParts() {
        return hasCommittedRows || context.isPerKey();
    }

    /** Returns whether the transaction has several shard key values or has committed rows early, and so is not atomic. */
    public boolean hasUsedSeveralKeys() {
        return hasCommittedRows || rows.getLockedKeys().size() > 1;
    }

    /** Returns whether the transaction has uncommitted writes from an earlier part of its script. */
    public boolean hasRowsBeforeDdl() {
        return hasRowsBeforeDdl;
    }

    /** If only an earlier part of the script has keys, and not {@code shardKey}, makes it commit before the next request. */
    public void detachRowsBefore(ByteKey shardKey) {
        if (rows.isDetachable() && !rows.getLockedKeys().contains(shardKey)) {
            detachedRows = rows;
            hasRowsBeforeDdl = false;
            rows = rows.createSuccessor(this::commitDetachedRows);
        }
    }

    /** Returns whether the running write may move data, but the DDL that holds the copy cannot commit ahead of it. */
    public boolean isLastWriteUncommittable() {
        return schema.mayLastWriteMoveData() && !canCommitMovedData();
    }

    /** Returns whether the writes have moved data, and so must stay uncommitted like the DDL that holds the copy. */
    public boolean hasUncommittableMove() {
        return schema.hasMovedData() && !canCommitMovedData();
    }

    /** An early commit of the DDL must not take away what a rollback has to restore, or the locks of a block. */
    private boolean canCommitMovedData() {
        return !schema.discardsData()
                && !(isInBlock() && (schema.changesUsers() || schema.dropsRelations() || rows.hasKeyWithoutWrites()));
    }

    /**
     * Precedes batches that commit outside this transaction. Its own writes stay uncommitted, unless the batches need its
     * DDL committed, they belong to an earlier part of a script, they may be the only copy of what the batches remove, or outside
     * a block they may be parents of the batches.
     *
     * @param parentTableIds the tables that the batches reference under other shard key values
     * @param mayRemoveOriginals whether the batches may delete or overwrite what the transaction's writes have copied
     */
    public LoopFuture<Void> prepareBulkWrite(Set<Integer> parentTableIds, boolean mayRemoveOriginals) {
        if (schema.mayLastWriteMoveData()) {
            return rows.flush().thenCompose(_ -> commitEarly(schema.mustCommitWithRows(), /* movesData= */ true));
        }
        boolean mayHaveWrittenParents = rows.hasWrites()
                && parentTableIds.stream().anyMatch(id -> rows.getUsedTableIds().contains(id.intValue()));
        if (schema.mustCommitWithRows()
                || (mayRemoveOriginals && rows.hasWrites())
                || rows.isDetachable()
                || (mayHaveWrittenParents && !isInBlock())) {
            return commitWritesEarly();
        }
        savepoints.clear();
        return rows.flush().thenCompose(_ -> rows.confirmLocks());
    }

    /** Records that rows were committed ahead of this transaction, so that a rollback warns about them. */
    public void recordEarlyRowCommit() {
        hasCommittedRows = true;
    }

    /** Like {@link #recordEarlyRowCommit}, for schema changes. */
    public void recordEarlySchemaCommit() {
        hasCommittedSchema = true;
    }

    /** Returns {@code error}, extended by what this transaction has committed despite it. */
    public SqlError describeEarlyCommits(SqlError error) {
        if (hasCommittedRows) {
            return PartialCommits.describe(error, "earlier writes of this transaction");
        }
        return hasCommittedSchema && PartialCommits.invitesRetry(error)
                ? PartialCommits.describe(error, "earlier schema changes of this transaction")
                : error;
    }

    /** Never fails. */
    public LoopFuture<Void> rollBack() {
        checkState(!(state instanceof Committing), "cannot roll back in state %s", state);
        warnAboutEarlyCommits();
        if (detachedRows != null) {
            var _ = detachedRows.abort();
        }
        return rows.abort().thenCompose(_ -> schema.abort()).thenCompose(_ -> finishTransaction(false));
    }

    /** Handles the failure of a statement. Locks are released at once, unless a savepoint can resume the block. */
    public LoopFuture<Void> abort() {
        if (!isInBlock()) {
            return rollBack();
        }
        Failed failed = new Failed(getTimestamp());
        return (savepoints.isEmpty() ? rollBack() : LoopFuture.DONE).thenRun(() -> state = failed);
    }

    /** A rollback to the savepoint first runs {@code restoreSession}, which may refuse it by throwing. */
    public void createSavepoint(String name, Runnable restoreSession) {
        checkInBlock("SAVEPOINT");
        savepoints.checkCapacity(rows.getLockedKeys().size());
        savepoints.push(new SavepointStack.Savepoint(name, rows.createSavepoint(), restoreSession));
    }

    public void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.release(name);
    }

    /** With {@code keepsLocks}, the keys that were locked after the savepoint stay locked. */
    public void rollBackToSavepoint(String name, boolean keepsLocks) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        SavepointStack.Savepoint savepoint = savepoints.truncateAfter(name);
        savepoint.restoreSession().run();
        rows.rollBackTo(savepoint.statementCounts(), keepsLocks);
        state = new Block(getTimestamp());
    }

    public void checkOutsideBlock(String operation) {
        if (isInBlock()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, operation + " cannot run inside a transaction block");
        }
    }

    public void checkInBlock(String operation) {
        if (!isInBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, operation + " can only be used in transaction blocks");
        }
    }

    private void checkAcceptsStatements() {
        checkState(!(state instanceof Committing || isFailed()), "cannot run a statement in state %s", state);
    }

    private long chooseTimestamp() {
        return state instanceof Started started
                ? started.timestamp()
                : DateTimes.fromUnixMicros(loop.wallClockMicros());
    }

    private LoopFuture<Void> commitRows() {
        long startNanos = commitMeter.start(loop);
        LoopFuture<Void> outcome;
        if (rows.commitsAtomically()) {
            // After a failed statement the client may roll back to a savepoint, which a prepared shard could not do.
            outcome = savepoints.isEmpty() ? rows.commit() : rows.flush().thenCompose(_ -> rows.commit());
        } else {
            outcome = rows.canLockInKeyOrder() && isInBlock()
                    ? rows.prepareInKeyOrder().thenCompose(_ -> rows.commit())
                    : rows.commit();
        }
        return outcome.thenCompose(_ -> {
            rows = rows.recycle();
            hasRowsBeforeDdl = false;
            commitMeter.finish(loop, startNanos);
            return context.isPerKey() ? context.awaitVisibility() : LoopFuture.DONE;
        });
    }

    /** {@code isDependent} and {@code movesData} each mean that the writes must not outlast a rollback of the schema changes. */
    private LoopFuture<Void> commitEarly(boolean isDependent, boolean movesData) {
        if (isDependent || movesData) {
            boolean canCommitSchema = movesData ? canCommitMovedData() : !isInBlock() && !schema.discardsData();
            if (!canCommitSchema) {
                throw new SqlException(
                                SqlState.ACTIVE_SQL_TRANSACTION,
                                "this statement commits rows early, but they depend on a schema change that can still be rolled back")
                        .withHint("Run COMMIT after the schema change.");
            }
            return commitRowsAndSchemaEarly();
        }
        savepoints.clear();
        hasRowsBeforeDdl = false;
        if (rows.hasKeyWithoutWrites() && context.isPerKey()) {
            return rows.commitWrittenKeys().thenAccept(hasCommitted -> hasCommittedRows |= hasCommitted);
        }
        return rows.isActive() ? commitRows().thenRun(this::recordEarlyRowCommit) : LoopFuture.DONE;
    }

    /** For its duration, the detached rows are the transaction's rows again. */
    private LoopFuture<Void> commitDetachedRows() {
        RowParticipant successor = rows;
        rows = requireNonNull(detachedRows);
        return Futures.call(() -> commitEarly(areRowsBeforeDdlDependent, haveRowsBeforeDdlMovedData))
                .whenComplete((_, failure) -> {
                    rows = successor;
                    detachedRows = failure == null ? null : detachedRows;
                });
    }

    /** Runs the statements and publishes the schema changes, all of which a rollback can undo, and then commits both. */
    private LoopFuture<Void> commitRowsAndSchema() {
        return rows.flush()
                .thenCompose(_ -> schema.commitsAroundRows()
                        ? schema.commitAroundRows(
                                () -> rows.prepare().thenCompose(_ -> runCommit(this::commitInTwoParts)))
                        : prepareSchemaAndCommit());
    }

    private LoopFuture<Void> prepareSchemaAndCommit() {
        return schema.prepare().thenCompose(_ -> {
            if (!schema.needsConfirmation() || !rows.hasWrites()) {
                return (rows.isActive() ? commitRows() : LoopFuture.DONE)
                        .thenCompose(
                                _ -> schema.needsConfirmation() ? runCommit(schema::commit) : schema.finishCommit());
            }
            return rows.prepare()
                    .thenCompose(_ -> schema.canCommitInShard()
                            ? schema.attachTo(rows.getCommitPoint()).thenCompose(_ -> runCommit(this::commitRows))
                            : runCommit(this::commitInTwoParts));
        });
    }

    private LoopFuture<Void> runCommit(Supplier<LoopFuture<Void>> commit) {
        return context.cancellation().runUninterruptibly(() -> commit.get().thenCompose(_ -> schema.finishCommit()));
    }

    /** Neither part can be undone, so everything that could fail the second one has been checked. */
    private LoopFuture<Void> commitInTwoParts() {
        return schema.commitsBeforeRows()
                ? schema.commit()
                        .thenCompose(_ -> PartialCommits.runAfter("the transaction's schema changes", this::commitRows))
                : commitRows()
                        .thenCompose(_ -> PartialCommits.runAfter("the transaction's row changes", schema::commit));
    }

    private void warnAboutEarlyCommits() {
        if (hasCommittedSchema) {
            context.sendWarning(
                    SqlState.WARNING,
                    "schema changes of this transaction stay committed, because a later statement needed them committed");
        }
        if (hasCommittedRows) {
            context.sendWarning(
                    SqlState.WARNING,
                    "rows of this transaction stay committed, because a bulk write or a schema change committed them early"
                            + (schema.needsConfirmation()
                                    ? ", except in the tables that this rollback drops or restores"
                                    : ""));
        }
    }

    private LoopFuture<Void> finishTransaction(boolean isCommitted) {
        state = TransactionState.IDLE;
        savepoints.clear();
        if (rows.isActive()) {
            rows = rows.recycle();
        }
        hasRowsBeforeDdl = false;
        detachedRows = null;
        hasOnlyDdlBeforeBlock = false;
        hasCommittedRows = false;
        hasCommittedSchema = false;
        return context.finishTransaction(isCommitted);
    }
}
