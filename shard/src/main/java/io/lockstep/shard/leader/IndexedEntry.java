package io.lockstep.shard.leader;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.shard.leader.RecentWrites.Version;
import io.lockstep.shard.state.OverlayScan;
import io.lockstep.shard.state.StorageKeys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that is searched in place, which is possible because its changes are in key order. It needs four bytes per
 * change, where a map needs over a hundred. Immutable.
 */
final class IndexedEntry {
    private final int shardId;
    private final long index;
    private final byte[] payload;
    private final IntArrayList changeOffsets = new IntArrayList();

    IndexedEntry(int shardId, long index, byte[] payload) {
        this.shardId = shardId;
        this.index = index;
        this.payload = payload;
        for (RowChangeCursor change = new RowChangeCursor(payload); change.nextIncludingIndexEntries(); ) {
            changeOffsets.add(change.changeOffset());
        }
    }

    long index() {
        return index;
    }

    @Nullable
    Version get(byte[] key) {
        int position = searchKey(key);
        return position < 0 ? null : Version.ofChange(index, readChange(changeOffsets.getInt(position)));
    }

    /** Returns {@code base} as modified by this entry. */
    OverlayScan.Base applyTo(OverlayScan.Base base) {
        return (from, to, reverse, visitor) -> {
            int start = findLowerBound(from);
            List<Integer> offsets = changeOffsets.subList(start, Math.max(start, findLowerBound(to)));
            OverlayScan.run(
                    base,
                    Iterators.transform((reverse ? offsets.reversed() : offsets).iterator(), this::readVersion),
                    Version::value,
                    from,
                    to,
                    reverse,
                    visitor);
        };
    }

    private int findLowerBound(byte[] key) {
        int position = searchKey(key);
        return position < 0 ? -position - 1 : position;
    }

    private int searchKey(byte[] key) {
        List<byte[]> keys =
                Lists.transform(changeOffsets, offset -> StorageKeys.forChange(shardId, readChange(offset)));
        return Collections.binarySearch(keys, key, Arrays::compareUnsigned);
    }

    private Map.Entry<byte[], Version> readVersion(int offset) {
        RowChangeCursor change = readChange(offset);
        return Map.entry(StorageKeys.forChange(shardId, change), Version.ofChange(index, change));
    }

    private RowChangeCursor readChange(int offset) {
        return RowChangeCursor.atChange(payload, offset);
    }
}
