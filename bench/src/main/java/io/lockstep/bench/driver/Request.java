package io.lockstep.bench.driver;

import io.lockstep.bench.workload.Operation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation with the time from which its latency counts. */
record Request(Operation operation, long scheduledNanos, Consumer<Outcome> callback) {
    /**
     * How a request ended.
     *
     * @param error the SQLSTATE and message, or null on success
     * @param token the session's token afterward
     */
    record Outcome(
            Request request,
            @Nullable String error,
            @Nullable String token,
            int hostIndex) {
        boolean hasError(String sqlState) {
            return error != null && error.startsWith(sqlState);
        }
    }

    void finish(@Nullable String error, @Nullable String token, int hostIndex) {
        callback.accept(new Outcome(this, error, token, hostIndex));
    }
}
