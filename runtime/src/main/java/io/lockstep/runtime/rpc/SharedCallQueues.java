package io.lockstep.runtime.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The calls to one service that the event loops of a node have not sent yet, by peer. Thread-safe. See {@link CallBatcher}. */
public final class SharedCallQueues {
    /** The queued calls together with their number in the sequence of batches to one peer. */
    record NumberedBatch(long number, RpcEndpoint.Batch batch) {}

    private final Map<Integer, PeerQueue> queuesByNodeId = new ConcurrentHashMap<>();

    PeerQueue getQueue(int nodeId) {
        return queuesByNodeId.computeIfAbsent(nodeId, _ -> new PeerQueue());
    }

    static final class PeerQueue {
        /** A batch of this size is sent at once, because waiting would save little more. */
        private static final int FULL_CALL_COUNT = 16;

        private List<RpcEndpoint.BatchEntry> calls = new ArrayList<>();
        private long sentNumber;
        private boolean isAwaitingResponse;

        /** Returns the number of the batch that will carry {@code addedCalls}. */
        synchronized long addCalls(List<RpcEndpoint.BatchEntry> addedCalls) {
            calls.addAll(addedCalls);
            return sentNumber + 1;
        }

        /** Returns null if the calls should wait for the response to the last batch. */
        synchronized @Nullable NumberedBatch pollBatch() {
            return isAwaitingResponse && calls.size() < FULL_CALL_COUNT ? null : takeBatch(sentNumber + 1);
        }

        /** Returns the batch with {@code number}, unless it has been sent or is empty. */
        synchronized @Nullable NumberedBatch takeBatch(long number) {
            if (number != sentNumber + 1 || calls.isEmpty()) {
                return null;
            }
            RpcEndpoint.Batch batch = new RpcEndpoint.Batch(calls);
            calls = new ArrayList<>();
            isAwaitingResponse = true;
            return new NumberedBatch(++sentNumber, batch);
        }

        synchronized void recordResponse(long number) {
            isAwaitingResponse &= number != sentNumber;
        }
    }
}
