package io.lockstep.protocol.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.Network;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Consumes streams on one event loop. The frames of all its subscriptions from one node share a message. */
public final class StreamSubscriber {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

    /** Receives the events of one subscription, on the subscriber's event loop. */
    public interface Listener {
        /** Signals that {@link Subscription#poll} has frames again, after it had none. */
        void onFramesAvailable();

        /**
         * Signals that no reachable producer retains the next frame. The subscription is closed; the consumer copies a
         * sibling's checkpoint or reports that it cannot continue.
         */
        void onPositionNotRetained();
    }

    private final Endpoint endpoint;
    private final LongSupplier latestCut;
    private final Long2ObjectLinkedOpenHashMap<Subscription> subscriptions = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2LongOpenHashMap lastFrameTicks = new Int2LongOpenHashMap();
    private long tickCount;
    private long lastSubscriptionId;
    private boolean isTickScheduled;

    /** Binds an endpoint on {@code lane}. {@code latestCut} distinguishes a stalled producer from an idle cluster. */
    public StreamSubscriber(Network network, int lane, LongSupplier latestCut) {
        this.latestCut = latestCut;
        endpoint = network.bindEphemeral(lane, this::onMessage);
    }

    /**
     * Subscribes to the cuts after {@code afterCut}, which is the start cut minus 1 for a new consumer.
     *
     * @param producerNodeIds the current replicas of the producer partition; one on this node is preferred
     */
    public Subscription subscribe(
            StreamId streamId, long afterCut, Supplier<List<Integer>> producerNodeIds, Listener listener) {
        return subscribe(streamId, new StreamPosition(afterCut + 1, 0), producerNodeIds, listener);
    }

    /** Subscribes from {@code position}, which may lie within a cut. */
    public Subscription subscribe(
            StreamId streamId, StreamPosition position, Supplier<List<Integer>> producerNodeIds, Listener listener) {
        var subscription = new Subscription(this, streamId, position, producerNodeIds, listener);
        subscription.start();
        scheduleTick();
        return subscription;
    }

    /** Closes all subscriptions and the endpoint. */
    public void close() {
        List.copyOf(subscriptions.values()).forEach(Subscription::close);
        endpoint.close();
    }

    Endpoint endpoint() {
        return endpoint;
    }

    long getLatestCut() {
        return latestCut.getAsLong();
    }

    /** Returns how many ticks ago {@code nodeId} last sent a frame of any stream. */
    long getSilentTicks(int nodeId) {
        return tickCount - lastFrameTicks.get(nodeId);
    }

    long register(Subscription subscription) {
        subscriptions.put(++lastSubscriptionId, subscription);
        return lastSubscriptionId;
    }

    void unregister(long subscriptionId) {
        subscriptions.remove(subscriptionId);
    }

    private void onMessage(Address sender, Message message) {
        if (message instanceof StreamMessage.Frames(long[] subscriptionIds, List<Frame> frames)) {
            lastFrameTicks.put(sender.nodeId(), tickCount);
            for (int i = 0; i < subscriptionIds.length; i++) {
                Subscription subscription = subscriptions.get(subscriptionIds[i]);
                if (subscription != null) {
                    subscription.onFrame(frames.get(i));
                }
            }
        } else if (message instanceof StreamMessage.Status status) {
            Subscription subscription = subscriptions.get(status.subscriptionId());
            if (subscription != null) {
                subscription.onStatus(sender.nodeId(), status);
            }
        }
    }

    private void scheduleTick() {
        if (isTickScheduled || subscriptions.isEmpty()) {
            return;
        }
        isTickScheduled = true;
        endpoint.loop().schedule(TICK_NANOS, () -> {
            isTickScheduled = false;
            tickCount++;
            List.copyOf(subscriptions.values()).forEach(Subscription::onTick);
            scheduleTick();
        });
    }
}
