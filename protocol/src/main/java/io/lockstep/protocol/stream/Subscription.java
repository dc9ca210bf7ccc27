package io.lockstep.protocol.stream;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.Service;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each frame of one stream exactly once and in order. It resubscribes on a gap. When the stream stalls or lags,
 * it probes the producer replicas and moves to one that is further ahead. While the stream follows a {@link Watermark},
 * the subscription creates the frames of its empty cuts itself.
 */
public final class Subscription {
    /** The payload of the frames that a watermark implies, which count against no window. */
    private static final byte[] IMPLIED_PAYLOAD = {};

    private static final int NO_NODE = -1;
    private static final long NO_CUT = -1;
    private static final int STALLED_PROBE_TICKS = 2;
    private static final int BUSY_PROBE_TICKS = 10;
    private static final int PERIODIC_PROBE_TICKS = 40;
    /** Less than this can be in transit or held back by the producer's batching. */
    private static final int MIN_PRODUCER_LAG_CUTS = 3;

    /** A replica must be ahead in two probes within this time, so that one pause of the producer moves nothing. */
    private static final int OUTRUN_CONFIRMATION_TICKS = 3 * BUSY_PROBE_TICKS / 2;

    /** Gives a restarting replica time to answer before the position is declared lost. */
    private static final int NOT_RETAINED_TIMEOUT_TICKS = 100;

    /** The first subscriptions of a node cannot know how many will follow. */
    private static final int MAX_INITIAL_WINDOW_BYTES = 256 << 10;

    private final StreamSubscriber subscriber;
    private final StreamId streamId;
    private final Supplier<List<Integer>> producerNodeIds;
    private final StreamSubscriber.Listener listener;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final Set<Integer> nodesWithoutPosition = new HashSet<>();

    private final Runnable watermarkListener = this::notifyOfImpliedFrame;
    private @Nullable Watermark watermark;
    private boolean isParked;

    /** What has been received. It lags behind the watermark until {@link #applyWatermark}. */
    private StreamPosition position;

    /** The first cut that the queued and the polled frames do not complete. */
    private long nextQueuedCut;

    private StreamPosition probedPosition;
    private long subscriptionId;
    private int producerNodeId = NO_NODE;
    private long queuedBytes;
    private long receivedBytes;
    private long creditedBytes;
    private int windowBytes = StreamMessage.WINDOW_BYTES;
    private boolean hasRefusedFrame;

    /** The cut of the last frame that an exchange has refused. */
    private long refusedCut = NO_CUT;

    /** The cut whose next frame the consumer is waiting for. */
    private long demandedCut = NO_CUT;

    private boolean hasGap;
    private int stalledTicks;
    private long outrunDeadlineTick;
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
        this.nextQueuedCut = position.cut();
        this.producerNodeIds = producerNodeIds;
        this.listener = listener;
    }

    public @Nullable Frame peek() {
        if (frames.isEmpty() && !isClosed && hasReceivedCut(nextQueuedCut)) {
            applyWatermark();
            frames.add(new Frame(nextQueuedCut, position.cut() - 1, 0, true, IMPLIED_PAYLOAD));
            nextQueuedCut = position.cut();
        }
        return frames.peek();
    }

    /** Like {@link #peek}, but creates no frame for empty cuts. Use it with {@link #hasReceivedCut}. */
    public @Nullable Frame peekQueued() {
        return frames.peek();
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
    @SuppressWarnings("ReferenceEquality") // A received frame may be empty too.
    public @Nullable Frame poll() {
        Frame frame = peek() == null ? null : frames.remove();
        if (frame != null && frame.payload() != IMPLIED_PAYLOAD) {
            addQueuedBytes(-frame.sizeBytes());
            subscriber.demands().release(this);
            long consumedBytes = receivedBytes - queuedBytes;
            if (consumedBytes - creditedBytes >= windowBytes / 4) {
                windowBytes = subscriber.computeWindowBytes();
                creditedBytes = consumedBytes;
                send(producerNodeId, new StreamMessage.Credit(streamId, subscriptionId, consumedBytes, windowBytes));
            }
        }
        return frame;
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
            unsubscribe();
        }
    }

    void start() {
        subscribeTo(choosePreferredProducer());
    }

    int producerNodeId() {
        return producerNodeId;
    }

    void followWatermark(Watermark next, long nextCut) {
        if (isClosed || hasGap) {
            return;
        }
        if (position.cut() != nextCut || position.part() != 0) {
            onGap();
            return;
        }
        watermark = next;
        next.followers().add(this);
        subscriber.independentSubscriptions().remove(this);
        next.addListener(watermarkListener);
        notifyOfImpliedFrame();
    }

    void leaveWatermark() {
        if (watermark == null) {
            return;
        }
        applyWatermark();
        watermark.followers().remove(this);
        subscriber.independentSubscriptions().add(this);
        watermark.removeListener(watermarkListener);
        watermark = null;
        boolean wasParked = isParked;
        isParked = false;
        if (wasParked && !isClosed) {
            listener.onFramesAvailable();
        }
    }

    /** Resubscribes, now or in a later tick, because the producer may have sent something that was not received. */
    void onGap() {
        hasGap = true;
        leaveWatermark();
        subscribeTo(producerNodeId);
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
        stalledTicks = 0;
        notRetainedTicks = 0;
        nodesWithoutPosition.clear();
    }

    private void notifyOfImpliedFrame() {
        if (frames.isEmpty() && !isParked && !isClosed && hasReceivedCut(nextQueuedCut)) {
            listener.onFramesAvailable();
        }
    }

    void onFrame(Frame frame) {
        applyWatermark();
        if (!frame.continuesFrom(position)) {
            if (frame.nextPosition().compareTo(position) > 0) {
                onGap();
            }
            return;
        }
        hasRefusedFrame = frame.sizeBytes() >= LargeArrays.MIN_BYTES
                && !(frame.cut() == demandedCut && subscriber.demands().tryAdmit(this))
                && subscriber.isFull();
        if (hasRefusedFrame) {
            onGap();
            if (isExchange()) {
                announceRefusedCut(frame.cut());
            }
            return;
        }
        demandedCut = NO_CUT;
        advanceTo(frame.nextPosition());
        receivedBytes += frame.sizeBytes();
        addQueuedBytes(frame.sizeBytes());
        frames.add(
                frame.firstCut() <= nextQueuedCut
                        ? frame
                        : new Frame(nextQueuedCut, frame.cut(), 0, frame.isLast(), frame.payload()));
        nextQueuedCut = position.cut();
        unpark();
        if (frames.size() == 1) {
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

    /** Returns false if the subscription no longer waits for a refused frame. */
    boolean tryRequestRefusedFrame() {
        if (isClosed || !hasRefusedFrame) {
            return false;
        }
        hasRefusedFrame = false;
        subscribeTo(producerNodeId);
        return true;
    }

    private boolean isExchange() {
        return streamId.stage() != StreamId.VIEW_STAGE;
    }

    void onStatus(int nodeId, StreamMessage.Status status) {
        applyWatermark();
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
                : (nodeId == choosePreferredProducer() || shouldLeaveProducer())
                        && subscriber.producers().isUsable(nodeId)
                        && status.endPosition().compareTo(probedPosition) >= 0;
        if (confirmOutrun(nodeId, status) || endsStall || shouldSubscribe) {
            subscribeTo(nodeId);
        }
    }

    /** Records whether {@code nodeId} is far ahead of the producer, and returns true if the last probe agreed. */
    private boolean confirmOutrun(int nodeId, StreamMessage.Status status) {
        if (nodeId == producerNodeId || !isWaitingFarBehind(status.endPosition().cut())) {
            return false;
        }
        boolean isConfirmed = subscriber.tickCount() < outrunDeadlineTick;
        outrunDeadlineTick = isConfirmed ? 0 : subscriber.tickCount() + OUTRUN_CONFIRMATION_TICKS;
        if (isConfirmed) {
            subscriber.producers().recordOutrun(producerNodeId, nodeId);
        }
        return isConfirmed;
    }

    private boolean isWaitingFarBehind(long nextCut) {
        return frames.isEmpty() && nextCut - position.cut() >= MIN_PRODUCER_LAG_CUTS;
    }

    /** Returns whether {@link #onTick} would do nothing for a follower of a watermark that advances, {@code lagCuts} behind. */
    static boolean canSkipTick(long tickCount, long lagCuts) {
        return tickCount % (lagCuts >= MIN_PRODUCER_LAG_CUTS ? BUSY_PROBE_TICKS : PERIODIC_PROBE_TICKS) != 0;
    }

    void onTick() {
        if (isClosed) {
            return;
        }
        applyWatermark();
        if (frames.isEmpty()
                && !nodesWithoutPosition.isEmpty()
                && (++notRetainedTicks > NOT_RETAINED_TIMEOUT_TICKS
                        || nodesWithoutPosition.containsAll(producerNodeIds.get()))) {
            leaveWatermark();
            close();
            listener.onPositionNotRetained();
            return;
        }
        if (hasGap) {
            subscribeTo(producerNodeId);
        }
        stalledTicks = frames.isEmpty() && position.cut() <= subscriber.getLatestCut() ? stalledTicks + 1 : 0;
        // All subscriptions count the same ticks, so their probes of one node share a message.
        int stallTimeoutTicks = getStallTimeoutTicks();
        if (subscriber.tickCount() % (stalledTicks >= stallTimeoutTicks ? stallTimeoutTicks : PERIODIC_PROBE_TICKS)
                == 0) {
            probeReplicasExcept(NO_NODE);
        } else if (subscriber.tickCount() % BUSY_PROBE_TICKS == 0
                && isWaitingFarBehind(subscriber.getLatestCut() + 1)) {
            probeReplicasExcept(producerNodeId);
        } else if (subscriber.tickCount() % STALLED_PROBE_TICKS == 0 && shouldLeaveProducer()) {
            probeReplicasExcept(producerNodeId);
        }
    }

    /** A node that shuts down is recovering for a moment, which lets its subscribers move without a stall. */
    private boolean shouldLeaveProducer() {
        return !subscriber.producers().isUsable(producerNodeId)
                && producerNodeIds.get().stream().anyMatch(subscriber.producers()::isUsable);
    }

    private void probeReplicasExcept(int excludedNodeId) {
        probedPosition = position;
        for (int nodeId : producerNodeIds.get()) {
            if (nodeId != excludedNodeId) {
                subscriber.enqueueProbe(nodeId, new StreamMessage.Probe(streamId, subscriptionId));
            }
        }
    }

    /** A producer that still sends other streams is busy rather than lost, and probes would only add to its load. */
    private int getStallTimeoutTicks() {
        return (receivedBytes > 0 || watermark != null)
                        && subscriber.getSilentTicks(producerNodeId) <= STALLED_PROBE_TICKS
                ? BUSY_PROBE_TICKS
                : STALLED_PROBE_TICKS;
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        subscriber.addQueuedBytes(byteCount);
    }

    private int choosePreferredProducer() {
        List<Integer> nodeIds = producerNodeIds.get();
        return nodeIds.isEmpty() ? NO_NODE : subscriber.producers().chooseProducer(nodeIds);
    }

    private void subscribeTo(int nodeId) {
        // A new subscription has a new window, so it is postponed while a whole window is still queued.
        if (isClosed || queuedBytes >= windowBytes || (hasRefusedFrame && (isExchange() || subscriber.isFull()))) {
            return;
        }
        hasRefusedFrame = false;
        hasGap = false;
        unsubscribe();
        producerNodeId = nodeId;
        subscriptionId = subscriber.register(this);
        receivedBytes = 0;
        creditedBytes = 0;
        windowBytes = Math.min(MAX_INITIAL_WINDOW_BYTES, subscriber.computeWindowBytes());
        // The next probe follows the request on the same connection, so a slow network still makes progress.
        stalledTicks = 0;
        send(nodeId, new StreamMessage.Subscribe(streamId, subscriptionId, position, windowBytes));
    }

    private void unsubscribe() {
        leaveWatermark();
        subscriber.unregister(subscriptionId);
        send(producerNodeId, new StreamMessage.Unsubscribe(streamId, subscriptionId));
    }

    private void send(int nodeId, StreamMessage message) {
        if (nodeId != NO_NODE) {
            subscriber.endpoint().send(Service.PROJECTOR.addressOn(nodeId), message);
        }
    }
}
