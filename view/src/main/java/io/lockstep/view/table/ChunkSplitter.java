package io.lockstep.view.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Chooses where to split a chunk. It prefers the start of a leading key value, whose rows are read together, and otherwise leaves
 * the first rows of a value about half a chunk. So a page usually reads one chunk, from its front.
 */
final class ChunkSplitter {

    /** Undo records split a chunk only at this size, because a reader of a recent cut does not fetch them. */
    static final int MAX_UNDO_BYTES = 256 << 10;

    /** A part at the start of a leading key value takes at least one in this many bytes of the whole. */
    private static final int MIN_PART_DIVISOR = 16;

    /** A part has room for the next insertions. */
    private static final int MAX_PART_COST = MAX_UNDO_BYTES * 15 / 16;

    private static final int FULL_PART_COST = MAX_UNDO_BYTES * 7 / 8;

    private static final int SHORT_SEPARATOR_BYTES = 128;
    private static final int CHUNK_BYTES_PER_SEPARATOR_BYTE = 8;
    private static final int MAX_UNSPLIT_BYTES = 512 << 10;

    /** Without this, each update of a row whose key fills a chunk would add that key to the directory. */
    private static final int MAX_UNSPLIT_VERSIONS = 3;

    private final EntrySorter sorter = new EntrySorter();
    private final HeadIndex heads;

    // Indexed by version, in key order. The sums cover the earlier versions.
    private final LongArrayList costSums = new LongArrayList();
    private final IntArrayList byteSums = new IntArrayList();
    private final IntArrayList keyStarts = new IntArrayList();

    /** How many bytes of a version's key exceed the previous key, negated within one leading value. Versions of one row have 0. */
    private final IntArrayList separatorLengths = new IntArrayList();

    private final IntArrayList partEnds = new IntArrayList();

    ChunkSplitter(HeadIndex heads) {
        this.heads = heads;
    }

    /** Sorts the versions of {@code chunk}, and returns the end index of each part. After an append, all but the last are nearly full. */
    IntArrayList splitChunk(BlockRewriter chunk, int maxEntryBytes, boolean isAppend) {
        if (chunk.getRetainedUndoBytes() > 0) {
            sorter.sortOffsets(chunk.getBytes(), chunk.versionOffsets);
        }
        measureVersions(chunk, Math.ceilDiv(MAX_UNDO_BYTES, maxEntryBytes));
        partEnds.clear();
        splitRange(0, chunk.versionOffsets.size(), isAppend);
        return partEnds;
    }

    /** Returns the offset of the lower bound of the part that starts with a version. */
    int getSeparatorStart(int index) {
        return keyStarts.getInt(index);
    }

    int getSeparatorEnd(int index) {
        return keyStarts.getInt(index) + Math.abs(separatorLengths.getInt(index));
    }

    /** Returns how many versions the last split had, and so the size of the buffers. */
    int getVersionCount() {
        return keyStarts.size();
    }

    /** A byte of a current entry costs {@code currentByteCost} bytes of undo records, so that both fill a chunk at {@link #MAX_UNDO_BYTES}. */
    private void measureVersions(BlockRewriter chunk, int currentByteCost) {
        int count = chunk.versionOffsets.size();
        costSums.size(count + 1);
        byteSums.size(count + 1);
        keyStarts.size(count);
        separatorLengths.size(count);
        for (int i = 0, previousEnd = 0; i < count; i++) {
            EntryCursor entry = chunk.selectVersion(i);
            int byteCount = entry.getEntryLength();
            long cost = chunk.isCurrent(entry.entryStart)
                    ? (long) byteCount * currentByteCost
                    : byteCount + BlockFormat.UNDO_TRAILER_BYTES;
            costSums.set(i + 1, costSums.getLong(i) + cost);
            byteSums.set(i + 1, byteSums.getInt(i) + byteCount);
            keyStarts.set(i, entry.keyStart);
            if (i > 0) {
                int length = 1
                        + Arrays.mismatch(
                                entry.bytes,
                                keyStarts.getInt(i - 1),
                                previousEnd,
                                entry.bytes,
                                entry.keyStart,
                                entry.rowEnd);
                boolean startsValue = entry.keyStart + length
                        <= heads.findLeadingValueEnd(entry.bytes, entry.keyStart, entry.rowStart);
                separatorLengths.set(i, startsValue ? length : -length);
            }
            previousEnd = entry.rowEnd;
        }
    }

    private void splitRange(int from, int to, boolean isAppend) {
        int boundary =
                costSums.getLong(to) - costSums.getLong(from) > MAX_PART_COST ? findBoundary(from, to, isAppend) : to;
        if (boundary == to) {
            partEnds.add(to);
        } else {
            splitRange(from, boundary, false);
            splitRange(boundary, to, isAppend);
        }
    }

    /** Returns {@code to} if the range cannot be split. */
    private int findBoundary(int from, int to, boolean isAppend) {
        long totalCost = costSums.getLong(to) - costSums.getLong(from);
        int boundary = to;
        long lowestPenalty = Long.MAX_VALUE;
        for (int i = from + 1; i < to; i++) {
            int length = separatorLengths.getInt(i);
            long cost = costSums.getLong(i) - costSums.getLong(from);
            long imbalance = Math.abs(cost - (isAppend ? FULL_PART_COST : totalCost / 2));
            boolean isPreferred = length > 0 && Math.min(cost, totalCost - cost) >= totalCost / MIN_PART_DIVISOR;
            long penalty = isPreferred ? imbalance : imbalance + totalCost;
            if (penalty < lowestPenalty
                    && length != 0
                    && (Math.abs(length) <= MAX_UNSPLIT_BYTES / 2 || to - from > MAX_UNSPLIT_VERSIONS)
                    && allowsSeparator(Math.abs(length), byteSums.getInt(i) - byteSums.getInt(from))) {
                lowestPenalty = penalty;
                boundary = i;
            }
        }
        return boundary;
    }

    /** The directory is never evicted, so a long separator, such as between two versions of a row, needs a large chunk. */
    private static boolean allowsSeparator(int separatorLength, int chunkBytes) {
        return separatorLength <= SHORT_SEPARATOR_BYTES
                || chunkBytes >= Math.min(MAX_UNSPLIT_BYTES, (long) separatorLength * CHUNK_BYTES_PER_SEPARATOR_BYTE);
    }
}
