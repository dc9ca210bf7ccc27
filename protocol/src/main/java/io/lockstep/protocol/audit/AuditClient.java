package io.lockstep.protocol.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.RebalancingHold;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs jobs on audit workers. Use it on the loop of its lane. */
public final class AuditClient {
    /** Each timeout is one poll interval longer than the previous one, so they add up to 65 intervals. */
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 10;

    private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(3);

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
        Cancellable hold = RebalancingHold.start(rpc.endpoint(), cluster);
        Cancellable audit = runVerification(
                relationId,
                record -> {
                    hold.cancel();
                    onFinished.accept(record);
                },
                error -> {
                    hold.cancel();
                    onError.accept(error);
                });
        return () -> {
            hold.cancel();
            audit.cancel();
        };
    }

    private Cancellable runVerification(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        Address coordinator = AuditPlacement.findCoordinator(cluster.metadata());
        if (coordinator == null) {
            onError.accept(new SqlError(SqlState.CANNOT_CONNECT_NOW, "no audit worker is reachable"));
            return Cancellable.NONE;
        }
        AtomicReference<Cancellable> restart = new AtomicReference<>(Cancellable.NONE);
        Cancellable attempt = runJob(
                coordinator,
                new AuditJob.VerifyRelation(relationId),
                _ -> {},
                result -> onFinished.accept(((AuditMessage.Finished) result).audit()),
                error -> {
                    if (cluster.metadata().isLive(coordinator.nodeId())) {
                        onError.accept(error);
                    } else {
                        restart.set(runVerification(relationId, onFinished, onError));
                    }
                });
        return () -> {
            attempt.cancel();
            requireNonNull(restart.get()).cancel();
        };
    }

    /** Returns the status of every audited relation, or 57P03 if the coordinator does not answer. */
    public LoopFuture<List<AuditStatus>> fetchStatuses() {
        LoopFuture<List<AuditStatus>> result = new LoopFuture<>();
        Runnable fail = () -> result.completeExceptionally(
                new SqlException(SqlState.CANNOT_CONNECT_NOW, "the coordinator of the audits is unreachable"));
        Address coordinator = AuditPlacement.findCoordinator(cluster.metadata());
        if (coordinator == null) {
            fail.run();
        } else {
            result.setOperation(rpc.call(
                    coordinator,
                    new AuditMessage.FetchStatus(),
                    PING_TIMEOUT_NANOS,
                    response -> result.complete(((AuditMessage.Statuses) response).relations()),
                    fail));
        }
        return result;
    }

    /** Passes the core count of {@code nodeId} to {@code onDone}, or 1 if the node does not answer. */
    public void pingNode(int nodeId, IntConsumer onDone) {
        rpc.call(
                Service.AUDIT.addressOn(nodeId),
                new AuditMessage.Ping(),
                PING_TIMEOUT_NANOS,
                response -> onDone.accept(((AuditMessage.Pong) response).coreCount()),
                () -> onDone.accept(1));
    }

    /**
     * Runs {@code job}. Fails with 57P03 if {@code worker} stops answering.
     *
     * @param onProgress receives the number of rows that the job has read so far
     */
    public Cancellable runJob(
            Address worker,
            AuditJob job,
            LongConsumer onProgress,
            Consumer<Message> onResult,
            Consumer<SqlError> onError) {
        long jobId = rpc.endpoint().loop().random().nextLong();
        Consumer<Message> acknowledge = result -> {
            // The worker would otherwise keep the result until its lease ends.
            sendMessage(worker, new AuditMessage.CancelJob(jobId));
            onResult.accept(result);
        };
        // A duplicate of the request must not start a second audit.
        Consumer<Message> onOutcome = job instanceof AuditJob.VerifyRelation ? onResult : acknowledge;
        return new Poller(worker, new AuditMessage.RunJob(jobId, job), onProgress, onOutcome, onError).start();
    }

    /** Fetches stored rows. Fails with 57P03 if {@code worker} stops answering. */
    public Cancellable fetchRows(
            Address worker, AuditMessage.FetchRows request, Consumer<byte[]> onBytes, Consumer<SqlError> onError) {
        Consumer<Message> onPage = page -> onBytes.accept(((AuditMessage.ExchangePage) page).packedRows());
        return new Poller(worker, request, _ -> {}, onPage, onError).start();
    }

    public void sendMessage(Address worker, AuditMessage message) {
        rpc.endpoint().send(worker, message);
    }

    /** Repeats a request until it has an outcome. */
    private final class Poller {
        private final Address worker;
        private final AuditMessage request;
        private final LongConsumer onProgress;
        private final Consumer<Message> onResult;
        private final Consumer<SqlError> onError;
        private @Nullable Cancellable call;

        Poller(
                Address worker,
                AuditMessage request,
                LongConsumer onProgress,
                Consumer<Message> onResult,
                Consumer<SqlError> onError) {
            this.worker = worker;
            this.onProgress = onProgress;
            this.request = request;
            this.onResult = onResult;
            this.onError = onError;
        }

        Cancellable start() {
            sendRequest(0);
            return this::cancel;
        }

        private void sendRequest(int timeoutCount) {
            // A late response is discarded, so a fixed timeout would never succeed on a slow link.
            long timeoutNanos = (2 + timeoutCount) * AuditMessage.POLL_INTERVAL_NANOS;
            call = rpc.call(worker, request, timeoutNanos, this::onResponse, () -> onTimeout(timeoutCount + 1));
        }

        private void cancel() {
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
                case AuditMessage.Running(long rowCount) -> {
                    sendRequest(0);
                    onProgress.accept(rowCount);
                }
                case AuditMessage.Failed(SqlError error) -> onError.accept(error);
                default -> onResult.accept(response);
            }
        }
    }
}
