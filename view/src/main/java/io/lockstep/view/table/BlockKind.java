package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;

/**
 * What the blocks of a table hold.
 *
 * @param entryCount how many entries of average size make a chunk split; 0 for other blocks
 * @param minSplitBytes bounds the memory that the metadata of chunks with narrow rows take
 * @param memberCount the number of lookups in a bucket; 0 for other blocks
 */
record BlockKind(Arena.Pool pool, int entryCount, int minSplitBytes, int memberCount) {

    private static final int MAX_SPLIT_BYTES = 8 << 10;

    /** For an index on one column, whose reads and writes search a chunk for one row. */
    static final BlockKind ROW_CHUNKS = new BlockKind(Arena.Pool.COMPACT, 10, 512, 0);

    /** Half of such a chunk holds a page of some 20 rows. */
    static final BlockKind PAGE_CHUNKS = new BlockKind(Arena.Pool.BULK, 46, 2048, 0);

    /** Immutable parts of wide rows. All other kinds have the {@link BlockFormat}. */
    static final BlockKind OVERFLOW = new BlockKind(Arena.Pool.BULK, 0, 0, 0);

    static BlockKind ofBuckets(int memberCount) {
        return new BlockKind(Arena.Pool.COMPACT, 0, 0, memberCount);
    }

    /** Returns the size of the current entries at which a chunk splits. */
    int getSplitBytes(int averageEntryBytes) {
        return Math.clamp((long) averageEntryBytes * entryCount, minSplitBytes, MAX_SPLIT_BYTES);
    }

    /** Appends a block, which no thread is editing, in its form on disk. */
    void writeStoredBlock(long handle, ByteWriter output) {
        if (equals(OVERFLOW)) {
            Arena.copyRange(handle, 0, Arena.getLength(handle), output);
        } else {
            BlockFormat.copyWithoutGap(handle, output);
        }
    }

    boolean needsUpgrade(byte[] storedBlock) {
        return !equals(OVERFLOW) && !BlockFormat.hasCurrentVersion(storedBlock);
    }

    byte[] upgradeBlock(byte[] storedBlock) {
        return needsUpgrade(storedBlock) ? LegacyBlockConverter.convertBlock(storedBlock, memberCount) : storedBlock;
    }
}
