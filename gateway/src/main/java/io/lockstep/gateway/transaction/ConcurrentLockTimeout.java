package io.lockstep.gateway.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;

/**
 * How long the parts of one session's commits wait while they lock concurrently. It ends a deadlock among them, and should outlast the commit
 * of a holder, which takes longer under load. See journal/design/atomic-commit.md.
 */
final class ConcurrentLockTimeout {
    private static final long MIN_MILLIS = 20;
    private static final long MAX_MILLIS = NANOSECONDS.toMillis(ShardTransaction.LOCK_POLL_INTERVAL_NANOS);

    /** A holder keeps its locks for a prepare, a cut, a commit and another cut, and may itself wait for one more holder. */
    private static final int ADMISSION_FACTOR = 8;

    private final EventLoop loop;
    private long timeoutMillis = MIN_MILLIS;

    ConcurrentLockTimeout(EventLoop loop) {
        this.loop = loop;
    }

    /** Times the wait for the cut that covers a commit's prepares. It includes no lock wait, so deadlocks do not raise the timeout. */
    LoopFuture<Void> timeAdmission(LoopFuture<Void> admission) {
        if (admission.isDone()) {
            return admission;
        }
        long startNanos = loop.nowNanos();
        return admission.thenRun(() -> {
            long sampleMillis = NANOSECONDS.toMillis(ADMISSION_FACTOR * (loop.nowNanos() - startNanos));
            timeoutMillis = Math.clamp((3 * timeoutMillis + sampleMillis) / 4, MIN_MILLIS, MAX_MILLIS);
        });
    }

    StatementOptions limitLockWait(StatementOptions options) {
        int sessionMillis = options.lockTimeoutMillis();
        return sessionMillis > 0 && sessionMillis < timeoutMillis
                ? options
                : options.withLockTimeout(Math.toIntExact(timeoutMillis));
    }
}
