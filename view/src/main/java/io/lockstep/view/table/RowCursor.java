package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Iterates over a key range of a {@link SortedTable} in either direction. Reusable, and used by one reader. */
public final class RowCursor {
    private static final int MAX_DEPTH = 12;
    private static final int NO_CHUNK = -1;

    private final BlockAccess access;
    private final EntryCursor entry = new EntryCursor();
    private final Directory[] pathNodes = new Directory[MAX_DEPTH];
    private final int[] pathIndexes = new int[MAX_DEPTH];
    /** The entries of the current chunk that a reverse scan has yet to visit. */
    private final IntArrayList remainingOffsets = new IntArrayList();

    private @Nullable SortedTable table;
    /** Only a scan that has met a deleted row pays for consulting {@link EmptyChunks}. */
    private long skippedRowCut;

    private byte[] from = {};
    private byte @Nullable [] to;
    private boolean isReverse;
    private int leafDepth;
    private int rowStart;
    private long arrayAddress;

    public RowCursor(BlockAccess access) {
        this.access = access;
    }

    /** Positions the cursor before the first entry of {@code [lowerBound, upperBound)} in the given direction. */
    public void open(SortedTable source, byte[] lowerBound, byte @Nullable [] upperBound, boolean reverse) {
        table = source;
        skippedRowCut = 0;
        from = lowerBound;
        to = upperBound;
        isReverse = reverse;
        openChunk(descend(source.getDirectory(), 0, reverse ? upperBound : lowerBound));
        if (!reverse) {
            entry.seek(lowerBound, 0, lowerBound.length);
            entry.moveBefore(entry.entryStart);
        }
    }

    /** Moves to the next entry in the range, which may be invisible at the reader's cut. */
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

    /** Returns the multiplicity of the current row at {@code cut}. If it is positive, {@link #getRowStart} is valid. */
    public long readWeight(long cut) {
        if (!entry.seekVersion(cut)) {
            skippedRowCut = cut;
            return 0;
        }
        entry.position = entry.valueStart;
        long weight = entry.readVarLong();
        rowStart = entry.keyStart + (int) entry.readVarLong();
        return weight;
    }

    public byte[] getBytes() {
        return entry.bytes;
    }

    /** Converts an offset in {@link #getBytes} to an address of the {@link BlockAccess}. */
    public long toAddress(int offset) {
        return arrayAddress + offset;
    }

    public int getKeyStart() {
        return entry.keyStart;
    }

    /** Returns the end of the index key, which is the start of the row. */
    public int getRowStart() {
        return rowStart;
    }

    public int getRowEnd() {
        return entry.keyEnd;
    }

    private boolean isBelowUpperBound() {
        return to == null || entry.compareKey(to, 0, to.length) < 0;
    }

    private boolean moveBackward() {
        while (remainingOffsets.isEmpty()) {
            if (!openAdjacentChunk()) {
                return false;
            }
        }
        entry.moveBefore(remainingOffsets.popInt());
        entry.nextEntry();
        return entry.compareKey(from, 0, from.length) >= 0;
    }

    private boolean openAdjacentChunk() {
        for (int id = moveToAdjacentChunk(); id != NO_CHUNK && !access.hasMissed(); id = moveToAdjacentChunk()) {
            if (skippedRowCut == 0 || !requireNonNull(table).emptyChunks.isEmptyAt(id, skippedRowCut)) {
                openChunk(id);
                return true;
            }
        }
        return false;
    }

    private int moveToAdjacentChunk() {
        for (int depth = leafDepth; depth >= 0; depth--) {
            int index = pathIndexes[depth] + (isReverse ? -1 : 1);
            Directory node = pathNodes[depth];
            if (index >= 0 && index < node.size()) {
                pathIndexes[depth] = index;
                return node.isLeaf() ? node.getBlockId(index) : descend(node.getChild(index), depth + 1, null);
            }
        }
        return NO_CHUNK;
    }

    /** Moves to the chunk of {@code key} under {@code root}, or without a key to the first one in scan direction. */
    private int descend(Directory root, int rootDepth, byte @Nullable [] key) {
        Directory node = root;
        for (leafDepth = rootDepth; ; leafDepth++) {
            int index = key != null ? node.findFloor(key) : isReverse ? node.size() - 1 : 0;
            pathNodes[leafDepth] = node;
            pathIndexes[leafDepth] = index;
            if (node.isLeaf()) {
                return node.getBlockId(index);
            }
            node = node.getChild(index);
        }
    }

    private void openChunk(int id) {
        BlockTable blocks = requireNonNull(table).blocks;
        access.prefetch(blocks.getSlot(id), SortedTable.TYPICAL_CHUNK_BYTES);
        arrayAddress = access.open(blocks, id, entry) - entry.blockStart;
        if (isReverse) {
            remainingOffsets.clear();
            while (entry.nextEntry() && isBelowUpperBound()) {
                remainingOffsets.push(entry.entryStart);
            }
        }
    }
}
