package io.lockstep.projector.input;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/** One change in a shard's log entry. Its images are decoded on first use, once for all dataflows of the node. */
final class RowChange {
    private static final int ABSENT = -1;

    private final byte[] entry;
    private final int beforeOffset;
    private final int beforeLength;
    private final int afterOffset;
    private final int afterLength;
    private final boolean keepsDecodedRows;
    private Object @Nullable [] before;
    private Object @Nullable [] after;

    RowChange(RowChangeCursor cursor, boolean keepsDecodedRows) {
        entry = cursor.bytes();
        beforeOffset = cursor.hasBefore() ? cursor.beforeOffset() : ABSENT;
        beforeLength = cursor.beforeLength();
        afterOffset = cursor.hasAfter() ? cursor.afterOffset() : ABSENT;
        afterLength = cursor.afterLength();
        this.keepsDecodedRows = keepsDecodedRows;
    }

    Object @Nullable [] getBefore() {
        if (before != null || beforeOffset == ABSENT) {
            return before;
        }
        Object[] row = RowCodec.decode(entry, beforeOffset, beforeLength);
        before = keepsDecodedRows ? row : null;
        return row;
    }

    Object @Nullable [] getAfter() {
        if (after != null || afterOffset == ABSENT) {
            return after;
        }
        Object[] row = RowCodec.decode(entry, afterOffset, afterLength);
        after = keepsDecodedRows ? row : null;
        return row;
    }
}
