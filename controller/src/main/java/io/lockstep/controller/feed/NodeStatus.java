package io.lockstep.controller.feed;

import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.replication.ReplicationHost;
import java.util.List;

/**
 * What one node tells the controller in a heartbeat.
 *
 * @param sequence orders the statuses of one incarnation
 * @param cutNumber the latest cut that the node's feed has published
 * @param isComplete whether {@code replicas} has all replicas of the node, or only those of building dataflows
 * @param isDiskImpaired see {@link ReplicationHost#isDiskImpaired}
 * @param unstoredCutCount how many cuts up to {@code cutNumber} may have a catalog that this shard node is still storing
 * @param isLeaseReleased whether the process is shutting down, and will never hold or grant a lease again
 * @param cutAgeMillis the time since the first status with this {@code cutNumber}
 */
public record NodeStatus(
        int nodeId,
        long incarnation,
        long sequence,
        boolean caughtUp,
        long cutNumber,
        boolean isComplete,
        List<ReplicaProgress> replicas,
        NodeSpeed speed,
        boolean isDiskImpaired,
        long unstoredCutCount,
        boolean isLeaseReleased,
        long cutAgeMillis) {}
