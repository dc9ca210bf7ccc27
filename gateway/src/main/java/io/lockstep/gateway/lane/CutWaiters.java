package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sessions of one event loop that wait for a cut. The loop is woken for new cuts only while there are any. */
public final class CutWaiters {
    private static final int MAX_WAITER_COUNT = 8192;
    private static final long TIMEOUT_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private record Waiter(
            Predicate<Cut> condition, long deadlineNanos, Function<Cut, String> describeLag, LoopFuture<Void> result) {}

    private final ClusterView cluster;
    private final EventLoop loop;
    private List<Waiter> waiters = new ArrayList<>();
    private @Nullable Cancellable subscription;
    private boolean isTimerScheduled;

    public CutWaiters(ClusterView cluster, EventLoop loop) {
        this.cluster = cluster;
        this.loop = loop;
    }

    /** Completes {@code result} once the latest cut satisfies {@code condition}, or fails it with 55P03. */
    public void add(
            Predicate<Cut> condition, long timeoutNanos, Function<Cut, String> describeLag, LoopFuture<Void> result) {
        if (waiters.size() >= MAX_WAITER_COUNT) {
            throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too many statements are waiting for a cut");
        }
        waiters.add(new Waiter(condition, loop.nowNanos() + timeoutNanos, describeLag, result));
        if (subscription == null) {
            subscription = cluster.addCutListener(loop, this::checkWaiters);
        }
        scheduleTimeoutCheck();
        // Another thread may have published the cut before the subscription.
        if (condition.test(cluster.latestCut())) {
            result.complete(null);
        }
    }

    private void checkWaiters() {
        List<Waiter> checked = waiters;
        waiters = new ArrayList<>();
        long nowNanos = loop.nowNanos();
        Cut cut = cluster.latestCut();
        for (Waiter waiter : checked) {
            if (waiter.result.isDone() || waiter.condition.test(cut)) {
                waiter.result.complete(null);
            } else if (nowNanos - waiter.deadlineNanos >= 0) {
                waiter.result.completeExceptionally(new SqlException(
                        SqlState.LOCK_NOT_AVAILABLE,
                        "lockstep.wait_timeout expired: " + waiter.describeLag.apply(cut)));
            } else {
                waiters.add(waiter);
            }
        }
        if (waiters.isEmpty() && subscription != null) {
            subscription.cancel();
            subscription = null;
        }
    }

    private void scheduleTimeoutCheck() {
        if (!isTimerScheduled && !waiters.isEmpty()) {
            isTimerScheduled = true;
            loop.schedule(TIMEOUT_CHECK_INTERVAL_NANOS, () -> {
                isTimerScheduled = false;
                checkWaiters();
                scheduleTimeoutCheck();
            });
        }
    }
}
