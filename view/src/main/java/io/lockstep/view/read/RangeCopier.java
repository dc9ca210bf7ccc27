package io.lockstep.view.read;

import com.google.common.primitives.Ints;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.RowCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies ranges of a spine to the heap for one page, within the memory limit of the read. Its runs share one cursor. */
final class RangeCopier {
    private final BlockAccess access;
    private final RowCursor cursor;
    private final IndexTables tables;
    private final boolean isReverse;
    private final long cut;
    private long heldBytes;

    RangeCopier(BlockAccess access, RowCursor cursor, IndexTables tables, boolean isReverse, long cut) {
        this.access = access;
        this.cursor = cursor;
        this.tables = tables;
        this.isReverse = isReverse;
        this.cut = cut;
    }

    /** Returns the stored keys in {@code [from, to)}, with their first {@code storedPrefixLength} bytes replaced by {@code keyPrefix}. */
    EntryRun openRun(byte[] from, byte @Nullable [] to, int storedPrefixLength, byte[] keyPrefix, int firstCopyCount) {
        return new StoredRun(from, to, storedPrefixLength, keyPrefix, firstCopyCount);
    }

    boolean hasMissed() {
        return access.hasMissed();
    }

    long getWorkBytes() {
        return access.getWorkBytes();
    }

    /** Makes the read miss if it then holds more than its limit. */
    void addHeldBytes(long byteCount) {
        heldBytes += byteCount;
        if (byteCount > 0 && !access.fitsMemoryLimit(Ints.saturatedCast(heldBytes))) {
            // The repeated read asks for twice as much, so that it is repeated only a few times.
            access.fitsMemoryLimit(Ints.saturatedCast(2 * heldBytes));
            access.markMissed();
        }
    }

    private final class StoredRun extends EntryRun {
        private final int storedPrefixLength;
        private final byte[] keyPrefix;
        private byte[] from;
        private byte @Nullable [] to;
        private int copyCount;
        private boolean isExhausted;

        StoredRun(byte[] from, byte @Nullable [] to, int storedPrefixLength, byte[] keyPrefix, int firstCopyCount) {
            super(RangeCopier.this);
            this.from = from;
            this.to = to;
            this.storedPrefixLength = storedPrefixLength;
            this.keyPrefix = keyPrefix;
            copyCount = firstCopyCount;
            isExhausted = to != null && Arrays.compareUnsigned(from, to) >= 0;
        }

        @Override
        void fetchEntries() {
            if (isExhausted) {
                return;
            }
            cursor.open(tables.getSpine(), from, to, isReverse, cut);
            while (entries.size() < copyCount && (entries.isEmpty() || access.getSize() <= RowBatch.MAX_SPINE_BYTES)) {
                isExhausted = !cursor.next();
                if (isExhausted) {
                    return;
                }
                if (cursor.getWeight() > 0) {
                    copyEntry();
                }
            }
            byte[] lastKey = Arrays.copyOfRange(access.getBytes(), cursor.getKeyStart(), cursor.getRowEnd());
            if (isReverse) {
                to = lastKey;
            } else {
                from = KeyCodec.getSuccessor(lastKey);
            }
            copyCount = Math.max(copyCount, RowBatch.CAPACITY);
        }

        private void copyEntry() {
            int start = cursor.getKeyStart() + storedPrefixLength;
            byte[] bytes = Arrays.copyOf(keyPrefix, keyPrefix.length + cursor.getRowEnd() - start);
            System.arraycopy(access.getBytes(), start, bytes, keyPrefix.length, cursor.getRowEnd() - start);
            addEntry(new IndexEntry(bytes, keyPrefix.length + cursor.getRowStart() - start, cursor.getWeight()));
        }
    }
}
