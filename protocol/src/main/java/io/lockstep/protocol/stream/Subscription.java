package io.lockstep.protocol.stream;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each frame of one stream exactly once and in order, from whichever replica of its {@link ProducerSet} sends it
 * first. While the stream follows a {@link Watermark}, the subscription creates the frames of its empty cuts itself.
 */
public final class Subscription {
    private static final byte[] NO_PAYLOAD = {};
    private static final long NO_CUT = -1;

    /** What has become of a received frame. */
    enum FrameOutcome {
        ACCEPTED,
        DUPLICATE,
        AFTER_GAP,
        /** The frame is large, and the subscriber has no memory for it. */
        REFUSED
    }

    /** A frame that a watermark implies has no channel, and counts against no window. */
    private record QueuedFrame(Frame frame, @Nullable ProducerChannel channel, long channelId) {}

    private final StreamSubscriber subscriber;
    private final StreamId streamId;
    private final ProducerSet producers;
    private final DeliveryChecker checker;
    private final StreamSubscriber.Listener listener;
    private final ArrayDeque<QueuedFrame> frames = new ArrayDeque<>();

    private final Runnable watermarkListener = this::notifyOfImpliedFrame;
    private @Nullable CombinedWatermark watermark;
    private boolean isParked;

    /** What has been received. It lags behind the watermark until {@link #applyWatermark}. */
    private StreamPosition position;

    /** The first cut that the queued and the polled frames do not complete. */
    private long nextQueuedCut;

    private long queuedBytes;
    private boolean hasRefusedFrame;

    /** The cut of the last frame that an exchange has refused. */
    private long refusedCut = NO_CUT;

    /** The cut whose next frame the consumer is waiting for. */
    private long demandedCut = NO_CUT;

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
        this.nextQueuedCut = position.cut();
        this.checker = new DeliveryChecker(position);
        this.producers = new ProducerSet(this, subscriber, streamId, checker, producerNodeIds);
        this.listener = listener;
    }

    public @Nullable Frame peek() {
        if (frames.isEmpty() && !isClosed && hasReceivedCut(nextQueuedCut)) {
            applyWatermark();
            frames.add(new QueuedFrame(new Frame(nextQueuedCut, position.cut() - 1, 0, true, NO_PAYLOAD), null, 0));
            nextQueuedCut = position.cut();
        }
        return peekQueued();
    }

    /** Like {@link #peek}, but creates no frame for empty cuts. Use it with {@link #hasReceivedCut}. */
    public @Nullable Frame peekQueued() {
        return frames.isEmpty() ? null : frames.element().frame();
    }

    /** Returns whether all frames up to the end of {@code cut} have been queued or polled. */
    public boolean hasReceivedCut(long cut) {
        return position.cut() > cut || (watermark != null && watermark.getCut() >= cut);
    }

    /** Returns whether {@code cut} has changes that this exchange receives only after {@link #demandFrame}. */
    public boolean hasRefusedChanges(long cut) {
        return refusedCut == cut;
    }

    /** Declares that the consumer needs only the next frame of {@code cut} to continue. No frame may be queued. */
    public void demandFrame(long cut) {
        demandedCut = cut;
        if (hasRefusedFrame) {
            subscriber.demands().add(this);
        }
    }

    /**
     * If the stream has no frame left and follows a watermark, returns that, and stops telling the listener of empty cuts.
     * The listener is told, before the watermark advances again, of the next frame or that the stream has left it.
     */
    public @Nullable Watermark park() {
        if (watermark == null || !frames.isEmpty() || position.cut() > watermark.getCut() + 1) {
            return null;
        }
        isParked = true;
        watermark.removeListener(watermarkListener);
        return watermark;
    }

    /** Reverses {@link #park}, as a call of the listener does. */
    public void unpark() {
        if (isParked) {
            isParked = false;
            requireNonNull(watermark).addListener(watermarkListener);
        }
    }

    /** Removes the next frame, which lets the producer send more. */
    public @Nullable Frame poll() {
        if (peek() == null) {
            return null;
        }
        QueuedFrame queued = frames.remove();
        if (queued.channel() != null) {
            addQueuedBytes(-queued.frame().sizeBytes());
            subscriber.demands().release(this);
            queued.channel().creditFrame(queued.channelId(), queued.frame());
        }
        return queued.frame();
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    public void close() {
        if (!isClosed) {
            isClosed = true;
            frames.clear();
            addQueuedBytes(-queuedBytes);
            subscriber.demands().release(this);
            producers.close();
            updateWatermark();
            subscriber.independentSubscriptions().remove(this);
        }
    }

    void start() {
        subscriber.independentSubscriptions().add(this);
        producers.start();
    }

    /** Returns the position of the first frame that has not been received. */
    StreamPosition position() {
        applyWatermark();
        return position;
    }

    boolean isWaiting() {
        return frames.isEmpty();
    }

    /** Returns whether a channel may be opened now. It gets a new window, so it waits while a whole one is still queued. */
    boolean admitChannel(int windowBytes) {
        if (isClosed || queuedBytes >= windowBytes || (hasRefusedFrame && (isExchange() || subscriber.isFull()))) {
            return false;
        }
        hasRefusedFrame = false;
        return true;
    }

    /** Follows every change of the watermark of a channel. */
    void updateWatermark() {
        List<Watermark> sources = producers.listWatermarks();
        CombinedWatermark next = sources.isEmpty() ? null : subscriber.combineWatermarks(sources);
        if (Objects.equals(next, watermark)) {
            return;
        }
        applyWatermark();
        if (watermark != null) {
            watermark.removeListener(watermarkListener);
            watermark.followers().remove(this);
        }
        watermark = next;
        if (next == null) {
            subscriber.independentSubscriptions().add(this);
        } else {
            subscriber.independentSubscriptions().remove(this);
            next.followers().add(this);
            next.addListener(watermarkListener);
        }
        boolean wasParked = isParked;
        isParked = false;
        if (wasParked && !isClosed) {
            listener.onFramesAvailable();
        } else {
            notifyOfImpliedFrame();
        }
    }

    FrameOutcome offerFrame(Frame frame, ProducerChannel channel) {
        applyWatermark();
        if (!frame.continuesFrom(position)) {
            return frame.nextPosition().compareTo(position) > 0 ? FrameOutcome.AFTER_GAP : FrameOutcome.DUPLICATE;
        }
        hasRefusedFrame = frame.sizeBytes() >= LargeArrays.MIN_BYTES
                && !(frame.cut() == demandedCut && subscriber.demands().tryAdmit(this))
                && subscriber.isFull();
        if (hasRefusedFrame) {
            if (isExchange()) {
                announceRefusedCut(frame.cut());
            }
            return FrameOutcome.REFUSED;
        }
        demandedCut = NO_CUT;
        checker.addFrame(frame);
        advanceTo(frame.nextPosition());
        addQueuedBytes(frame.sizeBytes());
        Frame extended = frame.firstCut() <= nextQueuedCut
                ? frame
                : new Frame(nextQueuedCut, frame.cut(), 0, frame.isLast(), frame.payload());
        frames.add(new QueuedFrame(extended, channel, channel.id()));
        nextQueuedCut = position.cut();
        unpark();
        if (frames.size() == 1) {
            listener.onFramesAvailable();
        }
        return FrameOutcome.ACCEPTED;
    }

    /** Returns false if the subscription no longer waits for a refused frame. */
    boolean tryRequestRefusedFrame() {
        if (isClosed || !hasRefusedFrame) {
            return false;
        }
        hasRefusedFrame = false;
        producers.reopenChannelsWithGaps();
        return true;
    }

    void onTick(boolean hasLostProducer) {
        if (isClosed) {
            return;
        }
        applyWatermark();
        if (producers.pollPositionLost()) {
            producers.close();
            updateWatermark();
            close();
            listener.onPositionNotRetained();
        } else {
            producers.onTick(hasLostProducer);
        }
    }

    private void applyWatermark() {
        if (watermark != null && watermark.getCut() >= position.cut()) {
            checkState(
                    position.part() == 0,
                    "the watermark of %s has passed the incomplete cut at %s",
                    streamId,
                    position);
            advanceTo(new StreamPosition(watermark.getCut() + 1, 0));
        }
    }

    private void advanceTo(StreamPosition newPosition) {
        position = newPosition;
        producers.onAdvanced();
    }

    private void notifyOfImpliedFrame() {
        if (frames.isEmpty() && !isParked && !isClosed && hasReceivedCut(nextQueuedCut)) {
            listener.onFramesAvailable();
        }
    }

    /** Lets the consumer pass the empty cuts before {@code cut}, and start the step in which it demands the frame. */
    private void announceRefusedCut(long cut) {
        refusedCut = cut;
        if (position.cut() < cut) {
            advanceTo(new StreamPosition(cut, 0));
        }
        if (frames.isEmpty()) {
            listener.onFramesAvailable();
        }
    }

    private boolean isExchange() {
        return streamId.stage() != StreamId.VIEW_STAGE;
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        subscriber.addQueuedBytes(byteCount);
    }
}
