package io.lockstep.protocol.cluster;

import com.google.common.collect.ImmutableList;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcRequest;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The requests of {@link ControllerClient} and their responses. Every request may be repeated. */
public sealed interface ControllerMessage extends Message {
    RetryLater NOT_LEADER = new RetryLater("a controller leader");
    RetryLater BUILD_RUNNING = new RetryLater("the build");

    /** Answers a request that may have run, but whose outcome has been evicted. It does not run afterwards. */
    SqlError OUTCOME_EVICTED = new SqlError(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the controller no longer has the outcome of this request, because this node was unreachable");

    /** A request whose response is an {@code R}, unless it is {@link Failed} or {@link RetryLater}. */
    interface Request<R extends Message> extends RpcRequest<Message> {}

    /**
     * Runs {@code command} at most once per {@code requestId}.
     *
     * @param incarnation the sender's process. Its commands have no effect once another process has replaced it
     */
    record Execute(UUID requestId, long incarnation, ControllerCommand command)
            implements ControllerMessage, Request<Completed> {}

    record FetchCuts(long firstNumber, int maxCount) implements ControllerMessage, Request<Cuts> {}

    /** Asks for a cut that is fresh as of the first attempt with {@code requestId}. */
    record FetchFreshCut(UUID requestId) implements ControllerMessage, Request<Completed> {}

    /**
     * Asks for the latest cut.
     *
     * @param readCount the node's reads under {@code latest} since its last request
     * @param roundTripNanos that of its last answered request
     */
    record ConfirmCut(long readCount, long roundTripNanos) implements ControllerMessage, Request<ConfirmedCut> {}

    /** {@code cutNumber} covers every write that is acknowledged until {@code boundMillis} after the request was sent. */
    record ConfirmedCut(long cutNumber, int boundMillis) implements ControllerMessage {}

    record FetchSequenceCallCounts(List<Integer> sequenceIds)
            implements ControllerMessage, Request<SequenceCallCounts> {}

    /**
     * The state of the requested sequences.
     *
     * @param callCounts in the order of the requested ids
     * @param resetCount how often {@code setval} has moved any sequence of the cluster back
     */
    record SequenceCallCounts(long[] callCounts, long resetCount) implements ControllerMessage {}

    /** Renews a {@link RebalancingHold}. It has no response. */
    record DeferRebalancing() implements ControllerMessage {}

    record FetchStatus() implements ControllerMessage, Request<ClusterStatus> {}

    /**
     * States that a session keeps {@code heldLocks} until all of {@code awaitedLocks} have been released. It is repeated
     * while the wait lasts.
     *
     * @param abortCost the work that an abort would undo, the same in every report of a wait. The victim of a deadlock has the least.
     * @param startMicros the SQL timestamp at which the wait, or the transaction of a bulk write, began. Among equal costs the victim has the latest.
     * @param isAbortable whether the waiting statement may be that victim
     * @param previousSequence the {@link LockWaitStatus#sequence} that the sender had received when it listed the locks
     */
    record ReportLockWait(
            UUID waitId,
            long abortCost,
            long startMicros,
            boolean isAbortable,
            Set<LockId> heldLocks,
            Set<LockId> awaitedLocks,
            long previousSequence)
            implements ControllerMessage, Request<LockWaitStatus> {}

    /** {@code sequence} counts the reports that the controller's leader has received. */
    record LockWaitStatus(long sequence, boolean isDeadlockVictim) implements ControllerMessage {}

    record Completed(long value) implements ControllerMessage {}

    record Failed(SqlError error) implements ControllerMessage {}

    /** The receiver does not lead or cannot answer yet; {@code reason} completes "timed out waiting for ...". */
    record RetryLater(String reason) implements ControllerMessage {}

    /** Consecutive cuts: {@code first}, then {@code following} in {@link CutCodec} format. */
    record Cuts(Cut first, byte[] following) implements ControllerMessage {
        public static Cuts encode(List<Cut> cuts) {
            return new Cuts(cuts.getFirst(), CutCodec.encode(cuts.getFirst(), cuts.subList(1, cuts.size())));
        }

        public List<Cut> decode() {
            return ImmutableList.<Cut>builder()
                    .add(first)
                    .addAll(CutCodec.decode(first, following))
                    .build();
        }
    }
}
