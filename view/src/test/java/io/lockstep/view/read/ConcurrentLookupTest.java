package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.ViewModel;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConcurrentLookupTest {
    private static final int TABLE_COUNT = 400;
    private static final int KEY_COUNT = 60;
    private static final byte[] ROW = RowCodec.encode(new Object[] {1L});

    /** Small tables make it likely that a reader asks for a key while its bucket splits. */
    @Test
    void findsPublishedKeysWhileBucketsSplit() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int i = 0; i < TABLE_COUNT; i++) {
                var replica = new TestTables(ViewModel.LAYOUT);
                replica.reclaimer.openGuard().enter();
                Future<?> writer = executor.submit(() -> LongStream.rangeClosed(1, KEY_COUNT)
                        .forEach(cut -> replica.applyChange(
                                cut, ChangeFormat.FIRST_LOOKUP_CHANNEL, KeyCodec.encodeValue(cut), ROW, 1)));
                var access = new BlockAccess(false, Long.MAX_VALUE);
                do {
                    assertThat(countMissingKeys(replica.tables, access)).isZero();
                } while (!writer.isDone());
                writer.get();
            }
        }
    }

    private static int countMissingKeys(IndexTables tables, BlockAccess access) {
        var lookups = new LookupBatch(access, 1);
        LookupTable table = tables.getLookup(0);
        long cut = tables.getPublishedCut();
        int missingCount = 0;
        for (long key = 1; key <= cut; key++) {
            int noRow;
            // Like every reader, this one discards an attempt that has met a writer suspended during an edit.
            do {
                access.reset(1);
                lookups.setKeys(new int[][] {{access.appendBytes(RowCodec.encode(new Object[] {key}))}}, 1, 1);
                noRow = access.appendBytes(new byte[1]);
                lookups.locateBuckets(table);
                lookups.tryFindRows(table, cut, noRow);
            } while (access.hasMissed());
            int[] rowOffsets = new int[1];
            if (lookups.copyRowOffsets(0, rowOffsets, 0) == noRow) {
                missingCount++;
            }
        }
        return missingCount;
    }
}
