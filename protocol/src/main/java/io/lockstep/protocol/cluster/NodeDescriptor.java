package io.lockstep.protocol.cluster;

import java.util.List;

/**
 * What a node announces about itself. Addresses are {@code host:port}.
 *
 * @param zone the failure zone; replicas of the same data are placed in different zones where possible
 * @param shardLaneCount see {@link ShardLane}; metadata of release 0.1.0 decodes as 0, which stands for 1
 */
public record NodeDescriptor(
        int nodeId,
        List<Role> roles,
        String zone,
        String peerAddress,
        String sqlAddress,
        String httpAddress,
        int shardLaneCount) {
    public NodeDescriptor {
        shardLaneCount = Math.max(1, shardLaneCount);
    }

    public NodeDescriptor(
            int nodeId, List<Role> roles, String zone, String peerAddress, String sqlAddress, String httpAddress) {
        this(nodeId, roles, zone, peerAddress, sqlAddress, httpAddress, 1);
    }

    public NodeDescriptor withShardLaneCount(int count) {
        return new NodeDescriptor(nodeId, roles, zone, peerAddress, sqlAddress, httpAddress, count);
    }
}
