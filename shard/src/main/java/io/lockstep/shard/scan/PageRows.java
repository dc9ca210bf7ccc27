package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.executor.FragmentExecution;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Turns the stored rows that {@link PageReader}s visit into the content of one page. */
interface PageRows {
    void addRow(ScannedEntry entry);

    /** Returns whether the page must end before the next row. */
    boolean isFull();

    /** Returns false if neither {@code entry} nor the later rows of its shard can belong to the result. */
    default boolean needsRow(ScannedEntry entry) {
        return true;
    }

    ScanPage finishPage(int scannedRowCount, byte @Nullable [] nextKey);

    static PageRows createForShard(byte @Nullable [] fragment) {
        return fragment == null ? new StoredRows() : new FragmentRows(ScanFragment.decode(fragment));
    }

    /** The result may take the rows of one shard after another. */
    static PageRows createForGroup(ScanFragment fragment, boolean isBackward) {
        return fragment.reduction() instanceof ScanFragment.FirstRows first && first.rowLimit() < Long.MAX_VALUE
                ? new FirstRowsByKey(fragment, first.rowLimit(), isBackward)
                : new FragmentRows(fragment);
    }

    /** The rows as they are stored. */
    final class StoredRows implements PageRows {
        private final ByteWriter rows = new ByteWriter();
        private int rowCount;

        @Override
        public void addRow(ScannedEntry entry) {
            ByteSlice row = entry.getValue();
            rows.writeLengthPrefixed(row.array(), row.offset(), row.length());
            rowCount++;
        }

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public ScanPage finishPage(int scannedRowCount, byte @Nullable [] nextKey) {
            return new ScanPage(rows.toByteArray(), rowCount, scannedRowCount, nextKey);
        }
    }

    /** The result of a fragment. */
    class FragmentRows implements PageRows {
        final FragmentExecution execution;

        FragmentRows(ScanFragment fragment) {
            execution = new FragmentExecution(fragment);
        }

        @Override
        public void addRow(ScannedEntry entry) {
            ByteSlice row = entry.getValue();
            execution.addRow(row.array(), row.offset(), row.length());
        }

        @Override
        public boolean isFull() {
            return execution.isFull();
        }

        @Override
        public ScanPage finishPage(int scannedRowCount, byte @Nullable [] nextKey) {
            return new ScanPage(execution.finishPage(), execution.getOutputRowCount(), scannedRowCount, nextKey);
        }
    }

    /** The first matching rows of several shards in primary key order. The last of them bounds the scan of each further shard. */
    final class FirstRowsByKey extends FragmentRows {
        private static final int MAX_HELD_BYTES = 256 << 10;

        private record KeyedRow(byte[] primaryKey, byte[] row) {}

        private final long rowLimit;
        private final int direction;
        private final PriorityQueue<KeyedRow> lastFirst;
        private long heldBytes;

        FirstRowsByKey(ScanFragment fragment, long rowLimit, boolean isBackward) {
            super(fragment);
            this.rowLimit = rowLimit;
            direction = isBackward ? -1 : 1;
            Comparator<KeyedRow> keyOrder = Comparator.comparing(KeyedRow::primaryKey, Arrays::compareUnsigned);
            lastFirst = new PriorityQueue<>(isBackward ? keyOrder : keyOrder.reversed());
        }

        @Override
        public boolean needsRow(ScannedEntry entry) {
            if (lastFirst.size() < rowLimit || lastFirst.isEmpty()) {
                return rowLimit > 0;
            }
            ByteSlice key = entry.getKey();
            byte[] lastKey = lastFirst.element().primaryKey;
            int order = Arrays.compareUnsigned(
                    key.array(), getPrimaryKeyOffset(key), key.offset() + key.length(), lastKey, 0, lastKey.length);
            return direction * order < 0;
        }

        @Override
        public void addRow(ScannedEntry entry) {
            ByteSlice row = entry.getValue();
            if (!execution.matchesRow(row.array(), row.offset(), row.length())) {
                return;
            }
            byte[] rowBytes = row.toByteArray();
            ByteSlice key = entry.getKey();
            byte[] primaryKey = Arrays.copyOfRange(key.array(), getPrimaryKeyOffset(key), key.offset() + key.length());
            lastFirst.add(new KeyedRow(primaryKey, rowBytes));
            heldBytes += rowBytes.length;
            if (lastFirst.size() > rowLimit) {
                heldBytes -= lastFirst.remove().row.length;
            }
        }

        @Override
        public boolean isFull() {
            return heldBytes >= MAX_HELD_BYTES;
        }

        @Override
        public ScanPage finishPage(int scannedRowCount, byte @Nullable [] nextKey) {
            lastFirst.forEach(held -> execution.addRow(held.row, 0, held.row.length));
            return super.finishPage(scannedRowCount, nextKey);
        }

        private static int getPrimaryKeyOffset(ByteSlice storageKey) {
            return storageKey.offset() + StorageKeys.TABLE_PREFIX_BYTES;
        }
    }
}
