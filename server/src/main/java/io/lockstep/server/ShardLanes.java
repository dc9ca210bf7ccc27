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
    private static final long MIN_BYTES_PER_LANE = 128 << 20;
    private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 6;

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

    /**
     * Returns the count for a new data directory. Each lane repeats the messages of a round to its peers, to the projectors and to
     * the controller, which in a large cluster costs more than its entries. See journal/design/packet-budget.md.
     */
    static int chooseLaneCount(int loopCount, long memoryBytes, int initialNodeCount) {
        int loopsPerLane = ShardLane.LANE_STRIDE * (initialNodeCount > MAX_SMALL_CLUSTER_NODE_COUNT ? 2 : 1);
        return (int) Math.max(1, Math.min(loopCount / loopsPerLane, memoryBytes / MIN_BYTES_PER_LANE));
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
