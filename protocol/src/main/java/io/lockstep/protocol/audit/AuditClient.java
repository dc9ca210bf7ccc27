package io.lockstep.protocol.audit;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs audits on demand, and restarts one elsewhere if its worker fails. Use it on the loop of its lane. */
public final class AuditClient {
    private static final long CALL_TIMEOUT_NANOS = 3 * AuditMessage.POLL_INTERVAL_NANOS;
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 10;

    private final RpcEndpoint rpc;
    private final ClusterView cluster;

    public AuditClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.cluster = cluster;
    }

    /** Audits a relation at full speed, at a cut that covers every acknowledged write, and repairs any difference. */
    public Cancellable verifyRelation(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        Poller poller = new Poller(
                new AuditMessage.Verify(rpc.endpoint().loop().random().nextLong(), relationId), onFinished, onError);
        poller.sendRequest(0);
        return () -> poller.call.cancel();
    }

    private final class Poller {
        private final AuditMessage.Verify request;
        private final Consumer<AuditRecord> onFinished;
        private final Consumer<SqlError> onError;
        private @Nullable Address worker;
        private Cancellable call = Cancellable.NONE;

        Poller(AuditMessage.Verify request, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
            this.request = request;
            this.onFinished = onFinished;
            this.onError = onError;
        }

        void sendRequest(int timeoutCount) {
            if (worker == null || !cluster.metadata().isLive(worker.nodeId())) {
                worker = AuditPlacement.findWorker(cluster.metadata(), request.relationId());
            }
            if (worker == null || timeoutCount == MAX_CONSECUTIVE_TIMEOUTS) {
                onError.accept(new SqlError(SqlState.CANNOT_CONNECT_NOW, "no audit worker is reachable"));
                return;
            }
            call = rpc.call(worker, request, CALL_TIMEOUT_NANOS, this::onResponse, () -> sendRequest(timeoutCount + 1));
        }

        private void onResponse(Message response) {
            switch (response) {
                case AuditMessage.Finished(AuditRecord audit) -> onFinished.accept(audit);
                case AuditMessage.Failed(SqlError error) -> onError.accept(error);
                default -> sendRequest(0);
            }
        }
    }
}
