package io.lockstep.projector.input;

import java.util.stream.IntStream;

/** The shards that feed one projector partition. */
public record ShardSet(int partition, int partitionCount, int shardCount) {
    int[] listShardIds() {
        return IntStream.iterate(partition, shardId -> shardId < shardCount, shardId -> shardId + partitionCount)
                .toArray();
    }
}
