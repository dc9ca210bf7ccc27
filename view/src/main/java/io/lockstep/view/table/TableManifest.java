package io.lockstep.view.table;

/**
 * The stored structure of a table.
 *
 * @param diskIds the blocks in key, bucket or row order
 * @param separators the length-prefixed lower bound of each block of a sorted table, or the rows of an {@link OverflowTable}
 * @param vacuumBits a {@link java.util.BitSet} of the indexes in {@code diskIds} whose blocks await a vacuum
 * @param pendingChanges the content of the table's {@link ChangeQueue}
 */
public record TableManifest(
        long entryCount, long[] diskIds, byte[] separators, long[] vacuumBits, byte[] pendingChanges) {

    public TableManifest(long entryCount, long[] diskIds, byte[] separators) {
        this(entryCount, diskIds, separators, new long[0], new byte[0]);
    }

    public static TableManifest createEmpty() {
        return new TableManifest(0, new long[0], new byte[0]);
    }
}
