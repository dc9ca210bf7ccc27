package io.lockstep.protocol.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.PeerState;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Consumes streams on one event loop. The frames of all its subscriptions from one node share a message. */
public final class StreamSubscriber {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

    private static final int MIN_QUEUE_CAPACITY_BYTES = 16 << 20;

    private static final int MIN_WINDOW_BYTES = 8 << 10;
    private static final int LINK_TIMEOUT_TICKS = 1200;

    /** Receives the events of one subscription, on the subscriber's event loop. */
    public interface Listener {
        /** Signals that {@link Subscription#poll} has frames again, after it had none, or that an exchange has refused one. */
        void onFramesAvailable();

        /**
         * Signals that no reachable producer retains the next frame. The subscription is closed; the consumer copies a
         * sibling's checkpoint or reports that it cannot continue.
         */
        void onPositionNotRetained();
    }

    private final Endpoint endpoint;
    private final ClusterView cluster;
    private final Long2ObjectLinkedOpenHashMap<ProducerChannel> channels = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2LongOpenHashMap lastFrameTicks = new Int2LongOpenHashMap();
    private final Map<Integer, List<StreamMessage.Probe>> unsentProbes = new TreeMap<>();
    private final Set<Subscription> independentSubscriptions = new LinkedHashSet<>();
    private final Map<Address, IncomingLink> links = new LinkedHashMap<>();
    private final Map<List<Watermark>, CombinedWatermark> watermarksBySources = new LinkedHashMap<>();
    private final FrameDemands demands = new FrameDemands();
    private final long queueCapacityBytes;
    private long queuedBytes;
    private final PeerHealth peerHealth;
    private long tickCount;
    private long lastChannelId;
    private int openChannelCount;
    private ClusterMetadata metadataAtLastTick;
    private boolean isTickScheduled;

    public StreamSubscriber(Network network, int lane, ClusterView cluster) {
        this(network, lane, cluster, MIN_QUEUE_CAPACITY_BYTES);
    }

    /** Binds an endpoint on {@code lane}. {@code queueCapacityBytes}, or at least 16 MiB, limits the frames of all subscriptions together. */
    public StreamSubscriber(Network network, int lane, ClusterView cluster, long queueCapacityBytes) {
        this.queueCapacityBytes = Math.max(queueCapacityBytes, MIN_QUEUE_CAPACITY_BYTES);
        this.cluster = cluster;
        endpoint = network.bindEphemeral(lane, this::onMessage);
        metadataAtLastTick = cluster.metadata();
        peerHealth = network.getPeerHealth();
    }

    /**
     * Subscribes to the cuts after {@code afterCut}, which is the start cut minus 1 for a new consumer.
     *
     * @param producerNodeIds the current replicas of the producer partition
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
        listSubscriptions(_ -> true).forEach(Subscription::close);
        endpoint.close();
    }

    Endpoint endpoint() {
        return endpoint;
    }

    int nodeId() {
        return endpoint.address().nodeId();
    }

    ClusterMetadata getMetadata() {
        return cluster.metadata();
    }

    FrameDemands demands() {
        return demands;
    }

    long tickCount() {
        return tickCount;
    }

    /** Sends {@code probe} at the end of the current tick, in one message with the other probes of {@code nodeId}. */
    void enqueueProbe(int nodeId, StreamMessage.Probe probe) {
        unsentProbes.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(probe);
    }

    int computeWindowBytes() {
        return Math.clamp(
                queueCapacityBytes / Math.max(1, openChannelCount), MIN_WINDOW_BYTES, StreamMessage.WINDOW_BYTES);
    }

    void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
    }

    /** Returns whether frames that exceed their windows have used up the memory. */
    boolean isFull() {
        return queuedBytes > queueCapacityBytes;
    }

    long getLatestCut() {
        return cluster.latestCut().number();
    }

    /** Judges {@code nodeId} by its last frame of any stream. */
    PeerState assessProducer(int nodeId) {
        return peerHealth.assessPeer(nodeId, (tickCount - lastFrameTicks.get(nodeId)) * TICK_NANOS);
    }

    /** Returns those that follow no watermark. */
    Set<Subscription> independentSubscriptions() {
        return independentSubscriptions;
    }

    long register(ProducerChannel channel) {
        channels.put(++lastChannelId, channel);
        return lastChannelId;
    }

    void unregister(long channelId) {
        channels.remove(channelId);
    }

    void addOpenChannels(int count) {
        openChannelCount += count;
    }

    /** Returns the same object for equal {@code sources}, while it has followers. */
    CombinedWatermark combineWatermarks(List<Watermark> sources) {
        return watermarksBySources.computeIfAbsent(sources, CombinedWatermark::new);
    }

    private void onMessage(Address sender, Message message) {
        if (message instanceof StreamMessage.Frames frames) {
            onFrames(sender, frames);
        } else if (message instanceof StreamMessage.Statuses(List<StreamMessage.Status> statuses)) {
            for (StreamMessage.Status status : statuses) {
                ProducerChannel channel = channels.get(status.subscriptionId());
                if (channel != null) {
                    channel.owner.onStatus(channel, status);
                }
            }
        }
    }

    private void onFrames(Address sender, StreamMessage.Frames message) {
        lastFrameTicks.put(sender.nodeId(), tickCount);
        for (int i = 0; i < message.subscriptionIds().length; i++) {
            ProducerChannel channel = channels.get(message.subscriptionIds()[i]);
            if (channel != null) {
                channel.owner.onFrame(channel, message.frames().get(i));
            }
        }
        IncomingLink link = links.computeIfAbsent(sender, _ -> new IncomingLink());
        StreamMessage.Progress progress = message.progress();
        if (link.isOutdated(progress)) {
            return;
        }
        if (!link.acceptMessage(progress, tickCount)) {
            // A missing message may have had a frame of any stream, or have ended its empty frames by a Follow.
            // A channel that has delivered nothing implies no empty cut, and is left to the probes. Reopening it would
            // discard its frames in transit, and their copies would cause the next loss on a congested link.
            List.copyOf(channels.values()).stream()
                    .filter(channel -> channel.nodeId == sender.nodeId() && channel.hasDelivered())
                    .forEach(channel -> channel.owner.onGap(channel));
        }
        for (StreamMessage.Follow follow : progress.follows()) {
            ProducerChannel channel = channels.get(follow.subscriptionId());
            if (channel != null) {
                boolean hasWatermark = follow.watermarkId() != StreamMessage.Follow.NO_WATERMARK;
                channel.owner.onFollow(
                        channel, hasWatermark ? link.getWatermark(follow.watermarkId()) : null, follow.nextCut());
            }
        }
        link.advanceWatermarks(progress.watermarks());
    }

    private List<Subscription> listSubscriptions(Predicate<CombinedWatermark> includesFollowers) {
        List<Subscription> subscriptions = new ArrayList<>(independentSubscriptions);
        for (CombinedWatermark watermark : watermarksBySources.values()) {
            if (includesFollowers.test(watermark)) {
                subscriptions.addAll(watermark.followers());
            }
        }
        return subscriptions;
    }

    /** A tick omits the followers of healthy watermarks, of which a node may have tens of thousands. */
    private boolean needsTick(CombinedWatermark watermark) {
        long lagCuts = getLatestCut() - watermark.getCut();
        return !(watermark.pollProgress() || lagCuts <= 0) || !ProducerSet.canSkipTick(tickCount, lagCuts);
    }

    /** A node that shuts down is unresponsive for a moment, which lets its subscribers move without a stall. */
    private boolean pollUnresponsiveNodes() {
        ClusterMetadata previous = metadataAtLastTick;
        ClusterMetadata current = cluster.metadata();
        metadataAtLastTick = current;
        return current.version() != previous.version()
                && lastFrameTicks
                        .keySet()
                        .intStream()
                        .anyMatch(id -> previous.isResponsive(id) && !current.isResponsive(id));
    }

    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            endpoint.loop().schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        isTickScheduled = false;
        tickCount++;
        demands.onTick();
        boolean hasLostProducer = pollUnresponsiveNodes();
        listSubscriptions(watermark -> needsTick(watermark) || hasLostProducer)
                .forEach(subscription -> subscription.onTick(hasLostProducer));
        unsentProbes.forEach((nodeId, probes) ->
                endpoint.send(Service.PROJECTOR.addressOn(nodeId), new StreamMessage.Probes(probes)));
        unsentProbes.clear();
        watermarksBySources.values().removeIf(CombinedWatermark::closeIfUnused);
        links.values()
                .removeIf(link ->
                        link.removeUnusedWatermarks() && tickCount - link.lastMessageTick() > LINK_TIMEOUT_TICKS);
        if (!independentSubscriptions.isEmpty() || !watermarksBySources.isEmpty()) {
            scheduleTick();
        }
    }
}
