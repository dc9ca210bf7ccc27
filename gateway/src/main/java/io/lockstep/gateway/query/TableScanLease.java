package io.lockstep.gateway.query;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Holds one of the node's table scan permits for a query. When permits run low, a query whose client has stopped
 * fetching loses its own, so that it cannot keep other clients from scanning.
 */
final class TableScanLease implements RowSource {
    private static final long IDLE_CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final int LOW_PERMIT_COUNT = 4;
    private static final SqlError EVICTED = new SqlError(
            SqlState.INSUFFICIENT_RESOURCES,
            "the table scan was aborted because its client stopped fetching while too many scans were open");

    private final RowSource source;
    private final EventLoop loop;
    private final Semaphore permits;
    private Cancellable timer;
    private boolean isFetching;
    private boolean wasActive;
    private boolean isClosed;

    /** Takes a permit, or throws 53000. */
    TableScanLease(RowSource source, EventLoop loop, Semaphore permits) {
        if (!permits.tryAcquire()) {
            source.close();
            throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too many table scans are running on this node");
        }
        this.source = source;
        this.loop = loop;
        this.permits = permits;
        this.timer = loop.schedule(IDLE_CHECK_INTERVAL_NANOS, this::evictIfIdle);
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (isClosed) {
            onError.accept(EVICTED);
            return;
        }
        isFetching = true;
        source.fetch(
                page -> {
                    isFetching = false;
                    wasActive = true;
                    onPage.accept(page);
                },
                onError);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            timer.cancel();
            source.close();
            permits.release();
        }
    }

    private void evictIfIdle() {
        if (!isFetching && !wasActive && permits.availablePermits() < LOW_PERMIT_COUNT) {
            close();
        } else {
            wasActive = false;
            timer = loop.schedule(IDLE_CHECK_INTERVAL_NANOS, this::evictIfIdle);
        }
    }
}
