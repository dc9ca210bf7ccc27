package io.lockstep.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.MessageHandler;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.TimeoutQueue;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds request and response matching to an {@link Endpoint}. Use it on the event loop of its lane. */
public final class RpcEndpoint {
    private static final long KEEP_ALIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long KEEP_ALIVE_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** Serves requests. The network may deliver one request twice. */
    @FunctionalInterface
    public interface RequestHandler {
        /** Handles {@code request}. For a message sent without {@link #call}, {@code responder} does nothing. */
        void onRequest(Address sender, Message request, Consumer<Message> responder);
    }

    public record Request(long callId, Message body) implements Message {
        /** Returns the body, or those of its {@link Batch}. */
        public List<Message> listBodies() {
            return body instanceof Batch batch ? Lists.transform(batch.entries(), BatchEntry::body) : List.of(body);
        }
    }

    public record Response(long callId, Message body) implements Message {}

    /** The requests of several endpoints of one node, or those of their responses that were ready at once. */
    public record Batch(List<BatchEntry> entries) implements Message {}

    public record BatchEntry(Address caller, long callId, Message body) {}

    /** Tells a caller that its request is still being served, and asks whether it still waits. */
    record KeepAlive(long callId) implements Message {}

    record KeepAliveResponse(boolean isWaiting) implements Message {}

    abstract class PendingCall extends TimeoutQueue.Entry implements Cancellable {
        final Address destination;
        final long timeoutNanos;
        private long callId;

        PendingCall(Address destination, long timeoutNanos) {
            this.destination = destination;
            this.timeoutNanos = timeoutNanos;
        }

        abstract void onResponse(Message response);

        abstract void onNoResponse();

        void onKeepAlive() {}

        final void send(Message request) {
            endpoint.send(destination, new Request(register(), request));
        }

        /** Starts the timeout, and returns the id that the request must carry. */
        final long register() {
            if (lastCallId == 0) {
                // A well-known address can receive responses to the calls of an earlier process.
                lastCallId = endpoint.loop().random().nextLong();
            }
            callId = ++lastCallId;
            pendingCalls.put(callId, this);
            timeouts.add(this, timeoutNanos);
            return callId;
        }

        @Override
        protected final void onTimeout() {
            pendingCalls.remove(callId);
            onNoResponse();
        }

        @Override
        public final void cancel() {
            pendingCalls.remove(callId);
            timeouts.remove(this);
        }
    }

    private record Responder(RpcEndpoint rpc, Address caller, long callId) implements Consumer<Message> {
        @Override
        public void accept(Message response) {
            if (rpc.batchResponses != null && rpc.batchSenderId == caller.nodeId()) {
                rpc.batchResponses.add(new BatchEntry(caller, callId, response));
            } else {
                rpc.endpoint.send(caller, new Response(callId, response));
            }
        }
    }

    private final Long2ObjectMap<PendingCall> pendingCalls = new Long2ObjectOpenHashMap<>();
    private final RequestHandler handler;
    private final Endpoint endpoint;
    private final TimeoutQueue timeouts;
    private long lastCallId;

    /** Present while the requests of a batch are handled. */
    private @Nullable List<BatchEntry> batchResponses;

    private int batchSenderId;

    private RpcEndpoint(Function<MessageHandler, Endpoint> binder, RequestHandler handler) {
        this.handler = handler;
        this.endpoint = binder.apply(this::onMessage);
        this.timeouts = new TimeoutQueue(endpoint.loop());
    }

    /** Binds a well-known address that serves requests and may also make calls. */
    public static RpcEndpoint bind(Network network, Address address, RequestHandler handler) {
        return new RpcEndpoint(receiver -> network.bind(address, receiver), handler);
    }

    /** Binds an ephemeral address that only makes calls. */
    public static RpcEndpoint bindClient(Network network, int lane) {
        return new RpcEndpoint(receiver -> network.bindEphemeral(lane, receiver), (_, _, _) -> {});
    }

    public Endpoint endpoint() {
        return endpoint;
    }

    /** Sends {@code request} once. The result fails with an {@link RpcTimeoutException}, or when it is cancelled. */
    public <R extends Message> LoopFuture<R> call(Address destination, RpcRequest<R> request, long timeoutNanos) {
        LoopFuture<R> result = new LoopFuture<>();
        PendingCall call = new PendingCall(destination, timeoutNanos) {
            @Override
            @SuppressWarnings("unchecked") // The request's type declares the type of its response.
            void onResponse(Message response) {
                result.complete((R) response);
            }

            @Override
            void onNoResponse() {
                result.completeExceptionally(new RpcTimeoutException(destination, timeoutNanos));
            }
        };
        result.setOperation(call);
        call.send(request);
        return result;
    }

    /** Sends {@code request} once. Unless the call is cancelled, exactly one of the callbacks runs. */
    public Cancellable call(
            Address destination, Message request, long timeoutNanos, Consumer<Message> onResponse, Runnable onTimeout) {
        return call(destination, request, timeoutNanos, onResponse, onTimeout, () -> {});
    }

    /** Also runs {@code onKeepAlive} whenever the callee {@link #keepAlive renews the timeout}. */
    public Cancellable call(
            Address destination,
            Message request,
            long timeoutNanos,
            Consumer<Message> onResponse,
            Runnable onTimeout,
            Runnable onKeepAlive) {
        PendingCall call = createCall(destination, timeoutNanos, onResponse, onTimeout, onKeepAlive);
        call.send(request);
        return call;
    }

    PendingCall createCall(
            Address destination,
            long timeoutNanos,
            Consumer<Message> onResponse,
            Runnable onTimeout,
            Runnable onKeepAlive) {
        return new PendingCall(destination, timeoutNanos) {
            @Override
            void onResponse(Message response) {
                onResponse.accept(response);
            }

            @Override
            void onNoResponse() {
                onTimeout.run();
            }

            @Override
            void onKeepAlive() {
                onKeepAlive.run();
            }
        };
    }

    TimeoutQueue timeouts() {
        return timeouts;
    }

    /** Completes the calls of this endpoint, and passes the other {@code responses} to the endpoints of this node that await them. */
    void deliverResponses(List<BatchEntry> responses) {
        Address ownAddress = endpoint.address();
        for (BatchEntry response : responses) {
            if (!response.caller().equals(ownAddress)) {
                endpoint.send(response.caller(), new Response(response.callId(), response.body()));
            }
        }
        for (BatchEntry response : responses) {
            if (response.caller().equals(ownAddress)) {
                completeCall(response.callId(), response.body());
            }
        }
    }

    /**
     * Renews the timeout of a request that may take long to serve, until the result is cancelled.
     *
     * @param responder as passed to {@link RequestHandler#onRequest}
     * @param onAbandoned runs once if the caller has cancelled the call or has become unreachable
     */
    public static Cancellable keepAlive(Consumer<Message> responder, Runnable onAbandoned) {
        return responder instanceof Responder call ? new KeepAliveTimer(call, onAbandoned) : Cancellable.NONE;
    }

    private boolean tryRenewTimeout(long callId) {
        PendingCall call = pendingCalls.get(callId);
        if (call != null) {
            timeouts.add(call, call.timeoutNanos);
            call.onKeepAlive();
        }
        return call != null;
    }

    private void onMessage(Address sender, Message message) {
        switch (message) {
            case Request(long callId, Message body) -> {
                Responder responder = new Responder(this, sender, callId);
                if (body instanceof KeepAlive keepAlive) {
                    responder.accept(new KeepAliveResponse(tryRenewTimeout(keepAlive.callId())));
                } else if (body instanceof Batch batch) {
                    responder.accept(handleBatch(sender, batch));
                } else {
                    handler.onRequest(sender, body, responder);
                }
            }
            case Response(long callId, Message body) -> completeCall(callId, body);
            default -> handler.onRequest(sender, message, _ -> {});
        }
    }

    private Batch handleBatch(Address sender, Batch batch) {
        List<BatchEntry> responses = new ArrayList<>(batch.entries().size());
        batchResponses = responses;
        batchSenderId = sender.nodeId();
        try {
            for (BatchEntry request : batch.entries()) {
                handler.onRequest(
                        request.caller(), request.body(), new Responder(this, request.caller(), request.callId()));
            }
        } finally {
            batchResponses = null;
        }
        return new Batch(responses);
    }

    private void completeCall(long callId, Message response) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            timeouts.remove(call);
            call.onResponse(response);
        }
    }

    private static final class KeepAliveTimer implements Cancellable {
        private final Responder call;
        private final EventLoop loop;
        private final Runnable onAbandoned;
        private long deadlineNanos;
        private Cancellable timer;

        KeepAliveTimer(Responder call, Runnable onAbandoned) {
            this.call = call;
            this.loop = call.rpc().endpoint.loop();
            this.onAbandoned = onAbandoned;
            this.deadlineNanos = loop.nowNanos() + KEEP_ALIVE_TIMEOUT_NANOS;
            this.timer = loop.schedule(KEEP_ALIVE_INTERVAL_NANOS, this::sendKeepAlive);
        }

        @Override
        public void cancel() {
            timer.cancel();
        }

        private void sendKeepAlive() {
            if (loop.nowNanos() - deadlineNanos >= 0) {
                onAbandoned.run();
                return;
            }
            timer = loop.schedule(KEEP_ALIVE_INTERVAL_NANOS, this::sendKeepAlive);
            var _ = call.rpc()
                    .call(
                            call.caller(),
                            new KeepAlive(call.callId()),
                            KEEP_ALIVE_TIMEOUT_NANOS,
                            this::onResponse,
                            () -> {});
        }

        private void onResponse(Message response) {
            deadlineNanos =
                    loop.nowNanos() + (((KeepAliveResponse) response).isWaiting() ? KEEP_ALIVE_TIMEOUT_NANOS : 0);
        }
    }
}
