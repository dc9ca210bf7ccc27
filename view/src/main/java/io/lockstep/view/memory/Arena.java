package io.lockstep.view.memory;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Allocates variable-size blocks inside large byte arrays, so that replacing a block costs the collector nothing. It is
 * a segregated-fit allocator that coalesces free neighbours. One thread allocates and frees; any thread may read.
 *
 * <pre>
 * allocated region   int size and flags, int block length, block
 * free region        int size and flags, int unused, long next, long previous, ..., int size
 * </pre>
 *
 * An address is positive: the slab index in the high half and the offset of the block in the low half.
 */
public final class Arena {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long NONE = 0;
    private static final int HEADER_BYTES = 8;
    private static final int ALIGNMENT = 16;
    private static final int MIN_REGION_BYTES = 32;
    private static final int IS_FREE = 1;
    private static final int IS_PREVIOUS_FREE = 2;
    private static final int NEXT_LINK = 0;
    private static final int PREVIOUS_LINK = Long.BYTES;
    /** Smaller regions have one bin per size, and larger ones eight bins per power of two. */
    private static final int EXACT_BIN_LIMIT = 4096;

    private static final int SUBDIVISION_BITS = 3;

    /** Leaves room for the array header, so that a slab fills whole collector regions. */
    private static final int ARRAY_HEADER_BYTES = 32;

    private final int slabCapacity;
    private final long[] binHeads = new long[getBin(Integer.MAX_VALUE) + 1];

    private final BitSet nonEmptyBins = new BitSet();
    private final BitSet usedSlabs = new BitSet();
    private volatile byte[][] slabs = new byte[16][];
    private long allocatedBytes;
    private long reservedBytes;

    /** Creates an arena that grows by {@code slabBytes}, a power of two. A larger block gets a slab of its own. */
    public Arena(int slabBytes) {
        slabCapacity = slabBytes - ARRAY_HEADER_BYTES - ALIGNMENT;
    }

    public byte[] getSlab(long address) {
        return slabs[(int) (address >>> Integer.SIZE)];
    }

    public static int getOffset(long address) {
        return (int) address;
    }

    public static int getLength(byte[] slab, int offset) {
        return (int) INTS.get(slab, offset - Integer.BYTES);
    }

    public int getLength(long address) {
        return getLength(getSlab(address), getOffset(address));
    }

    public byte[] copyBlock(long address) {
        return Arrays.copyOfRange(getSlab(address), getOffset(address), getOffset(address) + getLength(address));
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the total size of the slabs. */
    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Copies a range of {@code source} into a new block and returns its address. */
    public long allocate(byte[] source, int offset, int length) {
        int size = roundUpToBin(Math.max(MIN_REGION_BYTES, length + HEADER_BYTES));
        long address = carveRegion(size);
        allocatedBytes += getSize(address);
        byte[] slab = getSlab(address);
        INTS.set(slab, getOffset(address) - Integer.BYTES, length);
        System.arraycopy(source, offset, slab, getOffset(address), length);
        return address;
    }

    /** Frees a block that no reader can reach. */
    public void free(long address) {
        checkState((getHeader(address) & IS_FREE) == 0, "block %s is already free", address);
        int size = getSize(address);
        allocatedBytes -= size;
        int header = getHeader(address);
        long start = address;
        if ((getHeader(address + size) & IS_FREE) != 0) {
            size += unlink(address + size);
        }
        if ((header & IS_PREVIOUS_FREE) != 0) {
            start -= (int) INTS.get(getSlab(address), getOffset(address) - HEADER_BYTES - Integer.BYTES);
            size += unlink(start);
        }
        boolean isSlabEmpty = size == getSlab(start).length - ALIGNMENT;
        if (isSlabEmpty && reservedBytes - allocatedBytes > 2L * slabCapacity) {
            releaseSlab((int) (start >>> Integer.SIZE));
        } else {
            addFreeRegion(start, size);
        }
    }

    private long carveRegion(int size) {
        long address = takeFreeRegion(size);
        int regionSize = getSize(address);
        if (regionSize - size >= MIN_REGION_BYTES) {
            setHeader(address, size);
            addFreeRegion(address + size, regionSize - size);
        } else {
            setHeader(address, regionSize);
            setHeader(address + regionSize, getHeader(address + regionSize) & ~IS_PREVIOUS_FREE);
        }
        return address;
    }

    private long takeFreeRegion(int size) {
        int bin = nonEmptyBins.nextSetBit(getBin(size));
        if (bin < 0) {
            return addSlab(Math.max(size, slabCapacity));
        }
        long address = binHeads[bin];
        unlink(address);
        return address;
    }

    private long addSlab(int capacity) {
        int index = usedSlabs.nextClearBit(0);
        usedSlabs.set(index);
        byte[][] updated = index < slabs.length ? slabs : Arrays.copyOf(slabs, index * 2);
        // The zero bytes after the capacity look like an allocated region, which stops coalescing.
        updated[index] = new byte[capacity + ALIGNMENT];
        slabs = updated;
        reservedBytes += updated[index].length;
        long address = ((long) index << Integer.SIZE) + HEADER_BYTES;
        setHeader(address, capacity);
        return address;
    }

    private void releaseSlab(int index) {
        reservedBytes -= slabs[index].length;
        slabs[index] = new byte[0];
        usedSlabs.clear(index);
    }

    private void addFreeRegion(long address, int size) {
        setHeader(address, size | IS_FREE);
        INTS.set(getSlab(address), getOffset(address) + size - HEADER_BYTES - Integer.BYTES, size);
        setHeader(address + size, getHeader(address + size) | IS_PREVIOUS_FREE);
        int bin = getBin(size);
        long next = binHeads[bin];
        setLink(address, NEXT_LINK, next);
        setLink(address, PREVIOUS_LINK, NONE);
        if (next == NONE) {
            nonEmptyBins.set(bin);
        } else {
            setLink(next, PREVIOUS_LINK, address);
        }
        binHeads[bin] = address;
    }

    /** Removes a free region from its bin and returns its size. */
    private int unlink(long address) {
        int size = getSize(address);
        long next = (long) LONGS.get(getSlab(address), getOffset(address) + NEXT_LINK);
        long previous = (long) LONGS.get(getSlab(address), getOffset(address) + PREVIOUS_LINK);
        if (next != NONE) {
            setLink(next, PREVIOUS_LINK, previous);
        }
        if (previous != NONE) {
            setLink(previous, NEXT_LINK, next);
        } else {
            binHeads[getBin(size)] = next;
            nonEmptyBins.set(getBin(size), next != NONE);
        }
        return size;
    }

    private static int getBin(int size) {
        int shift = getBinWidthShift(size);
        return size < EXACT_BIN_LIMIT
                ? size >> shift
                : EXACT_BIN_LIMIT / ALIGNMENT + (shift << SUBDIVISION_BITS) + (size >> shift);
    }

    /** Returns the smallest size of a bin, so that a freed region can serve the next request of the same size. */
    private static int roundUpToBin(int size) {
        int width = 1 << getBinWidthShift(size);
        return (size + width - 1) & -width;
    }

    private static int getBinWidthShift(int size) {
        return Integer.numberOfTrailingZeros(
                size < EXACT_BIN_LIMIT ? ALIGNMENT : Integer.highestOneBit(size) >> SUBDIVISION_BITS);
    }

    private int getSize(long address) {
        return getHeader(address) & -ALIGNMENT;
    }

    private int getHeader(long address) {
        return (int) INTS.get(getSlab(address), getOffset(address) - HEADER_BYTES);
    }

    private void setHeader(long address, int header) {
        INTS.set(getSlab(address), getOffset(address) - HEADER_BYTES, header);
    }

    private void setLink(long address, int link, long target) {
        LONGS.set(getSlab(address), getOffset(address) + link, target);
    }
}
