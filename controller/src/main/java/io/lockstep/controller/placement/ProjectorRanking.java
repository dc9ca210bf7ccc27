package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Orders the nodes that could take further projector replicas. Projectors delay the commits of their node, so they spread over the
 * shards' replica sets, each of which then has other nodes to lead it. See journal/design/placement.md.
 */
final class ProjectorRanking {
    private final SetMultimap<Integer, Integer> shardPeerIds = LinkedHashMultimap.create();
    private final Multiset<Integer> projectorPeerCounts = HashMultiset.create();
    private final Multiset<String> projectorCountsByZone = HashMultiset.create();

    private ProjectorRanking(ClusterMetadata metadata) {
        for (GroupPlacement shard : metadata.shards()) {
            shard.targetVoters().forEach(nodeId -> shardPeerIds.putAll(nodeId, shard.targetVoters()));
        }
    }

    /** Ranks the best {@code count} nodes outside {@code usedIds} from 0. All others follow them, by {@code otherLoad}. */
    static ToIntFunction<Integer> rankNodes(
            ClusterMetadata metadata, Set<Integer> usedIds, int count, ToIntFunction<Integer> otherLoad) {
        ProjectorRanking ranking = new ProjectorRanking(metadata);
        List<ClusterNode> candidates = new ArrayList<>();
        for (ClusterNode node : metadata.nodes().values()) {
            if (node.mayHost(Role.PROJECTOR) && usedIds.contains(node.nodeId())) {
                ranking.addProjectorNode(node);
            } else if (node.mayHost(Role.PROJECTOR) && node.isLive()) {
                candidates.add(node);
            }
        }
        Comparator<ClusterNode> preference = Comparator.<ClusterNode>comparingInt(
                        node -> node.descriptor().roles().size())
                .thenComparingInt(node -> ranking.projectorPeerCounts.count(node.nodeId()))
                .thenComparingInt(node -> otherLoad.applyAsInt(node.nodeId()))
                .thenComparingInt(node ->
                        ranking.projectorCountsByZone.count(node.descriptor().zone()));
        Map<Integer, Integer> ranks = new HashMap<>();
        while (ranks.size() < count && !candidates.isEmpty()) {
            ClusterNode node = Collections.min(candidates, preference);
            candidates.remove(node);
            ranking.addProjectorNode(node);
            ranks.put(node.nodeId(), ranks.size());
        }
        return nodeId -> ranks.getOrDefault(nodeId, count + otherLoad.applyAsInt(nodeId));
    }

    private void addProjectorNode(ClusterNode node) {
        projectorPeerCounts.addAll(shardPeerIds.get(node.nodeId()));
        projectorCountsByZone.add(node.descriptor().zone());
    }
}
