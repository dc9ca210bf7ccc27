package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses the replica set that each shard should have, within one of the {@link ShardCells}. */
public final class ShardLayoutPlanner {
    private ShardLayoutPlanner() {}

    /** Returns the nodes that should have shard replicas. */
    public static List<ClusterNode> listHosts(Collection<ClusterNode> nodes) {
        return nodes.stream().filter(node -> node.mayHost(Role.SHARD)).toList();
    }

    /** Returns the voters by shard id. {@code currentSets} is empty for a new cluster, and {@code hosts} never is. */
    public static List<List<Integer>> planLayout(
            List<ClusterNode> hosts, ClusterSettings settings, List<List<Integer>> currentSets) {
        List<List<ClusterNode>> cells =
                ShardCells.formCells(hosts, settings.replicationFactor(), settings.shardCount(), currentSets);
        int[] shardCounts = divideShards(cells, settings.shardCount());
        Multiset<Integer> currentCounts = HashMultiset.create(Iterables.concat(currentSets));
        // A node's lane for a shard is the shard id modulo the lane count, so a cell gets consecutive ids.
        List<List<Integer>> replicaSets = new ArrayList<>();
        for (int cellIndex = 0; cellIndex < cells.size(); cellIndex++) {
            ReplicaPlacer placer =
                    ReplicaPlacer.forHosts(cells.get(cellIndex), Role.SHARD, nodeId -> -currentCounts.count(nodeId));
            for (int i = 0; i < shardCounts[cellIndex]; i++) {
                replicaSets.add(placer.repair(List.of(), settings.replicationFactor()));
            }
        }
        return currentSets.isEmpty() ? replicaSets : matchReplicaSets(currentSets, replicaSets);
    }

    /** Returns whether all {@code replicaSets} have the right size, and use as many of {@code hosts} as they can and no other node. */
    public static boolean isComplete(
            List<ClusterNode> hosts, ClusterSettings settings, List<List<Integer>> replicaSets) {
        int replicaCount = Math.min(settings.replicationFactor(), hosts.size());
        Set<Integer> usedIds = ImmutableSet.copyOf(Iterables.concat(replicaSets));
        return replicaSets.stream().allMatch(nodeIds -> nodeIds.size() == replicaCount)
                && Set.copyOf(Lists.transform(hosts, ClusterNode::nodeId)).containsAll(usedIds)
                && usedIds.size() == Math.min(hosts.size(), replicaCount * replicaSets.size());
    }

    /** Returns the shard count of each cell, with which all nodes can lead equally many. */
    private static int[] divideShards(List<List<ClusterNode>> cells, int shardCount) {
        int[] counts = new int[cells.size()];
        List<Integer> cellIndexes = IntStream.range(0, counts.length).boxed().toList();
        Comparator<Integer> byNextShare = Comparator.comparingDouble(
                index -> (counts[index] + 1.0) / cells.get(index).size());
        for (int i = 0; i < shardCount; i++) {
            counts[Collections.min(cellIndexes, byNextShare)]++;
        }
        return counts;
    }

    /** Gives each shard one of {@code plannedSets}, starting with the pairs that have the most nodes in common. */
    private static List<List<Integer>> matchReplicaSets(
            List<List<Integer>> currentSets, List<List<Integer>> plannedSets) {
        Multiset<List<Integer>> unusedSets = LinkedHashMultiset.create(plannedSets);
        Map<Integer, List<Integer>> setsByShardId = new TreeMap<>();
        // In the order of the ids, every cell would give up its last shard, and those may all belong to one lane.
        List<Integer> shardIds = IntStream.range(0, currentSets.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        shardId -> Hashing.murmur3_32_fixed().hashInt(shardId).asInt()))
                .toList();
        for (int minCommonCount = plannedSets.getFirst().size(); minCommonCount >= 0; minCommonCount--) {
            for (int shardId : shardIds) {
                List<Integer> currentSet = currentSets.get(shardId);
                for (List<Integer> candidate : unusedSets.elementSet()) {
                    if (!setsByShardId.containsKey(shardId)
                            && candidate.stream().filter(currentSet::contains).count() >= minCommonCount) {
                        setsByShardId.put(shardId, candidate);
                        unusedSets.remove(candidate);
                        break;
                    }
                }
            }
        }
        return List.copyOf(setsByShardId.values());
    }
}
