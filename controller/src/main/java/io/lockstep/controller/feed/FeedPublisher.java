package io.lockstep.controller.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.FeedMessage.Heartbeat;
import io.lockstep.controller.feed.FeedMessage.Update;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the controller or of a relay. It pushes every advance to all subscribers, and answers each
 * heartbeat with what its sender lacks, which repairs lost messages without any per-subscriber position.
 */
public final class FeedPublisher {
    private static final long SUBSCRIPTION_NANOS = SECONDS.toNanos(2);
    private static final int MAX_RETAINED_DELTAS = 128;
    private static final int MAX_CATCH_UP_CUTS = 2048;

    /** Beyond this count, a node outside the tree gets only the responses to its heartbeats. */
    private static final int MAX_SUBSCRIBERS = 2 * RelayTree.FIRST_LEVEL_SIZE;

    private final Endpoint endpoint;
    private final LongFunction<@Nullable Cut> cutFinder;
    private final Supplier<ViewBacklog> backlogSource;
    private final Map<Integer, Long> expiryNanosByNodeId = new LinkedHashMap<>();
    private final List<MetadataDelta> recentDeltas = new ArrayList<>();
    private ClusterMetadata metadata;
    private ViewBacklog publishedBacklog = ViewBacklog.EMPTY;
    private Cut latestCut;

    public FeedPublisher(
            Endpoint endpoint,
            ClusterMetadata metadata,
            Cut latestCut,
            LongFunction<@Nullable Cut> cutFinder,
            Supplier<ViewBacklog> backlogSource) {
        this.endpoint = endpoint;
        this.metadata = metadata;
        this.latestCut = latestCut;
        this.cutFinder = cutFinder;
        this.backlogSource = backlogSource;
    }

    public void subscribe(int nodeId) {
        expiryNanosByNodeId.put(nodeId, endpoint.loop().nowNanos() + SUBSCRIPTION_NANOS);
    }

    public void answerHeartbeat(int nodeId, Heartbeat heartbeat, long ageNanos) {
        if (heartbeat.treeChild() || expiryNanosByNodeId.size() < MAX_SUBSCRIBERS) {
            subscribe(nodeId);
        }
        send(nodeId, createUpdate(heartbeat.metadataVersion(), heartbeat.cutNumber(), ageNanos, backlogSource.get()));
    }

    public void sendCompleteState(int nodeId) {
        send(nodeId, createUpdate(-1, -1, 0, backlogSource.get()));
    }

    /** Advances to {@code newMetadata} and {@code newCut}. {@code deltas} lead to the former, or are empty if unknown. */
    public void publish(ClusterMetadata newMetadata, List<MetadataDelta> deltas, Cut newCut, long ageNanos) {
        long previousVersion = metadata.version();
        long previousCutNumber = latestCut.number();
        if (previousVersion == newMetadata.version() && previousCutNumber == newCut.number()) {
            return;
        }
        if (previousVersion + deltas.size() != newMetadata.version()) {
            recentDeltas.clear();
        }
        recentDeltas.addAll(deltas);
        while (recentDeltas.size() > MAX_RETAINED_DELTAS) {
            recentDeltas.removeFirst();
        }
        metadata = newMetadata;
        latestCut = newCut;
        if (!expiryNanosByNodeId.isEmpty()) {
            long nowNanos = endpoint.loop().nowNanos();
            expiryNanosByNodeId.values().removeIf(expiryNanos -> expiryNanos < nowNanos);
            Update update = createUpdate(previousVersion, previousCutNumber, ageNanos, takeUnpublishedBacklog());
            expiryNanosByNodeId.keySet().forEach(nodeId -> send(nodeId, update));
        }
    }

    private void send(int nodeId, Update update) {
        endpoint.send(Service.CLUSTER_FEED.addressOn(nodeId), update);
    }

    /** A backlog can list every dataflow, so it is pushed once, not with each cut. Receivers ignore the empty one. */
    private ViewBacklog takeUnpublishedBacklog() {
        ViewBacklog backlog = backlogSource.get();
        if (!backlog.isNewerThan(publishedBacklog)) {
            return ViewBacklog.EMPTY;
        }
        publishedBacklog = backlog;
        return backlog;
    }

    private Update createUpdate(long knownVersion, long knownCutNumber, long ageNanos, ViewBacklog backlog) {
        long missingDeltaCount = Math.max(0, metadata.version() - knownVersion);
        boolean hasDeltas = missingDeltaCount <= recentDeltas.size();
        List<MetadataDelta> deltas = hasDeltas
                ? List.copyOf(recentDeltas.subList(recentDeltas.size() - (int) missingDeltaCount, recentDeltas.size()))
                : List.of();
        List<Cut> cuts = listCutsFrom(knownCutNumber);
        Cut base = cuts.getFirst();
        return new Update(
                metadata.clusterId(),
                metadata.version(),
                hasDeltas ? null : metadata,
                deltas,
                base.number(),
                base.number() > knownCutNumber ? base : null,
                CutCodec.encode(base, cuts.subList(1, cuts.size())),
                ageNanos,
                backlog);
    }

    /** Returns the available consecutive cuts that end with the latest and start no earlier than {@code firstNumber}. */
    private List<Cut> listCutsFrom(long firstNumber) {
        List<Cut> cuts = new ArrayList<>();
        Cut cut = latestCut;
        while (cut != null && cuts.size() < MAX_CATCH_UP_CUTS) {
            cuts.add(cut);
            cut = cut.number() > firstNumber ? cutFinder.apply(cut.number() - 1) : null;
        }
        return cuts.reversed();
    }
}
