package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.gateway.async.Cancellation;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The session's side of its current transaction: the isolation level, the catalog that statements see, and the session
 * state that ends with it. {@link TransactionCoordinator} has the transaction's own state.
 */
public final class Transaction implements TransactionContext {
    public static final SqlError FAILED = new SqlError(
            SqlState.IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block");

    private final Session session;
    private final TransactionIsolation isolation;
    private final SavepointMemory savepointMemory;
    private final ClientReads clientReads = new ClientReads();
    private final RowCopies copies = new RowCopies();

    /** Unlike {@link #copies}, includes those within one row, whose original a dropped column discards separately. */
    private final RowCopies allCopies = new RowCopies();

    /** Unlike {@link #allCopies}, includes the client's reads and those of writes that have committed early. */
    private final RowCopies allReads = new RowCopies();

    private Consumer<Boolean> finishListener = _ -> {};
    private boolean isContinuedByQuery;
    private boolean mayLastWriteRemoveOriginals;

    Transaction(Session session) {
        this.session = session;
        this.isolation = new TransactionIsolation(session, this);
        this.savepointMemory = new SavepointMemory(session.connection().memory());
    }

    public TransactionIsolation isolation() {
        return isolation;
    }

    /** {@code listener} learns whether the transaction has committed. */
    public void setFinishListener(Consumer<Boolean> listener) {
        finishListener = listener;
    }

    /** Records whether the query string has statements after the current one. */
    public void setContinuedByQuery(boolean isContinued) {
        isContinuedByQuery = isContinued;
    }

    /** Returns whether this transaction may have statements after the current one, even outside a block. */
    public boolean mayContinue() {
        return session.coordinator().isInBlock()
                || isContinuedByQuery
                || session.connection().isInPipeline();
    }

    public boolean hasAccessedRows() {
        return isolation.hasReadWithoutLock()
                || session.coordinator().rows().isActive()
                || session.schema().isActive();
    }

    /** Returns the schema that statements are bound against. */
    public Catalog getCatalog() {
        return session.schema().applyPrivateChanges(getPublishedCatalog());
    }

    /** Returns the cluster's catalog, at the transaction's cut if it holds one. */
    public Catalog getPublishedCatalog() {
        Snapshot snapshot = isolation.getHeldSnapshot();
        return snapshot == null ? session.lane().cluster().metadata().catalog() : snapshot.catalog();
    }

    public void begin(TransactionModes modes) {
        session.coordinator().beginBlock();
        isolation.setModes(modes);
    }

    /**
     * Calls {@link RowParticipant#enqueue}, if the isolation level and the atomicity allow a lock on {@code shardKey}.
     */
    public void enqueue(ByteKey shardKey, @Nullable ShardCall call) {
        session.coordinator().detachRowsBefore(shardKey);
        RowParticipant rows = session.coordinator().rows();
        if (rows.isAdditionalKey(shardKey)) {
            isolation.checkSecondKey();
        }
        isolation.checkLockAllowed();
        rows.enqueue(shardKey, call);
    }

    /** Records that a statement of a block returns {@code read} to the client. */
    public void recordClientRead(ReadFootprint read) {
        clientReads.recordRead(read);
    }

    ClientReads getClientReads() {
        return clientReads;
    }

    /** Must precede each execution of {@code write}. */
    public void recordWrite(WriteFootprint write) {
        mayLastWriteRemoveOriginals = copies.isOriginalPossiblyRemoved(write, write.assignedColumns());
        // A copy within one row shares its shard key value, and so its commit, with the removal of the original.
        if (!write.copiesWithinRow()) {
            copies.addWrite(write, _ -> false);
        }
        if (!write.deletesRows()) {
            copies.addOriginalsOf(clientReads.getOriginals());
        }
        if (!session.schema().provisionalChanges().isActive()) {
            clientReads.recordLastingWrite(write, write.assignedColumns());
        }
        if (!session.coordinator().rows().hasWrites()) {
            // The earlier copies have committed.
            allReads.addOriginalsOf(allCopies);
            allCopies.clear();
        }
        allCopies.addWrite(write, _ -> true);
    }

    RowCopies collectAllReads() {
        allReads.addOriginalsOf(allCopies);
        allReads.addOriginalsOf(clientReads.getOriginals());
        return allReads;
    }

    RowCopies getAllCopies() {
        return allCopies;
    }

    /** Returns whether the last write may delete or overwrite what the earlier ones have copied. */
    public boolean mayLastWriteRemoveOriginals() {
        return mayLastWriteRemoveOriginals;
    }

    /** Returns the form of {@code error} that tells the client what became of this transaction. */
    public SqlError describeFailure(SqlError error) {
        if (isolation.getHeldSnapshot() != null && error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            // A failover or a pause can cost a transaction its cut. Frameworks retry 40001, but not 72000.
            return new SqlError(SqlState.SERIALIZATION_FAILURE, error.message()).withHint("Retry the transaction.");
        }
        return session.coordinator().describeEarlyCommits(error);
    }

    public void createSavepoint(String name, Runnable closeLaterPortals) {
        SessionParameters.State parameters = session.parameters().state();
        Runnable restoreSchema = session.schema().createSavepoint();
        Runnable restoreModes = isolation.createSavepoint();
        session.coordinator().createSavepoint(name, () -> {
            restoreSchema.run();
            restoreModes.run();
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
                (int) NANOSECONDS.toMillis(settings.lockTimeoutNanos()));
    }

    @Override
    public boolean isPerKey() {
        return session.settings().isPerKey();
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
    public LoopFuture<Void> awaitVisibility() {
        return session.token().awaitVisibility();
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
        });
    }

    @Override
    public void reserveResultMemory(long byteCount) {
        session.connection().memory().reserve(byteCount, "the results of several shard key values");
    }

    @Override
    public void releaseResultMemory(long byteCount) {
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
        finishListener.accept(isCommitted);
        session.parameters().finishTransaction(isCommitted);
        isolation.reset();
        clientReads.clear();
        allReads.clear();
        copies.clear();
        allCopies.clear();
        isContinuedByQuery = false;
        LoopFuture<Void> release = session.schema().finishTransaction();
        return release.isDone()
                ? session.releaseTransactionLocks()
                : release.thenCompose(_ -> session.releaseTransactionLocks());
    }
}
