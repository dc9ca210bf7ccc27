package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens blocks for one reader, which is inside an epoch guard. On an event loop it has no {@link BlockSource}: an
 * evicted block then appears empty, and the reader discards its result because {@link #hasMissed} is true.
 *
 * <p>Readers refer to bytes by {@link Arena} address. A negative slab index names an array of this reader.
 */
public final class BlockAccess {
    /** The address of a row of NULL fields that is wider than any stored row. */
    public static final long NULL_ROW_ADDRESS = -1L << Integer.SIZE;

    private static final int CACHE_LINE_BYTES = 64;
    private static final byte[] NULL_ROW = RowCodec.encode(new Object[Short.MAX_VALUE]);

    private final Arena arena;
    private final @Nullable BlockSource source;
    private final List<byte[]> ownArrays = new ArrayList<>(List.of(NULL_ROW));
    private final List<LoadedBlock> loadedBlocks = new ArrayList<>();
    private final Long2LongMap addressesByDiskId = new Long2LongOpenHashMap();
    private boolean hasMissed;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of prefetch.
    private int prefetchSink;

    public BlockAccess(Arena arena, @Nullable BlockSource source) {
        this.arena = arena;
        this.source = source;
    }

    public boolean hasMissed() {
        return hasMissed;
    }

    public void clearMiss() {
        hasMissed = false;
    }

    public Collection<LoadedBlock> getLoadedBlocks() {
        return loadedBlocks;
    }

    /** Returns the array in which {@link Arena#getOffset} locates {@code address}. */
    public byte[] getArray(long address) {
        return address >= 0 ? arena.getSlab(address) : ownArrays.get((int) ~(address >> Integer.SIZE));
    }

    /** Points {@code cursor} at a block and returns the block's address. */
    long open(BlockTable table, int id, EntryCursor cursor) {
        long slot = table.getSlot(id);
        long address = slot > 0 ? slot : load(new DiskBlock(table, id, -slot));
        byte[] array = getArray(address);
        int offset = Arena.getOffset(address);
        cursor.open(
                array,
                offset,
                address > 0 ? offset + Arena.getLength(array, offset) : address == NULL_ROW_ADDRESS ? 0 : array.length);
        return address;
    }

    /** Loads the first {@code byteCount} bytes at a slot with independent reads, so that their cache misses overlap. */
    void prefetch(long slot, int byteCount) {
        if (slot > 0) {
            byte[] slab = arena.getSlab(slot);
            int sum = 0;
            for (int distance = -1; distance < byteCount; distance += CACHE_LINE_BYTES) {
                sum += slab[Math.min(Arena.getOffset(slot) + distance, slab.length - 1)];
            }
            prefetchSink = sum;
        }
    }

    private long load(DiskBlock block) {
        if (source == null) {
            hasMissed = true;
            return NULL_ROW_ADDRESS;
        }
        if (!addressesByDiskId.containsKey(block.diskId())) {
            byte[] bytes = source.readBlock(block.diskId());
            if (bytes == null) {
                long slot = block.table().getSlot(block.id());
                checkState(slot != -block.diskId(), "stored block %s is missing", block.diskId());
                return slot > 0 ? slot : load(new DiskBlock(block.table(), block.id(), -slot));
            }
            addressesByDiskId.put(block.diskId(), (long) ~ownArrays.size() << Integer.SIZE);
            ownArrays.add(bytes);
            loadedBlocks.add(new LoadedBlock(block, bytes));
        }
        return addressesByDiskId.get(block.diskId());
    }
}
