package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.gateway.async.Cancellation;
import io.lockstep.gateway.lock.LockWaitReporter;
import io.lockstep.gateway.schema.SchemaContext;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.TransactionContext;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.SessionCommand.TransactionModes;
import io.lockstep.storage.ByteKey;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The session's side of its current transaction: the isolation level, the catalog that statements see, and the session
 * state that ends with it. {@link TransactionCoordinator} has the transaction's own state.
 */
public final class Transaction implements TransactionContext, SchemaContext.TransactionView {
    public static final SqlError FAILED = new SqlError(
            SqlState.IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block");

    private static final long MIN_TRANSACTION_LIMIT_BYTES = 64 << 20;

    private final Session session;
    private final TransactionIsolation isolation;
    private final TransactionConstraints constraints;
    private final SavepointMemory savepointMemory;

    private Consumer<Boolean> finishListener = _ -> {};
    private boolean isContinuedByQuery;
    private Map<String, List<Object[]>> lockedResults = Map.of();

    Transaction(Session session) {
        this.session = session;
        this.isolation = new TransactionIsolation(session, this);
        this.constraints = new TransactionConstraints(session);
        this.savepointMemory = new SavepointMemory(session.connection().memory());
    }

    public TransactionIsolation isolation() {
        return isolation;
    }

    public TransactionConstraints constraints() {
        return constraints;
    }

    /** {@code listener} learns whether the transaction has committed. */
    public void setFinishListener(Consumer<Boolean> listener) {
        finishListener = listener;
    }

    /** Records whether the query string has statements after the current one. */
    public void setContinuedByQuery(boolean isContinued) {
        isContinuedByQuery = isContinued;
    }

    public boolean isContinuedByQuery() {
        return isContinuedByQuery;
    }

    /** Returns the rows of the running statement's queries with FOR UPDATE, by result name. */
    public Map<String, List<Object[]>> getLockedResults() {
        return lockedResults;
    }

    public void setLockedResults(Map<String, List<Object[]>> results) {
        lockedResults = results;
    }

    @Override
    public boolean mayContinue() {
        return session.coordinator().isInBlock()
                || isContinuedByQuery
                || session.connection().isInPipeline();
    }

    /** Returns whether the running statement is the only one of this transaction that accesses rows or the schema. */
    public boolean isSingleStatement() {
        return !mayContinue()
                && !isolation.hasContinuedWrite()
                && session.coordinator().rows().getLockedKeys().isEmpty()
                && !session.schema().isActive();
    }

    public boolean hasAccessedRows() {
        return isolation.hasReadWithoutLock()
                || session.coordinator().rows().isActive()
                || session.schema().isActive();
    }

    @Override
    public Catalog getCatalog() {
        return session.schema().applyPrivateChanges(getPublishedCatalog());
    }

    @Override
    public Catalog getPublishedCatalog() {
        Snapshot snapshot = isolation.getHeldSnapshot();
        return snapshot == null ? session.lane().cluster().metadata().catalog() : snapshot.catalog();
    }

    @Override
    public boolean hasHeldSnapshot() {
        return isolation.getHeldSnapshot() != null;
    }

    public void begin(TransactionModes modes) {
        session.coordinator().beginBlock();
        isolation.setModes(modes);
    }

    /**
     * Calls {@link RowParticipant#enqueue}, if the isolation level and the atomicity allow a lock on {@code shardKey}.
     */
    public void enqueue(ByteKey shardKey, ShardCall call) {
        checkLockAllowed(shardKey);
        session.coordinator().rows().enqueue(shardKey, call);
    }

    /** Calls {@link RowParticipant#addKey}, under the conditions of {@link #enqueue}. */
    public ByteKey addKey(ByteKey shardKey) {
        checkLockAllowed(shardKey);
        return session.coordinator().rows().addKey(shardKey);
    }

    private void checkLockAllowed(ByteKey shardKey) {
        if (session.coordinator().rows().isAdditionalKey(shardKey)) {
            isolation.checkSecondKey();
        }
        isolation.checkLockAllowed();
    }

    /** Returns the form of {@code error} that tells the client what became of this transaction. */
    public SqlError describeFailure(SqlError error) {
        if (isolation.getHeldSnapshot() != null && error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            // A failover or a pause can cost a transaction its cut. Frameworks retry 40001, but not 72000.
            return new SqlError(SqlState.SERIALIZATION_FAILURE, error.message()).withHint("Retry the transaction.");
        }
        return session.coordinator().describeCommittedRows(error);
    }

    public void createSavepoint(String name, Runnable closeLaterPortals) {
        SessionParameters.State parameters = session.parameters().state();
        Runnable restoreSchema = session.schema().createSavepoint();
        Runnable restoreModes = isolation.createSavepoint();
        Runnable restoreConstraints = constraints.createSavepoint();
        session.coordinator().createSavepoint(name, () -> {
            restoreSchema.run();
            restoreModes.run();
            restoreConstraints.run();
            session.parameters().update(parameters);
            closeLaterPortals.run();
        });
    }

    public void rollBackToSavepoint(String name) {
        // The client may still use what it read after the savepoint, so a repeatable read keeps its lock.
        session.coordinator().rollBackToSavepoint(name, isolation.locksReads());
    }

    @Override
    public Cancellation cancellation() {
        return session.cancellation();
    }

    @Override
    public StatementOptions createStatementOptions() {

        Settings settings = session.settings();
        return new StatementOptions(
                session.coordinator().getTimestamp(),
                settings.timeZone().equals(ZoneOffset.UTC)
                        ? null
                        : settings.timeZone().getId(),
                (int) NANOSECONDS.toMillis(settings.waitTimeoutNanos()),
                (int) NANOSECONDS.toMillis(settings.lockTimeoutNanos()),
                null,
                List.of(),
                session.coordinator().rows().getOwnerId(),
                constraints.listUncheckedKeys());
    }

    @Override
    public boolean hasDeferredKeys() {
        return !constraints.listUncheckedKeys().isEmpty();
    }

    @Override
    public LoopFuture<Void> runDeferredChecks() {
        return constraints.runAllChecks();
    }

    @Override
    public int getMaxUngroupedKeyCount() {
        return session.lane().resources().tuning().autocommitBufferRows();
    }

    /** Every replica holds its prepared changes in memory, and on three nodes that is all of them. This is a tenth of the heap. */
    @Override
    public long getMaxTransactionBytes() {
        return Math.max(
                MIN_TRANSACTION_LIMIT_BYTES,
                session.lane().resources().memory().sessions().getCapacityBytes() * 3 / 5);
    }

    @Override
    public void recordResult(ShardResult result) {
        session.token().addResult(result);
    }

    @Override
    public LoopFuture<Void> awaitCausalDependencies(int shardId) {
        return session.token().awaitCausalDependencies(shardId);
    }

    @Override
    public LoopFuture<ShardPlan> replanWhenWritable(long staleVersion, ShardCall.Replanner write) {
        return session.schema()
                .tableLocks()
                .awaitWritableCatalog(staleVersion, write)
                .thenCompose(catalog -> SessionWork.compute(session, () -> write.replan(catalog)));
    }

    @Override
    public Cancellable reportLockWait(RowParticipant rows, long elapsedNanos) {
        return new LockWaitReporter(session, elapsedNanos, new LockWaitReporter.Wait() {
            @Override
            public Stream<LockId> streamAwaitedLocks() {
                return rows.streamAwaitedLocks();
            }

            @Override
            public boolean isAbortable() {
                return rows.canBeDeadlockVictim();
            }

            @Override
            public boolean tryRestart() {
                return rows.tryRestartCommit();
            }
        });
    }

    @Override
    public void reserveMemory(long byteCount, String purpose) {
        session.connection().memory().reserve(byteCount, purpose);
    }

    @Override
    public void releaseMemory(long byteCount) {
        session.connection().memory().release(byteCount);
    }

    @Override
    public void reserveSavepointMemory(String name, int lockedKeyCount) {
        savepointMemory.addSavepoint(name, lockedKeyCount, session.parameters().state());
    }

    @Override
    public void releaseSavepointMemory(int remainingSavepointCount) {
        savepointMemory.retainSavepoints(remainingSavepointCount);
    }

    @Override
    public void sendWarning(String sqlState, String message) {
        session.sendWarning(sqlState, message);
    }

    @Override
    public LoopFuture<Void> finishTransaction(boolean isCommitted) {
        // The next holder of the transaction's advisory locks must see its writes.
        LoopFuture<Void> visibility = session.freshness().finishTransaction(isCommitted);
        return visibility.hasSucceeded()
                ? releaseState(isCommitted)
                : visibility.handleCompose((_, _) -> releaseState(isCommitted).thenCompose(_ -> visibility));
    }

    private LoopFuture<Void> releaseState(boolean isCommitted) {
        finishListener.accept(isCommitted);
        session.parameters().finishTransaction(isCommitted);
        isolation.reset();
        constraints.reset();

        isContinuedByQuery = false;
        LoopFuture<Void> release = session.schema().finishTransaction();
        return release.isDone()
                ? session.releaseTransactionLocks()
                : release.thenCompose(_ -> session.releaseTransactionLocks());
    }
}
