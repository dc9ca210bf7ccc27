package io.lockstep.controller.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.controller.feed.FeedMessage.Heartbeat;
import io.lockstep.controller.feed.FeedMessage.Update;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.codec.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the controller or of a relay. It pushes every advance to all subscribers, and answers each
 * heartbeat with what its sender lacks, which repairs lost messages without any per-subscriber position.
 */
public final class FeedPublisher {
    private static final long SUBSCRIPTION_NANOS = SECONDS.toNanos(2);
    private static final int MAX_RETAINED_DELTA_ENTRIES = 8192;
    /** A node repeats its request while it decodes a complete state, and must not get another one each time. */
    private static final long COMPLETE_STATE_PAUSE_NANOS_PER_BYTE = 500;

    private static final int MAX_CATCH_UP_CUTS = 2048;

    /** Beyond this count, a node outside the tree gets only the responses to its heartbeats. */
    private static final int MAX_SUBSCRIBERS = 2 * RelayTree.FIRST_LEVEL_SIZE;

    private final Endpoint endpoint;
    private final LongFunction<@Nullable Cut> cutFinder;
    private final Supplier<ViewBacklog> backlogSource;
    private final Map<Integer, Long> expiryNanosByNodeId = new LinkedHashMap<>();
    private final Deque<MetadataDelta> recentDeltas = new ArrayDeque<>();
    private final Set<Integer> completeStateRecipientIds = new HashSet<>();
    private int recentDeltaEntryCount;
    private Supplier<byte[]> encodedMetadata;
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
        this.encodedMetadata = encodeLazily(metadata);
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
        sendUpdate(nodeId, heartbeat.metadataVersion(), heartbeat.cutNumber(), ageNanos);
    }

    public void sendUpdate(int nodeId, long knownVersion, long knownCutNumber, long ageNanos) {
        send(nodeId, knownVersion, createUpdate(knownVersion, knownCutNumber, ageNanos, backlogSource.get()));
    }

    public void sendCompleteState(int nodeId) {
        sendUpdate(nodeId, -1, -1, 0);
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
            recentDeltaEntryCount = 0;
        }
        deltas.forEach(this::retainDelta);
        if (previousVersion != newMetadata.version()) {
            encodedMetadata = encodeLazily(newMetadata);
        }
        metadata = newMetadata;
        latestCut = newCut;
        if (!expiryNanosByNodeId.isEmpty()) {
            long nowNanos = endpoint.loop().nowNanos();
            expiryNanosByNodeId.values().removeIf(expiryNanos -> expiryNanos < nowNanos);
            Update update = createUpdate(previousVersion, previousCutNumber, ageNanos, takeUnpublishedBacklog());
            expiryNanosByNodeId.keySet().forEach(nodeId -> send(nodeId, previousVersion, update));
        }
    }

    private void retainDelta(MetadataDelta delta) {
        recentDeltaEntryCount += delta.countEntries();
        while (recentDeltaEntryCount > MAX_RETAINED_DELTA_ENTRIES && !recentDeltas.isEmpty()) {
            recentDeltaEntryCount -= recentDeltas.removeFirst().countEntries();
        }
        recentDeltas.add(delta);
    }

    private static Supplier<byte[]> encodeLazily(ClusterMetadata metadata) {
        return Suppliers.memoize(() -> Codec.of(ClusterMetadata.class).encode(metadata));
    }

    /** Adds the complete metadata if the deltas of {@code update} do not start at {@code knownVersion}. */
    private void send(int nodeId, long knownVersion, Update update) {
        Address address = Service.CLUSTER_FEED.addressOn(nodeId);
        if (knownVersion + update.deltas().size() >= update.metadataVersion()) {
            endpoint.send(address, update);
        } else if (completeStateRecipientIds.add(nodeId)) {
            endpoint.loop()
                    .runBlocking(
                            encodedMetadata::get,
                            encoded -> {
                                endpoint.send(address, new FeedMessage.CompleteState(encoded, update));
                                endpoint.loop()
                                        .schedule(
                                                encoded.length * COMPLETE_STATE_PAUSE_NANOS_PER_BYTE,
                                                () -> completeStateRecipientIds.remove(nodeId));
                            },
                            failure -> {
                                throw new IllegalStateException("cannot encode the cluster metadata", failure);
                            });
        }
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
        List<MetadataDelta> deltas = missingDeltaCount > 0 && missingDeltaCount <= recentDeltas.size()
                ? ImmutableList.copyOf(Iterables.limit(recentDeltas.reversed(), (int) missingDeltaCount))
                        .reverse()
                : List.of();
        List<Cut> cuts = listCutsFrom(knownCutNumber);
        Cut base = cuts.getFirst();
        return new Update(
                metadata.clusterId(),
                metadata.version(),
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
