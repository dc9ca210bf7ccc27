package io.lockstep.server;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.host.RaftHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.shard.ShardHost;
import io.lockstep.shard.leader.LeaderMemory;
import io.lockstep.storage.StateStoreFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logs of a node, one per {@link ShardLane}, and the shard role on each. */
final class ShardLanes {
    private final NodeRuntime runtime;
    private final int laneCount;
    private final List<ReplicationHost> replicationHosts = new ArrayList<>();

    /** Set before any shard group is added. */
    private volatile @Nullable ClusterView cluster;

    /** Replays the logs, which blocks. */
    ShardLanes(NodeRuntime runtime, int laneCount, ReplicationOptions options) {
        this.runtime = runtime;
        this.laneCount = laneCount;
        for (int index = 0; index < laneCount; index++) {
            Address address = Service.REPLICATION.addressOn(runtime.nodeId(), new ShardLane(index, laneCount).lane());
            replicationHosts.add(RaftHost.open(runtime, address, options.divideAmong(laneCount), this::getPeerLane));
        }
    }

    List<ReplicationHost> replicationHosts() {
        return List.copyOf(replicationHosts);
    }

    void startShards(
            StateStoreFactory stores, ClusterView view, StatusReporter reporter, LeaderMemory pools, long memoryBytes) {
        cluster = view;
        for (int index = 0; index < laneCount; index++) {
            ShardHost host = new ShardHost(
                    runtime,
                    new ShardLane(index, laneCount),
                    replicationHosts.get(index),
                    stores,
                    view,
                    reporter,
                    pools,
                    memoryBytes / laneCount);
            reporter.addCaughtUpCondition(host::isCaughtUp);
        }
    }

    private int getPeerLane(int nodeId, int groupId) {
        return groupId == GroupPlacement.CONTROLLER_GROUP_ID
                ? Service.CONTROLLER.lane()
                : requireNonNull(cluster).metadata().getShardLane(nodeId, groupId);
    }

    /** See {@link ReplicationHost#getVoterTerm}. Thread-safe. */
    long getVoterTerm(int shardId) {
        return replicationHosts
                .get(ShardLane.ofShard(shardId, laneCount).index())
                .getVoterTerm(shardId);
    }
}
