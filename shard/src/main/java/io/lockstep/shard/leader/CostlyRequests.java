package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.TransactionLimits;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.work.Computation;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.StorageException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The requests of one leader whose expressions run as computations, because they exceeded the work budget. */
final class CostlyRequests {
    /** Clients give up after a minute, and one that has crashed sends no cancellation. */
    private static final long TIMEOUT_SECONDS = 60;

    private static final SqlError TIMED_OUT =
            new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, TransactionLimits.TIME_PREFIX + TIMEOUT_SECONDS + " s");

    private final LeaderServices services;
    private final Map<ActiveRequest, Cancellable> computations = new LinkedHashMap<>();
    private boolean isClosed;

    CostlyRequests(LeaderServices services) {
        this.services = services;
    }

    /** Runs or aborts {@code task}, and then {@code onFinished}. */
    void run(ActiveRequest request, Execution task, RowReader rows, Runnable onFinished) {
        long deadlineNanos = services.loop.nowNanos() + SECONDS.toNanos(TIMEOUT_SECONDS);
        Cancellable timer = services.loop.schedule(SECONDS.toNanos(TIMEOUT_SECONDS), () -> cancel(request));
        Runnable completion = () -> {
            timer.cancel();
            computations.remove(request);
            onFinished.run();
        };
        computations.put(
                request, Computation.start(services.loop, () -> task.run(rows), _ -> completion.run(), failure -> {
                    if (failure instanceof StorageException e) {
                        services.store.haltOnFailure(e);
                    }
                    task.abort(
                            services.loop.nowNanos() - deadlineNanos >= 0
                                    ? TIMED_OUT
                                    : SqlException.convertFailure(failure, "internal error on a shard"));
                    completion.run();
                }));
        if (isClosed || !request.admitted) {
            cancel(request);
        }
    }

    void cancel(ActiveRequest request) {
        if (!computations.isEmpty()) {
            computations.getOrDefault(request, Cancellable.NONE).cancel();
        }
    }

    void onCancelRequest(ShardMessage.CancelRequest message) {
        computations.forEach((request, computation) -> {
            if (request.message.clientId() == message.clientId() && request.message.sequence() == message.sequence()) {
                computation.cancel();
            }
        });
    }

    void close() {
        isClosed = true;
        computations.values().forEach(Cancellable::cancel);
    }
}
