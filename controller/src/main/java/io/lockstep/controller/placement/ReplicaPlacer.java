package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Adjusts the replica sets of one role so that each spans as many zones as possible and nodes have equal counts. */
final class ReplicaPlacer {
    private final Map<Integer, ClusterNode> nodes;
    private final Role role;
    private final List<Integer> candidateIds;
    private final Multiset<Integer> replicaCounts = HashMultiset.create();
    private final Comparator<Integer> byLoad;

    /**
     * @param replicaSets the current replica sets of {@code role}
     * @param otherLoad breaks ties between nodes with equal replica counts
     */
    ReplicaPlacer(
            Collection<ClusterNode> nodes,
            Role role,
            List<List<Integer>> replicaSets,
            ToIntFunction<Integer> otherLoad) {
        this.nodes = Maps.uniqueIndex(nodes, ClusterNode::nodeId);
        this.role = role;
        this.candidateIds = nodes.stream()
                .filter(ClusterNode::isLive)
                .map(ClusterNode::nodeId)
                .filter(this::mayHost)
                .toList();
        this.byLoad = Comparator.<Integer>comparingInt(replicaCounts::count).thenComparingInt(otherLoad);
        replicaSets.forEach(replicaCounts::addAll);
    }

    /** Returns whether {@code nodeId} may keep its replicas. One that is only down may, because it usually returns. */
    boolean mayHost(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.hasRole(role) && !node.draining() && node.liveness() != ClusterNode.Liveness.DEAD;
    }

    /** Returns {@code current} resized to {@code count}. A node that must leave stays until it has a replacement. */
    List<Integer> repair(List<Integer> current, int count) {
        List<Integer> result =
                new ArrayList<>(current.stream().filter(this::mayHost).toList());
        while (result.size() > count) {
            result.remove(/* element */ Collections.max(result, createPreference(result)));
        }
        while (result.size() < count) {
            Integer candidate = findBestCandidate(result);
            if (candidate == null) {
                break;
            }
            result.add(candidate);
        }
        for (int nodeId : current) {
            if (result.size() < count && nodes.containsKey(nodeId) && !mayHost(nodeId)) {
                result.add(nodeId);
            }
        }
        return recordChange(current, result);
    }

    /** Returns {@code current} with at most one replica moved, if that improves the zone spread or the balance. */
    List<Integer> rebalance(List<Integer> current) {
        if (current.isEmpty()
                || current.size() >= candidateIds.size()
                || !current.stream().allMatch(this::isUp)) {
            return current;
        }
        for (Integer source :
                ImmutableList.sortedCopyOf(createPreference(current).reversed(), current)) {
            List<Integer> result = new ArrayList<>(current);
            result.remove(/* element */ source);
            Integer target = findBestCandidate(result);
            if (target == null || !isUp(target)) {
                continue;
            }
            Multiset<String> zones = countZones(result);
            if (zones.count(getZone(target)) < zones.count(getZone(source))
                    || replicaCounts.count(target) + 1 < replicaCounts.count(source)) {
                result.add(target);
                return recordChange(current, result);
            }
        }
        return current;
    }

    private @Nullable Integer findBestCandidate(List<Integer> members) {
        Set<Integer> excluded = new HashSet<>(members);
        return candidateIds.stream()
                .filter(nodeId -> !excluded.contains(nodeId))
                .min(createPreference(members))
                .orElse(null);
    }

    /** Orders nodes from the best to the worst companion of {@code members}. */
    private Comparator<Integer> createPreference(List<Integer> members) {
        Multiset<String> zones = countZones(members);
        return Comparator.<Integer>comparingInt(nodeId -> zones.count(getZone(nodeId)))
                .thenComparing(byLoad);
    }

    private Multiset<String> countZones(List<Integer> members) {
        List<String> zones = Lists.transform(members, this::getZone);
        // Views need no majority, so once they are in every zone, using every node matters more than equal zones.
        return HashMultiset.create(role == Role.VIEW ? Set.copyOf(zones) : zones);
    }

    private List<Integer> recordChange(List<Integer> before, List<Integer> after) {
        before.forEach(replicaCounts::remove);
        replicaCounts.addAll(after);
        return ImmutableList.sortedCopyOf(after);
    }

    private String getZone(int nodeId) {
        return requireNonNull(nodes.get(nodeId)).descriptor().zone();
    }

    private boolean isUp(int nodeId) {
        return mayHost(nodeId) && requireNonNull(nodes.get(nodeId)).isUp();
    }
}
