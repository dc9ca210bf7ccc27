package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;

/**
 * Sets the row that a join key has in one member of a {@link LookupTable}. The key and the row are ranges of {@code payload}.
 *
 * @param rowLength {@link BucketCursor#ABSENT} for a deletion
 */
record LookupChange(long cut, int member, byte[] payload, int keyStart, int keyEnd, int rowStart, int rowLength) {
    static LookupChange fromPendingChange(TableManifest.PendingChange change) {
        int keyLength = change.keyLength();
        int rowLength = change.weight() > 0 ? change.keyAndRow().length - keyLength : BucketCursor.ABSENT;
        return new LookupChange(change.cut(), change.member(), change.keyAndRow(), 0, keyLength, keyLength, rowLength);
    }

    TableManifest.PendingChange toPendingChange() {
        ByteWriter keyAndRow = new ByteWriter();
        keyAndRow.writeBytes(payload, keyStart, keyEnd - keyStart);
        keyAndRow.writeBytes(payload, rowStart, Math.max(rowLength, 0));
        return new TableManifest.PendingChange(
                cut, member, keyAndRow.toByteArray(), keyEnd - keyStart, rowLength == BucketCursor.ABSENT ? -1 : 1);
    }

    int hashKey() {
        return Keys.hash(payload, keyStart, keyEnd);
    }
}
