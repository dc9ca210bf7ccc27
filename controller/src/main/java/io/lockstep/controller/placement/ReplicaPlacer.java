package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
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
import java.util.function.Predicate;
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
        this(nodes, role, replicaSets, otherLoad, ClusterNode::isLive);
    }

    private ReplicaPlacer(
            Collection<ClusterNode> nodes,
            Role role,
            List<List<Integer>> replicaSets,
            ToIntFunction<Integer> otherLoad,
            Predicate<ClusterNode> isCandidate) {
        this.nodes = Maps.uniqueIndex(nodes, ClusterNode::nodeId);
        this.role = role;
        this.candidateIds = nodes.stream()
                .filter(isCandidate)
                .map(ClusterNode::nodeId)
                .filter(this::mayHost)
                .toList();
        this.byLoad = Comparator.<Integer>comparingInt(replicaCounts::count).thenComparingInt(otherLoad);
        replicaSets.forEach(replicaCounts::addAll);
    }

    /** Returns a placer without replica sets that uses all of {@code hosts}, including those that are down. */
    static ReplicaPlacer forHosts(Collection<ClusterNode> hosts, Role role, ToIntFunction<Integer> otherLoad) {
        return new ReplicaPlacer(hosts, role, List.of(), otherLoad, _ -> true);
    }

    /** See {@link ClusterNode#mayHost}. */
    boolean mayHost(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.mayHost(role);
    }

    /** Returns {@code current} resized to {@code count}. A node that must leave stays until it has a replacement. */
    List<Integer> repair(List<Integer> current, int count) {
        return repair(current, count, List.of());
    }

    /** Like {@link #repair(List, int)}, and prefers the nodes of {@code goal} as far as the zone spread allows. */
    List<Integer> repair(List<Integer> current, int count, List<Integer> goal) {

        List<Integer> result =
                new ArrayList<>(current.stream().filter(this::mayHost).toList());
        while (result.size() > count) {
            result.remove(/* element */ Collections.max(result, createPreference(result, goal)));
        }
        while (result.size() < count) {
            Integer candidate = findBestCandidate(result, goal);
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
                ImmutableList.sortedCopyOf(createPreference(current, List.of()).reversed(), current)) {
            List<Integer> result = new ArrayList<>(current);
            result.remove(/* element */ source);
            Integer target = findBestCandidate(result, List.of());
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

    /** Returns the voters {@code current} with one slow node replaced, if every majority has one and the zone spread allows it. */
    List<Integer> replaceSlowMajority(List<Integer> current) {
        return replaceSlowNode(current, current.size() / 2 + 1);
    }

    /**
     * Like {@link #replaceSlowMajority}, if fewer than {@code minFastCount} nodes are not slow. The target must have fewer replicas
     * than the slow node, or it would be as slow for each of them, and need their disk.
     */
    List<Integer> replaceSlowNode(List<Integer> current, int minFastCount) {
        List<Integer> slowIds = current.stream()
                .filter(nodeId -> isUp(nodeId) && getNode(nodeId).isSlow())
                .sorted(byLoad.reversed())
                .toList();
        if (current.size() - slowIds.size() >= minFastCount) {
            return current;
        }
        List<Integer> targetIds = candidateIds.stream()
                .filter(nodeId -> getNode(nodeId).capacityPercent() == 100)
                .sorted(byLoad)
                .toList();
        for (int source : slowIds) {
            List<Integer> result = replaceNode(
                    current,
                    source,
                    targetIds.stream()
                            .filter(target -> replicaCounts.count(target) < replicaCounts.count(source))
                            .toList());
            if (!result.equals(current)) {
                return result;
            }
        }
        return current;
    }

    /** Returns {@code current} with the first of {@code targetIds} that keeps the zone spread in place of {@code source}, if all are up. */
    List<Integer> replaceNode(List<Integer> current, Integer source, List<Integer> targetIds) {
        if (!current.stream().allMatch(this::isUp)) {
            return current;
        }
        List<Integer> result = new ArrayList<>(current);
        result.remove(/* element */ source);
        Multiset<String> zones = countZones(result);
        for (int target : targetIds) {
            if (!current.contains(target)
                    && isUp(target)
                    && zones.count(getZone(target)) <= zones.count(getZone(source))) {
                result.add(target);
                return recordChange(current, result);
            }
        }
        return current;
    }

    /** Returns {@code current} with one replica moved to a node of {@code goal}, if all their nodes are up. */
    List<Integer> moveToward(List<Integer> current, List<Integer> goal) {
        if (current.size() != goal.size()
                || current.containsAll(goal)
                || !Iterables.all(Iterables.concat(current, goal), this::isUp)) {
            return current;
        }
        List<Integer> result = new ArrayList<>(current);
        result.add(Iterables.find(goal, nodeId -> !current.contains(nodeId)));
        List<Integer> leavingIds =
                current.stream().filter(nodeId -> !goal.contains(nodeId)).toList();
        result.remove(/* element */ Collections.max(leavingIds, createPreference(result, goal)));
        return recordChange(current, result);
    }

    private @Nullable Integer findBestCandidate(List<Integer> members, List<Integer> goal) {
        Set<Integer> excluded = new HashSet<>(members);
        return candidateIds.stream()
                .filter(nodeId -> !excluded.contains(nodeId))
                .min(createPreference(members, goal))
                .orElse(null);
    }

    /** Orders nodes from the best to the worst companion of {@code members}. */
    private Comparator<Integer> createPreference(List<Integer> members, List<Integer> goal) {
        Multiset<String> zones = countZones(members);
        return Comparator.<Integer>comparingInt(nodeId -> zones.count(getZone(nodeId)))
                .thenComparing(nodeId -> !goal.contains(nodeId))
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
        return getNode(nodeId).descriptor().zone();
    }

    private boolean isUp(int nodeId) {
        return mayHost(nodeId) && getNode(nodeId).isUp();
    }

    private ClusterNode getNode(int nodeId) {
        return requireNonNull(nodes.get(nodeId));
    }
}
