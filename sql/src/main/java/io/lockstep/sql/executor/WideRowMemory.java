package io.lockstep.sql.executor;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What one execution reserves for rows that are too wide for the budgets of its pages and operators, which always admit
 * one row. The reservation only grows until the execution is closed, so the pool limits how many executions over wide
 * rows run at a time. Use it on the execution's loop.
 */
public final class WideRowMemory {
    /** A row of this size needs no reservation. */
    public static final int MAX_NARROW_ROW_BYTES = 256 << 10;

    /** One row in the page of a scan, one in an operator, and one in the result or on its way to disk. */
    private static final int ROWS_PER_EXECUTION = 3;

    private static final long UNSHARED_BYTES = 48 << 20;
    private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private final EventLoop loop;
    private final MemoryPool pool;
    private final List<Waiter> waiters = new ArrayList<>();
    private MemoryReservation reservation;
    private long requestedBytes;
    private Cancellable request = Cancellable.NONE;
    private Cancellable timer = Cancellable.NONE;

    private record Waiter(Runnable onReserved, Consumer<SqlError> onTimeout) {}

    public WideRowMemory(EventLoop loop, MemoryPool pool) {
        this.loop = loop;
        this.pool = pool;
        this.reservation = pool.createReservation();
    }

    /** Returns an instance for an execution whose caller limits the concurrency itself. */
    public static WideRowMemory createUnshared(EventLoop loop) {
        return new WideRowMemory(loop, new MemoryPool("wide_rows", UNSHARED_BYTES));
    }

    /** Returns whether the execution may hold rows of {@code rowBytes}, and reserves their memory if it is free. */
    public boolean tryAdmitRow(long rowBytes) {
        // Text that was admitted in its stored form may take twice the space once it is decoded.
        return rowBytes <= MAX_NARROW_ROW_BYTES
                || tryResize(ROWS_PER_EXECUTION * rowBytes, true)
                || rowBytes * 4 / 3 <= reservation.getReservedBytes();
    }

    /** Waits until {@link #tryAdmitRow} succeeds. It releases its memory first, so that executions cannot deadlock. */
    public void awaitAdmission(long rowBytes, Runnable onReserved, Consumer<SqlError> onTimeout) {
        requestedBytes = Longs.max(requestedBytes, reservation.getReservedBytes(), ROWS_PER_EXECUTION * rowBytes);
        if (waiters.isEmpty()) {
            timer = loop.schedule(WAIT_TIMEOUT_NANOS, () -> {
                SqlError error = createExhaustedError(rowBytes).error();
                finishWait().forEach(waiter -> waiter.onTimeout().accept(error));
            });
        }
        waiters.add(new Waiter(onReserved, onTimeout));
        request.cancel();
        reservation.release();
        request = pool.reserveWhenAvailable(requestedBytes, loop, granted -> {
            reservation = granted;
            finishWait().forEach(waiter -> waiter.onReserved().run());
        });
    }

    public void release() {
        finishWait();
        reservation.release();
    }

    /** Returns whether the operators may exceed their own pool by {@code totalBytes}. */
    boolean tryCoverExcess(long totalBytes) {
        // A row that an operator holds with its key takes twice its size.
        return totalBytes <= 2 * Math.max(requestedBytes, reservation.getReservedBytes())
                || tryResize(totalBytes, false);
    }

    boolean isWaiting() {
        return !waiters.isEmpty();
    }

    SqlException createExhaustedError(long rowBytes) {
        return SqlException.outOfMemory(pool, ROWS_PER_EXECUTION * rowBytes, "rows of " + rowBytes + " bytes");
    }

    private boolean tryResize(long byteCount, boolean mayExceedPoolAlone) {
        long missingBytes = byteCount - reservation.getReservedBytes();
        if (missingBytes <= 0) {
            return true;
        }
        boolean isAlone = pool.getReservedBytes() == reservation.getReservedBytes();
        if (isWaiting()
                || !pool.fitsReserve(missingBytes)
                || (missingBytes > pool.getAvailableBytes() && !(mayExceedPoolAlone && isAlone))) {
            return false;
        }
        reservation.forceGrow(missingBytes);
        return true;
    }

    private List<Waiter> finishWait() {
        request.cancel();
        timer.cancel();
        request = Cancellable.NONE;
        requestedBytes = 0;
        List<Waiter> finished = List.copyOf(waiters);
        waiters.clear();
        return finished;
    }
}
