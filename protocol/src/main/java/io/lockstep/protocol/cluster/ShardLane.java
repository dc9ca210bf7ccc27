package io.lockstep.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.NodeRuntime;

/**
 * One of the {@code count} parts into which a node divides its shard replicas. Each has its own event loop, log and
 * state store, so the count is fixed for a data directory. The first shares its loop and log with the controller.
 */
public record ShardLane(int index, int count) {
    /** The lanes in between run the other services. It determines file names, so it is part of the disk format. */
    public static final int LANE_STRIDE = 4;

    public ShardLane {
        checkArgument(
                index >= 0 && index < count && count <= NodeRuntime.LANE_COUNT / LANE_STRIDE,
                "invalid shard lane %s of %s",
                index,
                count);
    }

    public static ShardLane ofShard(int shardId, int count) {
        return new ShardLane(shardId % count, count);
    }

    public boolean includes(int shardId) {
        return equals(ofShard(shardId, count));
    }

    /** Returns the argument for {@link NodeRuntime#loop}. */
    public int lane() {
        return index * LANE_STRIDE;
    }
}
