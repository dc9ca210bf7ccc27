package io.lockstep.gateway.transaction;

import io.lockstep.gateway.lane.WritePacer;
import io.lockstep.runtime.async.LoopFuture;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Paces the transactions of one session for lagging views. A small one waits before its commit. A large one waits as a bulk
 * write does, but after its commit, when it holds no row locks and its row count is known. See journal/design/backpressure.md.
 */
public final class CommitPacer {
    private static final int MIN_LARGE_ROW_COUNT = 256;

    /** One short statement can change any number of rows. */
    private static final int MIN_BYTES_PER_ROW = 64;

    private final TransactionContext context;
    private final WritePacer transactionPacer;
    private final WritePacer bulkPacer;

    public CommitPacer(TransactionContext context, WritePacer transactionPacer, WritePacer bulkPacer) {
        this.context = context;
        this.transactionPacer = transactionPacer;
        this.bulkPacer = bulkPacer;
    }

    /** A large transaction passes, since the small ones would be refused while they repay its debt. */
    LoopFuture<Void> awaitCommit(IntSet tableIds, long rowCount, long sentBytes) {
        LoopFuture<Void> pacing =
                rowCount >= MIN_LARGE_ROW_COUNT ? LoopFuture.DONE : transactionPacer.admit(tableIds, sentBytes);
        return pacing.hasSucceeded()
                ? pacing
                : context.cancellation().awaitCompletion(pacing).thenCompose(_ -> pacing);
    }

    /** Never fails. A cancellation only ends the wait, because the transaction has committed. */
    LoopFuture<Void> awaitAcknowledgement(IntSet tableIds, long rowCount, long sentBytes) {
        LoopFuture<Void> pacing = rowCount < MIN_LARGE_ROW_COUNT
                ? LoopFuture.DONE
                : bulkPacer.admit(tableIds, Math.max(sentBytes, rowCount * MIN_BYTES_PER_ROW));
        return pacing.hasSucceeded()
                ? pacing
                : context.cancellation().awaitCompletion(pacing).exceptionally(_ -> null);
    }
}
