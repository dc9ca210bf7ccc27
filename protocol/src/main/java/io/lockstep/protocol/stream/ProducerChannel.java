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

    private static final int MIN_RETRY_TICKS = 2;
    private static final int MAX_RETRY_TICKS = 512;

    final ProducerSet owner;
    final int nodeId;

    private final StreamSubscriber subscriber;
    private final StreamId streamId;

    /** Changes whenever the channel is opened or closed, so that earlier messages no longer reach it. */
    private long id;

    private boolean isOpen;
    private boolean hasGap;
    private @Nullable Watermark watermark;
    private @Nullable StreamPosition reportedEndPosition;
    private long openingCut;
    private long openingTick;
    private int retryTicks = MIN_RETRY_TICKS;
    private long lastCompleteCut = Long.MIN_VALUE;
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

    /** Returns the cut that the subscription lacked when the channel was opened. */
    long openingCut() {
        return openingCut;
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

    /** Returns the last cut that this replica has completed since the channel was opened, or {@link Long#MIN_VALUE}. */
    long getDeliveredCut() {
        return watermark == null ? lastCompleteCut : Math.max(lastCompleteCut, watermark.getCut());
    }

    /**
     * Returns whether to reopen this open channel, whose producer has frames that have not arrived. They may only be queued
     * behind large ones, and reopening discards them, so the time between attempts doubles until something arrives.
     */
    boolean pollRetry() {
        if (hasDelivered()) {
            retryTicks = MIN_RETRY_TICKS;
        }
        if (subscriber.tickCount() - openingTick < retryTicks) {
            return false;
        }
        retryTicks = Math.min(2 * retryTicks, MAX_RETRY_TICKS);
        return true;
    }

    /** Returns whether a frame or a watermark has arrived since the channel was opened. */
    boolean hasDelivered() {
        return watermark != null || lastCompleteCut != Long.MIN_VALUE;
    }

    void recordFrame(Frame frame) {
        lastCompleteCut = frame.nextPosition().cut() - 1;
    }

    void recordEndPosition(StreamPosition end) {
        reportedEndPosition = end;
    }

    /** Returns whether the replica's last status showed a frame at or after {@code position}. */
    boolean hasReportedFramesFrom(StreamPosition position) {
        return reportedEndPosition != null && reportedEndPosition.compareTo(position) > 0;
    }

    void markGap() {
        hasGap = true;
        watermark = null;
    }

    void open(StreamPosition position) {
        close();
        isOpen = true;
        openingCut = position.cut();
        openingTick = subscriber.tickCount();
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
        lastCompleteCut = Long.MIN_VALUE;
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
