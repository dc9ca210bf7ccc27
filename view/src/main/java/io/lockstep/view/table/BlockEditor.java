package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.Prefetcher;

/**
 * Changes one entry of a block at a time, in place and under the block's sequence lock. The entries before it move into
 * the gap, so an edit touches only what its search has touched. A block is copied only if its gap is too small even
 * without the expired undo records, or if a checkpoint is writing it.
 */
final class BlockEditor {

    /** A search copies this much of a large block first, because most changes are near the front. */
    private static final int FIRST_COPY_BYTES = 96;

    private static final int COPY_GROWTH_FACTOR = 5;
    private static final int MAX_SINGLE_COPY_BYTES = 768;

    /** A typical edit touches this much of the gap before the entries. */
    private static final int PREFETCHED_GAP_BYTES = 56;

    /** An insertion is usually at the front, whereas a replaced entry has to be searched. */
    private static final int INSERTION_LINE_COUNT = 3;

    private static final int REPLACEMENT_LINE_COUNT = 5;

    private static final int MAX_UNDO_RESERVE_BYTES = 256;
    private static final int MAX_NARROW_ENTRY_BYTES = 36;

    /** The entry that the last search has stopped at, in a copy of the current entries. */
    final EntryCursor entry = new EntryCursor();

    private final EntryCursor neighbour = new EntryCursor();
    private final EntryCursor undoEntry = new EntryCursor();
    private final ByteWriter copiedEntries = new ByteWriter();
    private final ByteWriter undoRecords = new ByteWriter();
    private final BlockTable blocks;
    private final WriteQuota quota;

    private int maxEntryBytes;
    private int id;
    private long block;
    private int length;
    private int undoStart;
    private int gapStart;
    private int entryBytes;
    private int editStart;
    private int replacedBytes;
    private boolean wasCopied;
    private boolean wasAtEnd;

    BlockEditor(BlockTable blocks, WriteQuota quota) {
        this.blocks = blocks;
        this.quota = quota;
    }

    /** Adds the cache lines that an edit is likely to touch. It reads the block's header. */
    static void addEditedLines(long block, boolean needsUndoRecord, Prefetcher prefetcher) {
        prefetcher.addLines(
                block,
                Arena.getLength(block) - BlockFormat.getEntryBytes(block) - PREFETCHED_GAP_BYTES,
                needsUndoRecord ? REPLACEMENT_LINE_COUNT : INSERTION_LINE_COUNT);
        if (needsUndoRecord) {
            prefetcher.addLines(block, BlockFormat.getGapStart(block), 2);
        }
    }

    /** Selects a resident block for one search and one {@link #replaceEntry}. A copy has room for entries of up to {@code splitBytes}. */
    void open(int blockId, long handle, int splitBytes) {
        maxEntryBytes = splitBytes;
        id = blockId;
        block = handle;
        length = Arena.getLength(handle);
        undoStart = BlockFormat.getUndoStart(handle);
        gapStart = BlockFormat.getGapStart(handle);
        entryBytes = BlockFormat.getEntryBytes(handle);
        wasCopied = false;
        checkState(
                gapStart >= undoStart && entryBytes >= 0 && entryBytes <= length - gapStart,
                "the header of block %s is damaged",
                blockId);
    }

    /** Finds the position of {@code key} in a chunk, and returns whether {@link #entry} has that entry key. */
    boolean seek(SearchKey key) {
        int resumeOffset = 0;
        for (int byteCount = FIRST_COPY_BYTES;
                byteCount < MAX_SINGLE_COPY_BYTES && entryBytes > MAX_SINGLE_COPY_BYTES;
                byteCount *= COPY_GROWTH_FACTOR) {
            copyEntries(resumeOffset, byteCount);
            entry.limit -= EntryCursor.MAX_HEADER_BYTES;
            boolean isFound = entry.seek(key);
            if (entry.entryStart < entry.limit && entry.entryEnd <= byteCount) {
                return setEditedRange(entry.entryStart, isFound);
            }
            resumeOffset = entry.entryStart <= byteCount ? entry.entryStart : 0;
        }
        copyEntries(resumeOffset, entryBytes);
        boolean isFound = entry.seek(key);
        return setEditedRange(entry.entryStart, isFound);
    }

    /** Returns true only if {@code key} sorts between the neighbours of the entry that {@link #seek} has found. */
    boolean canReplaceBy(SearchKey key) {
        neighbour.open(entry.bytes, entry.precedingStart, entry.limit);
        if (editStart > 0 && neighbour.nextEntry() && neighbour.compareEntryKey(key) >= 0) {
            return false;
        }
        neighbour.moveBefore(entry.entryEnd);
        return entry.entryEnd == entryBytes
                || (neighbour.nextEntry()
                        && neighbour.entryEnd <= copiedEntries.size()
                        && neighbour.compareEntryKey(key) > 0);
    }

    /** Returns whether {@code key} sorts before the entry, if any, at which {@link #seek} has stopped. */
    boolean precedesEntry(SearchKey key) {
        return editStart == entryBytes || entry.compareEntryKey(key) > 0;
    }

    /** Returns whether a bucket has the key of {@code change}, whose entry is then {@link #entry}. */
    boolean findKey(EntryCursor change) {
        copyEntries(0, entryBytes);
        boolean isFound = entry.findKey(change.bytes, change.keyStart, change.rowStart);
        return setEditedRange(isFound ? entry.entryStart : 0, isFound);
    }

    /** From {@code cut} on, puts a range of {@code source}, which may be empty, in the position of the entry that was searched. */
    void replaceEntry(byte[] source, int from, int to, long cut, Retention retention) {
        int addedBytes = to - from - replacedBytes;
        boolean needsUndoRecord = replacedBytes > 0 && retention.intersects(entry.readFirstCut(), cut);
        int undoBytes = needsUndoRecord ? replacedBytes + BlockFormat.UNDO_TRAILER_BYTES : 0;
        blocks.recordStoredCopy(id);
        if (addedBytes + undoBytes > getGapBytes() || blocks.isCaptured(id)) {
            reserveGap(addedBytes, undoBytes, retention);
        }
        quota.consume(blocks.markDirty(id, length) ? length : copiedEntries.size() + to - from);

        long address = Arena.getAddress(block);
        long firstEntry = address + length - entryBytes - addedBytes;
        long lastCut = Math.max(cut, BlockFormat.getLastCut(block));
        if (needsUndoRecord) {
            copiedEntries.setSize(editStart + replacedBytes);
            BlockFormat.writeUndoTrailer(copiedEntries, editStart, cut);
        }
        BlockFormat.startEdit(block);
        if (needsUndoRecord) {
            NativeMemory.copyFromArray(copiedEntries.array(), editStart, address + gapStart, undoBytes);
        }
        if (addedBytes != 0 && editStart > 0) {
            NativeMemory.copyFromArray(copiedEntries.array(), 0, firstEntry, editStart);
        }
        if (to > from) {
            NativeMemory.copyFromArray(source, from, firstEntry + editStart, to - from);
        }
        gapStart += undoBytes;
        entryBytes += addedBytes;
        BlockFormat.finishEdit(block, lastCut, gapStart, entryBytes);
    }

    /** Returns whether the last search has found {@link #entry}, which an edit then replaces. */
    boolean hasFoundEntry() {
        return replacedBytes > 0;
    }

    int getEntryBytes() {
        return entryBytes;
    }

    int getUndoBytes() {
        return gapStart - undoStart;
    }

    /** Returns the bytes of the block that are not current entries. */
    int getOverheadBytes() {
        return length - entryBytes;
    }

    /** Returns whether the last edit was at the first entry, where the next one of an index on a descending sequence will be too. */
    boolean wasAtFront() {
        return editStart == 0;
    }

    /** Returns whether the last edit has appended, as the next one of an ascending sequence will. */
    boolean wasAtEnd() {
        return wasAtEnd;
    }

    /** Returns whether the last edit has moved the block to new memory. */
    boolean wasCopied() {
        return wasCopied;
    }

    /** Returns whether room for undo records like that of the last edit would multiply the size of a bucket. */
    boolean hasReplacedWideEntry() {
        return replacedBytes > MAX_NARROW_ENTRY_BYTES;
    }

    void trimBuffers(int maxBytes) {
        entry.close();
        neighbour.close();
        undoEntry.close();
        copiedEntries.resetAndTrim(maxBytes);
        undoRecords.resetAndTrim(maxBytes);
    }

    private boolean setEditedRange(int start, boolean isFound) {
        editStart = start;
        replacedBytes = isFound ? entry.getEntryLength() : 0;
        wasAtEnd = start == entryBytes;
        checkState(start + replacedBytes <= entryBytes, "an entry of block %s exceeds the block", id);
        return isFound;
    }

    private int getGapBytes() {
        return length - entryBytes - gapStart;
    }

    /** Copies the first {@code byteCount} bytes of the entries, and makes the one at {@code nextOffset} the next. */
    private void copyEntries(int nextOffset, int byteCount) {
        copiedEntries.reset();
        // A search may compare an entry that is only partly copied, and then ignores the result.
        copiedEntries.reserve(entryBytes + BlockFormat.UNDO_TRAILER_BYTES);
        Arena.copyRange(block, length - entryBytes, byteCount, copiedEntries);
        entry.open(copiedEntries.array(), nextOffset, byteCount);
    }

    /** Makes the block writable and its gap large enough. The reserve grows with what is kept, so an edit costs amortized constant time. */
    private void reserveGap(int addedBytes, int undoBytes, Retention retention) {

        copyRetainedUndoRecords(retention);
        int keptBytes = undoRecords.size();
        gapStart = undoStart + keptBytes;
        int requiredBytes = Math.max(addedBytes, 0) + undoBytes;
        int undoReserve = computeUndoReserve(undoBytes, keptBytes);
        int gapBytes = requiredBytes + undoReserve + computeInsertionReserve(addedBytes);
        boolean isGapSuitable =
                getGapBytes() >= requiredBytes + keptBytes / 4 && getGapBytes() <= Math.max(4 * gapBytes, entryBytes);
        if (isGapSuitable && !blocks.isCaptured(id)) {
            BlockFormat.startEdit(block);
            storeUndoRecords();
            quota.consume(keptBytes);
            return;
        }
        long previous = block;
        int previousGapEnd = length - entryBytes;
        length = Arena.roundUpLength(gapStart + (isGapSuitable ? getGapBytes() : gapBytes) + entryBytes);
        block = blocks.allocateBlock(length);
        NativeMemory.copy(Arena.getAddress(previous), Arena.getAddress(block), undoStart);
        NativeMemory.copy(
                Arena.getAddress(previous) + previousGapEnd, Arena.getAddress(block) + length - entryBytes, entryBytes);
        BlockFormat.startEdit(block);
        storeUndoRecords();
        blocks.replace(id, block);
        quota.consume(length);
        wasCopied = true;
    }

    private int computeUndoReserve(int undoBytes, int keptBytes) {
        boolean isAffordable = maxEntryBytes > 0 || !hasReplacedWideEntry();
        return undoBytes == 0
                ? 0
                : Math.max(keptBytes, isAffordable ? Math.min(2 * undoBytes, MAX_UNDO_RESERVE_BYTES) : 0);
    }

    /** An insertion at either end is probably part of a sequence. Others spread over all chunks, and get a smaller reserve. */
    private int computeInsertionReserve(int addedBytes) {
        return addedBytes <= 0
                ? 0
                : Math.clamp(maxEntryBytes - entryBytes, 0, wasAtFront() || wasAtEnd ? entryBytes / 2 : entryBytes / 8);
    }

    private void storeUndoRecords() {
        NativeMemory.copyFromArray(undoRecords.array(), 0, Arena.getAddress(block) + undoStart, undoRecords.size());
        BlockFormat.finishEdit(block, BlockFormat.getLastCut(block), gapStart, entryBytes);
    }

    private void copyRetainedUndoRecords(Retention retention) {
        undoRecords.reset();
        Arena.copyRange(block, undoStart, gapStart - undoStart, undoRecords);
        byte[] bytes = undoRecords.array();
        int keptBytes = 0;
        undoEntry.open(bytes, 0, undoRecords.size());
        while (undoEntry.nextEntry()) {
            long replacingCut = BlockFormat.getReplacingCut(bytes, undoEntry.entryEnd);
            // The later records are newer, and a row that changes in every cut has hundreds.
            int end = replacingCut > retention.horizon()
                    ? undoRecords.size()
                    : undoEntry.entryEnd + BlockFormat.UNDO_TRAILER_BYTES;
            if (retention.intersects(undoEntry.readFirstCut(), replacingCut)) {
                System.arraycopy(bytes, undoEntry.entryStart, bytes, keptBytes, end - undoEntry.entryStart);
                keptBytes += end - undoEntry.entryStart;
            }
            undoEntry.moveBefore(end);
        }
        undoRecords.setSize(keptBytes);
    }
}
