package io.lockstep.gateway.transaction;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request for each of some parts of a transaction, repeats those with stale plans, and combines the results. A
 * transaction runs one round at a time, and reuses this object for all.
 */
final class RequestRound implements ShardTransaction.LockWaitListener {
    static final int MAX_CONCURRENT_REQUESTS = 256;

    /** Up to this many parts are locked one after another, so that applications can avoid deadlocks by their order. */
    static final int MAX_ORDERED_PART_COUNT = 64;

    private final TransactionContext context;
    private final LongFunction<Cancellable> lockWaitReporter;
    private final Runnable cancellationListener = this::interruptRequests;
    private List<TransactionPart> targets = List.of();
    private UnaryOperator<StatementOptions> optionsEditor = UnaryOperator.identity();
    private LoopFuture<Void> outcome = LoopFuture.DONE;
    private boolean commits;
    private boolean mayEndLockWaits;
    private boolean endsLockWaits;
    private int maxPendingCount;
    private int pendingCount;
    private int nextIndex;
    private long heldResultBytes;
    private @Nullable Cancellable lockWaitReport;

    /** The error of a write, which stands until a rollback to a savepoint. */
    private @Nullable SqlError failure;

    RequestRound(TransactionContext context, LongFunction<Cancellable> lockWaitReporter) {
        this.context = context;
        this.lockWaitReporter = lockWaitReporter;
    }

    boolean isRunning() {
        return !outcome.isDone();
    }

    void clearFailure() {
        failure = null;
    }

    /** Sets whether {@link #tryEndLockWaits} succeeds, and returns whether it has since the previous call. */
    boolean allowEndingLockWaits(boolean isAllowed) {
        boolean hasEndedLockWaits = endsLockWaits;
        endsLockWaits = false;
        mayEndLockWaits = isAllowed;
        return hasEndedLockWaits;
    }

    boolean tryEndLockWaits() {
        endsLockWaits = mayEndLockWaits;
        return endsLockWaits;
    }

    /** Runs the queued statements of {@code parts}, and locks them in that order unless they are many. */
    LoopFuture<Void> runStatements(List<TransactionPart> parts, UnaryOperator<StatementOptions> editor) {
        boolean isOrdered =
                parts.size() <= MAX_ORDERED_PART_COUNT && parts.stream().anyMatch(part -> !part.isLocked);
        return start(parts, false, isOrdered ? 1 : MAX_CONCURRENT_REQUESTS, editor);
    }

    /** Sends at most {@code maxConcurrency} requests at a time. {@code parts} must not change meanwhile. */
    LoopFuture<Void> start(
            List<TransactionPart> parts,
            boolean commitsParts,
            int maxConcurrency,
            UnaryOperator<StatementOptions> editor) {
        checkState(!isRunning(), "%s requests of the previous round are pending", pendingCount);
        SqlError obstacle = failure != null ? failure : context.cancellation().reason();
        if (obstacle != null) {
            return LoopFuture.failedFuture(new SqlException(obstacle));
        }
        commits = commitsParts;
        maxPendingCount = maxConcurrency;
        optionsEditor = editor;
        nextIndex = 0;
        targets = parts;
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
        return !endsLockWaits && context.cancellation().reason() == null;
    }

    void onResult(TransactionPart part, ShardResult result) {
        context.recordResult(result);
        if (targets.size() == 1 || tryHoldResults(part, result)) {
            part.recordResult(result);
            if (result.isStalePlan() && tryReplan(part)) {
                return;
            }
        }
        pendingCount--;
        sendNextRequests();
    }

    private void sendNextRequests() {
        while (nextIndex < targets.size() && pendingCount < maxPendingCount) {
            if (trySendRequest(targets.get(nextIndex++))) {
                pendingCount++;
            }
        }
        if (pendingCount == 0) {
            finishRound();
        }
    }

    private boolean trySendRequest(TransactionPart part) {
        part.error = context.cancellation().reason();
        if (part.error == null) {
            part.sendRequest(commits, optionsEditor.apply(context.createStatementOptions()));
        }
        return part.error == null;
    }

    /** Returns false if only queries of {@code part} are stale. Their statement starts over instead. */
    private boolean tryReplan(TransactionPart part) {
        List<ShardCall> staleWrites = ShardCall.findOldestWrites(part.queuedCalls);
        if (staleWrites.isEmpty()) {
            return false;
        }
        ShardCall.replanAll(context, staleWrites).addCallback((_, cause) -> {
            if (cause != null) {
                part.error = Futures.toSqlError(cause);
            }
            if (cause != null || !trySendRequest(part)) {
                pendingCount--;
                sendNextRequests();
            }
        });
        return true;
    }

    /** Counts the rows of {@code result}, or fails {@code part} with 53200. A rollback then undoes its statements. */
    private boolean tryHoldResults(TransactionPart part, ShardResult result) {
        long byteCount = StatementResult.sumPackedBytes(result.statements());
        try {
            context.reserveMemory(byteCount, "the results of several shard key values");
            heldResultBytes += byteCount;
            return true;
        } catch (SqlException e) {
            part.error = e.error();
            return false;
        }
    }

    /** A commit in flight may still succeed, so this only ends lock waits and costly expressions, and the results decide. */
    private void interruptRequests() {
        // Another listener of the same cancellation may have ended the statement, and this is the next one's round.
        if (context.cancellation().reason() == null) {
            return;
        }
        for (TransactionPart part : targets) {
            part.shardTransaction.cancelEvaluation();
            if (!part.isLocked) {
                part.shardTransaction.rollback();
            }
        }
    }

    private void finishRound() {
        context.cancellation().removeListener(cancellationListener);
        if (heldResultBytes > 0) {
            context.releaseMemory(heldResultBytes);
            heldResultBytes = 0;
        }
        if (lockWaitReport != null) {
            lockWaitReport.cancel();
            lockWaitReport = null;
        }
        SqlError error = chooseError();
        if (ShardResult.STALE_PLAN.equals(error)) {
            targets.forEach(part -> part.queuedCalls.removeIf(call -> !call.isWrite()));
        } else {
            failure = error;
        }
        targets = List.of();
        optionsEditor = UnaryOperator.identity();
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
            TransactionPart part = targets.get(index);
            // The client gets the error as the reply to the earliest statement that failed.
            if (part.error != null && (error == null || part.getFirstQueuePosition() < failedPosition)) {
                error = part.error;
                failedPosition = part.getFirstQueuePosition();
            }
        }
        return error == null
                ? null
                : PartialCommits.chooseError(context.cancellation().reason(), error);
    }
}
