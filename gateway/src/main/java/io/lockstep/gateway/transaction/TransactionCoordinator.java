package io.lockstep.gateway.transaction;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.gateway.lane.GatewayMetrics;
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
import java.util.function.Supplier;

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

    /** Completes when the client may learn of the last commit of rows. DDL does not wait for it, because it holds table locks. */
    private LoopFuture<Void> acknowledgement = LoopFuture.DONE;

    private boolean hasScriptWrites;
    private boolean hasCommittedRows;

    public TransactionCoordinator(
            TransactionContext context,
            SchemaParticipant schema,
            EventLoop loop,
            ShardClient shards,
            CommitPacer pacer,
            GatewayMetrics.OperationMeter commitMeter) {
        this.context = context;
        this.savepoints = new SavepointStack(context);
        this.schema = schema;
        this.loop = loop;
        this.commitMeter = commitMeter;
        this.rows = new RowParticipant(context, shards, pacer, new ConcurrentLockTimeout(loop));
    }

    /** Returns the current row changes. A commit or a rollback may replace the object. */
    public RowParticipant rows() {
        return rows;
    }

    public boolean isInBlock() {
        return state instanceof Block || isFailed() || (state instanceof Committing committing && committing.isBlock());
    }

    public boolean isCommitting() {
        return state instanceof Committing;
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
        hasScriptWrites = false;
    }

    /** After a failure, the caller must {@link #abort}. */
    public LoopFuture<Void> commit() {
        checkAcceptsStatements();
        boolean hasSchemaChanges = schema.isActive();
        if (!rows.isActive() && !hasSchemaChanges) {
            return finishTransaction(true);
        }
        state = new Committing(chooseTimestamp(), isInBlock());
        return checkAndCommit(hasSchemaChanges).handleCompose((_, failure) -> {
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

    /** Commits the writes of a statement that is its whole transaction before it ends, so that it can start over after a failure. */
    public LoopFuture<Void> commitStatement() {
        return commitStatementPart().thenRun(this::recordCommittedRows);
    }

    /** Like {@link #commitStatement}, for a statement that continues, and reports its committed rows if it fails. */
    public LoopFuture<Void> commitStatementPart() {
        checkState(!isInBlock() && !schema.isActive(), "the statement is not its whole transaction");
        return checkAndCommit(false);
    }

    /** Undoes the writes of a statement that is its whole transaction, which can then start over. */
    public void abortStatement() {
        var _ = rows.abort();
        rows = rows.recycle();
    }

    /** Records that the running statement, which is its whole transaction, has committed rows. */
    public void recordCommittedRows() {
        hasCommittedRows = true;
    }

    public boolean hasCommittedRows() {
        return hasCommittedRows;
    }

    /** Returns {@code error}, extended by what the running statement has committed despite it. */
    public SqlError describeCommittedRows(SqlError error) {
        return hasCommittedRows ? PartialCommits.describe(error, "the writes of this statement") : error;
    }

    /** Records DDL or a large statement. Outside a block, that makes a script, which expects its writes so far in views. */
    public void recordScriptStatement() {
        hasScriptWrites |= !isInBlock() && rows.isActive();
    }

    public boolean hasScriptWrites() {
        return hasScriptWrites;
    }

    /** Returns whether rows of {@code tableId} may commit at any time, because nobody sees them before the commit, and no rollback keeps them. */
    public boolean hidesRowsOf(int tableId) {
        return savepoints.isEmpty() && schema.hidesRowsOf(tableId);
    }

    /** Precedes batches that commit outside this transaction. Rows under a value with uncommitted writes cannot be in such a batch. */
    public LoopFuture<Void> prepareBulkWrite() {
        return rows.flush()
                .thenCompose(_ -> rows.hasWrites()
                                && !context.hasDeferredKeys()
                                && rows.getUsedTableIds().intStream().allMatch(this::hidesRowsOf)
                        ? commitRows()
                        : rows.confirmLocks());
    }

    /** Never fails. */
    public LoopFuture<Void> rollBack() {
        checkState(!(state instanceof Committing), "cannot roll back in state %s", state);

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
        savepoints.checkCapacity(rows.countParts());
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

    private LoopFuture<Void> checkAndCommit(boolean hasSchemaChanges) {
        LoopFuture<Void> checks = context.runDeferredChecks();
        if (!checks.hasSucceeded()) {
            return checks.thenCompose(_ -> checkAndCommit(hasSchemaChanges));
        }
        return hasSchemaChanges ? commitRowsAndSchema() : commitRows().thenCompose(_ -> acknowledgement);
    }

    private LoopFuture<Void> commitRows() {
        long startNanos = commitMeter.start(loop);
        // After a failed statement the client may roll back to a savepoint, which a prepared shard could not do.
        LoopFuture<Void> outcome = savepoints.isEmpty() || rows.countParts() <= 1
                ? rows.commit()
                : rows.flush().thenCompose(_ -> rows.commit());
        return outcome.thenRun(() -> {
            acknowledgement = rows.awaitAcknowledgement();
            rows = rows.recycle();
            commitMeter.finish(loop, startNanos);
        });
    }

    /** Runs the statements and publishes the schema changes, all of which a rollback can undo, and then commits both at one point. */
    private LoopFuture<Void> commitRowsAndSchema() {
        return rows.flush().thenCompose(_ -> schema.prepare()).thenCompose(_ -> {
            if (schema.needsConfirmation() && rows.hasWrites()) {
                return rows.prepare()
                        .thenCompose(_ -> schema.attachTo(rows.getCommitPoint()))
                        .thenCompose(_ -> runCommit(this::commitRows));
            }
            return (rows.isActive() ? commitRows() : LoopFuture.DONE)
                    .thenCompose(_ -> schema.needsConfirmation() ? runCommit(schema::commit) : schema.finishCommit());
        });
    }

    private LoopFuture<Void> runCommit(Supplier<LoopFuture<Void>> commit) {
        return context.cancellation().runUninterruptibly(() -> commit.get().thenCompose(_ -> schema.finishCommit()));
    }

    private LoopFuture<Void> finishTransaction(boolean isCommitted) {
        state = TransactionState.IDLE;
        savepoints.clear();
        if (rows.isActive()) {
            rows = rows.recycle();
        }
        hasScriptWrites = false;
        hasCommittedRows = false;
        return context.finishTransaction(isCommitted);
    }
}
