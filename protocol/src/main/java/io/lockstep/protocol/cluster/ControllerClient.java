package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the controller from one event loop, retrying across leader changes. Exactly one callback runs, on that loop.
 * A call fails once the controller has been unreachable for 15 seconds.
 */
public final class ControllerClient {
    /** The controller answers a request that is still running with {@code RetryLater} within half this time. */
    private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(15);

    private final RpcEndpoint rpc;
    private final EventLoop loop;
    private final ClusterView cluster;

    /** By session id, the request for a lock that timed out, and that the controller may still run. */
    private final Map<Long, ControllerMessage.Execute> unresolvedLockRequests = new HashMap<>();

    public ControllerClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.loop = runtime.loop(lane);
        this.cluster = cluster;
    }

    /**
     * Applies DDL exactly once. It succeeds, with the number of a cut that the session's token must include, when the
     * shards enforce it and what it builds is readable through every live node. For a build to include the session's
     * earlier writes, first wait until {@link ClusterView#latestCut} covers them.
     *
     * @return cancels the build: {@code onError} then gets 57014, unless the change had already taken effect
     */
    public Cancellable changeCatalog(CatalogChange change, LongConsumer onEffective, Consumer<SqlError> onError) {
        return execute(new ControllerCommand.ChangeCatalog(change, null), onEffective, onError);
    }

    /**
     * Applies a batch whose later changes name the objects that earlier ones create. Fails with 40001 if those objects
     * would no longer get the ids that they get in {@code base}.
     */
    public Cancellable changeCatalog(
            CatalogChange change, Catalog base, LongConsumer onEffective, Consumer<SqlError> onError) {
        return execute(new ControllerCommand.ChangeCatalog(change, base.nextId()), onEffective, onError);
    }

    /**
     * Like {@link #changeCatalog}, for constraints that the existing rows have yet to be checked against. The controller
     * reverts the change if this node restarts or is down for 30 seconds before {@link #confirmChange}.
     */
    public Cancellable changeCatalogTentatively(
            UUID changeId,
            CatalogChange change,
            @Nullable Catalog base,
            LongConsumer onEffective,
            Consumer<SqlError> onError) {
        return execute(
                changeId,
                new ControllerCommand.ChangeCatalogTentatively(change, base == null ? null : base.nextId()),
                onEffective,
                onError);
    }

    /** Makes a tentative change permanent. Fails with 08007 if the controller has already reverted it. */
    public void confirmChange(UUID changeId, Runnable onDone, Consumer<SqlError> onError) {
        execute(new ControllerCommand.ConfirmChange(changeId), _ -> onDone.run(), onError);
    }

    /**
     * Cancels or reverts a tentative change, unless it is confirmed. Fails with 55000 if only its constraints could be
     * removed. After a failure with 08007, it retries in the background.
     */
    public void revertChange(UUID changeId, LongConsumer onEffective, Consumer<SqlError> onError) {
        execute(new ControllerCommand.RevertChange(changeId), onEffective, error -> {
            if (isOutcomeUnknown(error)) {
                revertChange(changeId, _ -> {}, _ -> {});
            }
            onError.accept(error);
        });
    }

    /** Rebuilds every dataflow of a view or table online. Completes and cancels like {@link #changeCatalog}. */
    public Cancellable rebuild(int relationId, LongConsumer onEffective, Consumer<SqlError> onError) {
        return execute(new ControllerCommand.Rebuild(relationId), onEffective, onError);
    }

    /** Runs {@code ALTER SYSTEM SET}: a cluster setting, or drain_node, resume_node or remove_node with a node id. */
    public void alterSystem(String name, String value, Runnable onDone, Consumer<SqlError> onError) {
        execute(new ControllerCommand.AlterSystem(name, value), _ -> onDone.run(), onError);
    }

    /** Reserves {@code count} consecutive arguments for {@code Sequence.getValue}, and returns the first. */
    public void allocateSequenceRange(int sequenceId, int count, LongConsumer onAllocated, Consumer<SqlError> onError) {
        execute(new ControllerCommand.AllocateSequenceRange(sequenceId, count), onAllocated, onError);
    }

    /** Sets where the next range of a sequence starts, as {@code setval} does. */
    public void setSequenceCallCount(int sequenceId, long callCount, Runnable onDone, Consumer<SqlError> onError) {
        execute(new ControllerCommand.SetSequenceCallCount(sequenceId, callCount), _ -> onDone.run(), onError);
    }

    /**
     * Tries once to take a cluster-wide advisory lock. The caller counts reentrant acquisitions. Locks are released
     * when their node restarts or has been down for 30 seconds. After an error, the caller must {@link #unlock}.
     *
     * @param sessionId identifies the owner within this process
     */
    public void tryLock(
            long sessionId, String key, boolean shared, Consumer<Boolean> onResult, Consumer<SqlError> onError) {
        var request = createRequest(createRequestId(), new ControllerCommand.TryLock(sessionId, key, shared));
        send(request, value -> onResult.accept(value != 0), error -> {
            if (isOutcomeUnknown(error)) {
                unresolvedLockRequests.put(sessionId, request);
            }
            onError.accept(error);
        });
    }

    /** Releases a lock, retrying until the controller confirms. No earlier request of the session takes effect later. */
    public void unlock(long sessionId, String key, boolean shared, Runnable onDone) {
        ControllerMessage.Execute unresolved = unresolvedLockRequests.remove(sessionId);
        if (unresolved != null) {
            Runnable retry = () -> unlock(sessionId, key, shared, onDone);
            sendUntilResolved(unresolved, _ -> retry.run(), retry);
        } else {
            var request = createRequest(createRequestId(), new ControllerCommand.Unlock(sessionId, key, shared));
            sendUntilResolved(request, _ -> onDone.run(), onDone);
        }
    }

    /**
     * Starts a flat dataflow with one view partition and no view replicas, and returns its id. It lives as long as an
     * advisory lock of {@code sessionId} would.
     *
     * @param startCut the cut of the initial scan, or -1 for the latest
     */
    public void openChangeFeed(
            long sessionId, int relationId, long startCut, LongConsumer onOpened, Consumer<SqlError> onError) {
        var request =
                createRequest(createRequestId(), new ControllerCommand.OpenChangeFeed(sessionId, relationId, startCut));
        send(request, onOpened, error -> {
            if (isOutcomeUnknown(error)) {
                sendUntilResolved(request, dataflowId -> closeChangeFeed(sessionId, dataflowId), () -> {});
            }
            onError.accept(error);
        });
    }

    /** Stops a change feed of {@code sessionId}, retrying until the controller confirms. */
    public void closeChangeFeed(long sessionId, long dataflowId) {
        execute(
                new ControllerCommand.CloseChangeFeed(sessionId, dataflowId),
                _ -> {},
                _ -> closeChangeFeed(sessionId, dataflowId));
    }

    public void recordAudit(AuditRecord audit, Runnable onDone, Consumer<SqlError> onError) {
        execute(new ControllerCommand.RecordAudit(audit), _ -> onDone.run(), onError);
    }

    /**
     * Returns the number of a cut that covers every write acknowledged to anyone before this call. This node's feed
     * may not have reached it yet. Needs every shard, and fails with 55P03 after about {@code timeoutNanos}.
     */
    public void fetchFreshCut(long timeoutNanos, LongConsumer onCut, Consumer<SqlError> onError) {
        new Call(new ControllerMessage.FetchFreshCut(createRequestId()), timeoutNanos, unwrapValue(onCut), onError)
                .send();
    }

    /** Returns 1 to {@code maxCount} consecutive cuts from the existing cut {@code firstNumber}, or 72000 if it expired. */
    public void fetchCuts(long firstNumber, int maxCount, Consumer<List<Cut>> onCuts, Consumer<SqlError> onError) {
        Consumer<Message> onResponse = response -> onCuts.accept(((ControllerMessage.Cuts) response).decode());
        new Call(new ControllerMessage.FetchCuts(firstNumber, maxCount), TIMEOUT_NANOS, onResponse, onError).send();
    }

    /** Returns where the next range of each sequence starts, after every reservation that completed before this call. */
    public void fetchSequenceCallCounts(
            List<Integer> sequenceIds, Consumer<long[]> onCallCounts, Consumer<SqlError> onError) {
        Consumer<Message> onResponse =
                response -> onCallCounts.accept(((ControllerMessage.SequenceCallCounts) response).callCounts());
        new Call(new ControllerMessage.FetchSequenceCallCounts(sequenceIds), TIMEOUT_NANOS, onResponse, onError).send();
    }

    public void fetchStatus(Consumer<ClusterStatus> onStatus, Consumer<SqlError> onError) {
        Consumer<Message> onResponse = response -> onStatus.accept((ClusterStatus) response);
        new Call(new ControllerMessage.FetchStatus(), TIMEOUT_NANOS, onResponse, onError).send();
    }

    /** Sends {@code report} once, because a retry would repeat outdated locks. */
    public void reportLockWait(
            ControllerMessage.ReportLockWait report,
            Consumer<ControllerMessage.LockWaitStatus> onStatus,
            Consumer<SqlError> onError) {
        new Call(report, 0, response -> onStatus.accept((ControllerMessage.LockWaitStatus) response), onError).send();
    }

    private Cancellable execute(ControllerCommand command, LongConsumer onValue, Consumer<SqlError> onError) {
        return execute(createRequestId(), command, onValue, onError);
    }

    private UUID createRequestId() {
        return new UUID(loop.random().nextLong(), loop.random().nextLong());
    }

    private Cancellable execute(
            UUID requestId, ControllerCommand command, LongConsumer onValue, Consumer<SqlError> onError) {
        Call call = new Call(createRequest(requestId, command), TIMEOUT_NANOS, unwrapValue(onValue), onError);
        call.send();
        return () -> {
            if (!call.finished) {
                execute(new ControllerCommand.Cancel(requestId), _ -> {}, _ -> {});
            }
        };
    }

    private ControllerMessage.Execute createRequest(UUID requestId, ControllerCommand command) {
        return new ControllerMessage.Execute(requestId, cluster.incarnation(), command);
    }

    private void send(ControllerMessage.Execute request, LongConsumer onValue, Consumer<SqlError> onError) {
        new Call(request, TIMEOUT_NANOS, unwrapValue(onValue), onError).send();
    }

    /** Repeats {@code request} until its outcome is recorded, after which a delayed copy of it has no effect. */
    private void sendUntilResolved(ControllerMessage.Execute request, LongConsumer onValue, Runnable onRefused) {
        send(request, onValue, error -> {
            if (isOutcomeUnknown(error)) {
                sendUntilResolved(request, onValue, onRefused);
            } else {
                onRefused.run();
            }
        });
    }

    private static boolean isOutcomeUnknown(SqlError error) {
        return error.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    }

    private static Consumer<Message> unwrapValue(LongConsumer onValue) {
        return response -> onValue.accept(((ControllerMessage.Completed) response).value());
    }

    /** One request with its retries. */
    private final class Call {
        private final ControllerMessage request;
        private final long timeoutNanos;
        private final Consumer<Message> onResponse;
        private final Consumer<SqlError> onError;
        private long startNanos = loop.nowNanos();
        private boolean finished;

        Call(ControllerMessage request, long timeoutNanos, Consumer<Message> onResponse, Consumer<SqlError> onError) {
            this.request = request;
            this.timeoutNanos = timeoutNanos;
            this.onResponse = onResponse;
            this.onError = onError;
        }

        void send() {
            Address leader =
                    Service.CONTROLLER.addressOn(cluster.metadata().controller().leaderId());
            rpc.call(
                    leader,
                    request,
                    ATTEMPT_TIMEOUT_NANOS,
                    this::handleResponse,
                    () -> retry(ControllerMessage.NOT_LEADER));
        }

        private void handleResponse(Message response) {
            if (response instanceof ControllerMessage.RetryLater retryLater) {
                retry(retryLater);
                return;
            }
            finished = true;
            if (response instanceof ControllerMessage.Failed(SqlError error)) {
                onError.accept(error);
            } else {
                onResponse.accept(response);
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
                case ControllerMessage.Execute _ -> SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
                case ControllerMessage.FetchFreshCut _ -> SqlState.LOCK_NOT_AVAILABLE;
                default -> SqlState.CANNOT_CONNECT_NOW;
            };
            handleResponse(
                    new ControllerMessage.Failed(new SqlError(sqlState, "timed out waiting for " + cause.reason())));
        }
    }
}
