package io.lockstep.protocol.activity;

import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that {@link io.lockstep.protocol.Service#GATEWAY} serves, and their responses. */
public sealed interface ActivityMessage extends Message {
    record ListSessions() implements ActivityMessage, RpcRequest<Sessions> {}

    record Sessions(List<SessionStatus> sessions) implements ActivityMessage {}

    record GetTraffic() implements ActivityMessage, RpcRequest<Traffic> {}

    record Traffic(int nodeId, OperationTotals reads, OperationTotals writes) implements ActivityMessage {}

    /** The count since the node started, and the latencies of a sample of the last 15 s, which are null without one. */
    record OperationTotals(
            long count, @Nullable Long p50Nanos, @Nullable Long p99Nanos) {}

    record ListStatements(boolean resetsCounters) implements ActivityMessage, RpcRequest<Statements> {}

    record Statements(List<StatementTotals> statements) implements ActivityMessage {}

    /**
     * Cancels the statement of a session, or ends the session.
     *
     * @param userName the user to whom the session must belong, or null for any
     * @param secretKey the key that the session must have, or null for any
     */
    record Signal(
            int processId,
            boolean terminates,
            @Nullable String userName,
            @Nullable Integer secretKey) implements ActivityMessage, RpcRequest<SignalResult> {}

    record SignalResult(boolean isFound, boolean isPermitted) implements ActivityMessage {}
}
