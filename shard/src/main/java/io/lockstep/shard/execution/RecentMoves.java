package io.lockstep.shard.execution;

import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last log index at which a row has left each shard key value of a table, because its shard key was updated. A leader adds a move
 * before it releases the value's lock. So whoever holds that lock learns of every move that a scan at an earlier index has missed.
 * It may also report a move that never happened, but only at an index that the log has reached.
 */
public final class RecentMoves {
    /** Needs about 100 KiB. */
    private static final int MAX_SOURCE_COUNT = 3072;

    /** In the order of the indexes. */
    private final Long2LongLinkedOpenHashMap indexesBySource = new Long2LongLinkedOpenHashMap(0);

    /** Rows may have left any value up to this index. */
    private long forgottenThroughIndex;

    /** {@code lastIndex} is the end of the log of the earlier leaders. */
    public RecentMoves(long lastIndex) {
        forgottenThroughIndex = lastIndex;
    }

    /** Identifies a shard key value of a table. */
    static long hashSource(int tableId, byte[] shardKey) {
        return KeyCodec.hash(shardKey) * 31L + tableId;
    }

    /** Records the moves of the entry {@code index}. {@code sources} is null if they are unknown. */
    public void addMoves(long index, long @Nullable [] sources) {
        if (sources == null || sources.length > MAX_SOURCE_COUNT) {
            forgottenThroughIndex = index;
            return;
        }
        for (long source : sources) {
            if (indexesBySource.size() == MAX_SOURCE_COUNT) {
                forgottenThroughIndex = Math.max(forgottenThroughIndex, indexesBySource.removeFirstLong());
            }
            indexesBySource.putAndMoveToLast(source, index);
        }
    }

    public boolean hasMoveAfter(long index, int tableId, List<byte[]> shardKeys) {
        return forgottenThroughIndex > index
                || (!indexesBySource.isEmpty()
                        && shardKeys.stream().anyMatch(key -> indexesBySource.get(hashSource(tableId, key)) > index));
    }
}
