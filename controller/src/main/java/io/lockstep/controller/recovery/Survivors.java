package io.lockstep.controller.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.StoredLog;
import io.lockstep.sql.catalog.Catalog;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The nodes that take part in a forced recovery, and the logs and schemas that they store. */
public final class Survivors {
    private final Map<Integer, NodeDescriptor> nodes = new TreeMap<>();
    private final Map<Integer, StoredLog> bestLogsByGroupId = new TreeMap<>();
    private final SetMultimap<Integer, Integer> holderIdsByGroupId = LinkedHashMultimap.create();
    private final TreeMap<Long, Catalog> catalogsByVersion = new TreeMap<>();
    private final Map<Integer, StoredSchema> schemasByNodeId = new TreeMap<>();
    private final Table<Integer, Integer, LogPosition> positionsByGroupAndNodeId = TreeBasedTable.create();

    public void add(NodeDescriptor node, List<StoredLog> logs, @Nullable StoredSchema schema) {
        if (schema != null) {
            // Most survivors have the same catalog, which may be large.
            Catalog catalog = catalogsByVersion.computeIfAbsent(schema.catalog().version(), _ -> schema.catalog());
            schemasByNodeId.put(
                    node.nodeId(),
                    new StoredSchema(catalog, schema.checkedTablesById(), schema.callCountsBySequenceId()));
        }
        nodes.put(node.nodeId(), node);
        for (StoredLog log : logs) {
            bestLogsByGroupId.merge(
                    log.groupId(), log, BinaryOperator.maxBy(Comparator.comparing(StoredLog::lastPosition)));
            // Without the role, a node never runs the shard replicas that it has left over.
            if (log.groupId() == GroupPlacement.CONTROLLER_GROUP_ID
                    || node.roles().contains(Role.SHARD)) {
                holderIdsByGroupId.put(log.groupId(), node.nodeId());
                positionsByGroupAndNodeId.put(log.groupId(), node.nodeId(), log.lastPosition());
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

    @Nullable
    Catalog findNewestCatalog() {
        return catalogsByVersion.isEmpty()
                ? null
                : catalogsByVersion.lastEntry().getValue();
    }

    /** Returns the newest schema among the nodes with the best log of {@code shardId}. */
    Optional<StoredSchema> findSchemaOfBestLog(int shardId) {
        return Maps.filterValues(positionsByGroupAndNodeId.row(shardId), getBestPosition(shardId)::equals)
                .keySet()
                .stream()
                .map(schemasByNodeId::get)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(schema -> schema.catalog().version()));
    }

    /** Returns the highest of {@code loggedCount} and the stored call counts of {@code sequenceId}. */
    long getMaxCallCount(int sequenceId, long loggedCount) {
        return schemasByNodeId.values().stream()
                .mapToLong(schema -> schema.callCountsBySequenceId().getOrDefault(sequenceId, loggedCount))
                .reduce(loggedCount, Math::max);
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
