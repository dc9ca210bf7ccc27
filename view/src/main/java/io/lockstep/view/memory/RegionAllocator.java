package io.lockstep.view.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.runtime.memory.NativeRegion;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * A segregated-fit allocator over native slabs, which coalesces free neighbours and returns empty slabs.
 *
 * <pre>
 * allocated region   int size and flags, content
 * free region        int size and flags, int unused, long next, long previous, ..., int size
 * </pre>
 */
final class RegionAllocator {
    static final int HEADER_BYTES = Integer.BYTES;
    static final int ALIGNMENT = 32;

    /** Smaller regions have one bin per size, and larger ones eight bins per power of two. */
    private static final int EXACT_BIN_LIMIT = 2048;

    private static final int SUBDIVISION_BITS = 3;
    private static final long NONE = 0;
    private static final int IS_FREE = 1;
    private static final int IS_PREVIOUS_FREE = 2;
    private static final int NEXT_LINK = 8;
    private static final int PREVIOUS_LINK = 16;

    private final SlabPool slabs;
    private final int slabCapacity;
    private final long[] binHeads = new long[getBin(Integer.MAX_VALUE) + 1];
    private final BitSet nonEmptyBins = new BitSet();
    private final Map<Long, NativeRegion> slabsByAddress = new HashMap<>();
    private long allocatedBytes;
    private long reservedBytes;

    RegionAllocator(SlabPool slabs) {
        this.slabs = slabs;
        slabCapacity = slabs.getSlabBytes() - ALIGNMENT;
    }

    static int getBin(int size) {
        int shift = getBinWidthShift(size);
        return size < EXACT_BIN_LIMIT
                ? size >> shift
                : EXACT_BIN_LIMIT / ALIGNMENT + (shift << SUBDIVISION_BITS) + (size >> shift);
    }

    /** Returns the smallest size of a bin, so that a freed region can serve the next request of the same size. */
    static int roundUpToBin(int size) {
        int width = 1 << getBinWidthShift(size);
        return (size + width - 1) & -width;
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    boolean hasFreeRegion(int size) {
        return nonEmptyBins.length() > getBin(size);
    }

    /** Returns the start of a region of {@code size} bytes, a result of {@link #roundUpToBin}. */
    long allocate(int size) {
        long region = takeFreeRegion(size);
        int remainingSize = getSize(region) - size;
        NativeMemory.setInt(region, size);
        if (remainingSize > 0) {
            addFreeRegion(region + size, remainingSize);
        } else {
            NativeMemory.setInt(region + size, NativeMemory.getInt(region + size) & ~IS_PREVIOUS_FREE);
        }
        allocatedBytes += size;
        return region;
    }

    /** Returns the size of {@code region}. */
    int free(long region) {
        int header = NativeMemory.getInt(region);
        checkState((header & IS_FREE) == 0, "region %s is already free", region);
        int size = getSize(region);
        allocatedBytes -= size;
        long start = region;
        if ((NativeMemory.getInt(region + size) & IS_FREE) != 0) {
            size += unlink(region + size);
        }
        if ((header & IS_PREVIOUS_FREE) != 0) {
            start -= NativeMemory.getInt(region - Integer.BYTES);
            size += unlink(start);
        }
        // A slab with more than the usual capacity holds a single region.
        boolean isSlabEmpty = size >= slabCapacity;
        if (isSlabEmpty && (size > slabCapacity || reservedBytes - allocatedBytes > 2L * slabCapacity)) {
            NativeRegion slab = requireNonNull(slabsByAddress.remove(start));
            reservedBytes -= slab.getSizeBytes();
            slab.close();
        } else {
            addFreeRegion(start, size);
        }
        return header & -ALIGNMENT;
    }

    private long takeFreeRegion(int size) {
        int bin = nonEmptyBins.nextSetBit(getBin(size));
        if (bin < 0) {
            return addSlab(Math.max(size, slabCapacity));
        }
        long region = binHeads[bin];
        unlink(region);
        return region;
    }

    private long addSlab(int capacity) {
        NativeRegion slab = slabs.takeSlab((long) capacity + ALIGNMENT);
        slabsByAddress.put(slab.getAddress(), slab);
        reservedBytes += slab.getSizeBytes();
        NativeMemory.setInt(slab.getAddress(), capacity);
        // The end looks like an allocated region, which stops coalescing.
        NativeMemory.setInt(slab.getAddress() + capacity, 0);
        return slab.getAddress();
    }

    private void addFreeRegion(long region, int size) {
        NativeMemory.setInt(region, size | IS_FREE);
        NativeMemory.setInt(region + size - Integer.BYTES, size);
        NativeMemory.setInt(region + size, NativeMemory.getInt(region + size) | IS_PREVIOUS_FREE);
        int bin = getBin(size);
        long next = binHeads[bin];
        NativeMemory.setLong(region + NEXT_LINK, next);
        NativeMemory.setLong(region + PREVIOUS_LINK, NONE);
        if (next == NONE) {
            nonEmptyBins.set(bin);
        } else {
            NativeMemory.setLong(next + PREVIOUS_LINK, region);
        }
        binHeads[bin] = region;
    }

    /** Removes a free region from its bin and returns its size. */
    private int unlink(long region) {
        int size = getSize(region);
        long next = NativeMemory.getLong(region + NEXT_LINK);
        long previous = NativeMemory.getLong(region + PREVIOUS_LINK);
        if (next != NONE) {
            NativeMemory.setLong(next + PREVIOUS_LINK, previous);
        }
        if (previous != NONE) {
            NativeMemory.setLong(previous + NEXT_LINK, next);
        } else {
            binHeads[getBin(size)] = next;
            nonEmptyBins.set(getBin(size), next != NONE);
        }
        return size;
    }

    private static int getBinWidthShift(int size) {
        return Integer.numberOfTrailingZeros(
                size < EXACT_BIN_LIMIT ? ALIGNMENT : Integer.highestOneBit(size) >> SUBDIVISION_BITS);
    }

    private static int getSize(long region) {
        return NativeMemory.getInt(region) & -ALIGNMENT;
    }
}
