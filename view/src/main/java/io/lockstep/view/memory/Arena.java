package io.lockstep.view.memory;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * Allocates variable-size blocks in native memory. Thread-safe. Any thread may read a block until it
 * is freed or the arena becomes unreachable.
 *
 * <p>A block is named by a positive <em>handle</em>: its address, a multiple of eight, in the low 48 bits and its
 * length above. So a reader can fetch all its cache lines at once, and freeing it touches none of them.
 */
public final class Arena {
    private static final int ADDRESS_BITS = 48;

    /** A block of at least this length stores its length in the four bytes before it. */
    private static final int MAX_HANDLE_LENGTH = Short.MAX_VALUE;

    private static final int HEADER_BYTES = RegionAllocator.HEADER_BYTES + Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_RECENT_REGIONS_PER_BIN = 128;
    private static final int RECENT_BYTES_PER_SLAB_DIVISOR = 8;

    private final RegionAllocator regions;

    /** Stacks of freed regions by bin. Reusing one needs no coalescing, and it is often still in the CPU cache. */
    private final LongArrayList[] recentRegions = new LongArrayList[RegionAllocator.getBin(MAX_HANDLE_LENGTH) + 1];

    private final int maxRecentBytes;
    private int recentBytes;
    private long allocatedBytes;

    /** Creates an arena that grows by {@code slabBytes}, a power of two. A larger block gets a slab of its own. */
    public Arena(int slabBytes) {
        regions = new RegionAllocator(slabBytes);
        maxRecentBytes = slabBytes / RECENT_BYTES_PER_SLAB_DIVISOR;
        Arrays.setAll(recentRegions, _ -> new LongArrayList());
    }

    public static long getAddress(long handle) {
        return handle & ((1L << ADDRESS_BITS) - 1);
    }

    public static int getLength(long handle) {
        int length = (int) (handle >>> ADDRESS_BITS);
        return length < MAX_HANDLE_LENGTH ? length : NativeMemory.getInt(getAddress(handle) - Integer.BYTES);
    }

    /**
     * Loads the cache lines of a block's first {@code maxBytes} with independent reads, so that their misses overlap
     * with each other and with those of the next call. The caller must store the result, or the compiler removes them.
     */
    public static int prefetch(long handle, int maxBytes) {
        long address = getAddress(handle);
        long end = address + Math.min((int) (handle >>> ADDRESS_BITS), maxBytes);
        int sum = 0;
        // This is not a counted loop, which the compiler would split and unroll for long runs.
        for (; address < end; address = (address | (CACHE_LINE_BYTES - 1)) + 1) {
            sum += NativeMemory.getByte(address);
        }
        return sum;
    }

    /** Appends the first {@code length} bytes of a block to {@code target}. */
    public void copyTo(long handle, int length, ByteWriter target) {
        try {
            NativeMemory.copyToArray(getAddress(handle), target.reserve(length), target.size(), length);
            target.setSize(target.size() + length);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    public byte[] copyBlock(long handle) {
        var block = new ByteWriter(getLength(handle));
        copyTo(handle, getLength(handle), block);
        return block.array();
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the total size of the slabs. */
    public long getReservedBytes() {
        return regions.getReservedBytes();
    }

    /** Copies a range of {@code source} into a new block and returns its handle. */
    public long allocate(byte[] source, int offset, int length) {
        long handle = allocate(length);
        NativeMemory.copyFromArray(source, offset, getAddress(handle), length);
        return handle;
    }

    /** Returns the handle of a new block with undefined content. */
    public synchronized long allocate(int length) {
        int size = getRegionSize(length);
        int bin = RegionAllocator.getBin(size);
        long region;
        if (bin < recentRegions.length && !recentRegions[bin].isEmpty()) {
            region = recentRegions[bin].removeLong(recentRegions[bin].size() - 1);
            recentBytes -= size;
        } else {
            region = regions.allocate(size);
        }
        allocatedBytes += size;
        if (length >= MAX_HANDLE_LENGTH) {
            NativeMemory.setInt(region + RegionAllocator.HEADER_BYTES, length);
        }
        return ((long) Math.min(length, MAX_HANDLE_LENGTH) << ADDRESS_BITS) | (region + HEADER_BYTES);
    }

    /** Frees a block that no reader can reach. */
    public synchronized void free(long handle) {
        int size = getRegionSize(getLength(handle));
        int bin = RegionAllocator.getBin(size);
        long region = getAddress(handle) - HEADER_BYTES;
        allocatedBytes -= size;
        if (bin >= recentRegions.length || recentRegions[bin].size() == MAX_RECENT_REGIONS_PER_BIN) {
            regions.free(region);
        } else {
            recentRegions[bin].add(region);
            recentBytes += size;
        }
        // Recent regions keep their slabs reserved, so a shrinking arena retains fewer.
        if (recentBytes > Math.min(maxRecentBytes, allocatedBytes / RECENT_BYTES_PER_SLAB_DIVISOR)) {
            freeRecentRegions();
        }
    }

    /** Returns the memory that a block of {@code length} bytes occupies. */
    public static int getRegionSize(int length) {
        return RegionAllocator.roundUpToBin(length + HEADER_BYTES);
    }

    private void freeRecentRegions() {
        for (LongArrayList stack : recentRegions) {
            while (!stack.isEmpty()) {
                regions.free(stack.popLong());
            }
        }
        recentBytes = 0;
    }
}
