package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.Prefetcher;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.CachedKeys;
import io.lockstep.view.table.EncodedHead;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
import java.util.Arrays;

/** Compares the lookup slots and encoded heads of one replica with its blocks. It is a reader, and blocks. */
public final class CacheVerifier implements AutoCloseable {
    /** The result of {@link #verifySlots} for a wrong value. */
    public static final int DIFFERENT = -1;

    private static final int MAX_SLICE_SLOTS = 16 << 10;
    private static final int MAX_SLICE_VALUES = 256;

    private final IndexTables tables;
    private final EpochReclaimer.Guard guard;
    private final BlockAccess access;
    private final PageScanner scanner;
    private final LookupBatch lookup;
    private final DataRowBatch messages = new DataRowBatch();
    private final Prefetcher prefetcher = new Prefetcher();

    public CacheVerifier(EpochReclaimer reclaimer, IndexTables tables, long memoryLimitBytes) {
        this.tables = tables;
        guard = reclaimer.openGuard();
        access = new BlockAccess(true, memoryLimitBytes);
        scanner = new PageScanner(access, 2 * RowBatch.CAPACITY);
        lookup = new LookupBatch(access, 1);
    }

    /** Verifies a bounded number of slots from {@code firstSlot}. Returns the next slot, or {@link #DIFFERENT}. */
    public int verifySlots(CachedKeys cache, int firstSlot) {
        int endSlot = Math.min(cache.getSlotCount(), firstSlot + MAX_SLICE_SLOTS);
        int slot = firstSlot;
        for (int valueCount = 0; slot < endSlot && valueCount < MAX_SLICE_VALUES; slot++) {
            guard.enter();
            try {
                byte[] key = tables.getAvailability() == IndexTables.Availability.CLOSED ? null : cache.findKey(slot);
                if (key != null && !isValueCorrect(cache, key)) {
                    return DIFFERENT;
                }
                valueCount += key == null ? 0 : 1;
            } finally {
                guard.exit();
            }
        }
        return slot;
    }

    @Override
    public void close() {
        guard.close();
    }

    private boolean isValueCorrect(CachedKeys cache, byte[] key) {
        long cut = tables.getPublishedCut();
        access.reset(1);
        try {
            boolean isEqual = cache.getTable() instanceof LookupTable table
                    ? isLookupValueCorrect(table, (LookupEncoding) cache.getEncoder(), key, cut)
                    : scanner.isCachedHeadCorrect(
                            (ReadProgram) cache.getEncoder(), tables, (EncodedHead.Format) cache.getFormat(), key, cut);
            return isEqual || !GuardedReader.isValid(access, tables, cut);
        } catch (RuntimeException failure) {
            // As in any read, an SqlException is the error of a row, and an expired cut can cause any failure.
            if (failure instanceof SqlException || !GuardedReader.isValid(access, tables, cut)) {
                return true;
            }
            throw failure;
        }
    }

    private boolean isLookupValueCorrect(LookupTable table, LookupEncoding encoding, byte[] key, long cut) {
        int absentOffset = access.appendBytes(encoding.createNullRow());
        lookup.setEncodedKey(key);
        if (!lookup.tryLocateSlots(table, encoding.getFormat(), encoding)) {
            return true;
        }
        lookup.readSlots(table, cut, prefetcher);
        if (lookup.getUnresolvedCount() > 0) {
            return true;
        }
        byte[] cachedValue = copyLookupValue();
        lookup.markAllUnresolved();
        lookup.locateBuckets(table);
        lookup.tryFindRows(table, cut, absentOffset);
        encoding.encodeValues(lookup, absentOffset, cut, access, messages, new ByteWriter());
        return Arrays.equals(cachedValue, copyLookupValue());
    }

    private byte[] copyLookupValue() {
        int[] starts = new int[1];
        int[] ends = new int[1];
        lookup.locateValues(RowBatch.ALL_ROWS, 1, starts, ends);
        return Arrays.copyOfRange(access.getBytes(), starts[0], ends[0]);
    }
}
