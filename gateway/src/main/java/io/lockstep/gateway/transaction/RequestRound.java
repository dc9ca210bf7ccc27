package io.lockstep.gateway.transaction;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.transaction.KeyTransaction.MoveRole;
import io.lockstep.gateway.transaction.KeyTransaction.Phase;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request for each of some shard key values, repeats those with stale plans, and combines the results. A
 * transaction runs one round at a time, and reuses this object for all.
 */
final class RequestRound implements ShardTransaction.LockWaitListener {
    private final TransactionContext context;
    private final LongFunction<Cancellable> lockWaitReporter;
    private final Runnable cancellationListener = this::interruptRequests;
    private List<KeyTransaction> targets = List.of();
    private LoopFuture<Void> outcome = LoopFuture.DONE;
    private boolean commits;
    private boolean isAtomic;
    private int maxPendingCount;
    private int pendingCount;
    private int nextIndex;

    /** The targets from this index on are the sources of moved rows, and wait for the commits of the others. */
    private int barrierIndex;

    private long heldResultBytes;
    private @Nullable Cancellable lockWaitReport;

    /** The error of a write, which stands until a rollback to a savepoint. */
    private @Nullable SqlError failure;

    RequestRound(TransactionContext context, LongFunction<Cancellable> lockWaitReporter) {
        this.context = context;
        this.lockWaitReporter = lockWaitReporter;
    }

    /** Sets whether the commit requests of later rounds belong to an {@link io.lockstep.protocol.shard.AtomicCommit}. */
    void setAtomic(boolean atomic) {
        isAtomic = atomic;
    }

    boolean isRunning() {
        return !outcome.isDone();
    }

    void clearFailure() {
        failure = null;
    }

    /**
     * Runs the queued statements of {@code keys} in that order, at most {@code maxConcurrency} requests at a time. The
     * list must not change meanwhile.
     */
    LoopFuture<Void> start(List<KeyTransaction> keys, boolean commitsKeys, int maxConcurrency) {
        checkState(!isRunning(), "%s requests of the previous round are pending", pendingCount);
        SqlError obstacle = failure != null ? failure : context.cancellation().reason();
        if (obstacle != null) {
            return LoopFuture.failedFuture(new SqlException(obstacle));
        }
        commits = commitsKeys;
        maxPendingCount = maxConcurrency;
        nextIndex = 0;
        targets = keys;
        barrierIndex = keys.size();
        if (commits && keys.size() > 1 && !isAtomic) {
            deferMoveSources();
        }
        LoopFuture<Void> result = new LoopFuture<>();
        outcome = result;
        context.cancellation().addListener(cancellationListener);
        sendNextRequests();
        return result;
    }

    @Override
    public boolean onLockWait(long elapsedNanos) {
        if (lockWaitReport == null) {
            lockWaitReport = lockWaitReporter.apply(elapsedNanos);
        }
        return context.cancellation().reason() == null;
    }

    void onResult(KeyTransaction key, ShardResult result) {
        context.recordResult(result);
        if (commits || targets.size() == 1 || tryHoldResults(key, result)) {
            key.recordResult(result, commits);
            if (result.isStalePlan() ? tryReplan(key) : tryReplay(key)) {
                return;
            }
        }
        finishRequest(key);
        sendNextRequests();
    }

    private void deferMoveSources() {
        Predicate<KeyTransaction> isSource = key -> key.moveRole == MoveRole.SOURCE;
        targets = targets.stream().sorted(Comparator.comparing(isSource::test)).toList();
        barrierIndex -= (int) targets.stream().filter(isSource).count();
    }

    private void sendNextRequests() {
        while (nextIndex < barrierIndex && pendingCount < maxPendingCount) {
            KeyTransaction key = targets.get(nextIndex++);
            pendingCount++;
            if (!trySendRequest(key)) {
                finishRequest(key);
            }
        }
        if (pendingCount > 0) {
            return;
        }
        if (barrierIndex < targets.size() && countCommittedKeys() == barrierIndex) {
            commitMoveSources();
        } else {
            finishRound();
        }
    }

    private boolean trySendRequest(KeyTransaction key) {
        key.error = context.cancellation().reason();
        if (key.error == null) {
            key.sendRequest(commits, context.createStatementOptions());
        }
        return key.error == null;
    }

    private void finishRequest(KeyTransaction key) {
        pendingCount--;
        if (commits && targets.size() > 1) {
            // A failed key must not keep its lock while another one waits.
            key.shardTransaction.rollback();
        }
    }

    /** Commits the deletion of moved rows only once a cut covers their insertion, so that no read misses a row. */
    private void commitMoveSources() {
        context.awaitCausalDependencies(TransactionContext.NO_SHARD).addCallback((_, cause) -> {
            if (cause == null) {
                barrierIndex = targets.size();
                sendNextRequests();
            } else {
                targets.get(barrierIndex).error = Futures.toSqlError(cause);
                finishRound();
            }
        });
    }

    /** Returns false if only queries of {@code key} are stale. Their statement starts over instead. */
    private boolean tryReplan(KeyTransaction key) {
        List<ShardCall> staleWrites = ShardCall.findOldestWrites(key.queuedCalls);
        if (staleWrites.isEmpty()) {
            return false;
        }
        resendAfter(ShardCall.replanAll(context, staleWrites), key);
        return true;
    }

    /** Runs the writes of {@code key} again if a schema change has failed their commit, since other keys may have committed. */
    private boolean tryReplay(KeyTransaction key) {
        ReplayLog log = key.replayLog;
        if (log == null
                || !commits
                || isAtomic
                || targets.size() == 1
                || !ShardResult.SCHEMA_CHANGED.equals(key.error)) {
            return false;
        }
        key.replayLog = null;
        key.queuedCalls.clear();
        key.queuedCalls.addAll(log.getWrites());
        resendAfter(log.resetTransaction(key.shardTransaction), key);
        return true;
    }

    private void resendAfter(LoopFuture<?> preparation, KeyTransaction key) {
        preparation.addCallback((_, cause) -> {
            if (cause != null) {
                key.error = Futures.toSqlError(cause);
            }
            if (cause != null || !trySendRequest(key)) {
                finishRequest(key);
                sendNextRequests();
            }
        });
    }

    /** Counts the rows of {@code result}, or fails {@code key} with 53200. A rollback then undoes its statements. */
    private boolean tryHoldResults(KeyTransaction key, ShardResult result) {
        long byteCount = StatementResult.sumPackedBytes(result.statements());
        try {
            context.reserveResultMemory(byteCount);
            heldResultBytes += byteCount;
            return true;
        } catch (SqlException e) {
            key.error = e.error();
            return false;
        }
    }

    /**
     * A commit in flight may still succeed, so this only ends lock waits and costly expressions, and the results
     * decide.
     */
    private void interruptRequests() {
        // Another listener of the same cancellation may have ended the statement, and this is the next one's round.
        if (context.cancellation().reason() == null) {
            return;
        }
        for (KeyTransaction key : targets) {
            key.shardTransaction.cancelEvaluation();
            if (key.phase == Phase.UNLOCKED) {
                key.shardTransaction.rollback();
            }
        }
    }

    private void finishRound() {
        context.cancellation().removeListener(cancellationListener);
        if (heldResultBytes > 0) {
            context.releaseResultMemory(heldResultBytes);
            heldResultBytes = 0;
        }
        if (lockWaitReport != null) {
            lockWaitReport.cancel();
            lockWaitReport = null;
        }
        SqlError error = chooseError();
        if (ShardResult.STALE_PLAN.equals(error)) {
            targets.forEach(key -> key.queuedCalls.removeIf(call -> !call.isWrite()));
        } else {
            failure = error;
        }
        targets = List.of();
        if (error == null) {
            outcome.complete(null);
        } else {
            outcome.completeExceptionally(new SqlException(error));
        }
    }

    private @Nullable SqlError chooseError() {
        // The cancellation may have rolled back a request that went on to succeed.
        SqlError error = commits ? null : context.cancellation().reason();
        long failedPosition = Long.MAX_VALUE;
        for (int index = 0; index < targets.size(); index++) {
            KeyTransaction key = targets.get(index);
            if (key.error != null) {
                // The client gets the error as the reply to the earliest statement that failed.
                error = error != null && key.getFirstQueuePosition() < failedPosition
                        ? PartialCommits.chooseError(key.error, error)
                        : PartialCommits.chooseError(error, key.error);
                failedPosition = Math.min(failedPosition, key.getFirstQueuePosition());
            }
        }
        if (error == null) {
            return null;
        }
        error = PartialCommits.chooseError(context.cancellation().reason(), error);
        long committedCount = isAtomic ? 0 : countCommittedKeys();
        return committedCount == 0
                ? error
                : PartialCommits.describe(
                        error, "the writes under " + committedCount + " of " + targets.size() + " shard key values");
    }

    private long countCommittedKeys() {
        return targets.stream().filter(key -> key.phase == Phase.COMMITTED).count();
    }
}
