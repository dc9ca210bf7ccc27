package io.lockstep.view.table;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tracks the reads of one replica that an expression of the view has failed. An expression over joined columns is evaluated
 * only by reads, so no stored row shows its error.
 */
public final class ReadFailureTracker {
    /** For how long a failure is reported although a later change may have corrected its row. */
    private static final long REPORT_DURATION_NANOS = SECONDS.toNanos(15);

    private static final long NO_CUT = -1;

    private volatile long failedCut = NO_CUT;
    private volatile boolean hasNewFailure;
    private long changedCut = NO_CUT;
    private long failureNanos;

    /** Thread-safe. */
    public void recordFailure(long cut) {
        hasNewFailure = true;
        failedCut = cut;
    }

    void recordChange(long cut) {
        changedCut = cut;
    }

    /** Returns whether a read has failed on the current rows, or recently. Only the writer calls it, on each tick. */
    public boolean isFailing(long nowNanos) {
        long cut = failedCut;
        if (hasNewFailure) {
            hasNewFailure = false;
            failureNanos = nowNanos;
        }
        return cut != NO_CUT && (cut >= changedCut || nowNanos - failureNanos < REPORT_DURATION_NANOS);
    }
}
