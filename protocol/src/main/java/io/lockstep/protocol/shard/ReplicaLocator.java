package io.lockstep.protocol.shard;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Address;
import java.util.List;

/** Chooses among the nodes that host a shard. */
final class ReplicaLocator {
    private ReplicaLocator() {}

    static List<Integer> listReplicas(ClusterView cluster, int shardId) {
        return cluster.metadata().shards().get(shardId).hostNodeIds();
    }

    static Address getAddress(ClusterView cluster, int shardId, int nodeId) {
        return Service.SHARD.addressOn(nodeId, cluster.metadata().getShardLane(nodeId, shardId));
    }

    static List<Address> listAddresses(ClusterView cluster, int shardId) {
        return listReplicas(cluster, shardId).stream()
                .map(nodeId -> getAddress(cluster, shardId, nodeId))
                .toList();
    }

    /** Returns {@code preferredNodeId} if it hosts the shard, and otherwise a node that does. */
    static int chooseReplica(ClusterView cluster, int shardId, int preferredNodeId) {
        List<Integer> replicas = listReplicas(cluster, shardId);
        return replicas.contains(preferredNodeId) ? preferredNodeId : replicas.get(shardId % replicas.size());
    }

    static int chooseNextReplica(ClusterView cluster, int shardId, int failedNodeId) {
        List<Integer> replicas = listReplicas(cluster, shardId);
        return replicas.get((replicas.indexOf(failedNodeId) + 1) % replicas.size());
    }
}
