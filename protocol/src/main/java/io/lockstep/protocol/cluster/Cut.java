package io.lockstep.protocol.cluster;

/**
 * One committed log position per shard. Numbers are consecutive, cut 0 is empty, and no index ever decreases.
 *
 * @param timeMicros the controller's wall clock, for reporting lag only
 * @param terms the term of the last included entry, by shard; must not be modified
 * @param indexes the index of the last included entry, by shard; must not be modified
 */
public record Cut(long number, long catalogVersion, long timeMicros, long[] terms, long[] indexes) {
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
}
