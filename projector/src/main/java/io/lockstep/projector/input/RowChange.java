package io.lockstep.projector.input;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One change in a shard's log entry. Its images are decoded on first use, once for all dataflows of the event loop. */
final class RowChange {
    private static final int ABSENT = -1;
    private static final int COPY_OVERHEAD_BYTES = 200;

    private final byte[] bytes;
    private final int keyOffset;
    private final int keyLength;
    private final int beforeOffset;
    private final int beforeLength;
    private final int afterOffset;
    private final int afterLength;
    private final boolean keepsDecodedRows;
    private Object @Nullable [] before;
    private Object @Nullable [] after;

    RowChange(RowChangeCursor cursor, boolean keepsDecodedRows) {
        bytes = cursor.bytes();
        keyOffset = cursor.keyOffset();
        keyLength = cursor.keyLength();
        beforeOffset = cursor.hasBefore() ? cursor.beforeOffset() : ABSENT;
        beforeLength = cursor.beforeLength();
        afterOffset = cursor.hasAfter() ? cursor.afterOffset() : ABSENT;
        afterLength = cursor.afterLength();
        this.keepsDecodedRows = keepsDecodedRows;
    }

    private RowChange(RowChange first, RowChange last) {
        keyLength = last.keyLength;
        beforeLength = first.beforeLength;
        afterLength = last.afterLength;
        ByteWriter copy = new ByteWriter(keyLength + beforeLength + afterLength);
        keyOffset = last.copyRange(last.keyOffset, keyLength, copy);
        beforeOffset = first.copyRange(first.beforeOffset, beforeLength, copy);
        afterOffset = last.copyRange(last.afterOffset, afterLength, copy);
        bytes = copy.array();
        keepsDecodedRows = false;
    }

    /** Returns the change of a row from before {@code first} to after {@code last}, which retains neither entry. */
    static RowChange combine(RowChange first, RowChange last) {
        return new RowChange(first, last);
    }

    ByteKey copyKey() {
        return new ByteKey(Arrays.copyOfRange(bytes, keyOffset, keyOffset + keyLength));
    }

    /** Returns the heap size of a result of {@link #combine} in a map. */
    long estimateCopyBytes() {
        return COPY_OVERHEAD_BYTES + 2L * keyLength + beforeLength + afterLength;
    }

    int getImageBytes() {
        return beforeLength + afterLength;
    }

    /** Returns the old row, in which only the columns that {@code isColumnUsed} marks need to be decoded. */
    Object @Nullable [] getBefore(boolean[] isColumnUsed) {
        Object[] row = before != null ? before : decodeImage(beforeOffset, beforeLength, isColumnUsed);
        before = keepsDecodedRows ? row : null;
        return row;
    }

    Object @Nullable [] getAfter(boolean[] isColumnUsed) {
        Object[] row = after != null ? after : decodeImage(afterOffset, afterLength, isColumnUsed);
        after = keepsDecodedRows ? row : null;
        return row;
    }

    private Object @Nullable [] decodeImage(int offset, int length, boolean[] isColumnUsed) {
        if (offset == ABSENT) {
            return null;
        }
        Object[] row = new Object[RowCodec.countFields(bytes, offset, length)];
        RowCodec.decodeInto(bytes, offset, length, keepsDecodedRows ? null : isColumnUsed, row);
        return row;
    }

    private int copyRange(int offset, int length, ByteWriter target) {
        if (offset == ABSENT) {
            return ABSENT;
        }
        target.writeBytes(bytes, offset, length);
        return target.size() - length;
    }
}
