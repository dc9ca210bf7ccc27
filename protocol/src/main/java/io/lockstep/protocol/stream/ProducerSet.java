package io.lockstep.protocol.stream;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replicas of a producer send a stream to a {@link Subscription}. Normally all do, so that a replica that
 * pauses or fails delays nothing. Where the copies would cost too much, one does, and another joins it while it lags. See
 * journal/design/redundant-streams.md.
 */
final class ProducerSet {
    private static final int STALLED_PROBE_TICKS = 2;
    private static final int BUSY_PROBE_TICKS = 10;
    private static final int PERIODIC_PROBE_TICKS = 40;

    /** Less than this can be in transit or held back by the producer's batching. */
    private static final int MIN_PRODUCER_LAG_CUTS = 3;

    /** Older cuts, and cuts of more frames, are a backlog. It needs throughput, so it is not received twice. */
    private static final int MAX_REDUNDANT_LAG_CUTS = 128;

    private static final int MAX_REDUNDANT_FRAMES_PER_CUT = 16;

    /** The same within one cut, such as that of a build. */
    private static final int MIN_PRODUCER_LAG_FRAMES = 16;

    /** Gives a restarting replica time to answer before the position is declared lost. */
    private static final int NOT_RETAINED_TIMEOUT_TICKS = 100;

    private final Subscription subscription;
    private final StreamSubscriber subscriber;
    private final StreamId streamId;
    private final Supplier<List<Integer>> producerNodeIds;
    private final List<ProducerChannel> channels = new ArrayList<>(2);
    private final Set<Integer> nodesWithoutPosition = new HashSet<>();
    private final DeliveryChecker checker;

    /** The channel that was first with the last new frame. */
    private @Nullable ProducerChannel leadingChannel;

    private int stalledTicks;
    private int notRetainedTicks;
    private boolean isClosed;

    ProducerSet(
            Subscription subscription,
            StreamSubscriber subscriber,
            StreamId streamId,
            DeliveryChecker checker,
            Supplier<List<Integer>> producerNodeIds) {
        this.subscription = subscription;
        this.subscriber = subscriber;
        this.streamId = streamId;
        this.checker = checker;
        this.producerNodeIds = producerNodeIds;
    }

    /** Returns whether {@link #onTick} would do nothing for a follower of a watermark that advances, {@code lagCuts} behind. */
    static boolean canSkipTick(long tickCount, long lagCuts) {
        return tickCount % (lagCuts >= MIN_PRODUCER_LAG_CUTS ? BUSY_PROBE_TICKS : PERIODIC_PROBE_TICKS) != 0;
    }

    void start() {
        followPlacement();
        for (ProducerChannel channel : channels) {
            if (isPreferred(channel) || (isRedundant() && isCurrent(subscription.position()))) {
                openChannel(channel);
            }
        }
    }

    void close() {
        isClosed = true;
        channels.forEach(ProducerChannel::discard);
        channels.clear();
    }

    /** Returns the watermarks that the channels follow. */
    List<Watermark> listWatermarks() {
        List<Watermark> watermarks = new ArrayList<>(channels.size());
        for (ProducerChannel channel : channels) {
            if (channel.watermark() != null) {
                watermarks.add(channel.watermark());
            }
        }
        return watermarks;
    }

    void onAdvanced() {
        stalledTicks = 0;
        notRetainedTicks = 0;
        nodesWithoutPosition.clear();
    }

    void onFrame(ProducerChannel channel, Frame frame) {
        channel.recordFrame(frame);
        switch (subscription.offerFrame(frame, channel)) {
            case ACCEPTED -> leadingChannel = channel;
            case DUPLICATE -> onDuplicate(channel, frame);
            case AFTER_GAP -> onGap(channel);
            case REFUSED -> {
                closeChannelsExcept(channel);
                onGap(channel);
            }
        }
    }

    /** Moves {@code channel}, which has sent all cuts before {@code nextCut}, to another watermark or to none. */
    void onFollow(ProducerChannel channel, @Nullable Watermark watermark, long nextCut) {
        if (channel.hasGap()) {
            return;
        }
        if (watermark != null && subscription.position().cut() < nextCut) {
            onGap(channel);
        } else {
            channel.setWatermark(watermark);
            subscription.updateWatermark();
        }
    }

    /** Reopens {@code channel}, now or in a later tick. */
    void onGap(ProducerChannel channel) {
        channel.markGap();
        subscription.updateWatermark();
        openChannel(channel);
    }

    void reopenChannelsWithGaps() {
        for (int i = 0; i < channels.size(); i++) {
            if (channels.get(i).hasGap()) {
                openChannel(channels.get(i));
            }
        }
    }

    void onStatus(ProducerChannel channel, StreamMessage.Status status) {
        if (status.checksum() != null) {
            compareChecksum(channel.nodeId, status.checksum());
        }
        StreamPosition position = subscription.position();
        if (status.firstRetainedCut() > position.cut()) {
            nodesWithoutPosition.add(channel.nodeId);
            return;
        }
        notRetainedTicks = 0;
        nodesWithoutPosition.remove(channel.nodeId);
        StreamPosition end = status.endPosition();
        channel.recordEndPosition(end);
        boolean endsStall = stalledTicks >= getStallTimeoutTicks() && end.compareTo(position) > 0;
        boolean shouldOpen = channel.isOpen()
                ? !status.isSubscribed() || channel.hasGap() || (endsStall && channel.pollRetry())
                : endsStall
                        || isWaitingFarBehind(end.cut())
                        || hasOutrunOpenChannels(end)
                        || ((isPreferred(channel) || isRedundant()) && isCurrent(position) && isCurrent(end));
        if (shouldOpen) {
            openChannel(channel);
        } else if (hasCaughtUp(channel) && isPreferred(channel) && !isRedundant()) {
            closeChannelsExcept(channel);
        }
    }

    /** Returns whether no reachable replica retains the position. It is called once per tick. */
    boolean pollPositionLost() {
        return subscription.isWaiting()
                && !nodesWithoutPosition.isEmpty()
                && (++notRetainedTicks > NOT_RETAINED_TIMEOUT_TICKS
                        || nodesWithoutPosition.containsAll(producerNodeIds.get()));
    }

    void onTick(boolean hasLostProducer) {
        reopenChannelsWithGaps();
        long latestCut = subscriber.getLatestCut();
        stalledTicks = subscription.position().cut() <= latestCut && subscription.isWaiting() ? stalledTicks + 1 : 0;
        // All subscriptions count the same ticks, so their probes of one node share a message.
        int stallTimeoutTicks = getStallTimeoutTicks();
        boolean isPeriodic = subscriber.tickCount() % PERIODIC_PROBE_TICKS == 0;
        if (isPeriodic) {
            checker.takeSample(subscription.position());
        }
        boolean probesAll = hasLostProducer
                || (isWaitingWithinLargeCut() && subscriber.tickCount() % BUSY_PROBE_TICKS == 0)
                || subscriber.tickCount()
                                % (stalledTicks >= stallTimeoutTicks ? stallTimeoutTicks : PERIODIC_PROBE_TICKS)
                        == 0;
        if (probesAll || (subscriber.tickCount() % BUSY_PROBE_TICKS == 0 && isWaitingFarBehind(latestCut + 1))) {
            followPlacement();
            channels.stream()
                    .filter(channel -> probesAll || !channel.isOpen())
                    .forEach(channel -> channel.probe(isPeriodic ? checker.getComparedCut() : null));
        }
    }

    private void compareChecksum(int nodeId, StreamMessage.Checksum produced) {
        DeliveryChecker.Mismatch mismatch = checker.compareChecksum(nodeId, produced);
        Address coordinator = mismatch == null ? null : AuditPlacement.findCoordinator(subscriber.getMetadata());
        if (mismatch != null && coordinator != null) {
            String description =
                    "node %s, generation %s, stage %s, partition %s: the changes of cuts %s to %s differ from those of the projector on node %s"
                            .formatted(
                                    subscriber.nodeId(),
                                    streamId.dataflowId(),
                                    streamId.stage(),
                                    streamId.consumerPartition(),
                                    mismatch.afterCut() + 1,
                                    mismatch.lastCut(),
                                    nodeId);
            subscriber
                    .endpoint()
                    .send(
                            coordinator,
                            new AuditMessage.ReportMismatch(streamId.dataflowId(), mismatch.lastCut(), description));
        }
    }

    private void onDuplicate(ProducerChannel channel, Frame frame) {
        boolean isBacklog = frame.cut() < subscriber.getLatestCut() - MAX_REDUNDANT_LAG_CUTS
                || frame.part() >= MAX_REDUNDANT_FRAMES_PER_CUT
                || frame.sizeBytes() >= LargeArrays.MIN_BYTES;
        if (isBacklog && leadingChannel != null && leadingChannel.isOpen() && !leadingChannel.equals(channel)) {
            channel.close();
            subscription.updateWatermark();
        } else {
            channel.creditFrame(channel.id(), frame);
        }
    }

    /** A replica that is stuck within one cut must not displace the one that was opened to deliver that cut. */
    private boolean hasCaughtUp(ProducerChannel channel) {
        long deliveredCut = channel.getDeliveredCut();
        return deliveredCut > subscription.position().cut() - MIN_PRODUCER_LAG_CUTS
                && channels.stream()
                        .allMatch(other ->
                                other.equals(channel) || !other.isOpen() || other.openingCut() <= deliveredCut);
    }

    /** The margin keeps a channel from being closed again at once. */
    private boolean isCurrent(StreamPosition position) {
        return position.part() == 0 && position.cut() >= subscriber.getLatestCut() - MAX_REDUNDANT_LAG_CUTS / 2;
    }

    private boolean isWaitingFarBehind(long nextCut) {
        return nextCut - subscription.position().cut() >= MIN_PRODUCER_LAG_CUTS && subscription.isWaiting();
    }

    private boolean isWaitingWithinLargeCut() {
        return subscription.position().part() >= MIN_PRODUCER_LAG_FRAMES && subscription.isWaiting();
    }

    /** Returns whether a replica at {@code end} is far ahead within a large cut, while the open channels have nothing left to send. */
    private boolean hasOutrunOpenChannels(StreamPosition end) {
        StreamPosition position = subscription.position();
        return isWaitingWithinLargeCut()
                && end.compareTo(new StreamPosition(position.cut(), position.part() + MIN_PRODUCER_LAG_FRAMES)) >= 0
                && channels.stream().noneMatch(channel -> channel.isOpen() && channel.hasReportedFramesFrom(position));
    }

    /** A replica on this node is enough, because it pauses and fails together with its consumer. */
    private boolean isRedundant() {
        Dataflow dataflow = subscriber.getMetadata().dataflows().get(streamId.dataflowId());
        return dataflow != null
                && dataflow.computeProjectorFanOut() <= StreamMessage.MAX_UNPACED_SUBSCRIBERS
                && findChannel(subscriber.nodeId()) == null;
    }

    /** Prefers this node, and otherwise spreads the subscribers evenly over the responsive replicas. */
    private boolean isPreferred(ProducerChannel channel) {
        if (findChannel(subscriber.nodeId()) != null) {
            return channel.nodeId == subscriber.nodeId();
        }
        ClusterMetadata metadata = subscriber.getMetadata();
        List<ProducerChannel> responsive = channels.stream()
                .filter(candidate -> metadata.isResponsive(candidate.nodeId))
                .toList();
        List<ProducerChannel> candidates = responsive.isEmpty() ? channels : responsive;
        return channel.equals(candidates.get(subscriber.nodeId() % candidates.size()));
    }

    /** A producer that still sends other streams is busy rather than lost, and probes would only add to its load. */
    private int getStallTimeoutTicks() {
        for (ProducerChannel channel : channels) {
            if (channel.hasDelivered()
                    && !subscriber.assessProducer(channel.nodeId).isLate()) {
                return BUSY_PROBE_TICKS;
            }
        }
        return STALLED_PROBE_TICKS;
    }

    private void followPlacement() {
        List<Integer> nodeIds = producerNodeIds.get();
        for (ProducerChannel channel : List.copyOf(channels)) {
            if (!nodeIds.contains(channel.nodeId)) {
                channels.remove(channel);
                channel.discard();
                checker.forgetReplica(channel.nodeId);
                subscription.updateWatermark();
            }
        }
        for (int nodeId : nodeIds) {
            if (findChannel(nodeId) == null && !isClosed) {
                channels.add(new ProducerChannel(this, subscriber, streamId, nodeId));
            }
        }
    }

    private @Nullable ProducerChannel findChannel(int nodeId) {
        for (ProducerChannel channel : channels) {
            if (channel.nodeId == nodeId) {
                return channel;
            }
        }
        return null;
    }

    private void openChannel(ProducerChannel channel) {
        if (subscription.admitChannel(channel.windowBytes())) {
            channel.open(subscription.position());
            subscription.updateWatermark();
            stalledTicks = 0;
        }
    }

    private void closeChannelsExcept(ProducerChannel retained) {
        for (ProducerChannel channel : channels) {
            if (channel.isOpen() && !channel.equals(retained)) {
                channel.close();
            }
        }
        subscription.updateWatermark();
    }
}
