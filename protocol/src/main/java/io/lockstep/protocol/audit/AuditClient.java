package io.lockstep.protocol.audit;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs jobs on audit workers. Use it on the loop of its lane. */
public final class AuditClient {
    private static final long CALL_TIMEOUT_NANOS = 2 * AuditMessage.POLL_INTERVAL_NANOS;
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 10;

    private final RpcEndpoint rpc;
    private final ClusterView cluster;

    public AuditClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.cluster = cluster;
    }

    /**
     * Audits a relation at full speed, at a cut that covers every acknowledged write, and repairs any difference. If the
     * coordinating node fails, the audit restarts on another.
     */
    public Cancellable verifyRelation(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        Address coordinator = AuditPlacement.findCoordinator(cluster.metadata(), relationId);
        if (coordinator == null) {
            onError.accept(new SqlError(SqlState.CANNOT_CONNECT_NOW, "no audit worker is reachable"));
            return Cancellable.NONE;
        }
        AtomicReference<Cancellable> restart = new AtomicReference<>(Cancellable.NONE);
        Cancellable attempt = runJob(
                coordinator,
                new AuditJob.VerifyRelation(relationId),
                AuditMessage.Finished.class,
                finished -> onFinished.accept(finished.audit()),
                error -> {
                    if (cluster.metadata().isLive(coordinator.nodeId())) {
                        onError.accept(error);
                    } else {
                        restart.set(verifyRelation(relationId, onFinished, onError));
                    }
                });
        return () -> {
            attempt.cancel();
            requireNonNull(restart.get()).cancel();
        };
    }

    public <T extends AuditMessage> Cancellable runJob(
            Address worker, AuditJob job, Class<T> resultType, Consumer<T> onResult, Consumer<SqlError> onError) {
        long jobId = rpc.endpoint().loop().random().nextLong();
        return pollWorker(worker, new AuditMessage.RunJob(jobId, job), resultType, onResult, onError);
    }

    /** Repeats {@code request} until it has an outcome. Fails with 57P03 if {@code worker} stops answering. */
    public <T extends AuditMessage> Cancellable pollWorker(
            Address worker,
            AuditMessage request,
            Class<T> resultType,
            Consumer<T> onResult,
            Consumer<SqlError> onError) {
        Poller poller = new Poller(worker, request, result -> onResult.accept(resultType.cast(result)), onError);
        poller.sendRequest(0);
        return poller::cancel;
    }

    private final class Poller {
        private final Address worker;
        private final AuditMessage request;
        private final Consumer<Message> onResult;
        private final Consumer<SqlError> onError;
        private @Nullable Cancellable call;

        Poller(Address worker, AuditMessage request, Consumer<Message> onResult, Consumer<SqlError> onError) {
            this.worker = worker;
            this.request = request;
            this.onResult = onResult;
            this.onError = onError;
        }

        void sendRequest(int timeoutCount) {
            call = rpc.call(worker, request, CALL_TIMEOUT_NANOS, this::onResponse, () -> onTimeout(timeoutCount + 1));
        }

        void cancel() {
            if (call != null) {
                call.cancel();
                call = null;
                if (request instanceof AuditMessage.RunJob run) {
                    rpc.endpoint().send(worker, new AuditMessage.CancelJob(run.jobId()));
                }
            }
        }

        private void onTimeout(int timeoutCount) {
            if (timeoutCount < MAX_CONSECUTIVE_TIMEOUTS && cluster.metadata().isLive(worker.nodeId())) {
                sendRequest(timeoutCount);
            } else {
                cancel();
                onError.accept(new SqlError(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the audit worker on node " + worker.nodeId() + " is unreachable"));
            }
        }

        private void onResponse(Message response) {
            call = null;
            switch (response) {
                case AuditMessage.Running _ -> sendRequest(0);
                case AuditMessage.Failed(SqlError error) -> onError.accept(error);
                default -> onResult.accept(response);
            }
        }
    }
}
