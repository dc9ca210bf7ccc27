package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the controller from one event loop, retrying across leader changes. A call fails with a {@link SqlException},
 * at the latest once the controller has been unreachable for 15 seconds. Cancelling its future ends the retries.
 */
public final class ControllerClient {
    /** The controller answers a request that is still running with {@code RetryLater} within half this time. */
    private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(15);

    /**
     * A running schema change.
     *
     * @param effectiveCut the number of a cut that the session's token must include
     * @param cancellation makes {@code effectiveCut} fail with 57014, unless the change had already taken effect
     */
    public record Build(LoopFuture<Long> effectiveCut, Cancellable cancellation) {}

    private final RpcEndpoint rpc;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final Set<Call<?>> sentCalls = new LinkedHashSet<>();
    private long clientId;
    private long requestCount;

    /** By session id, the request for a lock that timed out, and that the controller may still run. */
    private final Map<Long, ControllerMessage.Execute> unresolvedLockRequests = new HashMap<>();

    public ControllerClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.loop = runtime.loop(lane);
        this.cluster = cluster;
        cluster.addMetadataListener(loop, () -> List.copyOf(sentCalls).forEach(Call::followRecipient));
    }

    /**
     * Applies DDL exactly once. It succeeds when the shards enforce it and what it builds is readable through every
     * live node. For a build to include the session's earlier writes, first wait until {@link ClusterView#latestCut}
     * covers them.
     *
     * @param base if later parts of {@code change} name the objects that earlier ones create, the catalog from which their
     *     ids were predicted; the change fails with 40001 if they would get other ids
     */
    public Build changeCatalog(CatalogChange change, @Nullable Catalog base, ChangePreconditions preconditions) {
        return startBuild(
                createRequestId(),
                new ControllerCommand.ChangeCatalog(change, base == null ? null : base.nextId(), preconditions));
    }

    public Build changeCatalog(CatalogChange change, @Nullable Catalog base) {
        return changeCatalog(change, base, ChangePreconditions.NONE);
    }

    /** Rebuilds every dataflow of a view or table online. Completes and cancels like {@link #changeCatalog}. */
    public Build rebuild(int relationId) {
        return startBuild(createRequestId(), new ControllerCommand.Rebuild(relationId));
    }

    /** Runs {@code ALTER SYSTEM SET}: a cluster setting, or drain_node, resume_node or remove_node with a node id. */
    public LoopFuture<Void> alterSystem(String name, String value) {
        return executeWithoutResult(new ControllerCommand.AlterSystem(name, value));
    }

    /** Reserves {@code count} consecutive arguments for {@code Sequence.getValue}, and returns the first. A timeout gives 57P03, because a range that nobody received is only a gap. */
    public LoopFuture<Long> allocateSequenceRange(int counterId, int count) {
        return execute(new ControllerCommand.AllocateSequenceRange(counterId, count))
                .exceptionallyCompose(failure -> isOutcomeEvicted(failure)
                        ? allocateSequenceRange(counterId, count)
                        : LoopFuture.failedFuture(failure));
    }

    /** Sets where the next range of a sequence starts, as {@code setval} does. */
    public LoopFuture<Void> setSequenceCallCount(int counterId, long callCount) {
        return executeWithoutResult(new ControllerCommand.SetSequenceCallCount(counterId, callCount));
    }

    /**
     * Tries once to take a cluster-wide advisory lock. The caller counts reentrant acquisitions. Locks are released
     * when their node restarts or has been down for 30 seconds. After an error, the caller must {@link #unlock}.
     *
     * @param sessionId identifies the owner within this process
     */
    public LoopFuture<Boolean> tryLock(long sessionId, String key, boolean shared) {
        var request = createRequest(createRequestId(), new ControllerCommand.TryLock(sessionId, key, shared));
        return send(request).thenApply(value -> value != 0).whenComplete((_, failure) -> {
            if (isOutcomeUnknown(failure)) {
                unresolvedLockRequests.put(sessionId, request);
            }
        });
    }

    /** Releases a lock, retrying until the controller confirms. No earlier request of the session takes effect later. */
    public LoopFuture<Void> unlock(long sessionId, String key, boolean shared) {
        ControllerMessage.Execute unresolved = unresolvedLockRequests.remove(sessionId);
        if (unresolved != null) {
            return sendUntilResolved(unresolved).handleCompose((_, _) -> unlock(sessionId, key, shared));
        }
        var request = createRequest(createRequestId(), new ControllerCommand.Unlock(sessionId, key, shared));
        return sendUntilResolved(request)
                .handleCompose(
                        (_, failure) -> isOutcomeEvicted(failure) ? unlock(sessionId, key, shared) : LoopFuture.DONE);
    }

    /**
     * Starts a flat dataflow with one view partition and no view replicas, and returns its id. It lives as long as an
     * advisory lock of {@code sessionId} would.
     *
     * @param startCut the cut after which the subscriber needs the changes, or -1 for a snapshot at the latest
     */
    public LoopFuture<Long> openChangeFeed(long sessionId, List<Integer> relationIds, long startCut) {
        var request = createRequest(
                createRequestId(), new ControllerCommand.OpenChangeFeed(sessionId, relationIds, startCut));
        return send(request).whenComplete((_, failure) -> {
            if (isOutcomeUnknown(failure)) {
                sendUntilResolved(request)
                        .addCallbacks(dataflowId -> closeChangeFeed(sessionId, dataflowId, false), cause -> {
                            if (isOutcomeEvicted(cause)) {
                                closeChangeFeed(sessionId, ControllerCommand.CloseChangeFeed.ALL_FEEDS, false);
                            }
                        });
            }
        });
    }

    /** Ends a subscription of {@code sessionId}, retrying until the controller confirms. One that {@code hasCompletedCut} stays resumable. */
    public void closeChangeFeed(long sessionId, long dataflowId, boolean hasCompletedCut) {
        execute(new ControllerCommand.CloseChangeFeed(sessionId, dataflowId, hasCompletedCut))
                .addCallback((_, failure) -> {
                    if (failure != null) {
                        closeChangeFeed(sessionId, dataflowId, hasCompletedCut);
                    }
                });
    }

    public LoopFuture<Void> recordAudit(AuditRecord audit) {
        return executeWithoutResult(new ControllerCommand.RecordAudit(audit));
    }

    /**
     * Returns the number of a cut that covers every write acknowledged to anyone before this call. This node's feed
     * may not have reached it yet. Needs every shard, and fails with 55P03 after about {@code timeoutNanos}.
     */
    public LoopFuture<Long> fetchFreshCut(long timeoutNanos) {
        return call(new ControllerMessage.FetchFreshCut(createRequestId()), timeoutNanos)
                .thenApply(ControllerMessage.Completed::value);
    }

    /** Returns 1 to {@code maxCount} consecutive cuts from the existing cut {@code firstNumber}, or 72000 if it expired. */
    public LoopFuture<List<Cut>> fetchCuts(long firstNumber, int maxCount) {
        return call(new ControllerMessage.FetchCuts(firstNumber, maxCount), TIMEOUT_NANOS)
                .thenApply(ControllerMessage.Cuts::decode);
    }

    /** Returns where the next range of each sequence starts, after every reservation that completed before this call. */
    public LoopFuture<ControllerMessage.SequenceCallCounts> fetchSequenceCallCounts(List<Integer> sequenceIds) {
        return call(new ControllerMessage.FetchSequenceCallCounts(sequenceIds), TIMEOUT_NANOS);
    }

    public LoopFuture<ClusterStatus> fetchStatus() {
        return call(new ControllerMessage.FetchStatus(), TIMEOUT_NANOS);
    }

    /** Sends {@code report} to {@code nodeId} once, because a retry would repeat outdated locks. */
    public LoopFuture<ControllerMessage.LockWaitStatus> reportLockWait(
            int nodeId, ControllerMessage.ReportLockWait report) {
        return call(() -> nodeId, report, 0);
    }

    private LoopFuture<Long> execute(ControllerCommand command) {
        return send(createRequest(createRequestId(), command));
    }

    private LoopFuture<Void> executeWithoutResult(ControllerCommand command) {
        return execute(command).thenAccept(_ -> {});
    }

    /** Returns this client's id and a rising sequence number, by which the controller recognizes a request that it has evicted. */
    public UUID createRequestId() {
        if (requestCount == 0) {
            // The constructor need not run on the loop.
            clientId = loop.random().nextLong();
        }
        return new UUID(clientId, ++requestCount);
    }

    /** Sends {@code command} under {@code requestId}, which is a new result of {@link #createRequestId}. */
    public Build startBuild(UUID requestId, ControllerCommand command) {
        LoopFuture<Long> effectiveCut = send(createRequest(requestId, command));
        return new Build(effectiveCut, () -> {
            if (!effectiveCut.isDone()) {
                var _ = execute(new ControllerCommand.Cancel(requestId));
            }
        });
    }

    private ControllerMessage.Execute createRequest(UUID requestId, ControllerCommand command) {
        return new ControllerMessage.Execute(requestId, cluster.incarnation(), command);
    }

    private LoopFuture<Long> send(ControllerMessage.Execute request) {
        return call(request, TIMEOUT_NANOS).thenApply(ControllerMessage.Completed::value);
    }

    /** Repeats {@code request} until its outcome is recorded or evicted, after which a delayed copy of it has no effect. */
    private LoopFuture<Long> sendUntilResolved(ControllerMessage.Execute request) {
        return send(request)
                .exceptionallyCompose(failure -> isOutcomeUnknown(failure) && !isOutcomeEvicted(failure)
                        ? sendUntilResolved(request)
                        : LoopFuture.failedFuture(failure));
    }

    private static boolean isOutcomeEvicted(@Nullable Throwable failure) {
        return failure instanceof SqlException e && e.error().equals(ControllerMessage.OUTCOME_EVICTED);
    }

    private static boolean isOutcomeUnknown(@Nullable Throwable failure) {
        return failure instanceof CancellationException
                || (failure instanceof SqlException e && e.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN));
    }

    private <R extends Message> LoopFuture<R> call(ControllerMessage.Request<R> request, long timeoutNanos) {
        return call(() -> cluster.metadata().controller().leaderId(), request, timeoutNanos);
    }

    private <R extends Message> LoopFuture<R> call(
            IntSupplier recipientId, ControllerMessage.Request<R> request, long timeoutNanos) {
        Call<R> call = new Call<>(recipientId, request, timeoutNanos);
        call.send();
        return call.result;
    }

    /** One request with its retries. */
    private final class Call<R extends Message> {
        private final IntSupplier recipientId;
        private final ControllerMessage.Request<R> request;
        private final long timeoutNanos;
        private final LoopFuture<R> result = new LoopFuture<>();
        private long startNanos = loop.nowNanos();
        private Cancellable attempt = Cancellable.NONE;
        private int attemptNodeId;

        Call(IntSupplier recipientId, ControllerMessage.Request<R> request, long timeoutNanos) {
            this.recipientId = recipientId;
            this.request = request;
            this.timeoutNanos = timeoutNanos;
        }

        void send() {
            if (!result.isDone()) {
                attemptNodeId = recipientId.getAsInt();
                sentCalls.add(this);
                attempt = rpc.call(
                        Service.CONTROLLER.addressOn(attemptNodeId),
                        request,
                        ATTEMPT_TIMEOUT_NANOS,
                        this::handleResponse,
                        () -> handleResponse(ControllerMessage.NOT_LEADER));
            }
        }

        /** Ends an attempt on a former leader, which may have failed, before its timeout. */
        void followRecipient() {
            if (recipientId.getAsInt() != attemptNodeId) {
                attempt.cancel();
                handleResponse(ControllerMessage.NOT_LEADER);
            }
        }

        @SuppressWarnings("unchecked") // The request's type declares the type of its response.
        private void handleResponse(Message response) {
            sentCalls.remove(this);
            switch (response) {
                case ControllerMessage.RetryLater cause -> retry(cause);
                case ControllerMessage.Failed(SqlError error) -> result.completeExceptionally(new SqlException(error));
                default -> result.complete((R) response);
            }
        }

        private void retry(ControllerMessage.RetryLater cause) {
            if (cause.equals(ControllerMessage.BUILD_RUNNING)) {
                // The leader is working on the command, and a build may take hours.
                startNanos = loop.nowNanos();
            }
            if (loop.nowNanos() - startNanos < timeoutNanos) {
                loop.schedule(RETRY_DELAY_NANOS, this::send);
                return;
            }
            String sqlState = switch (request) {
                case ControllerMessage.Execute execute
                when execute.command() instanceof ControllerCommand.AllocateSequenceRange ->
                    SqlState.CANNOT_CONNECT_NOW;
                case ControllerMessage.Execute _ -> SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
                case ControllerMessage.FetchFreshCut _ -> SqlState.LOCK_NOT_AVAILABLE;
                default -> SqlState.CANNOT_CONNECT_NOW;
            };
            result.completeExceptionally(new SqlException(sqlState, "timed out waiting for " + cause.reason()));
        }
    }
}
