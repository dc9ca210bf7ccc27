package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.CallBatcher;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.rpc.SharedCallQueues;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of one event loop to one view node, and how long that takes to answer. See journal/design/forwarded-reads.md. */
final class ReplicaLink {
    private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final int MAX_BATCHED_ROW_COUNT = 1000;
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    /** One pause or one costly read must not keep a node unused for long. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(200);

    /** An avoided node yields no samples, so its estimate halves this often until it is tried again. */
    private static final long HALF_LIFE_NANOS = MILLISECONDS.toNanos(250);

    private static final long PENALTY_NANOS = SECONDS.toNanos(1);
    private static final long UNAVAILABLE_NANOS = SECONDS.toNanos(10);
    private static final Message NO_RESPONSE = new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE);

    /** Receives the outcome of a call. A timeout arrives as {@link ViewMessage.Reason#UNAVAILABLE}. */
    interface Caller {
        void onResponse(int nodeId, Message response);

        /** Signals that the node is working on a wide or costly row. */
        void onKeepAlive(int nodeId);
    }

    final int nodeId;
    private final RpcEndpoint rpc;
    private final EventLoop loop;
    private final Address address;
    private final CallBatcher batcher;
    private final boolean isLocal;
    private int sentCallCount;
    private long averageNanos;

    /** The last response, or the first request after the link was idle. */
    private long progressNanos;

    private long penaltyEndNanos;
    private long unavailableEndNanos;

    ReplicaLink(RpcEndpoint rpc, int nodeId, SharedCallQueues queues) {
        this.rpc = rpc;
        this.nodeId = nodeId;
        loop = rpc.endpoint().loop();
        Address own = rpc.endpoint().address();
        isLocal = nodeId == own.nodeId();
        // Gateways with few loops still spread over all the loops of a larger replica.
        int lane = isLocal ? own.lane() : Math.floorMod(own.lane() + own.nodeId(), NodeRuntime.LANE_COUNT);
        address = Service.VIEW_READ.addressOn(nodeId, lane);
        batcher = new CallBatcher(rpc, address, CALL_TIMEOUT_NANOS, queues);
        progressNanos = loop.nowNanos();
        penaltyEndNanos = progressNanos;
        unavailableEndNanos = progressNanos;
    }

    boolean isLocal() {
        return isLocal;
    }

    Cancellable call(ViewMessage.Read read, Caller caller) {
        long nowNanos = loop.nowNanos();
        if (sentCallCount == 0) {
            averageNanos = estimateLatencyNanos(nowNanos);
            progressNanos = nowNanos;
        }
        sentCallCount++;
        Call call = new Call(caller, nowNanos);
        Runnable onTimeout = () -> call.accept(NO_RESPONSE);
        call.rpcCall = isLocal || !isSmall(read)
                ? rpc.call(address, read, CALL_TIMEOUT_NANOS, call, onTimeout, call::onKeepAlive)
                : batcher.call(read, call, onTimeout, call::onKeepAlive);
        return call;
    }

    /** The pages of scans would delay the other reads of their batch, and should run on all loops of the replica. */
    private static boolean isSmall(ViewMessage.Read read) {
        ReadRequest request = read.request();
        return !(request.isExactCut() && request.limit() > MAX_BATCHED_ROW_COUNT)
                && ViewQuery.estimateBytes(read.shape(), request) <= ViewQuery.MAX_SMALL_BYTES;
    }

    /** A node with unanswered reads is at least as slow as the time since its last response, which exposes a pause. */
    long estimateLatencyNanos(long nowNanos) {
        long elapsedNanos = nowNanos - progressNanos;
        return sentCallCount > 0
                ? Math.max(averageNanos, elapsedNanos)
                : averageNanos >> Math.clamp(elapsedNanos / HALF_LIFE_NANOS, 0, Long.SIZE - 1);
    }

    /** Returns for how long the node has answered none of the outstanding reads. */
    long getSilenceNanos(long nowNanos) {
        return sentCallCount > 0 ? nowNanos - progressNanos : 0;
    }

    /** Returns whether the node has recently declined a read. */
    boolean isPenalized(long nowNanos) {
        return penaltyEndNanos - nowNanos > 0;
    }

    /** Returns whether the node has recently been unreachable, or without the data. */
    boolean isUnavailable(long nowNanos) {
        return unavailableEndNanos - nowNanos > 0;
    }

    private void recordResponse(Message response, long sentNanos) {
        sentCallCount--;
        progressNanos = loop.nowNanos();
        if (response instanceof ViewMessage.Rows rows && !rows.hasWaitedForCut()) {
            long sampleNanos = Math.min(progressNanos - sentNanos, MAX_SAMPLE_NANOS);
            averageNanos += averageNanos == 0 ? sampleNanos : (sampleNanos - averageNanos) / SMOOTHING_SAMPLE_COUNT;
        } else if (response instanceof ViewMessage.Declined(ViewMessage.Reason reason)) {
            penaltyEndNanos = progressNanos + PENALTY_NANOS;
            if (reason == ViewMessage.Reason.UNAVAILABLE) {
                unavailableEndNanos = progressNanos + UNAVAILABLE_NANOS;
            }
        }
    }

    /** A cancelled call still awaits its response, because that shows when a slow node has recovered. */
    private final class Call implements Cancellable, Consumer<Message> {
        private final long sentNanos;
        private @Nullable Caller caller;
        private Cancellable rpcCall = Cancellable.NONE;

        Call(Caller caller, long sentNanos) {
            this.caller = caller;
            this.sentNanos = sentNanos;
        }

        @Override
        public void accept(Message response) {
            recordResponse(response, sentNanos);
            if (caller != null) {
                caller.onResponse(nodeId, response);
            }
        }

        @Override
        public void cancel() {
            caller = null;
        }

        private void onKeepAlive() {
            progressNanos = loop.nowNanos();
            if (caller != null) {
                caller.onKeepAlive(nodeId);
            } else {
                // The node stops its work when its next keep-alive finds no call.
                rpcCall.cancel();
                sentCallCount--;
            }
        }
    }
}
