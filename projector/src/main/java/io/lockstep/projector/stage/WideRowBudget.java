package io.lockstep.projector.stage;

import io.lockstep.projector.operator.ValueTooLargeException;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the wide rows that the operators of one event loop hold between slices. Stages that hold none wait for the
 * <em>holders</em>, which never wait for this budget. A holder that awaits its input delays nobody, since that input may
 * come from a waiting stage. So waiting cannot enforce the last limit, beyond which a stage fails.
 */
final class WideRowBudget {
    // The limits, in rows of the largest size. One computation may add several rows, so computations stop first.
    private static final int COMPUTATION_LIMIT_ROWS = 1;
    private static final int SLICE_LIMIT_ROWS = 3;
    private static final int FAILURE_LIMIT_ROWS = 8;

    private final long maxValueBytes;
    private final MemoryReservation reservation;
    private final Runnable onSlicesAllowed;
    private final Map<Account, Runnable> deferredComputations = new LinkedHashMap<>();
    private long totalBytes;
    private int holderCount;
    private long runnableBytes;
    private int runnableHolderCount;
    private volatile boolean blocksComputations;

    /** The rows of several stages count in {@code pool}. Those of one are covered by the pools of its input. */
    WideRowBudget(int maxValueBytes, MemoryPool pool, Runnable onSlicesAllowed) {
        this.maxValueBytes = maxValueBytes;
        this.reservation = pool.createReservation();
        this.onSlicesAllowed = onSlicesAllowed;
    }

    Account createAccount() {
        return new Account();
    }

    /** Returns whether only holders may continue their steps. */
    boolean blocksSlices() {
        return exceedsRunnableLimit(SLICE_LIMIT_ROWS);
    }

    /** One stage alone never delays the others. */
    private boolean exceedsRunnableLimit(int rowCount) {
        return runnableHolderCount > 1 && runnableBytes > rowCount * maxValueBytes;
    }

    /** What one stage holds. */
    final class Account {
        private volatile long heldBytes;
        private boolean isRunnable;
        private boolean isClosed;

        private boolean isHolder() {
            return heldBytes > 0;
        }

        /** Thread-safe. */
        boolean mustDeferComputation() {
            return blocksComputations && !isHolder();
        }

        /** Runs {@code start} once {@link #mustDeferComputation} is false, unless the account is closed before. */
        void deferComputation(Runnable start) {
            if (!isClosed) {
                deferredComputations.put(this, start);
                startAllowedComputations();
            }
        }

        /** Records the state after a slice, and throws if the stage has grown beyond the limit of all stages. */
        void update(long byteCount, boolean awaitsInput) {
            boolean hasGrown = byteCount > heldBytes;
            setHeldBytes(byteCount, !awaitsInput);
            if (hasGrown && totalBytes > FAILURE_LIMIT_ROWS * maxValueBytes) {
                throw new ValueTooLargeException(
                        "all views' working set", totalBytes, FAILURE_LIMIT_ROWS * maxValueBytes);
            }
        }

        void close() {
            isClosed = true;
            deferredComputations.remove(this);
            setHeldBytes(0, false);
        }

        private void setHeldBytes(long byteCount, boolean canRun) {
            if (byteCount == 0 && !isHolder()) {
                return;
            }
            boolean blockedSlices = blocksSlices();
            addToTotals(-1);
            heldBytes = byteCount;
            isRunnable = canRun;
            addToTotals(1);
            blocksComputations = exceedsRunnableLimit(COMPUTATION_LIMIT_ROWS);
            reservation.forceResize(holderCount > 1 ? totalBytes : 0);
            startAllowedComputations();
            if (blockedSlices && !blocksSlices()) {
                onSlicesAllowed.run();
            }
        }

        private void addToTotals(int sign) {
            if (isHolder()) {
                totalBytes += sign * heldBytes;
                holderCount += sign;
                runnableBytes += isRunnable ? sign * heldBytes : 0;
                runnableHolderCount += isRunnable ? sign : 0;
            }
        }
    }

    private void startAllowedComputations() {
        for (Account account : List.copyOf(deferredComputations.keySet())) {
            Runnable start = account.mustDeferComputation() ? null : deferredComputations.remove(account);
            if (start != null) {
                start.run();
            }
        }
    }
}
