package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.IntMath;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of blocks at one cut into the buffer of one reader, which is inside an epoch guard. A copy costs little beside the cache
 * misses that precede it, and all parsing then uses offsets into one bounds-checked array. A reader on an event loop
 * takes evicted blocks only from the page cache. Any other appears empty, and the reader discards its result because
 * {@link #hasMissed}. The same holds for a row that needs more than the reader's memory limit, and for a block whose
 * writer has been suspended during an edit.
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

    /** For a read that repeats a column many times, the slack alone could otherwise exceed the limit for one row. */
    private static final int MAX_SLACK_MEMORY_BYTES = 4 << 20;

    /** Holds what a reader needs that is a few cuts behind. */
    private static final int FIRST_UNDO_COPY_BYTES = 256;

    private static final int UNDO_COPY_GROWTH_FACTOR = 8;

    /** An edit takes far less time than so many attempts. */
    private static final int MAX_LOCK_ATTEMPTS = 2048;

    /** About a second. A writer that has failed never unlocks, and the repeated read then finds its replica closed. */
    private static final int MAX_BLOCKING_LOCK_ATTEMPTS = 20_000;

    private final VersionFilter versions = new VersionFilter();
    private final boolean mayBlock;
    private final long memoryLimitBytes;
    private final long maxLoadedBytes;
    private Map<DiskBlock, LoadedBlock> loadedBlocks = new LinkedHashMap<>();
    private final ByteWriter buffer = new ByteWriter(INITIAL_BUFFER_BYTES);
    private boolean hasMissed;
    private int memoryPerByte;
    private long requiredMemoryBytes;
    private long workBytes;
    private int loadedBytes;
    private long lastCut;

    public BlockAccess(boolean mayBlock, long memoryLimitBytes) {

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
            requiredMemoryBytes = memoryBytes + Math.min((long) SLACK_BYTES * memoryPerByte, MAX_SLACK_MEMORY_BYTES);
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
     * Prepares for the next read.
     *
     * @param memoryPerBufferByte the heap that the read needs for each byte in the buffer, all its copies counted
     */
    public void reset(int memoryPerBufferByte) {
        memoryPerByte = memoryPerBufferByte;
        requiredMemoryBytes = 0;
        workBytes = 0;
        loadedBytes = 0;
        if (!loadedBlocks.isEmpty()) {
            loadedBlocks = new LinkedHashMap<>();
        }
        hasMissed = false;
        buffer.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
    }

    public Collection<LoadedBlock> getLoadedBlocks() {
        return loadedBlocks.values();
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
        return appendBytes(bytes, 0, bytes.length);
    }

    public int appendBytes(byte[] bytes, int offset, int length) {
        reserve(length);
        buffer.writeBytes(bytes, offset, length);
        return buffer.size() - length;
    }

    /** Returns the buffer's array with room for {@code byteCount} more bytes; follow with {@link #setSize}. */
    public byte[] reserve(int byteCount) {
        return buffer.reserve(byteCount + PADDING_BYTES);
    }

    public void setSize(int size) {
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

    /** Appends the entries that block {@code id}, whose slot the reader has loaded, has at {@code cut}. */
    void appendEntries(BlockTable table, int id, long slot, long cut) {
        if (slot > 0) {
            appendResidentEntries(slot, cut, Integer.MAX_VALUE);
            return;
        }
        byte[] stored = loadEvictedBlock(table, id, slot);
        if (stored != null) {
            appendStoredEntries(table.getKind().upgradeBlock(stored), cut);
        } else if (mayBlock) {
            appendEntries(table, id, table.getSlot(id), cut);
        }
    }

    /** Returns the last cut that had changed the block of the last {@link #appendEntries}. */
    long getLastCut() {
        return lastCut;
    }

    /** Like {@link #appendEntries}, but may stop after {@code maxBytes}, even within an entry. Returns whether it has. */
    boolean appendResidentEntries(long block, long cut, int maxBytes) {
        int start = buffer.size();
        int maxUndoBytes = FIRST_UNDO_COPY_BYTES;
        for (int attempt = 1; !hasMissed; attempt++) {
            long lockWord = BlockFormat.readLockWord(block);
            if (BlockFormat.isLocked(lockWord)) {
                awaitWriter(attempt);
                continue;
            }
            lastCut = BlockFormat.getLastCut(block);
            int entryBytes = BlockFormat.getEntryBytes(block);
            appendRange(
                    block,
                    Arena.getLength(block) - entryBytes,
                    lastCut > cut ? entryBytes : Math.min(entryBytes, maxBytes));
            boolean hasAllUndoRecords = lastCut > cut && appendUndoRecords(block, maxUndoBytes);
            if (!BlockFormat.isUnchangedSince(block, lockWord)) {
                buffer.setSize(start);
            } else if (lastCut <= cut
                    || versions.tryRestoreCut(buffer, start, start + entryBytes, hasAllUndoRecords, cut)) {
                return lastCut <= cut && entryBytes > maxBytes;
            } else {
                maxUndoBytes = IntMath.saturatedMultiply(maxUndoBytes, UNDO_COPY_GROWTH_FACTOR);
            }
        }
        return false;
    }

    /** Appends the last {@code maxBytes} of a block's undo records, and returns whether those are all. */
    private boolean appendUndoRecords(long block, int maxBytes) {
        int gapStart = BlockFormat.getGapStart(block);
        int start = Math.max(BlockFormat.getUndoStart(block), gapStart - maxBytes);
        appendRange(block, start, gapStart - start);
        return start == BlockFormat.getUndoStart(block);
    }

    private void awaitWriter(int attempt) {
        if (attempt < MAX_LOCK_ATTEMPTS) {
            Thread.onSpinWait();
        } else if (mayBlock && attempt < MAX_BLOCKING_LOCK_ATTEMPTS) {
            LockSupport.parkNanos(1);
        } else {
            hasMissed = true;
        }
    }

    private void appendStoredEntries(byte[] block, long cut) {
        int undoStart = BlockFormat.getUndoStart(block);
        int gapStart = BlockFormat.getGapStart(block);
        lastCut = BlockFormat.getLastCut(block);
        addWork(block.length);
        int start = appendBytes(block, gapStart, block.length - gapStart);
        if (lastCut > cut) {
            versions.tryRestoreCut(buffer, start, appendBytes(block, undoStart, gapStart - undoStart), true, cut);
        }
    }

    private void appendRange(long block, int offset, int length) {
        addWork(length);
        reserve(length);
        Arena.copyRange(block, offset, length, buffer);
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
            appendOverflowBlock(table, row.blockIds()[index]);
        }
        return !hasMissed;
    }

    private void appendOverflowBlock(BlockTable table, int id) {
        long slot = table.getSlot(id);
        if (slot > 0) {
            appendRange(slot, 0, Arena.getLength(slot));
            return;
        }
        byte[] stored = loadEvictedBlock(table, id, slot);
        if (stored != null) {
            addWork(stored.length);
            appendBytes(stored);
        } else if (mayBlock) {
            appendOverflowBlock(table, id);
        }
    }

    /** Returns null if the read has missed, or, for a reader that may block, if a checkpoint has outdated {@code slot}. */
    private byte @Nullable [] loadEvictedBlock(BlockTable table, int id, long slot) {
        byte[] bytes = loadBlock(new DiskBlock(table, id, -slot));
        if (bytes == null && !mayBlock) {
            hasMissed = true;
        } else if (bytes == null) {
            checkState(table.getSlot(id) != slot, "stored block %s is missing", -slot);
        }
        return bytes;
    }

    private byte @Nullable [] loadBlock(DiskBlock block) {
        LoadedBlock loaded = loadedBlocks.get(block);
        if (loaded != null) {
            return loaded.bytes();
        }
        if (!mayBlock && (hasMissed || loadedBlocks.size() == MAX_CACHED_READS || loadedBytes >= maxLoadedBytes)) {
            return null;
        }
        BlockSource store = block.table().getSource();
        byte[] bytes = mayBlock ? store.readBlock(block.diskId()) : store.readCachedBlock(block.diskId());
        if (bytes != null && loadedBytes < maxLoadedBytes) {
            loadedBytes += bytes.length;
            loadedBlocks.put(block, new LoadedBlock(block, bytes));
        }
        return bytes;
    }
}
