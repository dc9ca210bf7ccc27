package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.function.Consumer;

/** A detailed audit at a cut that covers every acknowledged write. */
final class OnDemandAudit {
    /** A rebuild or a failover during an audit fails it, and another one at a later cut usually succeeds. */
    private static final int MAX_ATTEMPTS = 3;

    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long FRESH_CUT_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long CUT_POLL_NANOS = MILLISECONDS.toNanos(5);

    private final AuditContext context;
    private final int relationId;
    private final Consumer<AuditRecord> onFinished;
    private final Consumer<SqlError> onError;
    private Cancellable step = Cancellable.NONE;
    private MemoryReservation memory;
    private int attemptCount;
    private boolean isCancelled;

    private OnDemandAudit(
            AuditContext context, int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        this.context = context;
        this.relationId = relationId;
        this.onFinished = onFinished;
        this.onError = onError;
        this.memory = context.memory().coordinators.createReservation();
    }

    static Cancellable start(
            AuditContext context, int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        OnDemandAudit audit = new OnDemandAudit(context, relationId, onFinished, onError);
        audit.step = context.memory()
                .coordinators
                .reserveWhenAvailable(context.memory().getDigestBytesPerAudit(), context.loop(), granted -> {
                    audit.memory = granted;
                    audit.step = Cancellable.NONE;
                    audit.startAttempt();
                });
        return () -> {
            audit.isCancelled = true;
            audit.step.cancel();
            audit.memory.release();
        };
    }

    private void startAttempt() {
        attemptCount++;
        context.controller()
                .fetchFreshCut(FRESH_CUT_TIMEOUT_NANOS)
                .addCallbacks(this::auditAfterCut, failure -> retryOrFail(SqlException.convertFailure(failure)));
    }

    private void auditAfterCut(long cutNumber) {
        if (!isCancelled) {
            step = context.cluster().latestCut().number() < cutNumber
                    ? context.loop().schedule(CUT_POLL_NANOS, () -> auditAfterCut(cutNumber))
                    : RelationAudit.start(context, relationId, AuditMode.DETAILED, this::finish, this::retryOrFail);
        }
    }

    private void finish(AuditRecord audit) {
        step = Cancellable.NONE;
        memory.release();
        onFinished.accept(audit);
    }

    private void retryOrFail(SqlError error) {
        if (RelationAudit.isTransient(error) && attemptCount < MAX_ATTEMPTS && !isCancelled) {
            step = context.loop().schedule(RETRY_DELAY_NANOS, this::startAttempt);
        } else {
            memory.release();
            onError.accept(error);
        }
    }
}
