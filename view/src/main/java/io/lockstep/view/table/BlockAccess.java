package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks into the buffer of one reader, which is inside an epoch guard. A copy costs little beside the cache
 * misses that precede it, and all parsing then uses offsets into one bounds-checked array. A reader on an event loop
 * takes evicted blocks only from the page cache. Any other appears empty, and the reader discards its result because
 * {@link #hasMissed}. The same holds for a row that needs more than the reader's memory limit.
 */
public final class BlockAccess {
    /** So many bytes after the last block are readable, which lets fields be loaded as whole words. */
    public static final int PADDING_BYTES = 64;

    private static final int INITIAL_BUFFER_BYTES = 8 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 1 << 20;
    private static final int MAX_CACHED_READS = 64;
    /** The loaded blocks that a read keeps for the cache take at most this part of its memory limit. */
    private static final int LOADED_BYTES_DIVISOR = 4;

    private static final int MAX_LOADED_BYTES = 1 << 20;
    /** A page ends long before this, but a search for errors cannot be continued, and so moves off the event loop. */
    private static final int MAX_LOOP_WORK_BYTES = 8 << 20;
    /** Room after a wide row for the small appends that would otherwise double the buffer. */
    private static final int SLACK_BYTES = 32 << 10;

    private static final byte[] EMPTY_BLOCK = BucketCursor.createEmptyBucket();

    private final Arena arena;
    private final boolean mayBlock;
    private final long memoryLimitBytes;
    private final long maxLoadedBytes;
    private Map<Long, LoadedBlock> loadedBlocksByDiskId = new LinkedHashMap<>();
    private final ByteWriter buffer = new ByteWriter(INITIAL_BUFFER_BYTES);
    private @Nullable BlockSource source;
    private boolean hasMissed;
    private int memoryPerByte;
    private long requiredMemoryBytes;
    private long workBytes;
    private int loadedBytes;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    public BlockAccess(Arena arena, boolean mayBlock, long memoryLimitBytes) {
        this.arena = arena;
        this.mayBlock = mayBlock;
        this.memoryLimitBytes = memoryLimitBytes;
        maxLoadedBytes = Math.min(MAX_LOADED_BYTES, memoryLimitBytes / LOADED_BYTES_DIVISOR);
    }

    public boolean hasMissed() {
        return hasMissed;
    }

    /** Discards the read, after {@link #fitsMemoryLimit} has failed for a single row. */
    public void markMissed() {
        hasMissed = true;
    }

    /** Returns whether the buffer may grow by {@code byteCount}, and otherwise sets {@link #getRequiredMemoryBytes}. */
    public boolean fitsMemoryLimit(int byteCount) {
        long memoryBytes = ((long) buffer.size() + byteCount) * memoryPerByte;
        if (memoryBytes > memoryLimitBytes) {
            requiredMemoryBytes = memoryBytes + (long) SLACK_BYTES * memoryPerByte;
        }
        return memoryBytes <= memoryLimitBytes;
    }

    /** Returns the memory limit with which to repeat a read that has missed, or 0 if the limit was not the cause. */
    public long getRequiredMemoryBytes() {
        return requiredMemoryBytes;
    }

    /** Forgets a failure of {@link #fitsMemoryLimit}, because the read continues with fewer rows at a time. */
    public void clearRequiredMemory() {
        requiredMemoryBytes = 0;
    }

    /** Returns the cost of the read so far, in bytes copied or their equivalent. */
    public long getWorkBytes() {
        return workBytes;
    }

    public void addWork(int byteCount) {
        workBytes += byteCount;
        if (workBytes > MAX_LOOP_WORK_BYTES && !mayBlock) {
            hasMissed = true;
        }
    }

    /**
     * Prepares for the next read, whose evicted blocks are in {@code blockSource}.
     *
     * @param memoryPerBufferByte the heap that the read needs for each byte in the buffer, all its copies counted
     */
    public void reset(BlockSource blockSource, int memoryPerBufferByte) {
        source = blockSource;
        memoryPerByte = memoryPerBufferByte;
        requiredMemoryBytes = 0;
        workBytes = 0;
        loadedBytes = 0;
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

    /**
     * Appends the first {@code fieldCount} fields of the row whose reference is at {@code referenceOffset}. Returns
     * false if the read has missed, or the row exceeds the memory limit.
     */
    public boolean tryAppendOverflowRow(OverflowTable overflow, int referenceOffset, int fieldCount) {
        OverflowTable.Row row = overflow.getRow(buffer.array(), referenceOffset);
        int start = buffer.size();
        for (int field = 0, end = start;
                tryAppendPrefix(overflow.blocks, row, start, end - start + PADDING_BYTES);
                field++) {
            if (field == fieldCount) {
                return true;
            }
            end = RowCodec.skipField(buffer.array(), end);
        }
        return false;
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
        addWork(Math.min(length, maxBytes));
        buffer.reserve(Math.min(length, maxBytes) + PADDING_BYTES);
        arena.copyTo(slot, Math.min(length, maxBytes), buffer);
        return length;
    }

    /** Extends the copy of {@code row} at {@code start} by whole blocks, until it is complete or has {@code minLength}. */
    private boolean tryAppendPrefix(BlockTable table, OverflowTable.Row row, int start, int minLength) {
        int blockCount = Math.ceilDiv(Math.min(minLength, row.length()), OverflowTable.BLOCK_BYTES);
        int index = Math.ceilDiv(buffer.size() - start, OverflowTable.BLOCK_BYTES);
        if (index == blockCount) {
            return true;
        }
        int addedBytes = (blockCount - index) * OverflowTable.BLOCK_BYTES;
        // Beyond the first block the whole row counts, so that a read is not repeated for each wide field.
        int reservedBytes = index == 0 ? addedBytes : start + row.length() - buffer.size();
        if (!fitsMemoryLimit(reservedBytes)) {
            return false;
        }
        buffer.reserve(reservedBytes + SLACK_BYTES);
        for (; index < blockCount && !hasMissed; index++) {
            int id = row.blockIds()[index];
            appendBlock(table, id, table.getSlot(id), OverflowTable.BLOCK_BYTES);
        }
        return !hasMissed;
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
        addWork(Math.min(bytes.length, maxBytes));
        buffer.reserve(Math.min(bytes.length, maxBytes) + PADDING_BYTES);
        buffer.writeBytes(bytes, 0, Math.min(bytes.length, maxBytes));
        return bytes.length;
    }

    private byte @Nullable [] loadBlock(DiskBlock block) {
        LoadedBlock loaded = loadedBlocksByDiskId.get(block.diskId());
        if (loaded != null) {
            return loaded.bytes();
        }
        if (!mayBlock
                && (hasMissed || loadedBlocksByDiskId.size() == MAX_CACHED_READS || loadedBytes >= maxLoadedBytes)) {
            return null;
        }
        BlockSource store = requireNonNull(source);
        byte[] bytes = mayBlock ? store.readBlock(block.diskId()) : store.readCachedBlock(block.diskId());
        if (bytes != null && loadedBytes < maxLoadedBytes) {
            loadedBytes += bytes.length;
            loadedBlocksByDiskId.put(block.diskId(), new LoadedBlock(block, bytes));
        }
        return bytes;
    }
}
