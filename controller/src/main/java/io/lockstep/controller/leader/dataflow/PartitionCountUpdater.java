package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.lockstep.controller.leader.state.RebalancingGate;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.placement.PartitionCounts;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link PartitionCounts} in the settings: at once without dataflows, and otherwise when the nodes have settled. */
final class PartitionCountUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionCountUpdater.class);

    /** Nodes that are added or drained one after another should cause one rebuild. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(60);

    private final UncommittedState uncommitted;
    private final RebalancingGate rebalancing;
    private List<Integer> serverIds = List.of();
    private long lastChangeNanos;

    PartitionCountUpdater(UncommittedState uncommitted, RebalancingGate rebalancing) {
        this.uncommitted = uncommitted;
        this.rebalancing = rebalancing;
    }

    void updateCounts() {
        ClusterMetadata metadata = uncommitted.metadata().current();
        List<ClusterNode> servers = PartitionCounts.listServers(metadata);
        long nowNanos = uncommitted.loop().nowNanos();
        if (!serverIds.equals(Lists.transform(servers, ClusterNode::nodeId))) {
            serverIds = servers.stream().map(ClusterNode::nodeId).toList();
            lastChangeNanos = nowNanos;
        }
        ClusterSettings next = PartitionCounts.chooseCounts(metadata);
        if (next.equals(metadata.settings()) || !PartitionLimits.areSettingsAllowed(metadata, next)) {
            return;
        }
        if (metadata.dataflows().isEmpty()
                || (nowNanos - lastChangeNanos >= SETTLE_NANOS
                        && rebalancing.isOpen()
                        && servers.stream().allMatch(ClusterNode::isUp))) {
            LOG.info(
                    "Using {} view and {} projector partitions on {} nodes",
                    next.chosenViewPartitions(),
                    next.chosenProjectorPartitions(),
                    servers.size());
            uncommitted.metadata().setSettings(next);
        }
    }
}
