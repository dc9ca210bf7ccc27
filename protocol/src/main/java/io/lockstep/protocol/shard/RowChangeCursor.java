package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the changes of one log entry without allocating. Offsets refer to {@link #bytes}. An insertion has no
 * before image and a deletion no after image; a change of the primary key is one of each.
 */
public final class RowChangeCursor {
    private final ByteReader input;
    private int changeOffset;
    private int flags;
    private long storageId;
    private int keyOffset;
    private int keyLength;
    private int beforeOffset;
    private int beforeLength;
    private int afterOffset;
    private int afterLength;

    /** Starts before the first change of {@code payload}, which may be of any {@link EntryFormat} kind or empty. */
    public RowChangeCursor(byte[] payload) {
        input = new ByteReader(payload);
        if (EntryFormat.isTransaction(payload)) {
            input.skip(1);
            input.skip(input.readVarInt());
        } else {
            input.skip(payload.length);
        }
    }

    private RowChangeCursor(ByteReader changes) {
        input = changes;
    }

    /** Starts before the first of {@code changes}, which lack the header of an entry. */
    public static RowChangeCursor ofChanges(byte[] changes) {
        return new RowChangeCursor(new ByteReader(changes));
    }

    /** Starts on the change of {@code payload} that has {@code changeOffset}. */
    public static RowChangeCursor atChange(byte[] payload, int changeOffset) {
        RowChangeCursor cursor = ofChanges(payload);
        cursor.input.skip(changeOffset);
        cursor.nextIncludingIndexEntries();
        return cursor;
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
        if (!input.hasRemaining()) {
            return false;
        }
        changeOffset = input.position();
        flags = input.readByte();
        storageId = input.readVarLong();
        keyLength = input.readVarInt();
        keyOffset = input.skip(keyLength);
        beforeLength = hasBefore() ? input.readVarInt() : 0;
        beforeOffset = input.skip(beforeLength);
        afterLength = hasAfter() ? input.readVarInt() : 0;
        afterOffset = input.skip(afterLength);
        return true;
    }

    public byte[] bytes() {
        return input.array();
    }

    public int changeOffset() {
        return changeOffset;
    }

    public int changeLength() {
        return input.position() - changeOffset;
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

    public byte @Nullable [] copyBefore() {
        return hasBefore() ? Arrays.copyOfRange(bytes(), beforeOffset, beforeOffset + beforeLength) : null;
    }

    public byte @Nullable [] copyAfter() {
        return hasAfter() ? Arrays.copyOfRange(bytes(), afterOffset, afterOffset + afterLength) : null;
    }
}
