package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.WriteRate;
import io.lockstep.runtime.Endpoint;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how long this node's messages queue outside its process, as in a saturated network interface. It pings a few peers
 * at once and takes the first response, so that a slow peer does not count. See journal/design/health-model.md.
 */
final class LinkDelayProbe {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final int PEER_COUNT = 3;

    /** While the delay is below this, it suffices to ping the fastest peer in every second interval. */
    private static final long MAX_HARMLESS_DELAY_NANOS = MILLISECONDS.toNanos(5);

    /** Lets the shortest round trip rise by 6 ms per minute, since a route may have become longer for good. */
    private static final long DRIFT_NANOS_PER_SAMPLE = 10_000;

    private final Endpoint endpoint;
    private final ClusterView view;
    private final WriteRate writeRate = new WriteRate();

    /** The latest round trips, less the shortest one, which only shows the distance. */
    private final long[] delaysNanos = new long[9];

    private volatile long medianDelayNanos;
    private int sampleIndex;
    private List<Integer> peerIds = List.of();
    private long metadataVersion = -1;
    private int fastestPeerId = -1;
    private int intervalCount;
    private long answeredPingNanos;
    private long minRoundTripNanos;

    LinkDelayProbe(Endpoint endpoint, ClusterView view) {
        this.endpoint = endpoint;
        this.view = view;
        this.answeredPingNanos = endpoint.loop().nowNanos();
        endpoint.loop().schedule(INTERVAL_NANOS, this::sendPings);
    }

    /** Returns the median, so that one pause does not count. Thread-safe. */
    long getDelayNanos() {
        return medianDelayNanos;
    }

    void onPong(int nodeId, FeedMessage.Pong pong) {
        if (pong.sentNanos() - answeredPingNanos > 0 && pong.incarnation() == view.incarnation()) {
            answeredPingNanos = pong.sentNanos();
            fastestPeerId = nodeId;
            long roundTripNanos = endpoint.loop().nowNanos() - pong.sentNanos();
            minRoundTripNanos = Math.min(minRoundTripNanos + DRIFT_NANOS_PER_SAMPLE, roundTripNanos);
            addSample(roundTripNanos - minRoundTripNanos);
        }
    }

    private void addSample(long delayNanos) {
        sampleIndex = (sampleIndex + 1) % delaysNanos.length;
        delaysNanos[sampleIndex] = delayNanos;
        medianDelayNanos = Arrays.stream(delaysNanos).sorted().toArray()[delaysNanos.length / 2];
    }

    /** With few writes, no link is saturated, and the pings would be most of the messages. */
    private void sendPings() {
        endpoint.loop().schedule(INTERVAL_NANOS, this::sendPings);
        writeRate.recordCut(view.latestCut(), INTERVAL_NANOS);
        if (!writeRate.isHigh()) {
            addSample(0);
            return;
        }
        updatePeers(view.metadata());
        var ping = new FeedMessage.Ping(view.incarnation(), endpoint.loop().nowNanos());
        if (delaysNanos[sampleIndex] > MAX_HARMLESS_DELAY_NANOS) {
            peerIds.forEach(nodeId -> endpoint.send(Service.CLUSTER_FEED.addressOn(nodeId), ping));
        } else if (++intervalCount % 2 == 0 && !peerIds.isEmpty()) {
            int nodeId = peerIds.contains(fastestPeerId) ? fastestPeerId : peerIds.getFirst();
            endpoint.send(Service.CLUSTER_FEED.addressOn(nodeId), ping);
        }
    }

    /** Spreads the peers over the ids, because adjacent nodes share shards and so their load. A sidecar has none. */
    private void updatePeers(ClusterMetadata metadata) {
        if (metadataVersion == metadata.version()) {
            return;
        }
        metadataVersion = metadata.version();
        List<Integer> nodeIds = metadata.nodes().values().stream()
                .filter(node -> !node.descriptor().isSidecar())
                .map(ClusterNode::nodeId)
                .toList();
        int ownId = endpoint.address().nodeId();
        int ownIndex = nodeIds.indexOf(ownId);
        List<Integer> chosenIds = IntStream.rangeClosed(1, ownIndex < 0 ? 0 : PEER_COUNT)
                .mapToObj(step -> nodeIds.get((ownIndex + step * nodeIds.size() / (PEER_COUNT + 1)) % nodeIds.size()))
                .filter(nodeId -> nodeId != ownId && metadata.isLive(nodeId))
                .distinct()
                .toList();
        if (!chosenIds.equals(peerIds)) {
            peerIds = chosenIds;
            minRoundTripNanos = Long.MAX_VALUE / 2;
        }
    }
}
