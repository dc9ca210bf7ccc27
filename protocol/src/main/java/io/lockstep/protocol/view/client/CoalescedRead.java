package io.lockstep.protocol.view.client;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadCallback;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link RoutedRead} whose outcome goes to every identical read that joins it before it ends. */
final class CoalescedRead implements ReadCallback {
    private final List<@Nullable ReadCallback> callbacks = new ArrayList<>(1);
    private final Consumer<Page> onSuccess;
    private final ViewQuery query;
    private final long deadlineNanos;
    private final Cancellable read;
    private int activeCount;
    private boolean isFinished;

    CoalescedRead(ReplicaRouter router, ViewQuery query, long timeoutNanos, Consumer<Page> onSuccess) {
        this.query = query;
        this.onSuccess = onSuccess;
        deadlineNanos = router.loop.nowNanos() + timeoutNanos;
        read = RoutedRead.start(router, query, timeoutNanos, this);
    }

    /** Returns whether this read asks for the same rows and cut, and times out at most {@code toleranceNanos} earlier. */
    boolean canServe(ViewQuery other, long otherDeadlineNanos, long toleranceNanos) {
        long earlinessNanos = otherDeadlineNanos - deadlineNanos;
        return !isFinished
                && earlinessNanos >= 0
                && earlinessNanos <= toleranceNanos
                && query.request().cut() == other.request().cut()
                && query.request().isExactCut() == other.request().isExactCut()
                && query.hasSameRows(other);
    }

    Cancellable join(ReadCallback callback) {
        int index = callbacks.size();
        callbacks.add(callback);
        activeCount++;
        return () -> {
            if (callbacks.set(index, null) != null && --activeCount == 0) {
                isFinished = true;
                read.cancel();
            }
        };
    }

    @Override
    public void onPage(Page page) {
        onSuccess.accept(page);
        finish(callback -> callback.onPage(page));
    }

    @Override
    public void onError(SqlError error) {
        finish(callback -> callback.onError(error));
    }

    @Override
    public void onDataflowRetired() {
        finish(ReadCallback::onDataflowRetired);
    }

    private void finish(Consumer<ReadCallback> outcome) {
        isFinished = true;
        for (int i = 0; i < callbacks.size(); i++) {
            ReadCallback callback = callbacks.set(i, null);
            if (callback != null) {
                outcome.accept(callback);
            }
        }
    }
}
