package io.lockstep.gateway.transaction;

import static com.google.common.base.Preconditions.checkState;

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
        state = new Block(chooseTimestamp());
    }

    /** After a failure, the caller must {@link #abort}. */
    public LoopFuture<Void> commit() {
        checkAcceptsStatements();
        if (!rows.isActive() && !schema.isActive()) {
            return finishTransaction(true);
        }
        state = new Committing(chooseTimestamp(), isInBlock());
        return (schema.isActive() ? commitRowsAndSchema() : commitRows()).handleCompose((_, failure) -> {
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
        schema.checkEarlyCommitAllowed();
        savepoints.clear();
        if (rows.hasKeyWithoutWrites() && context.isPerKey()) {
            return rows.commitWrittenKeys().thenAccept(hasCommitted -> hasCommittedRows |= hasCommitted);
        }
        return rows.isActive() ? commitRows().thenRun(this::recordEarlyRowCommit) : LoopFuture.DONE;
    }

    /** Commits DDL outside a block together with the writes before it, and continues. */
    public LoopFuture<Void> commitSchemaEarly() {
        boolean hasRowChanges = rows.isActive();
        return commitRowsAndSchema().thenRun(() -> {
            hasCommittedSchema = true;
            hasCommittedRows |= hasRowChanges;
        });
    }

    /** Records that rows were committed ahead of this transaction, so that a rollback warns about them. */
    public void recordEarlyRowCommit() {
        hasCommittedRows = true;
    }

    /** Like {@link #recordEarlyRowCommit}, for DDL. */
    public void recordEarlySchemaCommit() {
        hasCommittedSchema = true;
    }

    /** Returns {@code error}, extended by what this transaction has committed despite it. */
    public SqlError describeEarlyCommits(SqlError error) {
        return hasCommittedRows ? PartialCommits.describe(error, "earlier writes of this transaction") : error;
    }

    /** Never fails. */
    public LoopFuture<Void> rollBack() {
        checkState(!(state instanceof Committing), "cannot roll back in state %s", state);
        warnAboutEarlyCommits();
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
        LoopFuture<Void> outcome = rows.canLockInKeyOrder() && isInBlock()
                ? rows.prepareInKeyOrder().thenCompose(_ -> rows.commit())
                : rows.commit();
        return outcome.thenCompose(_ -> {
            rows = rows.recycle();
            commitMeter.finish(loop, startNanos);
            return context.isPerKey() ? context.awaitVisibility() : LoopFuture.DONE;
        });
    }

    /**
     * Runs the statements and publishes the schema changes, all of which a rollback can undo, and then commits both.
     */
    private LoopFuture<Void> commitRowsAndSchema() {
        return rows.flush().thenCompose(_ -> schema.prepare()).thenCompose(_ -> {
            if (!schema.needsConfirmation()) {
                return rows.isActive() ? commitRowsUnderPublishedSchema() : LoopFuture.DONE;
            }
            // Neither part can be undone, so everything that could fail the second one is checked before the first.
            return rows.isActive()
                    ? rows.prepare().thenCompose(_ -> context.cancellation().runUninterruptibly(this::commitInTwoParts))
                    : context.cancellation().runUninterruptibly(schema::commit);
        });
    }

    /** The schema changes stay if any rows may have been committed under them. */
    private LoopFuture<Void> commitRowsUnderPublishedSchema() {
        LoopFuture<Void> outcome = commitRows();
        return outcome.handleCompose((_, failure) ->
                failure == null || rows.mayHaveCommitted() ? schema.commit().thenCompose(_ -> outcome) : outcome);
    }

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
                    (schema.needsConfirmation() ? "up to the first DROP TABLE, DROP COLUMN or TRUNCATE, " : "")
                            + "the preceding schema changes stay committed, because they ran outside a transaction block");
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
        hasCommittedRows = false;
        hasCommittedSchema = false;
        return context.finishTransaction(isCommitted);
    }
}
