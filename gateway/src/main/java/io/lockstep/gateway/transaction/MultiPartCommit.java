package io.lockstep.gateway.transaction;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.AtomicCommit;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Drives the {@link AtomicCommit} of a transaction with several parts. If no part has been sent before, the client has seen no
 * result, so the parts may run in any order and may run again.
 */
final class MultiPartCommit implements AtomicCommit.Driver<TransactionPart> {
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final TransactionContext context;
    private final ShardClient shards;
    private final RequestRound round;
    private final ConcurrentLockTimeout lockTimeout;
    private final List<TransactionPart> parts;

    /** For each part, or empty if the parts cannot run again. */
    private final List<List<ShardCall>> repeatableCalls = new ArrayList<>();

    private boolean locksInOrder = true;
    private int attemptCount = 1;

    MultiPartCommit(
            TransactionContext context,
            ShardClient shards,
            RequestRound round,
            ConcurrentLockTimeout lockTimeout,
            List<TransactionPart> parts) {
        this.lockTimeout = lockTimeout;
        this.context = context;
        this.shards = shards;
        this.round = round;
        this.parts = new ArrayList<>(parts);
    }

    LoopFuture<Void> start() {
        if (parts.stream()
                .anyMatch(part -> part.isLocked || part.shardTransaction.isOpen() || part.queuedCalls.isEmpty())) {
            // A statement of the last part could fail after a later one of another part has not run.
            boolean hasEarlierCalls =
                    parts.subList(0, parts.size() - 1).stream().anyMatch(TransactionPart::needsRequest);
            return hasEarlierCalls ? flushAndCommit() : commitParts();
        }
        sortKeysOfEachTable();
        for (TransactionPart part : parts) {
            part.queuedCalls.forEach(ShardCall::retainRows);
            repeatableCalls.add(List.copyOf(part.queuedCalls));
        }
        locksInOrder = parts.size() == 2;
        round.allowEndingLockWaits(true);
        return commitParts()
                .exceptionallyCompose(this::retry)
                .whenComplete((_, _) -> round.allowEndingLockWaits(false));
    }

    @Override
    public ShardTransaction getTransaction(TransactionPart part) {
        return part.shardTransaction;
    }

    @Override
    public LoopFuture<Void> runStatements(List<TransactionPart> earlierParts) {
        List<TransactionPart> targets =
                earlierParts.stream().filter(TransactionPart::needsRequest).toList();
        if (!locksInOrder) {
            return round.start(targets, false, RequestRound.MAX_CONCURRENT_REQUESTS, lockTimeout::limitLockWait);
        }
        return repeatableCalls.isEmpty()
                ? round.runStatements(targets, UnaryOperator.identity())
                : round.start(targets, false, 1, UnaryOperator.identity());
    }

    @Override
    public LoopFuture<Void> sendCommits(List<TransactionPart> targets) {
        boolean mayWait = locksInOrder || targets.getLast().equals(parts.getLast());
        return round.start(
                targets,
                true,
                RequestRound.MAX_CONCURRENT_REQUESTS,
                mayWait ? UnaryOperator.identity() : lockTimeout::limitLockWait);
    }

    @Override
    public LoopFuture<Void> awaitAdmission(int homeShardId) {
        return lockTimeout.timeAdmission(context.awaitCausalDependencies(homeShardId));
    }

    private LoopFuture<Void> commitParts() {
        return AtomicCommit.commitParts(shards, this, parts, locksInOrder);
    }

    private LoopFuture<Void> flushAndCommit() {
        return runStatements(parts).thenCompose(_ -> commitParts());
    }

    private LoopFuture<Void> retry(Throwable failure) {
        SqlError error = Futures.toSqlError(failure);
        boolean isDeadlockVictim = round.allowEndingLockWaits(attemptCount + 1 < MAX_ATTEMPT_COUNT)
                && error.sqlState().equals(SqlState.QUERY_CANCELED);
        boolean isConflict = isDeadlockVictim
                || error.equals(ShardResult.TRANSACTION_LOST)
                || error.equals(ShardResult.SCHEMA_CHANGED)
                || (error.equals(ShardResult.LOCK_TIMEOUT) && !locksInOrder && !error.equals(parts.getLast().error));
        // The client must get the replies of the statements before a failed one, or else their error.
        boolean hasSkippedCalls = PartialCommits.blamesStatement(error)
                && parts.stream()
                        .min(Comparator.comparingLong(TransactionPart::getFirstQueuePosition))
                        .filter(part -> part.error == null && !part.queuedCalls.isEmpty())
                        .isPresent();
        if (!(isConflict || hasSkippedCalls)
                || context.cancellation().reason() != null
                || attemptCount++ == MAX_ATTEMPT_COUNT) {
            return LoopFuture.failedFuture(failure);
        }
        round.clearFailure();
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).requeueCalls(shards, repeatableCalls.get(index));
        }
        locksInOrder = true;
        return (isConflict ? commitParts() : flushAndCommit()).exceptionallyCompose(this::retry);
    }

    /**
     * Sorts each run of parts whose first statements use one table, so that transfers do not deadlock. The order of the tables
     * stays, because the last part is locked for the shortest time.
     */
    private void sortKeysOfEachTable() {
        int startIndex = 0;
        for (int index = 1; index <= parts.size(); index++) {
            if (index == parts.size() || getFirstTableId(index) != getFirstTableId(startIndex)) {
                parts.subList(startIndex, index).sort(Comparator.comparing(part -> part.shardKeys.getFirst()));
                startIndex = index;
            }
        }
    }

    private int getFirstTableId(int partIndex) {
        return parts.get(partIndex).queuedCalls.getFirst().plan().tableId();
    }
}
