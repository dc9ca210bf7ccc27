package io.lockstep.protocol.view.client;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.runtime.async.LoopFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link RoutedRead} whose outcome goes to every identical read that joins it before it ends. */
final class CoalescedRead {
    private final ViewQuery query;
    private final LagPolicy lagPolicy;
    private final long deadlineNanos;
    /** Null once it has ended, so that a cached instance does not retain the page. */
    private @Nullable LoopFuture<Page> read;

    private int activeCount;

    CoalescedRead(
            ReplicaRouter router, ViewQuery query, long timeoutNanos, LagPolicy lagPolicy, Consumer<Page> onSuccess) {
        this.query = query;
        this.lagPolicy = lagPolicy;
        deadlineNanos = router.loop.nowNanos() + timeoutNanos;
        read = RoutedRead.start(router, query, timeoutNanos, lagPolicy);
        read.addCallback((page, failure) -> {
            read = null;
            if (failure == null) {
                onSuccess.accept(page);
            }
        });
    }

    /** Returns whether this read asks for the same rows and cut, and times out at most {@code toleranceNanos} earlier. */
    boolean canServe(ViewQuery other, LagPolicy otherPolicy, long otherDeadlineNanos, long toleranceNanos) {
        long earlinessNanos = otherDeadlineNanos - deadlineNanos;
        return read != null
                && lagPolicy == otherPolicy
                && earlinessNanos >= 0
                && earlinessNanos <= toleranceNanos
                && query.request().cut() == other.request().cut()
                && query.request().isExactCut() == other.request().isExactCut()
                && query.hasSameRows(other);
    }

    /** Returns a future of the outcome. The read is cancelled when all these futures are. */
    LoopFuture<Page> join() {
        LoopFuture<Page> shared = requireNonNull(read, "the read has ended");
        LoopFuture<Page> result = new LoopFuture<>();
        activeCount++;
        result.setOperation(() -> {
            if (--activeCount == 0) {
                shared.cancel();
            }
        });
        shared.addCallback((page, failure) -> {
            if (failure == null) {
                result.complete(page);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
