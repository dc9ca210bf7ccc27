package io.lockstep.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that a node receives a copy of existing data only for a stated cause: a node was added, drained, resumed or
 * declared dead, a setting changed, or the dataflow was started while a node was down.
 */
final class PlacementChecker {
    /** A cause has been handled once a healthy cluster has copied nothing for this long. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(15);

    private final Set<Long> incompleteDataflowIds = new HashSet<>();
    private ClusterMetadata previous;
    private boolean hasCause;
    private long lastUnsettledNanos;
    private int copyCount;

    PlacementChecker(ClusterMetadata initial) {
        previous = initial;
    }

    int getCopyCount() {
        return copyCount;
    }

    void checkMetadata(ClusterMetadata metadata, long nowNanos) {
        if (metadata.version() > previous.version()) {
            if (!listHostIds(metadata).equals(listHostIds(previous))
                    || !metadata.settings().equals(previous.settings())) {
                hasCause = true;
                lastUnsettledNanos = nowNanos;
            }
            checkShards(metadata, nowNanos);
            metadata.dataflows().values().forEach(dataflow -> checkDataflow(metadata, dataflow, nowNanos));
            previous = metadata;
        }
        lastUnsettledNanos = isSettled(previous) ? lastUnsettledNanos : nowNanos;
        hasCause &= nowNanos - lastUnsettledNanos < SETTLE_NANOS;
    }

    private void checkShards(ClusterMetadata metadata, long nowNanos) {
        for (GroupPlacement shard : metadata.shards()) {
            List<Integer> oldNodeIds = previous.shards().get(shard.groupId()).hostNodeIds();
            checkReplicaSet("shard " + shard.groupId(), oldNodeIds, shard.hostNodeIds(), nowNanos);
        }
    }

    private void checkDataflow(ClusterMetadata metadata, Dataflow dataflow, long nowNanos) {
        Dataflow old = previous.dataflows().get(dataflow.id());
        if (old == null && !(areHostsLive(metadata) && areHostsLive(previous) && !hasCause)) {
            incompleteDataflowIds.add(dataflow.id());
        }
        if (old == null || incompleteDataflowIds.contains(dataflow.id())) {
            return;
        }
        for (Role role : List.of(Role.PROJECTOR, Role.VIEW)) {
            for (int partition = 0; partition < dataflow.getNodeIds(role).size(); partition++) {
                checkReplicaSet(
                        "%s partition %d of dataflow %d".formatted(role, partition, dataflow.id()),
                        old.getNodeIds(role).get(partition),
                        dataflow.getNodeIds(role).get(partition),
                        nowNanos);
            }
        }
    }

    private void checkReplicaSet(String name, List<Integer> oldNodeIds, List<Integer> newNodeIds, long nowNanos) {
        if (!oldNodeIds.containsAll(newNodeIds)) {
            checkState(hasCause, "%s moves from %s to %s without a cause", name, oldNodeIds, newNodeIds);
            lastUnsettledNanos = nowNanos;
            copyCount++;
        }
    }

    private static List<Integer> listHostIds(ClusterMetadata metadata) {
        return metadata.nodes().values().stream()
                .filter(node -> !node.draining() && node.liveness() != ClusterNode.Liveness.DEAD)
                .map(ClusterNode::nodeId)
                .toList();
    }

    private static boolean areHostsLive(ClusterMetadata metadata) {
        return listHostIds(metadata).stream().allMatch(metadata::isLive);
    }

    private static boolean isSettled(ClusterMetadata metadata) {
        return metadata.nodes().values().stream()
                        .allMatch(node -> node.isUp() || node.liveness() == ClusterNode.Liveness.DEAD)
                && metadata.shards().stream().noneMatch(GroupPlacement::isMoving)
                && metadata.dataflows().values().stream()
                        .noneMatch(dataflow -> dataflow.state() == Dataflow.State.BUILDING);
    }
}
