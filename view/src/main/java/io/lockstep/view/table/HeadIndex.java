package io.lockstep.view.table;

import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.Prefetcher;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.Executor;

/**
 * Finds the <em>head</em> of a leading key value by its hash: the chunk where its rows start. That saves the descent of the
 * {@link Directory}. An answer is only a hint, which the caller checks against the chunk's fences, so any thread may add
 * one and nothing has to remove it. Thread-safe, apart from {@link #onTick} and {@link #close}.
 *
 * <pre>
 * hint   32 bits of block id plus 1, 16 bits of the hash, 16 bits of the size of the chunk's current entries
 * </pre>
 */
final class HeadIndex {

    static final long NO_HINT = 0;

    private static final int SIZE_MASK = 0xFFFF;
    private static final long TAG_MASK = 0xFFFF_0000L;

    private final DirectMappedCache cache;
    private final boolean isDescending;

    HeadIndex(BlockTable blocks, boolean isDescending) {
        cache = new DirectMappedCache(blocks, CacheAllowance.Priority.GUARANTEED);
        this.isDescending = isDescending;
    }

    /** Returns -1 for {@link #NO_HINT}. */
    static int getBlockId(long hint) {
        return (int) (hint >>> Integer.SIZE) - 1;
    }

    /** Lets a reader fetch the entries together with the header that says where they start. */
    static int getEntryBytes(long hint) {
        return (int) hint & SIZE_MASK;
    }

    /** Returns the end of the leading value of a key, which is at most {@code to}. */
    int findLeadingValueEnd(byte[] key, int from, int to) {
        return Math.min(to, KeyCodec.skipValue(key, from, to, isDescending));
    }

    /** Returns whether {@code key} is one whole value. */
    boolean isLeadingValue(byte[] key) {
        return KeyCodec.skipValue(key, 0, key.length, isDescending) == key.length;
    }

    /** Returns the hint for a leading value with the given {@link Keys#hashForCache}, or {@link #NO_HINT}. */
    long findHint(long hash) {
        DirectMappedCache.Slots slots = cache.useSlots();
        long hint = slots == null ? NO_HINT : NativeMemory.getLongAcquire(slots.getAddress(hash));
        // Branch-free, so that a misprediction does not make the next cache miss wait for this one.
        return hint & ((((hint ^ computeTag(hash)) & TAG_MASK) - 1) >> 63);
    }

    /** Fetches the hints of the first {@code count} {@code hashes}. */
    void prefetchHints(long[] hashes, int count, Prefetcher prefetcher) {
        cache.addSlotAddresses(hashes, count, prefetcher);
        prefetcher.loadAll();
    }

    void putHint(long hash, int id, int entryBytes) {
        DirectMappedCache.Slots slots = cache.getSlots();
        if (slots != null) {
            long address = slots.getAddress(hash);
            long previous = NativeMemory.getLong(address);
            long hint = ((id + 1L) << Integer.SIZE) | computeTag(hash) | Math.min(entryBytes, SIZE_MASK);
            if (previous == NO_HINT || ((previous ^ hint) & TAG_MASK) != 0) {
                cache.recordNewKey(previous == NO_HINT);
            }
            NativeMemory.setLongRelease(address, hint);
        }
    }

    void onTick(long maxKeyCount, Executor background) {
        cache.onTick(2 * maxKeyCount, Long.BYTES, background);
    }

    void close() {
        cache.close();
    }

    private static long computeTag(long hash) {
        return HashCommon.mix(hash) & TAG_MASK;
    }
}
