package io.lockstep.gateway.transaction;

import io.lockstep.gateway.async.Cancellation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;

/** What a {@link TransactionCoordinator} needs from the session for which it runs transactions. */
public interface TransactionContext {
    int NO_SHARD = -1;

    Cancellation cancellation();

    StatementOptions createStatementOptions();

    /** Returns whether the options name a foreign key that writes do not check. */
    boolean hasDeferredKeys();

    /** Runs or queues the checks of constraints that have waited for the commit. */
    LoopFuture<Void> runDeferredChecks();

    /** Returns the number of shard key values beyond which several share one transaction on their shard. */
    int getMaxUngroupedKeyCount();

    /** Returns the limit for the changes on all shards together. */
    long getMaxTransactionBytes();

    /** Adds the position that {@code result} wrote or observed to the causal dependencies. */
    void recordResult(ShardResult result);

    /**
     * Waits until a write to {@code shardId}, or to any shard for {@link #NO_SHARD}, cannot precede what the session
     * has seen.
     */
    LoopFuture<Void> awaitCausalDependencies(int shardId);

    /** Plans {@code write} under a catalog after {@code staleVersion} in which no other transaction locks its table. */
    LoopFuture<ShardPlan> replanWhenWritable(long staleVersion, ShardCall.Replanner write);

    /**
     * Reports the lock wait of {@code rows}, which began {@code elapsedNanos} ago, to deadlock detection, until the
     * result is cancelled.
     */
    Cancellable reportLockWait(RowParticipant rows, long elapsedNanos);

    /** Counts memory of the session. Throws 53200, which names {@code purpose}, if it does not fit. */
    void reserveMemory(long byteCount, String purpose);

    void releaseMemory(long byteCount);

    /** Counts a new savepoint. Throws 53200 if it does not fit. */
    void reserveSavepointMemory(String name, int lockedKeyCount);

    void releaseSavepointMemory(int remainingSavepointCount);

    void sendWarning(String sqlState, String message);

    /** Releases what the session holds for the transaction that has just ended. It fails only with 08007, if a commit does not become visible. */
    LoopFuture<Void> finishTransaction(boolean isCommitted);
}
