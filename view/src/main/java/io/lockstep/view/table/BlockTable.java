package io.lockstep.view.table;

import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps the block ids of one table to memory or to disk. A slot holds an arena address, or the negated disk id of an
 * evicted block, or zero if the id is unused. A disk id names one immutable copy of a block. Readers call only
 * {@link #getSlot}.
 */
public final class BlockTable {
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
    /** The CLOCK hand sets this bit of an address, which is even, and the next access clears it. */
    private static final long UNREFERENCED = 1;

    /**
     * What a checkpoint writes for this table. The addresses stay allocated until {@link #finishCheckpoint}.
     *
     * @param diskIds by block id
     * @param dirtyAddresses the blocks to write, under consecutive disk ids from {@code firstDiskId}
     */
    public record Capture(long[] diskIds, long firstDiskId, long[] dirtyAddresses, long[] obsoleteDiskIds) {}

    private final EpochReclaimer reclaimer;
    private final Arena arena;
    private final IntArrayList freeIds = new IntArrayList();
    private final BitSet removedIds = new BitSet();
    private final BitSet dirtyIds = new BitSet();
    private final BitSet capturedIds = new BitSet();
    private final LongArrayList replacedCapturedAddresses = new LongArrayList();
    private final LongArrayList obsoleteDiskIds = new LongArrayList();
    private volatile long[] slots = new long[4];

    private long[] diskIds = new long[4];
    private int idLimit;
    private int clockHand;
    private double pendingClockSteps;
    private long residentBytes;
    private long dirtyBytes;
    private long replacedCapturedBytes;

    BlockTable(EpochReclaimer reclaimer) {
        this.reclaimer = reclaimer;
        this.arena = reclaimer.getArena();
    }

    /** Returns the slot of {@code id} and records the access. Thread-safe. */
    long getSlot(int id) {
        long[] current = slots;
        long slot = (long) SLOTS.getAcquire(current, id);
        if (slot > 0 && (slot & UNREFERENCED) != 0) {
            SLOTS.compareAndSet(current, id, slot, slot - UNREFERENCED);
            return slot - UNREFERENCED;
        }
        return slot;
    }

    public int getIdLimit() {
        return idLimit;
    }

    public long getResidentBytes() {
        return residentBytes;
    }

    public long getReplacedCapturedBytes() {
        return replacedCapturedBytes;
    }

    public long getDirtyBytes() {
        return dirtyBytes;
    }

    /** Returns the block if it is evicted. */
    public @Nullable DiskBlock findEvicted(int id) {
        return slots[id] < 0 ? new DiskBlock(this, id, -slots[id]) : null;
    }

    /** Returns the block with its content in memory, if the disk should hold the same bytes. */
    public @Nullable LoadedBlock findClean(int id) {
        return isEvictable(id)
                ? new LoadedBlock(new DiskBlock(this, id, diskIds[id]), arena.copyBlock(getAddress(id)))
                : null;
    }

    int add(byte[] block, int offset, int length) {
        int id = allocateId();
        replace(id, block, offset, length);
        return id;
    }

    int addEvicted(long diskId) {
        int id = allocateId();
        diskIds[id] = diskId;
        SLOTS.setRelease(slots, id, -diskId);
        return id;
    }

    /** Publishes new content for a block that is resident or new. */
    void replace(int id, byte[] block, int offset, int length) {
        long previous = getAddress(id);
        SLOTS.setRelease(slots, id, arena.allocate(block, offset, length));
        if (previous > 0) {
            retire(id, previous);
        }
        dirtyIds.set(id);
        residentBytes += length;
        dirtyBytes += length;
    }

    /** Removes a resident block. Readers that have already found its id still see its last content. */
    void remove(int id) {
        retire(id, getAddress(id));
        dirtyIds.clear(id);
        removedIds.set(id);
        setDiskId(id, 0);
        reclaimer.runAfterReaders(() -> {
            slots[id] = 0;
            freeIds.push(id);
        });
    }

    /** Makes a block resident, unless it has been loaded or changed since it was read from {@code diskId}. */
    void install(int id, long diskId, byte[] block) {
        if (id < idLimit && slots[id] == -diskId) {
            SLOTS.setRelease(slots, id, arena.allocate(block, 0, block.length));
            residentBytes += block.length;
        }
    }

    /** Advances the CLOCK hand over a {@code share} of the blocks, and evicts the clean ones not accessed since its last pass. */
    public void evict(double share) {

        for (pendingClockSteps += share * idLimit; pendingClockSteps >= 1; pendingClockSteps--) {
            clockHand = (clockHand + 1) % idLimit;
            if (isEvictable(clockHand)) {
                long address = getAddress(clockHand);
                boolean isReferenced = slots[clockHand] == address;
                SLOTS.setRelease(slots, clockHand, isReferenced ? address | UNREFERENCED : -diskIds[clockHand]);
                if (!isReferenced) {
                    retire(clockHand, address);
                }
            }
        }
    }

    /** Assigns new disk ids to the dirty blocks and marks them clean. */
    public Capture captureCheckpoint(long firstDiskId) {
        LongArrayList addresses = new LongArrayList(dirtyIds.cardinality());
        for (int id = dirtyIds.nextSetBit(0); id >= 0; id = dirtyIds.nextSetBit(id + 1)) {
            setDiskId(id, firstDiskId + addresses.size());
            addresses.add(getAddress(id));
        }
        var capture = new Capture(
                Arrays.copyOf(diskIds, idLimit), firstDiskId, addresses.toLongArray(), obsoleteDiskIds.toLongArray());
        obsoleteDiskIds.clear();
        obsoleteDiskIds.trim();
        capturedIds.or(dirtyIds);
        dirtyIds.clear();
        dirtyBytes = 0;
        return capture;
    }

    /** Records that the captured blocks can be read from the store. */
    public void finishCheckpoint() {
        capturedIds.clear();
        replacedCapturedAddresses.forEach(reclaimer::retire);
        replacedCapturedAddresses.clear();
        replacedCapturedBytes = 0;
    }

    /** Releases all memory. No new reader may start, and no checkpoint may be in progress. */
    public void close() {
        finishCheckpoint();
        for (int id = 0; id < idLimit; id++) {
            if (isEvictable(id) || dirtyIds.get(id)) {
                retire(id, getAddress(id));
            }
        }
        idLimit = 0;
    }

    boolean hasDiskId(int id, long diskId) {
        return id < idLimit && diskIds[id] == diskId;
    }

    boolean contains(int id) {
        return !removedIds.get(id);
    }

    private long getAddress(int id) {
        return slots[id] & ~UNREFERENCED;
    }

    private boolean isEvictable(int id) {
        return slots[id] > 0 && diskIds[id] != 0 && !dirtyIds.get(id) && !capturedIds.get(id);
    }

    private void setDiskId(int id, long diskId) {
        if (diskIds[id] != 0) {
            obsoleteDiskIds.add(diskIds[id]);
        }
        diskIds[id] = diskId;
    }

    private void retire(int id, long address) {
        int length = arena.getLength(address);
        residentBytes -= length;
        if (dirtyIds.get(id)) {
            dirtyBytes -= length;
        }
        if (capturedIds.get(id)) {
            capturedIds.clear(id);
            replacedCapturedAddresses.add(address);
            replacedCapturedBytes += length;
        } else {
            reclaimer.retire(address);
        }
    }

    private int allocateId() {
        if (!freeIds.isEmpty()) {
            removedIds.clear(freeIds.topInt());
            return freeIds.popInt();
        }
        if (idLimit == diskIds.length) {
            diskIds = Arrays.copyOf(diskIds, idLimit + idLimit / 2);
            long[] grown = Arrays.copyOf(slots, diskIds.length);
            slots = grown;
        }
        return idLimit++;
    }
}
