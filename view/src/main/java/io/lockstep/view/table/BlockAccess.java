package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks into the buffer of one reader, which is inside an epoch guard. A copy costs little beside the cache
 * misses that precede it, and all parsing then uses offsets into one bounds-checked array. A reader on an event loop
 * takes evicted blocks only from the page cache. Any other appears empty, and the reader discards its result because
 * {@link #hasMissed}.
 */
public final class BlockAccess {
    /** So many bytes after the last block are readable, which lets fields be loaded as whole words. */
    public static final int PADDING_BYTES = 64;

    private static final int INITIAL_BUFFER_BYTES = 8 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 1 << 20;
    private static final int MAX_CACHED_READS = 64;
    private static final byte[] EMPTY_BLOCK = BucketCursor.createEmptyBucket();

    private final Arena arena;
    private final boolean mayBlock;
    private Map<Long, LoadedBlock> loadedBlocksByDiskId = new LinkedHashMap<>();
    private final ByteWriter buffer = new ByteWriter(INITIAL_BUFFER_BYTES);
    private BlockSource source = _ -> null;
    private boolean hasMissed;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    public BlockAccess(Arena arena, boolean mayBlock) {
        this.arena = arena;
        this.mayBlock = mayBlock;
    }

    public boolean hasMissed() {
        return hasMissed;
    }

    /** Prepares for the next read, whose evicted blocks are in {@code blockSource}. */
    public void reset(BlockSource blockSource) {
        source = blockSource;
        if (!loadedBlocksByDiskId.isEmpty()) {
            loadedBlocksByDiskId = new LinkedHashMap<>();
        }
        hasMissed = false;
        buffer.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
    }

    public Collection<LoadedBlock> getLoadedBlocks() {
        return loadedBlocksByDiskId.values();
    }

    /** Returns the buffer's array, which the next copy may replace. */
    public byte[] getBytes() {
        return buffer.array();
    }

    public int getSize() {
        return buffer.size();
    }

    /** Appends {@code bytes} to the buffer and returns their offset. */
    public int appendBytes(byte[] bytes) {
        buffer.reserve(bytes.length + PADDING_BYTES);
        buffer.writeBytes(bytes);
        return buffer.size() - bytes.length;
    }

    public void truncate(int size) {
        buffer.setSize(size);
    }

    /** Fetches the first {@code maxBytes} of the block in {@code slot}, if it is resident. */
    void prefetch(long slot, int maxBytes) {
        if (slot > 0) {
            prefetchSink += Arena.prefetch(slot, maxBytes);
        }
    }

    /** Fetches the first three or four cache lines of the resident blocks among the first {@code count} {@code slots}. */
    void prefetchSmallBlocks(long[] slots, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[i] > 0 ? Arena.prefetchSmall(slots[i]) : 0;
        }
        prefetchSink += sum;
    }

    /** Appends at most {@code maxBytes} of each block. Copy i lies between {@code offsets} i and i + 1, and is empty for an evicted block. */
    void appendResidentBlocks(long[] slots, int count, int maxBytes, int[] offsets) {
        byte[] bytes = buffer.reserve(count * maxBytes + PADDING_BYTES);
        int size = buffer.size();
        for (int i = 0; i < count; i++) {
            offsets[i] = size;
            size += slots[i] > 0 ? arena.copyPrefix(slots[i], maxBytes, bytes, size) : 0;
        }
        offsets[count] = size;
        buffer.setSize(size);
    }

    /** Appends at most {@code maxBytes} of block {@code id}, whose slot the reader has loaded, and returns its whole length. */
    int appendBlock(BlockTable table, int id, long slot, int maxBytes) {
        if (slot <= 0) {
            return appendEvictedBlock(new DiskBlock(table, id, -slot), maxBytes);
        }
        int length = Arena.getLength(slot);
        buffer.reserve(Math.min(length, maxBytes) + PADDING_BYTES);
        arena.copyTo(slot, Math.min(length, maxBytes), buffer);
        return length;
    }

    private int appendEvictedBlock(DiskBlock block, int maxBytes) {
        byte[] bytes = loadBlock(block);
        if (bytes == null && !mayBlock) {
            hasMissed = true;
            bytes = EMPTY_BLOCK;
        } else if (bytes == null) {
            long slot = block.table().getSlot(block.id());
            checkState(slot != -block.diskId(), "stored block %s is missing", block.diskId());
            return appendBlock(block.table(), block.id(), slot, maxBytes);
        }
        buffer.reserve(Math.min(bytes.length, maxBytes) + PADDING_BYTES);
        buffer.writeBytes(bytes, 0, Math.min(bytes.length, maxBytes));
        return bytes.length;
    }

    private byte @Nullable [] loadBlock(DiskBlock block) {
        LoadedBlock loaded = loadedBlocksByDiskId.get(block.diskId());
        if (loaded != null) {
            return loaded.bytes();
        }
        if (!mayBlock && (hasMissed || loadedBlocksByDiskId.size() == MAX_CACHED_READS)) {
            return null;
        }
        byte[] bytes = mayBlock ? source.readBlock(block.diskId()) : source.readCachedBlock(block.diskId());
        if (bytes != null) {
            loadedBlocksByDiskId.put(block.diskId(), new LoadedBlock(block, bytes));
        }
        return bytes;
    }
}
