package io.lockstep.view.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;

/**
 * Keeps stacks of freed regions by size in front of a {@link RegionAllocator}. Reusing one touches neither it nor its
 * neighbours, whereas coalescing and splitting cost about five cache misses. A large batch or a checkpoint frees very many
 * at once, so the cache is large while memory is plentiful.
 */
final class RegionCache {
    private static final int MAX_REGION_BYTES = 32 << 10;
    private static final int REGIONS_PER_EVICTION = 32;

    /** The cache holds at most one in this many bytes of the allocated regions, and of the spare memory or a slab. */
    private static final int CACHED_BYTES_DIVISOR = 8;

    private final RegionAllocator allocator;
    private final LongArrayList[] stacks = new LongArrayList[RegionAllocator.getBin(MAX_REGION_BYTES) + 1];
    private final int slabBytes;
    private long cachedBytes;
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

    /** Follow a batch of calls with {@link #evictExcess}. */
    void free(long region, int size) {
        allocatedBytes -= size;
        int bin = RegionAllocator.getBin(size);
        if (bin >= stacks.length) {
            allocator.free(region);
        } else {
            stacks[bin].add(region);
            cachedBytes += size;
        }
    }

    /** Cached regions keep their slabs reserved, so an arena retains fewer as it shrinks or has fewer {@code spareBytes}. */
    void evictExcess(long spareBytes) {
        long limitBytes = Math.min(Math.max(slabBytes, spareBytes), allocatedBytes) / CACHED_BYTES_DIVISOR;
        while (cachedBytes > limitBytes) {
            LongArrayList largest =
                    Collections.max(Arrays.asList(stacks), Comparator.comparingInt(LongArrayList::size));
            for (int i = 0; i < REGIONS_PER_EVICTION && !largest.isEmpty(); i++) {
                cachedBytes -= allocator.free(largest.popLong());
            }
        }
    }

    private boolean hasCachedRegion(int bin) {
        return bin < stacks.length && !stacks[bin].isEmpty();
    }
}
