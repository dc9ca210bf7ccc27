package io.lockstep.gateway.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs and commits a statement that is its whole transaction, but takes several requests. A new leader or a schema change can end
 * such an open transaction. The client has seen nothing of it, so it starts over instead of failing with 40001.
 */
final class RestartableWrite {
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);

    private final Session session;
    private final long catalogVersion;
    private final Supplier<LoopFuture<WriteOutcome>> body;
    private final long initialProgress;
    private @Nullable Long firstConflictNanos;

    private RestartableWrite(Session session, long catalogVersion, Supplier<LoopFuture<WriteOutcome>> body) {
        this.session = session;
        this.catalogVersion = catalogVersion;
        this.body = body;
        initialProgress = session.progress();
    }

    /** {@code body} has been planned at {@code catalogVersion}. */
    static LoopFuture<WriteOutcome> execute(
            Session session, long catalogVersion, Supplier<LoopFuture<WriteOutcome>> body) {
        return new RestartableWrite(session, catalogVersion, body).runAttempt();
    }

    private LoopFuture<WriteOutcome> runAttempt() {
        return Futures.call(body)
                .thenCompose(outcome -> session.coordinator().rows().hasWrites()
                        ? session.coordinator().commitStatement().thenApply(_ -> outcome)
                        : LoopFuture.completedFuture(outcome))
                .exceptionallyCompose(this::retry);
    }

    private LoopFuture<WriteOutcome> retry(Throwable failure) {
        // A stale plan before any write has its own retries.
        if (!Futures.hasSqlState(failure, SqlState.SERIALIZATION_FAILURE)
                || (Futures.isError(failure, ShardResult.STALE_PLAN) && session.progress() == initialProgress)
                || session.coordinator().hasCommittedRows()
                || !hasTimeToRetry()) {
            return LoopFuture.failedFuture(failure);
        }
        session.coordinator().abortStatement();
        session.transaction().constraints().reset();
        session.restoreProgress(initialProgress);
        session.restartStatement();
        return session.sleep(RETRY_DELAY_NANOS).thenCompose(_ -> {
            if (session.lane().cluster().metadata().catalog().version() > catalogVersion) {
                throw new SqlException(ShardResult.STALE_PLAN);
            }
            return runAttempt();
        });
    }

    private boolean hasTimeToRetry() {
        long nowNanos = session.lane().loop().nowNanos();
        if (firstConflictNanos == null) {
            firstConflictNanos = nowNanos;
        }
        return nowNanos - firstConflictNanos <= session.settings().waitTimeoutNanos();
    }
}
