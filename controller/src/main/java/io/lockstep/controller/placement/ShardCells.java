package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Divides the shard nodes into cells, which are disjoint sets that share no shard. A cell has the size of a replica set,
 * and those that take the remaining nodes are larger. So a node replicates with few peers, and one frame and one fsync
 * serve many shards. See journal/design/placement.md.
 */
final class ShardCells {
    private final Map<Integer, ClusterNode> unassignedNodes = new LinkedHashMap<>();
    private final Multiset<String> unassignedZones = HashMultiset.create();
    private final Multiset<List<Integer>> sharedShardCounts = HashMultiset.create();
    private final List<List<ClusterNode>> cells = new ArrayList<>();
    private final int replicaCount;

    private ShardCells(List<ClusterNode> hosts, int replicationFactor, List<List<Integer>> currentSets) {
        replicaCount = Math.min(replicationFactor, hosts.size());
        hosts.forEach(host -> unassignedNodes.put(host.nodeId(), host));
        hosts.forEach(host -> unassignedZones.add(getZone(host)));
        currentSets.forEach(nodeIds -> sharedShardCounts.addAll(Lists.cartesianProduct(nodeIds, nodeIds)));
    }

    /** Returns at most {@code maxCellCount} cells of all {@code hosts}, which keep as many {@code currentSets} as they can. */
    static List<List<ClusterNode>> formCells(
            List<ClusterNode> hosts, int replicationFactor, int maxCellCount, List<List<Integer>> currentSets) {
        ShardCells builder = new ShardCells(hosts, replicationFactor, currentSets);
        builder.addFullySpreadCells(maxCellCount, currentSets);
        List.copyOf(builder.unassignedNodes.values()).forEach(builder::addToSmallestCell);
        return builder.cells;
    }

    /** Zone spread takes priority, so every cell spans the zones as well as the best replica set does. */
    private void addFullySpreadCells(int maxCellCount, List<List<Integer>> currentSets) {
        int minSameZoneCount = countSameZonePairs(selectReplicaSet());
        for (List<Integer> nodeIds : Multisets.copyHighestCountFirst(ImmutableMultiset.copyOf(currentSets))
                .elementSet()) {
            List<ClusterNode> members = nodeIds.stream()
                    .map(unassignedNodes::get)
                    .filter(Objects::nonNull)
                    .toList();
            if (members.size() == replicaCount && countSameZonePairs(members) == minSameZoneCount) {
                addCell(members);
            }
        }
        while (cells.size() < maxCellCount && unassignedNodes.size() >= replicaCount) {
            List<ClusterNode> members = selectReplicaSet();
            if (countSameZonePairs(members) > minSameZoneCount) {
                break;
            }
            addCell(members);
        }
    }

    /** Drawing from the zones with the most unassigned nodes leaves the best choice for the later cells. */
    private List<ClusterNode> selectReplicaSet() {
        List<ClusterNode> members = new ArrayList<>();
        while (members.size() < replicaCount) {
            members.add(unassignedNodes.values().stream()
                    .filter(node -> !members.contains(node))
                    .min(Comparator.<ClusterNode>comparingInt(node -> countInZoneOf(node, members))
                            .thenComparingInt(node -> -countSharedShards(node, members))
                            .thenComparingInt(node -> -unassignedZones.count(getZone(node))))
                    .orElseThrow());
        }
        return members;
    }

    private void addCell(List<ClusterNode> members) {
        cells.add(new ArrayList<>(members));
        members.forEach(node -> unassignedNodes.remove(node.nodeId()));
        members.forEach(node -> unassignedZones.remove(getZone(node)));
    }

    private void addToSmallestCell(ClusterNode node) {
        Collections.min(
                        cells,
                        Comparator.<List<ClusterNode>>comparingInt(List::size)
                                .thenComparingInt(cell -> -countSharedShards(node, cell))
                                .thenComparingInt(cell -> countInZoneOf(node, cell)))
                .add(node);
    }

    private int countSharedShards(ClusterNode node, List<ClusterNode> members) {
        return members.stream()
                .mapToInt(member -> sharedShardCounts.count(List.of(node.nodeId(), member.nodeId())))
                .sum();
    }

    private static int countSameZonePairs(List<ClusterNode> members) {
        return members.stream().mapToInt(node -> countInZoneOf(node, members)).sum();
    }

    private static int countInZoneOf(ClusterNode node, Collection<ClusterNode> members) {
        return (int) members.stream()
                .filter(member -> getZone(member).equals(getZone(node)))
                .count();
    }

    private static String getZone(ClusterNode node) {
        return node.descriptor().zone();
    }
}
