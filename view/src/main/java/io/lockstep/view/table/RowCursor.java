package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a key range of a {@link SortedTable} at one cut, in either direction. Reusable, and used by one reader.
 * Offsets refer to the buffer of the {@link BlockAccess}, where visible rows stay until {@link #releaseRows}.
 */
public final class RowCursor {
    private static final int MAX_DEPTH = 12;
    private static final int NO_CHUNK = -1;
    private static final int MAX_PREFETCHED_CHUNKS = 3;
    /** After so many empty chunks the next one is opened anyway, which gives the caller an entry at which to stop. */
    private static final int MAX_SKIPPED_CHUNKS = 1024;
    /** Skipping a chunk takes about as long as copying this much. */
    private static final int SKIP_COST_BYTES = 64;

    private static final SearchKey NO_BOUND = SearchKey.of(new byte[0]);

    private final BlockAccess access;
    private final ChunkCursor entry = new ChunkCursor();
    private final long[] pathNodes = new long[MAX_DEPTH];
    private final int[] pathIndexes = new int[MAX_DEPTH];
    private final long[] prefetchedSlots = new long[MAX_PREFETCHED_CHUNKS];

    /** The entries that a reverse scan has yet to visit, relative to the start of the current chunk. */
    private final IntArrayList remainingOffsets = new IntArrayList();

    private @Nullable SortedTable table;
    private SearchKey from = NO_BOUND;
    private @Nullable SearchKey to;
    private long cut;
    private boolean isReverse;
    private boolean hasLaterChanges;

    /** Only a scan that has met an invisible row pays for consulting {@link EmptyChunks}. */
    private boolean hasSkippedRow;

    private int leafDepth;

    /** The end of the last chunk in the buffer that has a visible row. */
    private int retainedEnd;

    public RowCursor(BlockAccess access) {
        this.access = access;
    }

    /** Positions the cursor before the first entry of {@code [lowerBound, upperBound)} in the given direction. */
    public void open(
            SortedTable source, byte[] lowerBound, byte @Nullable [] upperBound, boolean reverse, long readCut) {
        table = source;
        from = SearchKey.of(lowerBound);
        to = upperBound == null ? null : SearchKey.of(upperBound);
        cut = readCut;
        isReverse = reverse;
        hasSkippedRow = false;
        retainedEnd = 0;
        int id = descend(source.directory.getRoot(), 0, reverse ? to : from);
        prefetchChunks(source.blocks, source.maxChunkBytes);
        openChunk(id);
        if (!reverse) {
            entry.seek(from);
            entry.moveBefore(entry.entryStart);
        }
    }

    /** Moves to the next entry in the range, which may be invisible at the cut. */
    public boolean next() {
        if (isReverse) {
            return moveBackward();
        }
        while (!entry.nextEntry()) {
            if (!openAdjacentChunk()) {
                return false;
            }
        }
        return isBelowUpperBound();
    }

    /** Returns the multiplicity of the current row at the cut. */
    public long readWeight() {
        long weight = hasLaterChanges ? entry.readWeightAt(cut) : entry.weight;
        if (weight == 0) {
            hasSkippedRow = true;
        } else {
            retainedEnd = entry.blockEnd;
        }
        return weight;
    }

    /** Removes everything but the current chunk from the buffer, which invalidates all offsets. */
    public void releaseRows() {
        int start = entry.blockStart;
        int nextOffset = entry.entryEnd - start;
        int length = entry.blockEnd - start;
        if (start > 0) {
            System.arraycopy(access.getBytes(), start, access.getBytes(), 0, length);
        }
        access.truncate(length);
        entry.open(access.getBytes(), 0, length);
        entry.moveBefore(nextOffset);
        retainedEnd = 0;
    }

    public int getKeyStart() {
        return entry.keyStart;
    }

    /** Returns the end of the index key, which is the start of the row. */
    public int getRowStart() {
        return entry.rowStart;
    }

    public int getRowEnd() {
        return entry.keyEnd;
    }

    private boolean isBelowUpperBound() {
        return to == null || entry.compareKey(to) < 0;
    }

    private boolean moveBackward() {
        while (remainingOffsets.isEmpty()) {
            if (!openAdjacentChunk()) {
                return false;
            }
        }
        entry.moveBefore(entry.blockStart + remainingOffsets.popInt());
        entry.nextEntry();
        return entry.compareKey(from) >= 0;
    }

    private boolean openAdjacentChunk() {
        SortedTable source = requireNonNull(table);
        int skippedCount = 0;
        for (int id = moveToAdjacentChunk(); id != NO_CHUNK && !access.hasMissed(); id = moveToAdjacentChunk()) {
            if (!hasSkippedRow || !source.emptyChunks.isEmptyAt(id, cut) || ++skippedCount > MAX_SKIPPED_CHUNKS) {
                openChunk(id);
                return true;
            }
            access.addWork(SKIP_COST_BYTES);
        }
        return false;
    }

    private int moveToAdjacentChunk() {
        for (int depth = leafDepth; depth >= 0; depth--) {
            int index = pathIndexes[depth] + (isReverse ? -1 : 1);
            long node = pathNodes[depth];
            if (index >= 0 && index < DirectoryNode.getItemCount(node)) {
                if (isBeyondRange(node, index)) {
                    return NO_CHUNK;
                }
                pathIndexes[depth] = index;
                long value = DirectoryNode.getValue(node, index);
                return depth == leafDepth ? (int) value : descend(value, depth + 1, null);
            }
        }
        return NO_CHUNK;
    }

    private boolean isBeyondRange(long node, int index) {
        return isReverse
                ? DirectoryNode.startsAtOrBelow(node, index + 1, from)
                : to != null && DirectoryNode.startsAtOrAbove(node, index, to);
    }

    /** Moves to the chunk of {@code key} under {@code root}, or without a key to the first one in scan direction. */
    private int descend(long root, int rootDepth, @Nullable SearchKey key) {
        long node = root;
        for (int depth = rootDepth; ; depth++) {
            access.prefetch(node, DirectoryNode.SEARCHED_BYTES);
            int index = key != null
                    ? DirectoryNode.findFloor(node, key)
                    : isReverse ? DirectoryNode.getItemCount(node) - 1 : 0;
            pathNodes[depth] = node;
            pathIndexes[depth] = index;
            long value = DirectoryNode.getValue(node, index);
            if (DirectoryNode.isLeaf(node)) {
                leafDepth = depth;
                return (int) value;
            }
            node = value;
        }
    }

    /** Fetches the first chunk together with the next ones in the range, until they hold more than a full chunk. */
    private void prefetchChunks(BlockTable blocks, int maxChunkBytes) {
        long leaf = pathNodes[leafDepth];
        int index = pathIndexes[leafDepth];
        int count = 0;
        do {
            prefetchedSlots[count++] = DirectoryNode.getValue(leaf, index);
            index += isReverse ? -1 : 1;
        } while (count < MAX_PREFETCHED_CHUNKS
                && index >= 0
                && index < DirectoryNode.getItemCount(leaf)
                && !isBeyondRange(leaf, index));
        blocks.replaceIdsBySlots(prefetchedSlots, count);
        for (int i = 0, byteCount = 0; i < count && prefetchedSlots[i] > 0 && byteCount <= maxChunkBytes; i++) {
            access.prefetch(prefetchedSlots[i], maxChunkBytes);
            byteCount += Arena.getLength(prefetchedSlots[i]);
        }
    }

    private void openChunk(int id) {
        BlockTable blocks = requireNonNull(table).blocks;
        access.truncate(retainedEnd);
        access.appendBlock(blocks, id, blocks.getSlot(id), Integer.MAX_VALUE);
        entry.open(access.getBytes(), retainedEnd, access.getSize());
        hasLaterChanges = entry.getLastCut() > cut;
        if (isReverse) {
            remainingOffsets.clear();
            while (entry.nextEntry() && isBelowUpperBound()) {
                remainingOffsets.push(entry.entryStart - entry.blockStart);
            }
        }
    }
}
