package io.lockstep.controller.state;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.StoredLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/** The nodes that take part in a forced recovery, and the logs that they store. */
public final class Survivors {
    private final Map<Integer, NodeDescriptor> nodes = new TreeMap<>();
    private final Map<Integer, StoredLog> bestLogsByGroupId = new TreeMap<>();
    private final SetMultimap<Integer, Integer> holderIdsByGroupId = LinkedHashMultimap.create();

    private final Map<Integer, Integer> columnCountsByTableId = new HashMap<>();

    public void add(NodeDescriptor node, List<StoredLog> logs, Map<Integer, Integer> columnCounts) {
        columnCounts.forEach((tableId, count) -> columnCountsByTableId.merge(tableId, count, Math::max));
        nodes.put(node.nodeId(), node);
        for (StoredLog log : logs) {
            bestLogsByGroupId.merge(
                    log.groupId(), log, BinaryOperator.maxBy(Comparator.comparing(StoredLog::lastPosition)));
            // Without the role, a node never runs the shard replicas that it has left over.
            if (log.groupId() == GroupPlacement.CONTROLLER_GROUP_ID
                    || node.roles().contains(Role.SHARD)) {
                holderIdsByGroupId.put(log.groupId(), node.nodeId());
            }
        }
    }

    public boolean contains(int nodeId) {
        return nodes.containsKey(nodeId);
    }

    public LogPosition getBestPosition(int groupId) {
        StoredLog best = bestLogsByGroupId.get(groupId);
        return best == null ? LogPosition.ZERO : best.lastPosition();
    }

    /** Returns the nodes that store a log of {@code groupId}. */
    public List<Integer> listHolderIds(int groupId) {
        return List.copyOf(holderIdsByGroupId.get(groupId));
    }

    /** Returns the members of all groups according to their best logs. Any of them may store a better one. */
    public List<Integer> listMemberIds() {
        return bestLogsByGroupId.values().stream()
                .flatMap(log -> log.membership().listNodeIds().stream())
                .distinct()
                .toList();
    }

    /** Returns the most columns that a survivor has seen in {@code tableId}, or 0. */
    int getColumnCount(int tableId) {
        return columnCountsByTableId.getOrDefault(tableId, 0);
    }

    Collection<NodeDescriptor> listNodes() {
        return nodes.values();
    }

    /**
     * Returns {@code stale} moving to the surviving voters of the group's best log. Every node with a log is a host, so
     * it keeps its replica until the group has a leader and a committed membership without it.
     */
    GroupPlacement reconcilePlacement(GroupPlacement stale, List<Integer> lostNodeIds) {

        StoredLog best = bestLogsByGroupId.get(stale.groupId());
        Membership membership = best != null ? best.membership() : Membership.ofVoters(stale.voters());
        List<Integer> survivingVoters = membership.voters().stream()
                .filter(nodeId -> !lostNodeIds.contains(nodeId))
                .toList();
        List<Integer> voters = survivingVoters.isEmpty() ? membership.voters() : survivingVoters;
        Set<Integer> hostIds = new TreeSet<>(stale.hostNodeIds());
        hostIds.addAll(membership.listNodeIds());
        hostIds.addAll(listHolderIds(stale.groupId()));
        lostNodeIds.forEach(hostIds::remove);
        hostIds.addAll(voters);
        return new GroupPlacement(
                stale.groupId(),
                List.copyOf(hostIds),
                voters,
                voters,
                stale.targetVersion() + 1,
                GroupPlacement.NO_LEADER,
                voters.contains(stale.preferredLeaderId()) ? stale.preferredLeaderId() : GroupPlacement.NO_LEADER);
    }
}
