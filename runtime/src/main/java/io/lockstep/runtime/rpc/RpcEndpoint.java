package io.lockstep.runtime.rpc;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.MessageHandler;
import io.lockstep.runtime.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Adds request and response matching to an {@link Endpoint}. Use it on the event loop of its lane. */
public final class RpcEndpoint {
    /** Serves requests. The network may deliver one request twice. */
    @FunctionalInterface
    public interface RequestHandler {
        /** Handles {@code request}. For a message sent without {@link #call}, {@code responder} does nothing. */
        void onRequest(Address sender, Message request, Consumer<Message> responder);
    }

    record Request(long callId, Message body) implements Message {}

    record Response(long callId, Message body) implements Message {}

    private record PendingCall(Consumer<Message> onResponse, Cancellable timer) {}

    private final Long2ObjectMap<PendingCall> pendingCalls = new Long2ObjectOpenHashMap<>();
    private final RequestHandler handler;
    private final Endpoint endpoint;
    private long lastCallId;

    private RpcEndpoint(Function<MessageHandler, Endpoint> binder, RequestHandler handler) {
        this.handler = handler;
        this.endpoint = binder.apply(this::onMessage);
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

    /** Sends {@code request} once. Unless the call is cancelled, exactly one of the callbacks runs. */
    public Cancellable call(
            Address destination, Message request, long timeoutNanos, Consumer<Message> onResponse, Runnable onTimeout) {
        if (lastCallId == 0) {
            // A well-known address can receive responses to the calls of an earlier process.
            lastCallId = endpoint.loop().random().nextLong();
        }
        long callId = ++lastCallId;
        Cancellable timer = endpoint.loop().schedule(timeoutNanos, () -> {
            pendingCalls.remove(callId);
            onTimeout.run();
        });
        pendingCalls.put(callId, new PendingCall(onResponse, timer));
        endpoint.send(destination, new Request(callId, request));
        return () -> {
            pendingCalls.remove(callId);
            timer.cancel();
        };
    }

    private void onMessage(Address sender, Message message) {
        switch (message) {
            case Request(long callId, Message body) ->
                handler.onRequest(sender, body, response -> endpoint.send(sender, new Response(callId, response)));
            case Response(long callId, Message body) -> {
                PendingCall call = pendingCalls.remove(callId);
                if (call != null) {
                    call.timer().cancel();
                    call.onResponse().accept(body);
                }
            }
            default -> handler.onRequest(sender, message, _ -> {});
        }
    }
}
