package io.lockstep.protocol.shard;

import io.lockstep.protocol.cluster.ClusterView;
import java.util.List;

/** Chooses among the nodes that host a shard. */
final class ReplicaLocator {
    private ReplicaLocator() {}

    static List<Integer> listReplicas(ClusterView cluster, int shardId) {
        return cluster.metadata().shards().get(shardId).hostNodeIds();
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
