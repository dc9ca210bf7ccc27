package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.PaddedLong;
import io.lockstep.view.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps the block ids of one table to memory or to disk. A slot holds an {@link Arena} handle, or the negated disk id of an
 * evicted block. The slot of a removed id is stale. A disk id names one immutable copy of a block. Readers only
 * load slots.
 */
public final class BlockTable {
    private static final int MIN_CAPACITY = 4;
    /** The CLOCK hand sets this bit of a handle, which is even, and the next access clears it. */
    private static final long UNREFERENCED = 1;

    /** Marks the handle of a removed block, which only the readers that found its id in the directory may use. */
    private static final long REMOVED = 4;

    /** A node may have thousands of tables, so they share a buffer. */
    private static final ThreadLocal<ByteWriter> STORED_BLOCK = ThreadLocal.withInitial(ByteWriter::new);

    /**
     * What a checkpoint writes for this table. The blocks stay allocated and unchanged until {@link #finishCheckpoint}.
     *
     * @param diskIds by block id
     * @param dirtyHandles the blocks to write, under consecutive disk ids from {@code firstDiskId}
     */
    public record Capture(long[] diskIds, long firstDiskId, long[] dirtyHandles) {}

    private final EpochReclaimer reclaimer;
    private final Arena arena;
    private final BlockKind kind;
    private final BlockSource source;
    private final IntArrayList freeIds = new IntArrayList();

    /** Removed ids that become free when {@link #retiredEpoch} ends, and those that were removed later. */
    private final IntArrayList retiredIds = new IntArrayList();

    private final IntArrayList recentlyRemovedIds = new IntArrayList();
    private final BitSet removedIds = new BitSet();
    /** Lets the CLOCK hand skip the evicted blocks. */
    private final BitSet residentIds = new BitSet();

    private final BitSet dirtyIds = new BitSet();
    private final BitSet capturedIds = new BitSet();
    private final ChangedBlocks changedBlocks = new ChangedBlocks();
    private final LongArrayList replacedCapturedHandles = new LongArrayList();
    /** What the writer has retired while it is off the event loop. */
    private final LongArrayList unreportedHandles = new LongArrayList();

    /** The handle of the slot array. Its own object keeps it off the cache lines that every write changes. */
    private final PaddedLong slots = new PaddedLong();

    private long[] diskIds;
    private long retiredEpoch;
    private long indexBytes;
    private int idLimit;
    private int clockHand;
    private boolean isCheckpointRunning;
    private boolean isWriterOffLoop;
    private double pendingClockSteps;
    private long dirtyBytes;
    private long capturedBytes;
    private long replacedCapturedBytes;
    private long residentBytes;

    /** Retires nothing until it has more than {@code capacity} blocks, so any thread may restore a table. */
    BlockTable(EpochReclaimer reclaimer, BlockKind kind, BlockSource source, int capacity) {
        this.source = source;
        this.kind = kind;
        this.reclaimer = reclaimer;
        this.arena = reclaimer.getArena();
        diskIds = new long[Math.max(capacity, MIN_CAPACITY)];
        slots.set(allocateIndexBlock(Math.multiplyExact(diskIds.length, Long.BYTES)));
    }

    /** Returns the store of the evicted blocks. */
    BlockSource getSource() {
        return source;
    }

    /** Returns the slot of {@code id} and records the access. Thread-safe. */
    long getSlot(int id) {
        return accessSlot(getSlotAddress(id));
    }

    /** Like {@link #getSlot}, for any id that was once in use. Returns 0 if it is not in use now. */
    long findSlot(int id) {
        long slot = getSlot(id);
        return slot > 0 && (slot & REMOVED) != 0 ? 0 : slot;
    }

    /** Calls {@link #getSlot} for the first {@code count} values, in a loop that is short enough for the cache misses to overlap. */
    void replaceIdsBySlots(long[] values, int count) {
        long firstAddress = getSlotAddress(0);
        for (int i = 0; i < count; i++) {
            values[i] = accessSlot(firstAddress + values[i] * Long.BYTES);
        }
    }

    /** Fetches the slots of the first {@code count} {@code ids}, of which the negative ones are ignored. */
    void prefetchSlots(int[] ids, int count, Prefetcher prefetcher) {
        long firstAddress = getSlotAddress(0);
        for (int i = 0; i < count; i++) {
            prefetcher.addAddress(firstAddress + (long) Math.max(ids[i], 0) * Long.BYTES);
        }
        prefetcher.loadAll();
    }

    /** Loads what an edit reads besides the slot; see {@link Arena#prefetch}. */
    int prefetchState(int id) {
        return Boolean.compare(dirtyIds.get(id), capturedIds.get(id));
    }

    /** Returns the memory of the slots and the directory, which cannot be evicted. */
    public long getIndexBytes() {
        return indexBytes;
    }

    public boolean isWriterOffLoop() {
        return isWriterOffLoop;
    }

    /**
     * Hands the table to another thread, or takes it back. The reclaimer stays on the event loop, so retired blocks wait until then.
     */
    public void setWriterOffLoop(boolean value) {
        isWriterOffLoop = value;
        unreportedHandles.forEach(reclaimer::retire);
        unreportedHandles.clear();
    }

    public int getIdLimit() {
        return idLimit;
    }

    public long getReplacedCapturedBytes() {
        return replacedCapturedBytes;
    }

    public long getDirtyBytes() {
        return dirtyBytes;
    }

    /** Returns the memory of the blocks that cannot be evicted until a checkpoint has stored them. */
    public long getUnwrittenBytes() {
        return dirtyBytes + capturedBytes;
    }

    /** Returns the memory of all blocks, including the replaced ones that a checkpoint still holds. */
    public long getBlockBytes() {
        return residentBytes + replacedCapturedBytes;
    }

    public ChangedBlocks getChangedBlocks() {
        return changedBlocks;
    }

    /** Returns the block if it is evicted. */
    public @Nullable DiskBlock findEvicted(int id) {
        return id < idLimit && peekSlot(id) < 0 && contains(id) ? new DiskBlock(this, id, -peekSlot(id)) : null;
    }

    /** Returns the block with its content in memory, if the disk should hold the same bytes. */
    public @Nullable LoadedBlock findClean(int id) {
        byte[] content = isEvictable(id) ? copyResidentBlock(id) : null;
        return content == null ? null : new LoadedBlock(new DiskBlock(this, id, diskIds[id]), content);
    }

    /** Appends a block in its form on disk. Any thread may call it for a captured block. */
    public void writeStoredBlock(long handle, ByteWriter output) {
        try {
            kind.writeStoredBlock(handle, output);
        } finally {
            Reference.reachabilityFence(arena);
        }
    }

    BlockKind getKind() {
        return kind;
    }

    /** Returns the handle of new memory for a block. */
    long allocateBlock(int length) {
        return arena.allocate(kind.pool(), length);
    }

    long copyToArena(byte[] block, int offset, int length) {
        return arena.allocate(kind.pool(), block, offset, length);
    }

    Arena getArena() {
        return arena;
    }

    /** Frees the memory of a {@link DirectMappedCache} after its readers. */
    void retireCache(long handle) {
        retireHandle(handle, false);
    }

    /** Returns the handle of new memory for the slots or the directory. */
    long allocateIndexBlock(int length) {
        indexBytes += Arena.getRegionSize(length);
        return arena.allocate(Arena.Pool.COMPACT, length);
    }

    /** Frees an index block after its readers, which include a running checkpoint if {@code mayBeCaptured}. */
    void retireIndexBlock(long handle, boolean mayBeCaptured) {
        indexBytes -= Arena.getRegionSize(Arena.getLength(handle));
        retireHandle(handle, mayBeCaptured && isCheckpointRunning);
    }

    int add(byte[] block, int offset, int length) {
        return add(copyToArena(block, offset, length));
    }

    int add(long handle) {
        int id = allocateId();
        replace(id, handle);
        return id;
    }

    int addEvicted(long diskId) {
        int id = allocateId();
        diskIds[id] = diskId;
        setSlot(id, -diskId);
        return id;
    }

    /** Returns whether a checkpoint is writing the block, so that it must be replaced instead of edited. */
    boolean isCaptured(int id) {
        return capturedIds.get(id);
    }

    /** Precedes any write to the memory of a block, and adds a clean one to {@link #getChangedBlocks}. */
    void recordStoredCopy(int id) {
        if (!dirtyIds.get(id) && residentIds.get(id) && !changedBlocks.endsWith(diskIds[id])) {
            ByteWriter stored = STORED_BLOCK.get();
            writeStoredBlock(getHandle(id), stored);
            changedBlocks.addCopy(diskIds[id], stored.array(), stored.size());
            stored.resetAndTrim();
        }
    }

    /** Returns a block in its form on disk, or null if it is not in memory. */
    byte @Nullable [] copyResidentBlock(int id) {
        if (!residentIds.get(id)) {
            return null;
        }
        var content = new ByteWriter(Arena.getLength(getHandle(id)));
        writeStoredBlock(getHandle(id), content);
        return content.toByteArray();
    }

    /** Precedes an edit of a block that is not captured. Returns whether the block was clean. */
    boolean markDirty(int id, int length) {
        boolean wasClean = !dirtyIds.get(id);
        if (wasClean) {
            dirtyIds.set(id);
            dirtyBytes += length;
        }
        return wasClean;
    }

    /** Publishes new content for a block. */
    void replace(int id, long handle) {
        recordStoredCopy(id);
        long previous = getHandle(id);
        int length = Arena.getLength(handle);
        setSlot(id, handle);
        if (previous > 0) {
            retire(id, previous);
        }
        dirtyIds.set(id);
        dirtyBytes += length;
        residentBytes += length;
    }

    /** Removes a block. Readers that have already found its id still see its last content. */
    void remove(int id) {
        recordStoredCopy(id);
        if (peekSlot(id) > 0) {
            retire(id, getHandle(id));
            setSlot(id, getHandle(id) | REMOVED);
        }
        dirtyIds.clear(id);
        removedIds.set(id);
        diskIds[id] = 0;
        recentlyRemovedIds.add(id);
    }

    /** Makes a block resident, unless it has been loaded or changed since it was read from {@code diskId}. */
    void install(int id, long diskId, byte[] block) {
        if (hasDiskId(id, diskId) && peekSlot(id) == -diskId) {
            byte[] upgraded = kind.upgradeBlock(block);
            setSlot(id, copyToArena(upgraded, 0, upgraded.length));
            residentBytes += Arena.getLength(getHandle(id));
            if (kind.needsUpgrade(block)) {
                changedBlocks.addCopy(diskId, block, block.length);
                markDirty(id, upgraded.length);
            }
        }
    }

    /** Advances the CLOCK hand over a {@code share} of the blocks, and evicts the clean ones not accessed since its last pass. */
    public void evict(double share) {

        pendingClockSteps += share * idLimit;
        while (pendingClockSteps >= 1) {
            int end = (int) Math.min(idLimit, clockHand + (long) pendingClockSteps);
            pendingClockSteps -= end - clockHand;
            for (int id = residentIds.nextSetBit(clockHand); id >= 0 && id < end; id = residentIds.nextSetBit(id + 1)) {
                evictIfUnreferenced(id);
            }
            clockHand = end % idLimit;
        }
    }

    /** Assigns new disk ids to the dirty blocks and marks them clean. */
    public Capture captureCheckpoint(long firstDiskId) {
        LongArrayList handles = new LongArrayList(dirtyIds.cardinality());
        for (int id = dirtyIds.nextSetBit(0); id >= 0; id = dirtyIds.nextSetBit(id + 1)) {
            diskIds[id] = firstDiskId + handles.size();
            handles.add(getHandle(id));
        }
        var capture = new Capture(Arrays.copyOf(diskIds, idLimit), firstDiskId, handles.toLongArray());
        isCheckpointRunning = true;
        changedBlocks.startCheckpoint();
        capturedIds.or(dirtyIds);
        dirtyIds.clear();
        capturedBytes = dirtyBytes;
        dirtyBytes = 0;
        return capture;
    }

    /** Records that the captured blocks can be read from the store. */
    public void finishCheckpoint() {
        isCheckpointRunning = false;
        changedBlocks.finishCheckpoint();
        capturedIds.clear();
        replacedCapturedHandles.forEach(reclaimer::retire);
        replacedCapturedHandles.clear();
        capturedBytes = 0;
        replacedCapturedBytes = 0;
    }

    /** Releases all memory. No new reader may start, and no checkpoint may be in progress. */
    public void close() {
        finishCheckpoint();
        for (int id = 0; id < idLimit; id++) {
            if (isEvictable(id) || dirtyIds.get(id)) {
                retire(id, getHandle(id));
            }
        }
        retireIndexBlock(slots.get(), false);
        idLimit = 0;
    }

    boolean hasDiskId(int id, long diskId) {
        return id < idLimit && diskIds[id] == diskId;
    }

    boolean contains(int id) {
        return !removedIds.get(id);
    }

    private void evictIfUnreferenced(int id) {
        if (!isEvictable(id)) {
            return;
        }
        long handle = getHandle(id);
        if (peekSlot(id) == handle) {
            setSlot(id, handle | UNREFERENCED);
        } else {
            setSlot(id, -diskIds[id]);
            retire(id, handle);
        }
    }

    private static long accessSlot(long address) {
        long slot = NativeMemory.getLongAcquire(address);
        if ((slot & UNREFERENCED) != 0 && slot > 0) {
            NativeMemory.compareAndSetLong(address, slot, slot - UNREFERENCED);
            return slot - UNREFERENCED;
        }
        return slot;
    }

    private long getSlotAddress(int id) {
        return Arena.getAddress(slots.get()) + (long) id * Long.BYTES;
    }

    private long peekSlot(int id) {
        return NativeMemory.getLong(getSlotAddress(Objects.checkIndex(id, idLimit)));
    }

    private void setSlot(int id, long slot) {
        NativeMemory.setLongRelease(getSlotAddress(Objects.checkIndex(id, idLimit)), slot);
        residentIds.set(id, slot > 0 && (slot & REMOVED) == 0);
    }

    private long getHandle(int id) {
        return peekSlot(id) & ~UNREFERENCED;
    }

    private boolean isEvictable(int id) {
        return residentIds.get(id) && !dirtyIds.get(id) && !capturedIds.get(id);
    }

    private void retire(int id, long handle) {
        int length = Arena.getLength(handle);
        residentBytes -= length;
        if (dirtyIds.get(id)) {
            dirtyBytes -= length;
        }
        boolean isCaptured = capturedIds.get(id);
        if (isCaptured) {
            capturedIds.clear(id);
        }
        retireHandle(handle, isCaptured);
    }

    private void retireHandle(long handle, boolean isCaptured) {
        if (isCaptured) {
            replacedCapturedHandles.add(handle);
            replacedCapturedBytes += Arena.getLength(handle);
        } else if (isWriterOffLoop) {
            unreportedHandles.add(handle);
        } else {
            reclaimer.retire(handle);
        }
    }

    /** Lets later blocks take the ids that no reader still uses. The writer must hold no id of a removed block. */
    void recycleIds() {
        if (!retiredIds.isEmpty() && reclaimer.hasEpochEnded(retiredEpoch)) {
            freeIds.addElements(freeIds.size(), retiredIds.elements(), 0, retiredIds.size());
            retiredIds.clear();
        }
        if (retiredIds.isEmpty() && !recentlyRemovedIds.isEmpty()) {
            retiredIds.addElements(0, recentlyRemovedIds.elements(), 0, recentlyRemovedIds.size());
            recentlyRemovedIds.clear();
            // The stores that made the ids unreachable must precede the load of the epoch.
            VarHandle.fullFence();
            retiredEpoch = reclaimer.getEpoch();
        }
    }

    private int allocateId() {

        if (freeIds.isEmpty() && idLimit == diskIds.length) {
            growSlots();
        }
        int id = freeIds.isEmpty() ? idLimit++ : freeIds.popInt();
        removedIds.clear(id);
        setSlot(id, 0);
        return id;
    }

    /** A reader that still uses the previous array finds earlier copies of the blocks, which have its cut too. */
    private void growSlots() {
        diskIds = Arrays.copyOf(diskIds, idLimit + idLimit / 2);
        long previous = slots.get();
        long grown = allocateIndexBlock(Math.multiplyExact(diskIds.length, Long.BYTES));
        NativeMemory.copy(Arena.getAddress(previous), Arena.getAddress(grown), Arena.getLength(previous));
        slots.set(grown);
        retireIndexBlock(previous, false);
    }
}
