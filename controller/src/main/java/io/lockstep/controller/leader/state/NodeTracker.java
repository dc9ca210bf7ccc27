package io.lockstep.controller.leader.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterNode.Liveness;
import io.lockstep.protocol.cluster.LeaseState;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.PeerState;
import io.lockstep.runtime.SilenceTimer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers nodes, keeps the latest status of each, and derives their liveness. */
public final class NodeTracker {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTracker.class);

    /** Its sessions lose their locks with its registration, and it ends those sessions well within this time. */
    private static final long SIDECAR_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private record ReplicaKey(long dataflowId, Role role, int partition) {
        ReplicaKey(ReplicaProgress replica) {
            this(replica.dataflowId(), replica.role(), replica.partition());
        }
    }

    private final Map<Integer, Observation> observations = new HashMap<>();
    private final MetadataEditor metadata;
    private final PeerHealth peerHealth;

    public NodeTracker(MetadataEditor metadata, PeerHealth peerHealth) {
        this.peerHealth = peerHealth;
        this.metadata = metadata;
    }

    public boolean isLive(int nodeId) {
        ClusterNode node = metadata.findNode(nodeId);
        return node != null && node.isLive();
    }

    /** Returns the latest complete status that this leader has received from the current process of {@code nodeId}. */
    public @Nullable NodeStatus findStatus(int nodeId) {
        IndexedStatus complete = getObservation(nodeId).complete;
        return complete == null ? null : complete.status;
    }

    public @Nullable ReplicaProgress findProgress(int nodeId, long dataflowId, Role role, int partition) {
        ReplicaKey key = new ReplicaKey(dataflowId, role, partition);
        IndexedStatus source = getObservation(nodeId).findStatusOf(key);
        return source == null ? null : source.findProgress(key);
    }

    /** Returns the dataflows for which {@link #findProgress} finds a failure. */
    public Set<Long> listDataflowsWithFailures() {
        return observations.values().stream()
                .flatMap(Observation::listProgress)
                .filter(replica -> replica.failure() != null)
                .map(ReplicaProgress::dataflowId)
                .collect(Collectors.toSet());
    }

    /** Returns the dataflows with a replica that has failed, or that is behind the cut which {@code minAppliedCuts} derives from its node's latest one. */
    public Set<Long> listAbnormalDataflows(LongUnaryOperator minAppliedCuts) {
        Set<Long> ids = new HashSet<>();
        observations.forEach((nodeId, observation) -> {
            if (observation.complete != null && isLive(nodeId)) {
                long minAppliedCut = Math.max(0, minAppliedCuts.applyAsLong(observation.complete.status.cutNumber()));
                observation
                        .listProgress()
                        .filter(replica -> replica.failure() != null || replica.appliedCut() < minAppliedCut)
                        .forEach(replica -> ids.add(replica.dataflowId()));
            }
        });
        return ids;
    }

    /** Returns the latest cut that {@code nodeId} knew when it reported {@code progress}. */
    public long getKnownCut(int nodeId, ReplicaProgress progress) {
        return getStatusOf(nodeId, progress).cutNumber();
    }

    /** Returns the status in which {@code nodeId} reported {@code progress}. */
    public NodeStatus getStatusOf(int nodeId, ReplicaProgress progress) {
        return requireNonNull(getObservation(nodeId).findStatusOf(new ReplicaKey(progress))).status;
    }

    /** Returns the newest progress of each replica on {@code nodeId}. */
    public Stream<ReplicaProgress> listProgress(int nodeId) {
        return getObservation(nodeId).listProgress();
    }

    public PeerState getPeerState(int nodeId) {
        return getObservation(nodeId).silence.getState();
    }

    public long getSilenceNanos(int nodeId) {
        return getObservation(nodeId).silence.getElapsedTicks() * SilenceTimer.TICK_NANOS;
    }

    /** Returns false if a live node at another address has the same id. The node will start with {@code latestCut}. */
    public boolean register(FeedMessage.Join join, long latestCut) {
        NodeDescriptor descriptor = join.descriptor().isSidecar()
                ? join.descriptor().withSidecarNumber(findFreeSidecarNumber())
                : join.descriptor();
        ClusterNode existing = metadata.findNode(descriptor.nodeId());
        if (existing != null && existing.incarnation() == join.incarnation()) {
            return true;
        }
        boolean hasMoved =
                existing != null && !existing.descriptor().peerAddress().equals(descriptor.peerAddress());
        if (hasMoved && isLive(descriptor.nodeId())) {
            return false;
        }
        LOG.info(
                "Node {} joined from {} with roles {}",
                descriptor.nodeId(),
                descriptor.peerAddress(),
                descriptor.roles());
        // A process with its predecessor's data directory and address has outlived it. Any other may be on another
        // machine.
        if (existing != null && (hasMoved || join.clusterId() == 0)) {
            metadata.retireProcess(existing, /* hasSuccessor= */ true);
        }
        boolean isNew = descriptor.roles().contains(Role.SHARD)
                && (existing == null || existing.lease().isNewVoter() || !existing.hasRole(Role.SHARD));
        metadata.putNode(new ClusterNode(
                        descriptor, join.incarnation(), Liveness.RECOVERING, existing != null && existing.draining())
                .withLease(LeaseState.INITIAL.withNewVoter(isNew)));
        observations.remove(descriptor.nodeId());
        if (descriptor.isSidecar() && join.clusterId() == PeerAdmission.NO_CLUSTER) {
            getObservation(descriptor.nodeId()).initialCut = latestCut;
        }
        return true;
    }

    private int findFreeSidecarNumber() {
        BitSet usedNumbers = new BitSet();
        metadata.current()
                .nodes()
                .values()
                .forEach(node -> usedNumbers.set(node.descriptor().sidecarNumber()));
        return usedNumbers.nextClearBit(1);
    }

    /** Removes the sidecars that have ended. One that was only cut off joins again. */
    public void removeEndedSidecars() {
        for (ClusterNode node : metadata.current().nodes().values()) {
            if (node.descriptor().isSidecar()
                    && !node.isLive()
                    && (node.isStopped() || getSilenceNanos(node.nodeId()) > SIDECAR_TIMEOUT_NANOS)) {
                LOG.info(
                        "Removing the gateway {} at {}",
                        node.nodeId(),
                        node.descriptor().peerAddress());
                metadata.removeNode(node.nodeId());
            }
        }
        observations.keySet().removeIf(nodeId -> metadata.findNode(nodeId) == null);
    }

    public boolean isRegistered(int nodeId, long incarnation) {
        ClusterNode node = metadata.findNode(nodeId);
        return node != null && node.incarnation() == incarnation;
    }

    public void recordStatus(NodeStatus status) {
        if (!isRegistered(status.nodeId(), status.incarnation())) {
            return;
        }
        Observation observation = getObservation(status.nodeId());
        IndexedStatus received = new IndexedStatus(status);
        if (received.isNewerThan(observation.complete)) {
            observation.recordReplicas(received);
        }
        if (received.isNewerThan(observation.latest)) {
            observation.latest = received;
            observation.silence.recordMessage();
            ClusterNode node = requireNonNull(metadata.findNode(status.nodeId()));
            if (node.isStopped() != status.isLeaseReleased()) {
                metadata.putNode(node.withStopped(status.isLeaseReleased()));
            }
        }
    }

    /** Runs every {@link SilenceTimer#TICK_NANOS}. */
    public void updateLiveness() {

        ClusterMetadata current = metadata.current();
        long deadTimeoutNanos = PeerState.DOWN.getMinSilenceNanos()
                + SECONDS.toNanos(current.settings().deadNodeTimeoutSeconds());
        for (ClusterNode node : current.nodes().values()) {
            Observation observation = getObservation(node.nodeId());
            observation.silence.tick(node.nodeId());

            Liveness liveness = observation.computeLiveness(node.liveness(), deadTimeoutNanos);
            if (liveness != node.liveness()) {
                LOG.info("Node {} changed from {} to {}", node.nodeId(), node.liveness(), liveness);
                metadata.putNode(node.withLiveness(liveness));
            }
        }
    }

    /** Returns the latest cut that the current process of {@code nodeId} has reported to this leader, or -1. */
    public long getReportedCut(int nodeId) {
        IndexedStatus latest = getObservation(nodeId).latest;
        return latest == null ? -1 : latest.status.cutNumber();
    }

    public boolean haveLiveNodesReached(long cutNumber) {
        for (ClusterNode node : metadata.current().nodes().values()) {
            IndexedStatus latest = getObservation(node.nodeId()).latest;
            if (node.isLive()
                    && !node.isStopped()
                    && getObservation(node.nodeId()).initialCut < cutNumber
                    && (latest == null || latest.status.cutNumber() - latest.status.unstoredCutCount() < cutNumber)) {
                return false;
            }
        }
        return true;
    }

    private Observation getObservation(int nodeId) {
        return observations.computeIfAbsent(nodeId, _ -> new Observation(new SilenceTimer(peerHealth)));
    }

    private static final class IndexedStatus {
        final NodeStatus status;
        /** Built on first use. */
        private final Map<ReplicaKey, ReplicaProgress> progress = new HashMap<>();

        IndexedStatus(NodeStatus status) {
            this.status = status;
        }

        boolean isNewerThan(@Nullable IndexedStatus other) {
            return other == null || status.sequence() > other.status.sequence();
        }

        @Nullable
        ReplicaProgress findProgress(ReplicaKey key) {
            if (progress.isEmpty()) {
                status.replicas().forEach(replica -> progress.put(new ReplicaKey(replica), replica));
            }
            return progress.get(key);
        }
    }

    private static final class Observation {
        @Nullable
        IndexedStatus latest;

        @Nullable
        IndexedStatus complete;

        /** The replicas in build statuses that are newer than {@link #complete}. */
        final Map<ReplicaKey, IndexedStatus> partialStatuses = new LinkedHashMap<>();

        /** A cut that the process has before it serves anything, or -1. */
        long initialCut = -1;

        final SilenceTimer silence;

        Observation(SilenceTimer silence) {
            this.silence = silence;
        }

        @Nullable
        IndexedStatus findStatusOf(ReplicaKey key) {
            return partialStatuses.getOrDefault(key, complete);
        }

        void recordReplicas(IndexedStatus received) {
            if (received.status.isComplete()) {
                complete = received;
                partialStatuses.values().removeIf(received::isNewerThan);
                return;
            }
            for (ReplicaProgress replica : received.status.replicas()) {
                partialStatuses.merge(
                        new ReplicaKey(replica),
                        received,
                        (stored, _) -> received.isNewerThan(stored) ? received : stored);
            }
        }

        Stream<ReplicaProgress> listProgress() {
            List<ReplicaProgress> older = complete == null ? List.of() : complete.status.replicas();
            return Stream.concat(
                    older.stream()
                            .filter(replica ->
                                    partialStatuses.isEmpty() || !partialStatuses.containsKey(new ReplicaKey(replica))),
                    partialStatuses.entrySet().stream()
                            .map(entry -> requireNonNull(entry.getValue().findProgress(entry.getKey()))));
        }

        Liveness computeLiveness(Liveness previous, long deadTimeoutNanos) {
            long silenceNanos = silence.getSilentTicks() * SilenceTimer.TICK_NANOS;
            if (silenceNanos > deadTimeoutNanos) {
                return Liveness.DEAD;
            }
            if (silence.getState() == PeerState.DOWN) {
                return previous == Liveness.DEAD ? Liveness.DEAD : Liveness.DOWN;
            }
            if (latest == null) {
                return previous;
            }
            return latest.status.caughtUp() ? Liveness.UP : Liveness.RECOVERING;
        }
    }
}
