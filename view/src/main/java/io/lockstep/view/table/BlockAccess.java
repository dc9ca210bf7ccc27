package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Opens blocks for one reader, which is inside an epoch guard. On an event loop it has no {@link BlockSource}: an
 * evicted block then appears empty, and the reader discards its result because {@link #hasMissed} is true.
 */
public final class BlockAccess {
    private static final int CACHE_LINE_BYTES = 64;

    private final Arena arena;
    private final @Nullable BlockSource source;
    private final Long2ObjectMap<LoadedBlock> loadedBlocks = new Long2ObjectLinkedOpenHashMap<>();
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
        return loadedBlocks.values();
    }

    void open(BlockTable table, int id, EntryCursor cursor) {
        long slot = table.getSlot(id);
        if (slot > 0) {
            byte[] slab = arena.getSlab(slot);
            int offset = Arena.getOffset(slot);
            cursor.open(slab, offset, offset + Arena.getLength(slab, offset));
        } else if (source == null) {
            hasMissed = true;
            cursor.open(cursor.bytes, 0, 0);
        } else {
            openFromDisk(source, new DiskBlock(table, id, -slot), cursor);
        }
    }

    /** Loads the first {@code byteCount} bytes at a slot with independent reads, so that their cache misses overlap. */
    void prefetch(long slot, int byteCount) {
        if (slot > 0) {
            byte[] slab = arena.getSlab(slot);
            int end = Math.min(slab.length, Arena.getOffset(slot) + byteCount);
            int sum = 0;
            for (int offset = Arena.getOffset(slot) - 1; offset < end; offset += CACHE_LINE_BYTES) {
                sum += slab[offset];
            }
            prefetchSink = sum;
        }
    }

    private void openFromDisk(BlockSource disk, DiskBlock block, EntryCursor cursor) {
        LoadedBlock loaded = loadedBlocks.get(block.diskId());
        if (loaded == null) {
            byte[] bytes = disk.readBlock(block.diskId());
            if (bytes == null) {
                checkState(
                        block.table().getSlot(block.id()) != -block.diskId(),
                        "stored block %s is missing",
                        block.diskId());
                open(block.table(), block.id(), cursor);
                return;
            }
            loaded = new LoadedBlock(block, bytes);
            loadedBlocks.put(block.diskId(), loaded);
        }
        cursor.open(loaded.bytes(), 0, loaded.bytes().length);
    }
}
