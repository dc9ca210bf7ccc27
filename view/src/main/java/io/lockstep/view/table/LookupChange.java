package io.lockstep.view.table;

/**
 * Sets the row that a join key has in one member of a {@link LookupTable}. The key and the row are ranges of {@code payload}.
 *
 * @param rowLength {@link BucketCursor#ABSENT} for a deletion
 */
record LookupChange(long cut, int member, byte[] payload, int keyStart, int keyEnd, int rowStart, int rowLength) {
    int hashKey() {
        return Keys.hash(payload, keyStart, keyEnd);
    }
}
