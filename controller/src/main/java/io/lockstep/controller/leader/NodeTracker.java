package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterNode.Liveness;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers nodes, keeps the latest status of each, and derives their liveness. */
public final class NodeTracker {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTracker.class);
    private static final long DOWN_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private record ReplicaKey(long dataflowId, Role role, int partition) {}

    private final Map<Integer, Observation> observations = new HashMap<>();
    private final MetadataEditor metadata;

    NodeTracker(MetadataEditor metadata) {
        this.metadata = metadata;
    }

    public boolean isLive(int nodeId) {
        ClusterNode node = metadata.findNode(nodeId);
        return node != null && node.isLive();
    }

    /** Returns the latest status that this leader has received from the current process of {@code nodeId}. */
    public @Nullable NodeStatus findStatus(int nodeId) {
        return getObservation(nodeId).status;
    }

    public @Nullable ReplicaProgress findProgress(int nodeId, long dataflowId, Role role, int partition) {
        Observation observation = getObservation(nodeId);
        if (observation.progress.isEmpty() && observation.status != null) {
            for (ReplicaProgress replica : observation.status.replicas()) {
                observation.progress.put(
                        new ReplicaKey(replica.dataflowId(), replica.role(), replica.partition()), replica);
            }
        }
        return observation.progress.get(new ReplicaKey(dataflowId, role, partition));
    }

    long getSilenceNanos(int nodeId) {
        return getObservation(nodeId).silenceNanos;
    }

    /** Returns false if a live node at another address has the same id. */
    boolean register(FeedMessage.Join join) {
        NodeDescriptor descriptor = join.descriptor();
        ClusterNode existing = metadata.findNode(descriptor.nodeId());
        if (existing != null && existing.incarnation() == join.incarnation()) {
            return true;
        }
        if (existing != null
                && existing.isLive()
                && !existing.descriptor().peerAddress().equals(descriptor.peerAddress())) {
            return false;
        }
        LOG.info(
                "Node {} joined from {} with roles {}",
                descriptor.nodeId(),
                descriptor.peerAddress(),
                descriptor.roles());
        metadata.putNode(new ClusterNode(
                descriptor, join.incarnation(), Liveness.RECOVERING, existing != null && existing.draining()));
        observations.remove(descriptor.nodeId());
        return true;
    }

    void recordStatus(NodeStatus status) {
        ClusterNode node = metadata.findNode(status.nodeId());
        if (node == null || node.incarnation() != status.incarnation()) {
            return;
        }
        Observation observation = getObservation(status.nodeId());
        if (observation.status == null || status.sequence() > observation.status.sequence()) {
            observation.status = status;
            observation.progress.clear();
            observation.silenceNanos = 0;
        }
    }

    /** Counts silence in ticks of {@code tickNanos}, so that a pause of this process does not count against others. */
    void updateLiveness(long tickNanos) {
        ClusterMetadata current = metadata.current();
        long deadTimeoutNanos =
                DOWN_TIMEOUT_NANOS + SECONDS.toNanos(current.settings().deadNodeTimeoutSeconds());
        for (ClusterNode node : current.nodes().values()) {
            Observation observation = getObservation(node.nodeId());
            observation.silenceNanos += tickNanos;
            Liveness liveness = observation.computeLiveness(node.liveness(), deadTimeoutNanos);
            if (liveness != node.liveness()) {
                LOG.info("Node {} changed from {} to {}", node.nodeId(), node.liveness(), liveness);
                metadata.putNode(node.withLiveness(liveness));
            }
        }
    }

    boolean haveLiveNodesReached(long cutNumber) {
        for (ClusterNode node : metadata.current().nodes().values()) {
            NodeStatus status = findStatus(node.nodeId());
            if (node.isLive() && (status == null || status.cutNumber() < cutNumber)) {
                return false;
            }
        }
        return true;
    }

    private Observation getObservation(int nodeId) {
        return observations.computeIfAbsent(nodeId, _ -> new Observation());
    }

    private static final class Observation {
        /** An index of {@code status}, built on first use. */
        final Map<ReplicaKey, ReplicaProgress> progress = new HashMap<>();

        @Nullable
        NodeStatus status;

        long silenceNanos;

        Liveness computeLiveness(Liveness previous, long deadTimeoutNanos) {
            if (silenceNanos > deadTimeoutNanos) {
                return Liveness.DEAD;
            }
            if (silenceNanos > DOWN_TIMEOUT_NANOS) {
                return previous == Liveness.DEAD ? Liveness.DEAD : Liveness.DOWN;
            }
            if (status == null) {
                return previous;
            }
            return status.caughtUp() ? Liveness.UP : Liveness.RECOVERING;
        }
    }
}
