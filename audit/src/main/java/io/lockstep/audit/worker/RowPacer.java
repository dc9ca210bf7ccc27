package io.lockstep.audit.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Limits the rows per second of all background jobs on one loop. Counting rows instead of time keeps a simulation deterministic. */
public final class RowPacer {
    /** About 1.5% of a core. */
    public static final long MIN_ROWS_PER_SECOND = 30_000;

    /** Shorter pauses would spend the budget on waking threads. */
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(10);

    /** A new rate applies after this long at most. */
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final List<Runnable> waitingSteps = new ArrayList<>();
    private double rowsPerNano = MIN_ROWS_PER_SECOND / 1e9;

    /** The rows that have been processed ahead of the rate, as of {@link #updatedNanos}. */
    private double excessRowCount;

    private long updatedNanos;

    public RowPacer(EventLoop loop) {
        this.loop = loop;
        this.updatedNanos = loop.nowNanos();
    }

    void setRate(long rowsPerSecond) {
        updateExcess();
        rowsPerNano = rowsPerSecond / 1e9;
    }

    /** Counts {@code rowCount} processed rows, and runs {@code nextStep} in a later task, once the rate allows it. */
    void continueAfter(long rowCount, Runnable nextStep) {
        updateExcess();
        excessRowCount += rowCount;
        waitingSteps.add(nextStep);
        if (waitingSteps.size() == 1) {
            resumeIfDue();
        }
    }

    private void resumeIfDue() {
        updateExcess();
        long pauseNanos = (long) (excessRowCount / rowsPerNano);
        if (pauseNanos >= MIN_PAUSE_NANOS) {
            loop.schedule(Math.min(pauseNanos, MAX_PAUSE_NANOS), this::resumeIfDue);
        } else {
            waitingSteps.forEach(loop::execute);
            waitingSteps.clear();
        }
    }

    private void updateExcess() {
        long nowNanos = loop.nowNanos();
        excessRowCount = Math.max(0, excessRowCount - (nowNanos - updatedNanos) * rowsPerNano);
        updatedNanos = nowNanos;
    }
}
