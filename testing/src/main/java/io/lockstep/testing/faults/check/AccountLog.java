package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The committed writes of one account, by version, with bounds on the log index of each. An acknowledgement gives the
 * exact index. For any other write the bounds follow from its neighbours and from the reads that did or did not see it.
 */
final class AccountLog {
    /** A row of the final state. {@code writeIdSum} includes all earlier versions. */
    record Entry(long version, long writeId, long targetId, long writeIdSum) {}

    private final int shardId;
    private final List<Entry> entries = new ArrayList<>();
    private final long[] minIndexes;
    private final long[] maxIndexes;
    private final BitSet exactVersions = new BitSet();

    /** {@code rows} have the shape {@code ENTRIES} and are sorted by version. */
    AccountLog(List<List<Long>> rows, Map<Long, Write> writesById) {
        shardId = rows.isEmpty() ? 0 : rows.getFirst().get(4).intValue();
        minIndexes = new long[rows.size() + 1];
        maxIndexes = new long[rows.size() + 1];
        long writeIdSum = 0;
        for (List<Long> row : rows) {
            writeIdSum += row.get(2);
            entries.add(new Entry(row.get(1), row.get(2), row.get(3), writeIdSum));
            Write write = writesById.get(row.get(2));
            int version = entries.size();
            maxIndexes[version] = Long.MAX_VALUE;
            if (write != null && write.logIndex() != Write.UNKNOWN) {
                exactVersions.set(version);
                minIndexes[version] = write.logIndex();
                maxIndexes[version] = write.logIndex();
            }
        }
    }

    int shardId() {
        return shardId;
    }

    List<Entry> entries() {
        return entries;
    }

    boolean hasVersion(long version) {
        return version >= 1 && version <= entries.size();
    }

    Entry getEntry(long version) {
        return entries.get((int) version - 1);
    }

    long getMinIndex(long version) {
        return minIndexes[(int) version];
    }

    long getMaxIndex(long version) {
        return maxIndexes[(int) version];
    }

    /** Notes that a read at {@code positions} saw {@code version}, and therefore not its successor. */
    void narrowBounds(long version, List<Long> positions) {
        int seen = (int) version;
        long position = positions.get(shardId);
        if (hasVersion(version) && !exactVersions.get(seen)) {
            maxIndexes[seen] = Math.min(maxIndexes[seen], position);
        }
        if (hasVersion(version + 1) && !exactVersions.get(seen + 1)) {
            minIndexes[seen + 1] = Math.max(minIndexes[seen + 1], position + 1);
        }
    }

    /** Applies the order of versions to the bounds, after the last {@link #narrowBounds}. */
    void propagateBounds() {
        for (int version = 1; version <= entries.size(); version++) {
            if (!exactVersions.get(version)) {
                minIndexes[version] = Math.max(minIndexes[version], minIndexes[version - 1]);
            }
        }
        for (int version = entries.size() - 1; version >= 1; version--) {
            if (!exactVersions.get(version)) {
                maxIndexes[version] = Math.min(maxIndexes[version], maxIndexes[version + 1]);
            }
        }
    }

    /** Returns the latest version that a cut at {@code positions} certainly includes. */
    int getMinVersion(List<Long> positions) {
        return SortedArrays.countAtMost(maxIndexes, positions.get(shardId)) - 1;
    }

    /** Returns the latest version that a cut at {@code positions} may include. */
    int getMaxVersion(List<Long> positions) {
        return SortedArrays.countAtMost(minIndexes, positions.get(shardId)) - 1;
    }
}
