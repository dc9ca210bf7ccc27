package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the audits on demand of one lane. */
final class AuditWorker implements RpcEndpoint.RequestHandler {
    private static final int MAX_RUNNING_JOBS = 16;
    /** A job and its outcome are dropped after this many poll intervals without a request. */
    private static final int MAX_IDLE_TICKS = 5;
    /** A rebuild or a failover during an audit fails it, and another one at a later cut usually succeeds. */
    private static final int MAX_ATTEMPTS = 3;

    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long FRESH_CUT_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long CUT_POLL_NANOS = MILLISECONDS.toNanos(5);

    private final AuditContext context;
    private final Map<Long, Job> jobsByRequestId = new HashMap<>();

    AuditWorker(AuditContext context) {
        this.context = context;
    }

    @Override
    public void onRequest(Address sender, Message message, Consumer<Message> responder) {
        if (!(message instanceof AuditMessage.Verify request)) {
            return;
        }
        Job job = jobsByRequestId.get(request.requestId());
        if (job == null) {
            if (jobsByRequestId.values().stream()
                            .filter(other -> other.outcome == null)
                            .count()
                    >= MAX_RUNNING_JOBS) {
                responder.accept(new AuditMessage.Failed(new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "an audit worker runs at most " + MAX_RUNNING_JOBS + " audits at a time")));
                return;
            }
            job = new Job(request);
            jobsByRequestId.put(request.requestId(), job);
            job.startAttempt();
            job.onTick();
        }
        job.onPoll(responder);
    }

    private final class Job {
        private final AuditMessage.Verify request;
        private @Nullable Consumer<Message> responder;
        private @Nullable Message outcome;
        private Cancellable audit = Cancellable.NONE;
        private int idleTickCount;
        private int attemptCount;

        Job(AuditMessage.Verify request) {
            this.request = request;
        }

        void onPoll(Consumer<Message> newResponder) {
            responder = newResponder;
            idleTickCount = 0;
            if (outcome != null) {
                sendResponse(outcome);
            }
        }

        void onTick() {
            sendResponse(new AuditMessage.Running());
            if (++idleTickCount > MAX_IDLE_TICKS) {
                audit.cancel();
                jobsByRequestId.remove(request.requestId());
            } else {
                context.loop().schedule(AuditMessage.POLL_INTERVAL_NANOS, this::onTick);
            }
        }

        void startAttempt() {
            attemptCount++;
            context.controller().fetchFreshCut(FRESH_CUT_TIMEOUT_NANOS, this::auditAfterCut, this::onError);
        }

        private void auditAfterCut(long cutNumber) {
            if (idleTickCount > MAX_IDLE_TICKS) {
                return;
            }
            audit = context.cluster().latestCut().number() < cutNumber
                    ? context.loop().schedule(CUT_POLL_NANOS, () -> auditAfterCut(cutNumber))
                    : RelationAudit.start(
                            context,
                            request.relationId(),
                            AuditMode.DETAILED,
                            result -> finish(new AuditMessage.Finished(result)),
                            this::onError);
        }

        private void onError(SqlError error) {
            boolean isTransient = error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)
                    || error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD);
            if (isTransient && attemptCount < MAX_ATTEMPTS) {
                audit = context.loop().schedule(RETRY_DELAY_NANOS, this::startAttempt);
            } else {
                finish(new AuditMessage.Failed(error));
            }
        }

        private void finish(Message result) {
            outcome = result;
            audit = Cancellable.NONE;
            sendResponse(result);
        }

        private void sendResponse(Message response) {
            if (responder != null) {
                responder.accept(response);
                responder = null;
            }
        }
    }
}
