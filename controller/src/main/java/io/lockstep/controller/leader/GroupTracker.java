package io.lockstep.controller.leader;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.RebalancingGate;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.placement.ControllerPlanner;
import io.lockstep.controller.placement.GroupPlanner;
import io.lockstep.controller.placement.LinkDelays;
import io.lockstep.controller.placement.ShardLayoutPlanner;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the placement of the Raft groups current: leader hints, finished moves and new targets. */
final class GroupTracker {
    private static final Logger LOG = LoggerFactory.getLogger(GroupTracker.class);

    private final Map<Integer, Long> termsByGroupId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;
    private final UncommittedState uncommitted;
    private final RebalancingGate rebalancing;
    private final CapacityMonitor capacities;
    private final LinkDelayHistory linkDelays;
    private @Nullable PlanInputs plannedInputs;

    private record PlanInputs(
            ClusterMetadata metadata, boolean mayRebalance, LinkDelays linkDelays, boolean isLeaderImpaired) {}

    GroupTracker(
            UncommittedState uncommitted, NodeTracker nodes, RebalancingGate rebalancing, CapacityMonitor capacities) {
        this.capacities = capacities;
        this.uncommitted = uncommitted;
        this.metadata = uncommitted.metadata();
        this.rebalancing = rebalancing;
        this.nodes = nodes;
        this.linkDelays = new LinkDelayHistory(nodes);
    }

    void recordLeadership(int nodeId, FeedMessage.Leadership leadership) {
        if (!nodes.isLive(nodeId) || leadership.term() < termsByGroupId.getOrDefault(leadership.groupId(), 0L)) {
            return;
        }
        termsByGroupId.put(leadership.groupId(), leadership.term());
        GroupPlacement group = metadata.getGroup(leadership.groupId());
        if (group.groupId() != GroupPlacement.CONTROLLER_GROUP_ID) {
            group = group.withLeader(nodeId);
        }
        metadata.putGroup(
                leadership.reachedTargetVersion() == group.targetVersion() ? group.withMoveCompleted() : group);
    }

    void sampleLinkDelays(long elapsedNanos) {
        linkDelays.addSamples(metadata.current(), elapsedNanos);
    }

    void updatePlacement() {
        ClusterMetadata current = metadata.current();
        PlanInputs inputs =
                new PlanInputs(current, rebalancing.isOpen(), linkDelays.getDelays(), capacities.isLeaderImpaired());
        if (inputs.equals(plannedInputs)) {
            return;
        }
        plannedInputs = inputs;
        GroupPlacement controller =
                ControllerPlanner.planGroup(current, inputs.linkDelays(), inputs.isLeaderImpaired());
        if (!controller.targetVoters().equals(current.controller().targetVoters())) {
            LOG.info("Moving the controller to the nodes {}", controller.targetVoters());
        }
        if (controller.preferredLeaderId() != current.controller().preferredLeaderId()
                && controller.preferredLeaderId() != GroupPlacement.NO_LEADER) {
            LOG.info("Handing the controller over to node {}", controller.preferredLeaderId());
        }
        metadata.putGroup(controller);
        for (GroupPlacement shard :
                GroupPlanner.planShards(current, updateShardLayout(current), inputs.mayRebalance())) {
            metadata.putGroup(nodes.isLive(shard.leaderId()) ? shard : shard.withLeader(GroupPlacement.NO_LEADER));
        }
    }

    private List<List<Integer>> updateShardLayout(ClusterMetadata current) {
        List<ClusterNode> hosts = ShardLayoutPlanner.listHosts(current.nodes().values());
        Map<Integer, String> zones = new TreeMap<>();
        hosts.forEach(host -> zones.put(host.nodeId(), host.descriptor().zone()));
        int replicationFactor = current.settings().replicationFactor();
        ControllerRecord.ShardLayout stored =
                uncommitted.recordStore().find(ControllerRecord.ShardLayout.class, Role.SHARD);
        if (stored != null && stored.hosts().equals(zones) && stored.replicationFactor() == replicationFactor) {
            return stored.nodeIds();
        }
        List<List<Integer>> voters =
                current.shards().stream().map(GroupPlacement::targetVoters).toList();
        // The placement of a new cluster, or of one that an earlier release has balanced, needs no move.
        boolean keepsVoters =
                hosts.isEmpty() || (stored == null && ShardLayoutPlanner.isComplete(hosts, current.settings(), voters));
        List<List<Integer>> layout =
                keepsVoters ? voters : ShardLayoutPlanner.planLayout(hosts, current.settings(), voters);
        if (!layout.equals(voters)) {
            LOG.info("Moving shards to {} replicas each on the nodes {}", replicationFactor, zones.keySet());
        }
        uncommitted.put(new ControllerRecord.ShardLayout(zones, replicationFactor, layout));
        return layout;
    }
}
