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
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
                        restart.set(runVerification(relationId, onFinished, onError));
                    }
                });
        return () -> {
            attempt.cancel();
            requireNonNull(restart.get()).cancel();
        };
    }

    /** Runs {@code onDone} once {@code nodeId} has answered or timed out. */
    public void pingNode(int nodeId, Runnable onDone) {
        rpc.call(
                Service.AUDIT.addressOn(nodeId),
                new AuditMessage.Ping(),
                PING_TIMEOUT_NANOS,
                _ -> onDone.run(),
                onDone);
    }

    public <T extends AuditMessage> Cancellable runJob(
            Address worker, AuditJob job, Class<T> resultType, Consumer<T> onResult, Consumer<SqlError> onError) {
        long jobId = rpc.endpoint().loop().random().nextLong();
        Consumer<T> acknowledge = result -> {
            // The worker would otherwise keep the result until its lease ends.
            rpc.endpoint().send(worker, new AuditMessage.CancelJob(jobId));
            onResult.accept(result);
        };
        return pollWorker(
                worker,
                new AuditMessage.RunJob(jobId, job),
                resultType,
                job instanceof AuditJob.DigestReplica ? acknowledge : onResult,
                onError);
    }

    /**
     * Runs {@code job} on all its workers and passes the result of each to {@code onResult}. A worker that has finished
     * still serves rows to the others, so its lease is renewed until all have finished or one has failed.
     */
    public Cancellable runReferenceJob(
            AuditJob.DigestReference job,
            Consumer<AuditMessage.Digested> onResult,
            Runnable onEnd,
            Consumer<SqlError> onError) {
        ReferenceRun run = new ReferenceRun(job);
        run.start(onResult, onEnd, onError);
        return run::cancel;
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

    private final class ReferenceRun {
        private final List<Address> workers;
        private final AuditMessage.RunJob request;
        private final List<Cancellable> polls = new ArrayList<>();
        private final AuditMessage.AdmitJob admission;
        private final List<Address> admittedWorkers = new ArrayList<>();
        private final List<Address> finishedWorkers = new ArrayList<>();
        private Cancellable renewalTimer = Cancellable.NONE;
        private boolean isCancelled;

        ReferenceRun(AuditJob.DigestReference job) {
            workers = job.workers();
            request = new AuditMessage.RunJob(rpc.endpoint().loop().random().nextLong(), job);
            admission = new AuditMessage.AdmitJob(request.jobId(), job);
        }

        void start(Consumer<AuditMessage.Digested> onResult, Runnable onEnd, Consumer<SqlError> onError) {
            renewLeases(onError);
            Map<Integer, Address> firstWorkersByNodeId = new TreeMap<>();
            workers.forEach(worker -> firstWorkersByNodeId.putIfAbsent(worker.nodeId(), worker));
            admitRemaining(
                    firstWorkersByNodeId.values().iterator(), () -> runWorkers(onResult, onEnd, onError), onError);
        }

        /** Every run reserves its nodes in the same order, so no two wait for each other. */
        private void admitRemaining(Iterator<Address> remaining, Runnable onAdmitted, Consumer<SqlError> onError) {
            if (!remaining.hasNext()) {
                onAdmitted.run();
                return;
            }
            admittedWorkers.add(remaining.next());
            polls.add(pollWorker(
                    admittedWorkers.getLast(),
                    admission,
                    AuditMessage.Admitted.class,
                    _ -> admitRemaining(remaining, onAdmitted, onError),
                    error -> {
                        cancel();
                        onError.accept(error);
                    }));
        }

        private void runWorkers(Consumer<AuditMessage.Digested> onResult, Runnable onEnd, Consumer<SqlError> onError) {
            for (Address worker : workers) {
                polls.add(pollWorker(
                        worker,
                        request,
                        AuditMessage.Digested.class,
                        result -> {
                            finishedWorkers.add(worker);
                            onResult.accept(result);
                            if (finishedWorkers.size() == workers.size()) {
                                cancel();
                                onEnd.run();
                            }
                        },
                        error -> {
                            finishedWorkers.add(worker);
                            cancel();
                            onError.accept(error);
                        }));
            }
        }

        void cancel() {
            isCancelled = true;
            renewalTimer.cancel();
            polls.forEach(Cancellable::cancel);
            listLeaseHolders()
                    .forEach(worker -> rpc.endpoint().send(worker, new AuditMessage.CancelJob(request.jobId())));
            admittedWorkers.clear();
            finishedWorkers.clear();
        }

        private List<Address> listLeaseHolders() {
            return Stream.concat(admittedWorkers.stream(), finishedWorkers.stream())
                    .distinct()
                    .toList();
        }

        private void renewLeases(Consumer<SqlError> onError) {
            listLeaseHolders().forEach(worker -> renewLease(worker, onError));
            renewalTimer = rpc.endpoint().loop().schedule(AuditMessage.POLL_INTERVAL_NANOS, () -> renewLeases(onError));
        }

        /** No poll restarts the job of a finished worker. If a restart has lost it, the others would wait for its rows forever. */
        private void renewLease(Address worker, Consumer<SqlError> onError) {
            boolean hadFinished = finishedWorkers.contains(worker);
            rpc.call(
                    worker,
                    new AuditMessage.RenewLease(request.jobId()),
                    MAX_CONSECUTIVE_TIMEOUTS * AuditMessage.POLL_INTERVAL_NANOS,
                    response -> {
                        if (hadFinished && !isCancelled && response instanceof AuditMessage.Failed(SqlError error)) {
                            cancel();
                            onError.accept(error);
                        }
                    },
                    () -> {});
        }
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
            // A late response is discarded, so a fixed timeout would never succeed on a slow link.
            long timeoutNanos = (2 + timeoutCount) * AuditMessage.POLL_INTERVAL_NANOS;
            call = rpc.call(worker, request, timeoutNanos, this::onResponse, () -> onTimeout(timeoutCount + 1));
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
