package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.execution.WouldBlockException;

/**
 * Limits the time that the event loop spends reading the store, which may have to wait for the disk. A read from memory
 * is cheaper than a hand-off to another thread, so reads stay on the loop until they exceed their share of a period.
 */
final class ReadBudget {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(4);
    private static final long MAX_READ_NANOS_PER_PERIOD = PERIOD_NANOS / 2;
    private static final int MAX_READS_PER_REQUEST = 256;

    private final EventLoop loop;
    private long periodStartNanos;
    private long spentNanos;
    private long readStartNanos;
    private int requestReadCount;

    ReadBudget(EventLoop loop) {
        this.loop = loop;
        this.periodStartNanos = loop.nowNanos();
    }

    void startRequest() {
        requestReadCount = 0;
    }

    /** Throws {@link WouldBlockException} if the request must continue on another thread. */
    void startRead() {
        readStartNanos = loop.nowNanos();
        checkBudget();
    }

    /** Finishes one step of a scan and starts the next. */
    void continueRead() {
        long previousStartNanos = readStartNanos;
        readStartNanos = loop.nowNanos();
        spentNanos += readStartNanos - previousStartNanos;
        checkBudget();
    }

    private void checkBudget() {
        if (readStartNanos - periodStartNanos > PERIOD_NANOS) {
            // A slow read is paid off over later periods.
            spentNanos = Math.max(
                    0, spentNanos - (readStartNanos - periodStartNanos) / PERIOD_NANOS * MAX_READ_NANOS_PER_PERIOD);
            periodStartNanos = readStartNanos;
        }
        if (spentNanos > MAX_READ_NANOS_PER_PERIOD || ++requestReadCount > MAX_READS_PER_REQUEST) {
            throw new WouldBlockException();
        }
    }

    void finishRead() {
        spentNanos += loop.nowNanos() - readStartNanos;
    }
}
