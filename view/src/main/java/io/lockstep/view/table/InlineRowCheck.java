package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;

/** Finds wide rows in the blocks of a checkpoint that was written without an {@link OverflowTable}. Blocking. */
public final class InlineRowCheck {
    /** No block of narrow rows reaches this size, so a larger one need not be loaded. */
    private static final int MAX_PARSED_BLOCK_BYTES = 4 << 20;

    private InlineRowCheck() {}

    public static boolean hasWideRow(List<TableManifest> manifests, BlockSource source) {
        for (int i = 0; i < manifests.size(); i++) {
            Predicate<byte[]> hasWideRow =
                    i < IndexTables.FIRST_LOOKUP_INDEX ? InlineRowCheck::hasWideEntry : InlineRowCheck::hasWideRecord;
            for (long diskId : manifests.get(i).diskIds()) {
                int length = source.getBlockLength(diskId);
                if (length > MAX_PARSED_BLOCK_BYTES
                        || (length > OverflowTable.MAX_INLINE_ROW_BYTES
                                && hasWideRow.test(requireNonNull(source.readBlock(diskId))))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean hasWideEntry(byte[] chunk) {
        ChunkCursor entry = new ChunkCursor();
        entry.open(chunk, 0, chunk.length);
        while (entry.nextEntry()) {
            if (entry.keyEnd - entry.rowStart > OverflowTable.MAX_INLINE_ROW_BYTES) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasWideRecord(byte[] bucket) {
        BucketCursor record = new BucketCursor();
        record.open(bucket, 0);
        while (record.nextRecord(bucket.length)) {
            if (record.recordEnd - record.keyEnd > OverflowTable.MAX_INLINE_ROW_BYTES) {
                return true;
            }
        }
        return false;
    }
}
