package io.lockstep.protocol.cluster;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One committed log position per shard. Numbers are consecutive, cut 0 is empty, and no index ever decreases.
 *
 * @param timeMicros the controller's wall clock, for measuring lag and rates; it can go backwards
 * @param terms the term of the last included entry, by shard; must not be modified
 * @param indexes the index of the last included entry, by shard; must not be modified
 * @param committedPrepares see {@link #getCommittedPrepares}; null if no shard has any
 */
public record Cut(
        long number,
        long catalogVersion,
        long timeMicros,
        long[] terms,
        long[] indexes,
        long @Nullable [][] committedPrepares) {
    /** More than a year of cuts, and a multiple of their block size. A forced recovery starts a new history. */
    public static final long CUTS_PER_HISTORY = 1L << 36;

    private static final long[] NO_INDEXES = {};

    public Cut(long number, long catalogVersion, long timeMicros, long[] terms, long[] indexes) {
        this(number, catalogVersion, timeMicros, terms, indexes, null);
    }

    /** Returns a cut that covers no entry, with which a chain of cuts starts. */
    public static Cut createEmpty(long number, long catalogVersion, long timeMicros, int shardCount) {
        return new Cut(number, catalogVersion, timeMicros, new long[shardCount], new long[shardCount]);
    }

    public int shardCount() {
        return indexes.length;
    }

    public long term(int shardId) {
        return terms[shardId];
    }

    public long index(int shardId) {
        return indexes[shardId];
    }

    /** Returns the number of log entries that the cut covers in all shards together. */
    public long countEntries() {
        long entryCount = 0;
        for (long index : indexes) {
            entryCount += index;
        }
        return entryCount;
    }

    public boolean covers(int shardId, long index) {
        return indexes[shardId] >= index;
    }

    /**
     * Returns the ascending indexes of the shard's prepare entries whose commit entry this cut covers, but not their resolve
     * entry. The shard's rows at this cut are those at {@link #index}, with the changes of these prepares.
     */
    public long[] getCommittedPrepares(int shardId) {
        return committedPrepares == null ? NO_INDEXES : committedPrepares[shardId];
    }

    public boolean hasCommittedPrepare(int shardId, long index) {
        return Arrays.binarySearch(getCommittedPrepares(shardId), index) >= 0;
    }

    public long getHistoryNumber() {
        return number / CUTS_PER_HISTORY;
    }
}
