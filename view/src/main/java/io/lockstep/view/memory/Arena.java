package io.lockstep.view.memory;

import static io.lockstep.view.memory.Prefetcher.CACHE_LINE_BYTES;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import java.util.Objects;

/**
 * Allocates variable-size blocks in native memory. Thread-safe. Any thread may read a block until it
 * is freed or the arena becomes unreachable.
 *
 * <p>A block is named by a positive <em>handle</em>: its address, a multiple of eight, in the low 48 bits and its
 * length above. Bit 1 names its pool, and bit 0 is the caller's. So a reader can fetch all its cache lines at once, and freeing it touches none of them.
 */
public final class Arena {
    private static final int ADDRESS_BITS = 48;

    /** A block of at least this length stores its length in the four bytes before it. */
    private static final int MAX_HANDLE_LENGTH = Short.MAX_VALUE;

    private static final int HEADER_BYTES = RegionAllocator.HEADER_BYTES + Integer.BYTES;

    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - Long.BYTES;
    private static final long IS_BULK = 2;

    /** Each pool has its own slabs. Blocks that are close together share TLB entries, which makes their cache misses cheaper. */
    public enum Pool {
        /** What almost every read needs: slots, directories, buckets and the chunks of one-column indexes. */
        COMPACT,
        BULK
    }

    private final CacheAllowance cacheAllowance;
    private final SlabPool slabs;
    private final RegionCache compactRegions;
    private final RegionCache bulkRegions;
    private final long sharingThresholdBytes;

    /**
     * Creates an arena that grows by {@code slabBytes}, a power of two. A larger block gets a slab of its own. Beyond
     * {@code sharingThresholdBytes} of slabs, a pool uses the free memory of the other before it grows.
     */
    public Arena(int slabBytes, long sharingThresholdBytes) {
        this.sharingThresholdBytes = sharingThresholdBytes;
        cacheAllowance = new CacheAllowance(this, sharingThresholdBytes);
        slabs = new SlabPool(slabBytes);
        compactRegions = new RegionCache(slabs);
        bulkRegions = new RegionCache(slabs);
    }

    public static long getAddress(long handle) {
        return handle & ADDRESS_MASK;
    }

    public static int getLength(long handle) {
        int length = (int) (handle >>> ADDRESS_BITS);
        return length < MAX_HANDLE_LENGTH ? length : NativeMemory.getInt(getAddress(handle) - Integer.BYTES);
    }

    /**
     * Loads the cache lines of a range of a block, as far as it exists, with independent reads, so that their misses overlap
     * with each other and with those of the next call. The caller must store the result, or the compiler removes them.
     */
    public static int prefetch(long handle, int from, int to) {
        long address = getAddress(handle) + Math.max(from, 0);
        long end = getAddress(handle) + Math.min(getLength(handle), to);
        int sum = 0;
        // This is not a counted loop, which the compiler would split and unroll for long runs.
        for (; address < end; address = (address | (CACHE_LINE_BYTES - 1)) + 1) {
            sum += NativeMemory.getByte(address);
        }
        return sum;
    }

    /** Like {@link #prefetch} for 64 bytes of a block that is not empty, with no branch to mispredict. */
    public static int prefetchStart(long handle) {
        long address = getAddress(handle);
        return NativeMemory.getByte(address)
                + NativeMemory.getByte(address + Math.min((int) (handle >>> ADDRESS_BITS), CACHE_LINE_BYTES) - 1);
    }

    /** Like {@link #prefetch} for the first cache line and the last three of a block that is not empty, with no branch to mispredict. */
    public static int prefetchSmall(long handle) {
        long address = getAddress(handle);
        int lastOffset = getLength(handle) - 1;
        return NativeMemory.getByte(address)
                + NativeMemory.getByte(address + lastOffset)
                + NativeMemory.getByte(address + Math.max(0, lastOffset - CACHE_LINE_BYTES))
                + NativeMemory.getByte(address + Math.max(0, lastOffset - 2 * CACHE_LINE_BYTES));
    }

    /** Appends a range of a block to {@code target}. */
    public static void copyRange(long handle, int offset, int length, ByteWriter target) {
        Objects.checkFromIndexSize(offset, length, getLength(handle));
        NativeMemory.copyToArray(getAddress(handle) + offset, target.reserve(length), target.size(), length);
        target.setSize(target.size() + length);
    }

    /** Returns the greatest length that occupies no more memory than {@code length}. */
    public static int roundUpLength(int length) {
        return getRegionSize(length) - HEADER_BYTES;
    }

    /** Returns the memory that a block of {@code length} bytes occupies. */
    public static int getRegionSize(int length) {
        return RegionAllocator.roundUpToBin(length + HEADER_BYTES);
    }

    public CacheAllowance getCacheAllowance() {
        return cacheAllowance;
    }

    public long getAllocatedBytes() {
        return compactRegions.getAllocatedBytes() + bulkRegions.getAllocatedBytes();
    }

    /** Returns whether the arena has outgrown its first slabs, and a further spare one fits below the sharing threshold. */
    public boolean needsSpareSlab() {
        long slabBytes = slabs.getSlabBytes();
        return slabBytes >= SlabPool.MIN_SPARE_BYTES
                && getReservedBytes() > Pool.values().length * slabBytes
                && slabs.getSpareCount() < SlabPool.MAX_SPARE_COUNT
                && getReservedBytes() + (slabs.getSpareCount() + 1) * slabBytes <= sharingThresholdBytes;
    }

    /** Prepares a slab whose first use causes no page fault. Blocks, but delays no allocation. */
    public void addSpareSlab() {
        slabs.addSpare();
    }

    /** Returns the total size of the slabs in use. */
    public long getReservedBytes() {
        return compactRegions.getReservedBytes() + bulkRegions.getReservedBytes();
    }

    /** Copies a range of {@code source} into a new block and returns its handle. */
    public long allocate(Pool pool, byte[] source, int offset, int length) {
        long handle = allocate(pool, length);
        NativeMemory.copyFromArray(source, offset, getAddress(handle), length);
        return handle;
    }

    /** Returns the handle of a new block with undefined content. */
    public synchronized long allocate(Pool pool, int length) {
        return createHandle(pool, length);
    }

    /** Frees blocks that no reader can reach. */
    public synchronized void freeAll(long[] handles, int from, int to) {
        for (int i = from; i < to; i++) {
            RegionCache regions = getRegions((handles[i] & IS_BULK) != 0);
            regions.free(getAddress(handles[i]) - HEADER_BYTES, getRegionSize(getLength(handles[i])));
        }
        long spareBytes = sharingThresholdBytes - getAllocatedBytes();
        compactRegions.evictExcess(spareBytes);
        bulkRegions.evictExcess(spareBytes);
    }

    private long createHandle(Pool pool, int length) {
        int size = getRegionSize(length);
        boolean isBulk = pool == Pool.BULK;
        if (getReservedBytes() > sharingThresholdBytes
                && !getRegions(isBulk).hasFreeRegion(size)
                && getRegions(!isBulk).hasFreeRegion(size)) {
            isBulk = !isBulk;
        }
        long region = getRegions(isBulk).allocate(size);
        if (length >= MAX_HANDLE_LENGTH) {
            NativeMemory.setInt(region + RegionAllocator.HEADER_BYTES, length);
        }
        return ((long) Math.min(length, MAX_HANDLE_LENGTH) << ADDRESS_BITS)
                | (region + HEADER_BYTES)
                | (isBulk ? IS_BULK : 0);
    }

    private RegionCache getRegions(boolean isBulk) {
        return isBulk ? bulkRegions : compactRegions;
    }
}
