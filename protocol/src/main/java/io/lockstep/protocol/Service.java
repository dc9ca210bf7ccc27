package io.lockstep.protocol;

import io.lockstep.runtime.Address;

/**
 * The well-known endpoints of a node. Services that share the first write-ahead log share lane 0, and each further
 * {@link io.lockstep.protocol.cluster.ShardLane} has its own {@link #REPLICATION} and {@link #SHARD}.
 */
public enum Service {
    REPLICATION(0, 1),
    CONTROLLER(0, 2),
    CLUSTER_FEED(0, 3),
    SHARD(0, 4),
    PROJECTOR(2, 5),
    /** Lane 1, so that with two loops the two heaviest services, this one and the shards, get one each. */
    VIEW(1, 6),
    /** Bound on every lane, so that forwarded reads use every event loop. */
    VIEW_READ(2, 7),
    GATEWAY(2, 8),
    AUDIT(3, 9),
    /** Bound on one lane of every event loop, because any other loop may be blocked. */
    WATCHDOG(0, 10);

    private final int lane;
    private final int endpointId;

    Service(int lane, int endpointId) {
        this.lane = lane;
        this.endpointId = endpointId;
    }

    public int lane() {
        return lane;
    }

    public Address addressOn(int nodeId) {
        return addressOn(nodeId, lane);
    }

    public Address addressOn(int nodeId, int targetLane) {
        return new Address(nodeId, targetLane, endpointId);
    }
}
