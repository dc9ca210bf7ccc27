package io.lockstep.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.runtime.rpc.RpcEndpoint.BatchEntry;
import io.lockstep.runtime.rpc.SharedCallQueues.NumberedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small calls of one event loop to a service that any lane of a peer can serve, together with those of the node's other
 * loops. As in Nagle's algorithm, a call is sent at once unless a batch is in flight. Otherwise the loop that receives that batch's response
 * sends it, so a node sends about one packet per peer and round trip. See journal/design/forwarded-reads.md.
 */
public final class CallBatcher extends TimeoutQueue.Entry {
    /** Limits the delay from a lost batch, a slow peer, or a busy loop that has sent the last batch. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(4);

    private final RpcEndpoint rpc;
    private final Address destination;
    private final long timeoutNanos;
    private final SharedCallQueues.PeerQueue queue;
    private final CoalescingTask flushTask;
    private final List<BatchEntry> addedCalls = new ArrayList<>();

    /** The last batch to which this loop has added calls. */
    private long queuedNumber;

    public CallBatcher(RpcEndpoint rpc, Address destination, long timeoutNanos, SharedCallQueues queues) {
        this.rpc = rpc;
        this.destination = destination;
        this.timeoutNanos = timeoutNanos;
        this.queue = queues.getQueue(destination.nodeId());
        this.flushTask = new CoalescingTask(rpc.endpoint().loop()::executeAfterEvents, this::flushCalls);
    }

    /** Like {@link RpcEndpoint#call(Address, Message, long, Consumer, Runnable, Runnable)}. */
    public Cancellable call(Message request, Consumer<Message> onResponse, Runnable onTimeout, Runnable onKeepAlive) {
        RpcEndpoint.PendingCall call = rpc.createCall(destination, timeoutNanos, onResponse, onTimeout, onKeepAlive);
        addedCalls.add(new BatchEntry(rpc.endpoint().address(), call.register(), request));
        flushTask.schedule();
        return call;
    }

    @Override
    protected void onTimeout() {
        sendBatch(queue.takeBatch(queuedNumber));
    }

    private void flushCalls() {
        boolean hasAddedCalls = !addedCalls.isEmpty();
        long number = queue.addCalls(addedCalls);
        addedCalls.clear();
        NumberedBatch batch = queue.pollBatch();
        if (batch != null) {
            rpc.timeouts().remove(this);
            sendBatch(batch);
        } else if (hasAddedCalls && number != queuedNumber) {
            queuedNumber = number;
            rpc.timeouts().add(this, MAX_DELAY_NANOS);
        }
    }

    private void sendBatch(@Nullable NumberedBatch numbered) {
        if (numbered == null) {
            return;
        }
        rpc.call(
                destination,
                numbered.batch(),
                timeoutNanos,
                response -> {
                    queue.recordResponse(numbered.number());
                    flushTask.schedule();
                    rpc.deliverResponses(((RpcEndpoint.Batch) response).entries());
                },
                () -> queue.recordResponse(numbered.number()));
    }
}
