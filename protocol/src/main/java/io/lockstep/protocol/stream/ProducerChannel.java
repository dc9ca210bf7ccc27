package io.lockstep.protocol.stream;

import io.lockstep.protocol.Service;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Subscription} that concerns one replica of its producer. While it is open, that replica sends every
 * frame within a credit window. A closed one is only probed.
 */
final class ProducerChannel {
    /** The first subscriptions of a node cannot know how many will follow. */
    private static final int MAX_INITIAL_WINDOW_BYTES = 256 << 10;

    final ProducerSet owner;
    final int nodeId;

    private final StreamSubscriber subscriber;
    private final StreamId streamId;

    /** Changes whenever the channel is opened or closed, so that earlier messages no longer reach it. */
    private long id;

    private boolean isOpen;
    private boolean hasGap;
    private @Nullable Watermark watermark;
    private long lastFrameCut = Long.MIN_VALUE;
    private long consumedBytes;
    private long creditedBytes;
    private int windowBytes = StreamMessage.WINDOW_BYTES;

    ProducerChannel(ProducerSet owner, StreamSubscriber subscriber, StreamId streamId, int nodeId) {
        this.owner = owner;
        this.subscriber = subscriber;
        this.streamId = streamId;
        this.nodeId = nodeId;
        id = subscriber.register(this);
    }

    long id() {
        return id;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Returns whether the producer may have sent something that was not received, so that the channel must be reopened. */
    boolean hasGap() {
        return hasGap;
    }

    int windowBytes() {
        return windowBytes;
    }

    @Nullable
    Watermark watermark() {
        return watermark;
    }

    void setWatermark(@Nullable Watermark next) {
        watermark = next;
    }

    /** Returns the last cut that this replica has sent since the channel was opened, or {@link Long#MIN_VALUE}. */
    long getDeliveredCut() {
        return watermark == null ? lastFrameCut : Math.max(lastFrameCut, watermark.getCut());
    }

    /** Returns whether a frame or a watermark has arrived since the channel was opened. */
    boolean hasDelivered() {
        return watermark != null || lastFrameCut != Long.MIN_VALUE;
    }

    void recordFrame(Frame frame) {
        lastFrameCut = frame.cut();
    }

    void markGap() {
        hasGap = true;
        watermark = null;
    }

    void open(StreamPosition position) {
        close();
        isOpen = true;
        subscriber.addOpenChannels(1);
        windowBytes = Math.min(MAX_INITIAL_WINDOW_BYTES, subscriber.computeWindowBytes());
        send(new StreamMessage.Subscribe(streamId, id, position, windowBytes));
    }

    void close() {
        if (isOpen) {
            subscriber.addOpenChannels(-1);
            send(new StreamMessage.Unsubscribe(streamId, id));
        }
        subscriber.unregister(id);
        id = subscriber.register(this);
        isOpen = false;
        hasGap = false;
        watermark = null;
        lastFrameCut = Long.MIN_VALUE;
        consumedBytes = 0;
        creditedBytes = 0;
    }

    /** Closes the channel for good. */
    void discard() {
        close();
        subscriber.unregister(id);
    }

    /** Lets the producer send more, after a frame that was received under {@code receivingId} has been used. */
    void creditFrame(long receivingId, Frame frame) {
        if (receivingId != id) {
            return;
        }
        consumedBytes += frame.sizeBytes();
        if (consumedBytes - creditedBytes >= windowBytes / 4) {
            windowBytes = subscriber.computeWindowBytes();
            creditedBytes = consumedBytes;
            send(new StreamMessage.Credit(streamId, id, consumedBytes, windowBytes));
        }
    }

    void probe(@Nullable Long checksumCut) {
        subscriber.enqueueProbe(nodeId, new StreamMessage.Probe(streamId, id, checksumCut));
    }

    private void send(StreamMessage message) {
        subscriber.endpoint().send(Service.PROJECTOR.addressOn(nodeId), message);
    }
}
