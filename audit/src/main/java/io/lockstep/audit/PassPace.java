package io.lockstep.audit;

import io.lockstep.audit.worker.RowPacer;

/**
 * The rows per second at which each node works for a continuous pass. It spreads the work of the previous pass over most
 * of the target time. A pass that takes longer than expected, as the first one does, keeps doubling its rate.
 */
final class PassPace {
    /** Leaves time for data that has grown, and for repeated jobs. */
    private static final double PLANNED_SHARE_OF_TARGET = 0.7;

    /** So within the target time, a pass without a predecessor gets from the lowest rate to the highest. */
    private static final int DOUBLINGS_PER_TARGET = 14;

    /** More than any node can do. */
    private static final double MAX_ROWS_PER_SECOND = 2e8;

    private double expectedRowCount;
    private double allowedRowCount;
    private double rowsPerSecond;
    private long updatedNanos;

    void startPass(long nowNanos, long targetNanos) {
        allowedRowCount = 0;
        updatedNanos = nowNanos;
        rowsPerSecond = computePlannedRate(targetNanos);
    }

    /** Returns the rate from now on. Call it about once a second. */
    long updateRate(long nowNanos, long targetNanos) {
        long elapsedNanos = nowNanos - updatedNanos;
        updatedNanos = nowNanos;
        allowedRowCount += rowsPerSecond * elapsedNanos / 1e9;
        if (allowedRowCount > expectedRowCount) {
            rowsPerSecond *= Math.pow(2, (double) DOUBLINGS_PER_TARGET * elapsedNanos / targetNanos);
        }
        // The target may have been shortened meanwhile.
        rowsPerSecond = Math.clamp(rowsPerSecond, computePlannedRate(targetNanos), MAX_ROWS_PER_SECOND);
        return (long) rowsPerSecond;
    }

    /** Takes the rows that this pass was allowed as the work of the next. If it could not use them, the next ends early and corrects that. */
    void finishPass(long nowNanos, long targetNanos) {
        updateRate(nowNanos, targetNanos);
        expectedRowCount = allowedRowCount;
    }

    private double computePlannedRate(long targetNanos) {
        return Math.clamp(
                expectedRowCount / (PLANNED_SHARE_OF_TARGET * targetNanos / 1e9),
                RowPacer.MIN_ROWS_PER_SECOND,
                MAX_ROWS_PER_SECOND);
    }
}
