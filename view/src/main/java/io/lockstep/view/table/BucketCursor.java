package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;

/**
 * Iterates over the records of a bucket. The current rows come first, so that a reader of the newest cut fetches
 * nothing else, however long the history of a hot key is.
 *
 * <pre>
 * bucket         long last cut, int offset of the undo records, current records, undo records from newest to oldest
 * record         varint key length, varint body length, join key, body
 * current body   one optional row for each member of the table
 * undo body      varint cut, varint member, the optional row before that cut
 * optional row   varint length plus 1, or 0 if absent; row
 * </pre>
 */
final class BucketCursor extends BlockCursor {
    static final int MAX_RECORD_HEADER_BYTES = 10;
    static final int ABSENT = -1;

    int recordStart;
    int keyStart;
    int keyEnd;
    int recordEnd;

    static byte[] createEmptyBucket() {
        var bucket = new ByteWriter();
        writeHeader(bucket, 0, HEADER_BYTES);
        return bucket.toByteArray();
    }

    void open(byte[] bucket, int start) {
        setBlock(bucket, start);
        recordEnd = start + HEADER_BYTES;
    }

    int getUndoStart() {
        return blockStart + getHeaderValue();
    }

    /** Moves to the body of the next record, if it starts below {@code limit}. */
    boolean nextRecord(int limit) {
        recordStart = recordEnd;
        if (recordStart >= limit) {
            return false;
        }
        position = recordStart;
        int keyLength = readVarInt();
        int bodyLength = readVarInt();
        keyStart = position;
        keyEnd = keyStart + keyLength;
        recordEnd = keyEnd + bodyLength;
        position = keyEnd;
        return true;
    }

    /** Makes the record at {@code offset} the next one. */
    void moveBefore(int offset) {
        recordEnd = offset;
    }

    boolean hasKey(byte[] key, int from, int to) {
        return Keys.areEqual(bytes, keyStart, keyEnd, key, from, to);
    }

    /** Moves past an optional row, and returns its offset or {@link #ABSENT}. */
    int skipRow() {
        int length = readVarInt() - 1;
        int rowStart = position;
        position += Math.max(length, 0);
        return length < 0 ? ABSENT : rowStart;
    }
}
