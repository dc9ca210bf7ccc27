package io.lockstep.protocol.shard;

import io.lockstep.storage.ByteSlice;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the changes of one log entry without allocating. Offsets refer to {@link #bytes}. An insertion has no
 * before image and a deletion no after image; a change of the primary key is one of each.
 */
public final class RowChangeCursor {
    private static final byte[] NO_BYTES = {};

    private byte[] bytes = NO_BYTES;
    private int position;
    private int endOffset;
    private int changeOffset;
    private int flags;
    private long storageId;
    private int keyOffset;
    private int keyLength;
    private int beforeOffset;
    private int beforeLength;
    private int afterOffset;
    private int afterLength;

    /** Creates a cursor without changes, to be reused through {@link #wrapEntry} or {@link #wrapChanges}. */
    public RowChangeCursor() {}

    /** Starts before the first change of {@code payload}, which may be of any {@link EntryFormat} kind or empty. */
    public RowChangeCursor(byte[] payload) {
        wrapEntry(payload, 0, payload.length);
    }

    /** Starts before the first of {@code changes}, which lack the header of an entry. */
    public static RowChangeCursor ofChanges(byte[] changes) {
        RowChangeCursor cursor = new RowChangeCursor();
        cursor.wrapChanges(changes, 0, changes.length);
        return cursor;
    }

    /** Moves before the first change that a payload of any kind applies to its shard. A prepare entry applies none. */
    public void wrapEntry(byte[] array, int offset, int length) {
        if (EntryKind.fromPayload(array, offset, length).appliesChanges()) {
            skipHeader(array, offset, length);
        } else {
            wrapChanges(array, offset, 0);
        }
    }

    /** Like {@link #wrapEntry}, but includes the changes of a committed prepare entry, as from a {@link CutAssembler}. */
    public void wrapCutEntry(byte[] payload) {
        skipHeader(payload, 0, payload.length);
    }

    private void skipHeader(byte[] array, int offset, int length) {
        wrapChanges(array, offset + 1, length - 1);
        skipBytes((int) readVarLong());
    }

    /** Moves before the first of a sequence of changes without the header of an entry. */
    public void wrapChanges(byte[] array, int offset, int length) {
        bytes = array;
        position = offset;
        endOffset = offset + length;
    }

    /** Drops the reference to the bytes, which may be large. */
    public void clear() {
        wrapChanges(NO_BYTES, 0, 0);
    }

    /** Advances to the next change of a table row, and returns false at the end. */
    public boolean next() {
        while (nextIncludingIndexEntries()) {
            if (!isIndexEntry()) {
                return true;
            }
        }
        return false;
    }

    public boolean nextIncludingIndexEntries() {
        if (position >= endOffset) {
            return false;
        }
        changeOffset = position;
        flags = bytes[position++];
        storageId = readVarLong();
        keyLength = (int) readVarLong();
        keyOffset = skipBytes(keyLength);
        beforeLength = hasBefore() ? (int) readVarLong() : 0;
        beforeOffset = skipBytes(beforeLength);
        afterLength = hasAfter() ? (int) readVarLong() : 0;
        afterOffset = skipBytes(afterLength);
        return true;
    }

    private long readVarLong() {
        byte next = bytes[position++];
        long value = next & Byte.MAX_VALUE;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[position++];
            value |= (long) (next & Byte.MAX_VALUE) << shift;
        }
        return value;
    }

    private int skipBytes(int byteCount) {
        int start = Objects.checkFromIndexSize(position, byteCount, endOffset);
        position += byteCount;
        return start;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int changeOffset() {
        return changeOffset;
    }

    public int changeLength() {
        return position - changeOffset;
    }

    public long storageId() {
        return storageId;
    }

    public boolean isIndexEntry() {
        return (flags & EntryFormat.INDEX_ENTRY) != 0;
    }

    /** Returns the offset of the primary key, in {@link io.lockstep.storage.KeyCodec} form. */
    public int keyOffset() {
        return keyOffset;
    }

    public int keyLength() {
        return keyLength;
    }

    public boolean hasBefore() {
        return (flags & EntryFormat.HAS_BEFORE) != 0;
    }

    public int beforeOffset() {
        return beforeOffset;
    }

    public int beforeLength() {
        return beforeLength;
    }

    public boolean hasAfter() {
        return (flags & EntryFormat.HAS_AFTER) != 0;
    }

    public int afterOffset() {
        return afterOffset;
    }

    public int afterLength() {
        return afterLength;
    }

    /** Returns {@code target} wrapped around the before image, or null if there is none. */
    public @Nullable ByteSlice getBefore(ByteSlice target) {
        return hasBefore() ? target.wrap(bytes, beforeOffset, beforeLength) : null;
    }

    public @Nullable ByteSlice getAfter(ByteSlice target) {
        return hasAfter() ? target.wrap(bytes, afterOffset, afterLength) : null;
    }

    /** Returns the offset of the next change. */
    public int nextOffset() {
        return position;
    }

    /** Returns the offset after the last change. */
    public int endOffset() {
        return endOffset;
    }

    public byte @Nullable [] copyAfter() {
        return hasAfter() ? Arrays.copyOfRange(bytes(), afterOffset, afterOffset + afterLength) : null;
    }
}
