package io.lockstep.controller.leader.state;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.PrepareStatus;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@linkplain Cut#getCommittedPrepares committed prepares} of the next cut. */
final class CommittedPrepares {
    private final LongSortedSet[] indexesByShardId;
    private int prepareCount;

    CommittedPrepares(Cut latestCut) {
        indexesByShardId = new LongSortedSet[latestCut.shardCount()];
        Arrays.setAll(indexesByShardId, shardId -> new LongAVLTreeSet(latestCut.getCommittedPrepares(shardId)));
        prepareCount =
                Arrays.stream(indexesByShardId).mapToInt(LongSortedSet::size).sum();
    }

    /** Records that the position of {@code shardId} has advanced from {@code previousIndex} to one with {@code status}. */
    void advanceShard(int shardId, long previousIndex, PrepareStatus status) {
        for (PrepareStatus.Decision decision : status.decisions()) {
            // The prepare of an earlier decision may have been resolved since.
            if (decision.commitIndex() > previousIndex
                    && indexesByShardId[decision.shardId()].add(decision.prepareIndex())) {
                prepareCount++;
            }
        }
        LongSortedSet indexes = indexesByShardId[shardId];
        if (!indexes.isEmpty()) {
            prepareCount -= indexes.size();
            indexes.removeIf((long index) -> Arrays.binarySearch(status.openIndexes(), index) < 0);
            prepareCount += indexes.size();
        }
    }

    long @Nullable [][] toArrays() {
        return prepareCount == 0
                ? null
                : Arrays.stream(indexesByShardId)
                        .map(LongSortedSet::toLongArray)
                        .toArray(long[][]::new);
    }
}
