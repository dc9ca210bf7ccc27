package io.lockstep.protocol.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction on one shard. Send one request at a time, and do not change its list of statements meanwhile.
 *
 * <p>After an error the failed statement is undone and the transaction keeps its locks, so end it with
 * {@link #rollback} or go on from a savepoint. If the leader has lost it (failover, expired lease), every further
 * request fails with 40001.
 */
public final class ShardTransaction extends PendingRequest.Execute {
    /** How long a leader holds a request that waits for a lock. A pending request makes it retain all later responses. */
    public static final long LOCK_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

    /** Learns of each {@link #LOCK_POLL_INTERVAL_NANOS} for which a request has waited for a lock. */
    public interface LockWaitListener {
        /**
         * Returns whether to go on waiting, {@code elapsedNanos} after the request or the previous call. Otherwise the
         * request fails with 57014.
         */
        boolean onLockWait(long elapsedNanos);
    }

    private final ShardClient client;
    private final LockWaitListener waitListener;
    private List<LockId> blockers = List.of();
    private long blockersReceivedNanos;
    private int statementCount;
    private int shardId;
    private Consumer<ShardResult> callback = _ -> {};
    private boolean sent;
    private boolean lockAcquired;
    private boolean leased;
    private boolean finished;
    private boolean hasPendingRollback;

    /** Whether its locks have passed to a prepare entry, whose {@link AtomicCommit} is still running. */
    private boolean isPrepared;

    /** The transactions that the commit request of this one commits or prepares too. */
    private List<ShardTransaction> joinedTransactions = List.of();

    private @Nullable ShardResult lastCommitResult;

    ShardTransaction(ShardClient client, List<byte[]> shardKeys, LockWaitListener waitListener) {
        this.client = client;
        this.waitListener = waitListener;
        restart(shardKeys);
    }

    /**
     * Reuses this object for a new transaction, as {@link ShardClient#begin} would return it. The previous one must
     * have ended.
     */
    public void restart(List<byte[]> shardKeys) {
        checkState(list == null && !leased, "transaction %s is still open", transactionId);
        transactionId = client.allocateTransactionId();
        this.shardKeys = shardKeys;
        shardId = client.shardOf(shardKeys.getFirst());
        statementCount = 0;
        sent = false;
        lockAcquired = false;
        finished = false;
        lastCommitResult = null;
        hasPendingRollback = false;
    }

    public int shardId() {
        return shardId;
    }

    /** Locks the tables of {@code statements} and runs them, so every query is FOR UPDATE. */
    public void execute(
            List<? extends ShardStatement> statements, StatementOptions options, Consumer<ShardResult> callback) {
        submit(Mode.CONTINUE, statements, options, callback);
    }

    /** Runs the last {@code statements}, if any, and commits unless one fails. An {@link AtomicCommit} can make it prepare. */
    public void commit(
            List<? extends ShardStatement> statements, StatementOptions options, Consumer<ShardResult> callback) {
        submit(Mode.COMMIT, statements, options, callback);
    }

    /** See {@link Operation.AdoptSchema}. */
    public LoopFuture<ShardResult> adoptSchema(long catalogVersion, List<Operation.TableReplacement> replacements) {
        return client.call(shardId, new Operation.AdoptSchema(transactionId, catalogVersion, replacements));
    }

    /** See {@link Operation.AttachSchemaChanges}. */
    public LoopFuture<ShardResult> attachSchemaChanges(UUID ownerId) {
        return client.call(shardId, new Operation.AttachSchemaChanges(transactionId, ownerId));
    }

    /** Returns the number of statements in effect, which serves as a savepoint. */
    public int statementCount() {
        return statementCount;
    }

    public StatementOptions.OpenPart toOpenPart(boolean mayHaveRemovedParents) {
        return new StatementOptions.OpenPart(shardId, transactionId, statementCount, mayHaveRemovedParents);
    }

    /** Returns whether a request has run under the lock, and the transaction has not ended since. */
    public boolean holdsLock() {
        return lockAcquired && !finished;
    }

    /** Returns whether a request has ended and left the transaction open. Even a failed one may have left it with locks. */
    public boolean isOpen() {
        return leased || isPrepared;
    }

    /** Returns the name under which this transaction appears among the blockers of others. */
    public LockId getLockId() {
        return new LockId.Rows(client.getClientId(), transactionId);
    }

    /** Returns the transactions that the running request waits for. If the leader is silent, they may have lost their locks. */
    public List<LockId> listBlockers() {
        return client.loop().nowNanos() - blockersReceivedNanos < 3 * LOCK_POLL_INTERVAL_NANOS ? blockers : List.of();
    }

    /** Undoes all but the first {@code keptStatementCount} statements, as part of the next request. */
    public void rollbackTo(int keptStatementCount) {
        hasPendingRollback |= keptStatementCount < statementCount;
        statementCount = Math.min(statementCount, keptStatementCount);
    }

    /** Returns whether the shard may still have statements that only the next request undoes. */
    public boolean hasPendingRollback() {
        return hasPendingRollback;
    }

    /** Releases the locks, unless the transaction has committed. A request that waits for a lock fails. */
    public void rollback() {
        if (sent && !finished) {
            sendRollback();
        }
        finish();
    }

    /** See {@link Operation.AssignGlobalId}. */
    LoopFuture<GlobalTransactionId> assignGlobalId() {
        sent = true;
        return client.call(shardId, new Operation.AssignGlobalId(transactionId, shardKeys, lockAcquired))
                .thenApply(result -> {
                    if (result.error() != null) {
                        throw new SqlException(result.error());
                    }
                    keepOpen();
                    return new GlobalTransactionId(shardId, (Long) requireNonNull(
                            result.statements().getFirst().decodeRows().getFirst()[0]));
                });
    }

    /** Extends the next commit requests to {@code joined}, which have no request in flight, and to other shards. */
    void setCommitScope(
            List<ShardTransaction> joined, @Nullable GlobalTransactionId globalId, List<PrepareId> prepares) {
        checkState(
                joined.stream().noneMatch(ShardTransaction::hasPendingRollback),
                "a transaction that joins %s has a pending rollback",
                transactionId);
        joinedTransactions = joined;
        lastCommitResult = null;
        scope = new CommitScope(
                joined.stream().mapToLong(other -> other.transactionId).toArray(), globalId, prepares);
    }

    void leaveAtomicCommit() {
        joinedTransactions = List.of();
        scope = null;
        isPrepared = false;
    }

    /** Requires that the commit request has prepared this transaction. */
    PrepareId getPrepareId() {
        checkState(isPrepared, "transaction %s on shard %s has not been prepared", transactionId, shardId);
        return new PrepareId(shardId, requireNonNull(lastCommitResult).index());
    }

    /** Returns whether a commit request has committed, or still may. */
    boolean mayHaveCommitted() {
        return list != null
                || (lastCommitResult != null && (lastCommitResult.committed() || hasUnknownOutcome(lastCommitResult)));
    }

    private static boolean hasUnknownOutcome(ShardResult result) {
        return result.error() != null && result.error().sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    }

    private void sendRollback() {
        client.submit(shardId, new Operation.Rollback(transactionId), _ -> {});
    }

    private void submit(
            Mode mode,
            List<? extends ShardStatement> statements,
            StatementOptions options,
            Consumer<ShardResult> resultCallback) {
        checkState(!finished, "transaction %s has finished", transactionId);
        checkState(list == null, "transaction %s has a request in flight", transactionId);
        sent = true;
        callback = resultCallback;
        this.mode = mode;
        setOptions(options);
        this.statements = statements;
        sendRequest();
    }

    private void sendRequest() {
        keptStatementCount = lockAcquired ? statementCount : -1;
        client.submit(shardId, this);
    }

    @Override
    void onResult(ShardResult result) {
        if (result.blockers() != null
                && !finished
                && waitListener.onLockWait(client.loop().nowNanos() - createdNanos)) {
            blockers = result.blockers();
            blockersReceivedNanos = client.loop().nowNanos();
            setOptions(getOptions().subtractLockWait(NANOSECONDS.toMillis(LOCK_POLL_INTERVAL_NANOS)));
            sendRequest();
        } else {
            statements = List.of();
            recordResult(result);
            callback.accept(isPreparing() ? hideCommit(result) : result);
        }
    }

    private boolean isPreparing() {
        return mode == Mode.COMMIT && scope != null && scope.isPrepareOn(shardId);
    }

    /** Whatever has become of a prepare entry, the transaction has not committed. */
    private ShardResult hideCommit(ShardResult result) {
        SqlError error = hasUnknownOutcome(result)
                ? new SqlError(
                        SqlState.CANNOT_CONNECT_NOW,
                        "shard " + shardId + " did not confirm its part of the transaction")
                : result.error();
        return new ShardResult(shardId, result.index(), false, result.statements(), error, result.blockers(), 0);
    }

    private void recordResult(ShardResult result) {
        blockers = List.of();
        statementCount += result.statements().size();
        hasPendingRollback = result.error() != null;
        // An error with a log index, such as a duplicate key, was derived from the locked rows.
        lockAcquired |= result.error() == null || (result.index() > 0 && !result.isStalePlan());
        if (mode == Mode.COMMIT && scope != null) {
            lastCommitResult = result;
        }
        if (mode == Mode.COMMIT && result.error() == null) {
            finishCommit(isPreparing());
            for (int index = 0; index < joinedTransactions.size(); index++) {
                joinedTransactions.get(index).finishCommit(isPrepared);
            }
        } else {
            keepOpen();
        }
    }

    private void finishCommit(boolean isOnlyPrepared) {
        shardKeys = List.of();
        isPrepared = isOnlyPrepared;
        finish();
    }

    private void keepOpen() {
        if (finished) {
            // The first rollback may have reached the leader before this request started the transaction.
            sendRollback();
        } else if (!leased) {
            leased = true;
            client.leases().add(shardId, transactionId);
        }
    }

    private void finish() {
        finished = true;
        if (leased) {
            leased = false;
            client.leases().remove(shardId, transactionId);
        }
    }
}
