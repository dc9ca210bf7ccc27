package io.lockstep.view.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Keeps stacks of freed regions by size in front of a {@link RegionAllocator}. Reusing one touches neither it nor its
 * neighbours, whereas coalescing and splitting cost about five cache misses.
 */
final class RegionCache {
    private static final int MAX_REGION_BYTES = 32 << 10;
    private static final int MAX_REGIONS_PER_BIN = 128;

    /** The cache holds at most one in this many bytes of a slab, and of the allocated regions. */
    private static final int CACHED_BYTES_DIVISOR = 8;

    private final RegionAllocator allocator;
    private final LongArrayList[] stacks = new LongArrayList[RegionAllocator.getBin(MAX_REGION_BYTES) + 1];
    private final int slabBytes;
    private int cachedBytes;
    private long allocatedBytes;

    RegionCache(SlabPool slabs) {
        slabBytes = slabs.getSlabBytes();
        allocator = new RegionAllocator(slabs);
        Arrays.setAll(stacks, _ -> new LongArrayList());
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    long getReservedBytes() {
        return allocator.getReservedBytes();
    }

    /** Returns whether {@link #allocate} would need no new slab. */
    boolean hasFreeRegion(int size) {
        return hasCachedRegion(RegionAllocator.getBin(size)) || allocator.hasFreeRegion(size);
    }

    /** See {@link RegionAllocator#allocate}. */
    long allocate(int size) {
        allocatedBytes += size;
        int bin = RegionAllocator.getBin(size);
        if (!hasCachedRegion(bin)) {
            return allocator.allocate(size);
        }
        cachedBytes -= size;
        return stacks[bin].removeLong(stacks[bin].size() - 1);
    }

    void free(long region, int size) {
        allocatedBytes -= size;
        int bin = RegionAllocator.getBin(size);
        if (bin >= stacks.length || stacks[bin].size() == MAX_REGIONS_PER_BIN) {
            allocator.free(region);
        } else {
            stacks[bin].add(region);
            cachedBytes += size;
        }
        // Cached regions keep their slabs reserved, so a shrinking arena retains fewer.
        if (cachedBytes > Math.min(slabBytes, allocatedBytes) / CACHED_BYTES_DIVISOR) {
            freeCachedRegions();
        }
    }

    private boolean hasCachedRegion(int bin) {
        return bin < stacks.length && !stacks[bin].isEmpty();
    }

    private void freeCachedRegions() {
        for (LongArrayList stack : stacks) {
            while (!stack.isEmpty()) {
                allocator.free(stack.popLong());
            }
        }
        cachedBytes = 0;
    }
}
