package io.lockstep.protocol.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.lockstep.runtime.PacingPolicy;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.Map;

/**
 * The part of the controller's state that every node follows. Immutable; the maps iterate in key order.
 *
 * @param version incremented by every change
 * @param shards by shard id
 * @param retainedCut the oldest cut from which a dataflow may resume; shards keep their log entries after it
 */
public record ClusterMetadata(
        long clusterId,
        long version,
        ClusterSettings settings,
        Catalog catalog,
        Map<Integer, ClusterNode> nodes,
        GroupPlacement controller,
        List<GroupPlacement> shards,
        DataflowMap dataflows,
        Cut retainedCut) {
    public ClusterMetadata(
            long clusterId,
            long version,
            ClusterSettings settings,
            Catalog catalog,
            Map<Integer, ClusterNode> nodes,
            GroupPlacement controller,
            List<GroupPlacement> shards,
            Map<Long, Dataflow> dataflows,
            Cut retainedCut) {
        this(clusterId, version, settings, catalog, nodes, controller, shards, new DataflowMap(dataflows), retainedCut);
    }

    public ClusterMetadata withSchema(Catalog newCatalog, DataflowMap newDataflows) {
        return new ClusterMetadata(
                clusterId, version, settings, newCatalog, nodes, controller, shards, newDataflows, retainedCut);
    }

    public PacingPolicy getPacingPolicy() {
        PacingPolicy policy = PacingPolicy.forCluster(countServers(), settings.chosenProjectorPartitions());
        return settings.cutIntervalMillis() == ClusterSettings.AUTOMATIC
                ? policy
                : policy.withCutInterval(MILLISECONDS.toNanos(settings.cutIntervalMillis()));
    }

    /** Returns the interval between cuts under load, unless a setting overrides it. */
    public long getDefaultCutIntervalNanos() {
        return PacingPolicy.forCluster(countServers(), settings.chosenProjectorPartitions())
                .cutIntervalNanos();
    }

    /** Sidecars come and go with the application, which must not change the pacing of writes. */
    private int countServers() {
        int count = 0;
        for (ClusterNode node : nodes.values()) {
            count += node.descriptor().isSidecar() ? 0 : 1;
        }
        return count;
    }

    public List<NodeDescriptor> listControllerHosts() {
        return controller.hostNodeIds().stream()
                .map(hostId -> requireNonNull(nodes.get(hostId)).descriptor())
                .toList();
    }

    public List<Integer> listShardHostIds() {
        return shards.stream()
                .flatMap(shard -> shard.hostNodeIds().stream())
                .distinct()
                .toList();
    }

    public int shardCount() {
        return settings.shardCount();
    }

    /** Returns the lane on which {@code nodeId} runs, or would run, its replica of {@code shardId}. */
    public int getShardLane(int nodeId, int shardId) {
        ClusterNode node = nodes.get(nodeId);
        return ShardLane.ofShard(shardId, node == null ? 1 : node.descriptor().shardLaneCount())
                .lane();
    }

    public boolean isLive(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.isLive();
    }

    /** See {@link ClusterNode#isResponsive}. */
    public boolean isResponsive(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.isResponsive();
    }

    /** Returns the replicas of a projector partition, or none if the dataflow no longer exists. */
    public List<Integer> getProjectorNodeIds(long dataflowId, int partition) {
        Dataflow dataflow = dataflows.get(dataflowId);
        return dataflow == null ? List.of() : dataflow.projectorNodeIds().get(partition);
    }

    /** Returns the merged cuts of a dataflow. One that no longer exists skips every cut. */
    public MergedCuts getMergedCuts(long dataflowId) {
        Dataflow dataflow = dataflows.findInConstantTime(dataflowId);
        return dataflow == null ? MergedCuts.NONE.openAt(0) : dataflow.mergedCuts();
    }

    /** Returns the controller's group, then the shards. */
    public Iterable<GroupPlacement> listGroups() {
        return Iterables.concat(List.of(controller), shards);
    }

    /** Returns, by node id, the roles of which it hosts a replica. A drain is complete when there are none. */
    public SetMultimap<Integer, Role> listHostedRoles() {
        SetMultimap<Integer, Role> roles =
                MultimapBuilder.hashKeys().enumSetValues(Role.class).build();
        for (GroupPlacement group : listGroups()) {
            Role role = group.groupId() == GroupPlacement.CONTROLLER_GROUP_ID ? Role.CONTROLLER : Role.SHARD;
            group.hostNodeIds().forEach(nodeId -> roles.put(nodeId, role));
        }
        for (Dataflow dataflow : dataflows.values()) {
            for (Role role : List.of(Role.PROJECTOR, Role.VIEW)) {
                Iterables.concat(dataflow.getNodeIds(role)).forEach(nodeId -> roles.put(nodeId, role));
            }
        }
        return roles;
    }
}
