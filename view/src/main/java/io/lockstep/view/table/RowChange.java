package io.lockstep.view.table;

/**
 * Adds {@code weight} to a row of a {@link SortedTable}.
 *
 * @param key the index key, of {@code indexKeyLength} bytes, followed by the row
 */
record RowChange(long cut, SearchKey key, int indexKeyLength, long weight) {
    TableManifest.PendingChange toPendingChange() {
        return new TableManifest.PendingChange(cut, 0, key.bytes(), indexKeyLength, weight);
    }
}
