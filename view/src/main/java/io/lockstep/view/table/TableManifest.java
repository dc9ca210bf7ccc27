package io.lockstep.view.table;

import java.util.List;

/**
 * The stored structure of a table.
 *
 * @param diskIds the blocks in key, bucket or row order
 * @param separators the length-prefixed lower bound of each block of a sorted table, or the rows of an {@link OverflowTable}
 * @param vacuumBits a {@link BitSet} of the indexes in {@code diskIds} whose blocks await a vacuum
 * @param pendingChanges what the writer had received, but not yet applied to the blocks
 */
public record TableManifest(
        long entryCount, long[] diskIds, byte[] separators, long[] vacuumBits, List<PendingChange> pendingChanges) {
    /** A change in {@code ChangeFormat} whose row is stored inline. {@code member} is 0 except in a {@link LookupTable}. */
    public record PendingChange(long cut, int member, byte[] keyAndRow, int keyLength, long weight) {}

    public TableManifest(long entryCount, long[] diskIds, byte[] separators) {
        this(entryCount, diskIds, separators, new long[0], List.of());
    }

    public static TableManifest createEmpty() {
        return new TableManifest(0, new long[0], new byte[0]);
    }
}
