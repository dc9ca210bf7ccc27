package io.lockstep.protocol.stream;

import io.lockstep.protocol.Service;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each frame of one stream exactly once and in order. It resubscribes on a gap. When the stream stalls, it
 * probes all producer replicas and moves to one that has the next frame.
 */
public final class Subscription {
    private static final int NO_NODE = -1;
    private static final int STALLED_PROBE_TICKS = 2;
    private static final int BUSY_PROBE_TICKS = 10;
    private static final int PERIODIC_PROBE_TICKS = 40;
    private static final int MAX_PRODUCER_LAG_CUTS = 100;

    /** Gives a restarting replica time to answer before the position is declared lost. */
    private static final int NOT_RETAINED_TIMEOUT_TICKS = 100;

    private final StreamSubscriber subscriber;
    private final StreamId streamId;
    private final Supplier<List<Integer>> producerNodeIds;
    private final StreamSubscriber.Listener listener;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final Set<Integer> nodesWithoutPosition = new HashSet<>();

    private StreamPosition position;
    private StreamPosition probedPosition;
    private long subscriptionId;
    private int producerNodeId = NO_NODE;
    private long queuedBytes;
    private long receivedBytes;
    private long creditedBytes;
    private int stalledTicks;
    private int ticksSinceProbe;
    private int notRetainedTicks;
    private boolean isClosed;

    Subscription(
            StreamSubscriber subscriber,
            StreamId streamId,
            StreamPosition position,
            Supplier<List<Integer>> producerNodeIds,
            StreamSubscriber.Listener listener) {
        this.subscriber = subscriber;
        this.streamId = streamId;
        this.position = position;
        this.probedPosition = position;
        this.producerNodeIds = producerNodeIds;
        this.listener = listener;
    }

    public @Nullable Frame peek() {
        return frames.peek();
    }

    /** Removes the next frame, which lets the producer send more. */
    public @Nullable Frame poll() {
        Frame frame = frames.poll();
        if (frame != null) {
            queuedBytes -= frame.sizeBytes();
            long consumedBytes = receivedBytes - queuedBytes;
            if (consumedBytes - creditedBytes >= StreamMessage.WINDOW_BYTES / 4) {
                creditedBytes = consumedBytes;
                send(producerNodeId, new StreamMessage.Credit(streamId, subscriptionId, consumedBytes));
            }
        }
        return frame;
    }

    public void close() {
        if (!isClosed) {
            isClosed = true;
            frames.clear();
            unsubscribe();
        }
    }

    void start() {
        subscribeTo(choosePreferredProducer());
    }

    void onFrame(Frame frame) {
        if (!frame.continuesFrom(position)) {
            boolean isGap = frame.nextPosition().compareTo(position) > 0;
            if (isGap) {
                subscribeTo(producerNodeId);
            }
            return;
        }
        position = frame.nextPosition();
        receivedBytes += frame.sizeBytes();
        queuedBytes += frame.sizeBytes();
        stalledTicks = 0;
        markRetained();
        frames.add(frame);
        if (frames.size() == 1) {
            listener.onFramesAvailable();
        }
    }

    void onStatus(int nodeId, StreamMessage.Status status) {
        if (status.firstRetainedCut() > position.cut()) {
            nodesWithoutPosition.add(nodeId);
            return;
        }
        notRetainedTicks = 0;
        nodesWithoutPosition.remove(nodeId);
        boolean endsStall =
                stalledTicks >= getStallTimeoutTicks() && status.endPosition().compareTo(position) > 0;
        boolean shouldSubscribe = nodeId == producerNodeId
                ? !status.isSubscribed()
                : nodeId == choosePreferredProducer() && status.endPosition().compareTo(probedPosition) >= 0;
        boolean outrunsProducer = nodeId != producerNodeId
                && frames.isEmpty()
                && status.endPosition().cut() - position.cut() > MAX_PRODUCER_LAG_CUTS;
        if (endsStall || outrunsProducer || shouldSubscribe) {
            subscribeTo(nodeId);
        }
    }

    void onTick() {
        if (isClosed) {
            return;
        }
        if (frames.isEmpty()
                && !nodesWithoutPosition.isEmpty()
                && (++notRetainedTicks > NOT_RETAINED_TIMEOUT_TICKS
                        || nodesWithoutPosition.containsAll(producerNodeIds.get()))) {
            close();
            listener.onPositionNotRetained();
            return;
        }
        stalledTicks = frames.isEmpty() && position.cut() <= subscriber.getLatestCut() ? stalledTicks + 1 : 0;
        if (++ticksSinceProbe
                >= (stalledTicks >= getStallTimeoutTicks() ? getStallTimeoutTicks() : PERIODIC_PROBE_TICKS)) {
            ticksSinceProbe = 0;
            probedPosition = position;
            producerNodeIds.get().forEach(nodeId -> send(nodeId, new StreamMessage.Probe(streamId, subscriptionId)));
        }
    }

    /** A producer that still sends other streams is busy rather than lost, and probes would only add to its load. */
    private int getStallTimeoutTicks() {
        return receivedBytes > 0 && subscriber.getSilentTicks(producerNodeId) <= STALLED_PROBE_TICKS
                ? BUSY_PROBE_TICKS
                : STALLED_PROBE_TICKS;
    }

    private void markRetained() {
        notRetainedTicks = 0;
        nodesWithoutPosition.clear();
    }

    private int choosePreferredProducer() {
        List<Integer> nodeIds = producerNodeIds.get();
        int localNodeId = subscriber.endpoint().address().nodeId();
        if (nodeIds.isEmpty()) {
            return NO_NODE;
        }
        return nodeIds.contains(localNodeId) ? localNodeId : nodeIds.get(localNodeId % nodeIds.size());
    }

    private void subscribeTo(int nodeId) {
        // A new subscription has a new window, so it is postponed while a whole window is still queued.
        if (queuedBytes >= StreamMessage.WINDOW_BYTES) {
            return;
        }
        unsubscribe();
        producerNodeId = nodeId;
        subscriptionId = subscriber.register(this);
        receivedBytes = 0;
        creditedBytes = 0;
        // The next probe follows the request on the same connection, so a slow network still makes progress.
        stalledTicks = 0;
        send(nodeId, new StreamMessage.Subscribe(streamId, subscriptionId, position));
    }

    private void unsubscribe() {
        subscriber.unregister(subscriptionId);
        send(producerNodeId, new StreamMessage.Unsubscribe(streamId, subscriptionId));
    }

    private void send(int nodeId, StreamMessage message) {
        if (nodeId != NO_NODE) {
            subscriber.endpoint().send(Service.PROJECTOR.addressOn(nodeId), message);
        }
    }
}
