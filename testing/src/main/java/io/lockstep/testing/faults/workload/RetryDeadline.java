package io.lockstep.testing.faults.workload;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.testing.faults.history.Call;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats operations until a timeout that starts at construction. Thread-safe. */
final class RetryDeadline {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Duration timeout;
    private final long startNanos = System.nanoTime();

    RetryDeadline(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns the first result that satisfies {@code condition}, or the last one. */
    <T> T retryUntil(Supplier<T> operation, Predicate<T> condition) {
        T result = operation.get();
        while (!condition.test(result) && System.nanoTime() - startNanos < timeout.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            result = operation.get();
        }
        return result;
    }

    void requireSuccess(Supplier<Call> operation) {
        Call call = retryUntil(operation, Call::hasSucceeded);
        checkState(call.hasSucceeded(), "still failing after %s: %s", timeout, call);
    }
}
