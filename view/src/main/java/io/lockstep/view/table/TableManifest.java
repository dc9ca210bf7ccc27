package io.lockstep.view.table;

/**
 * The stored structure of a table.
 *
 * @param diskIds the blocks in key or bucket order
 * @param separators the length-prefixed lower bound of each block of a sorted table
 */
public record TableManifest(long entryCount, long[] diskIds, byte[] separators) {
    public static TableManifest createEmpty() {
        return new TableManifest(0, new long[0], new byte[0]);
    }
}
