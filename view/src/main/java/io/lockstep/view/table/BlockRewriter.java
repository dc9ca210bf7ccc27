package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** Builds new blocks from subsets of the versions in one block, without what no retained cut needs. */
final class BlockRewriter {

    /** The offsets of the retained versions in {@link #getBytes}. The caller may reorder them. */
    final IntArrayList versionOffsets = new IntArrayList();

    private final EntryCursor entry = new EntryCursor();
    private final ByteWriter source = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private final BlockTable blocks;
    private int firstCurrentOffset;
    private int retainedUndoBytes;
    private long oldestCut;

    BlockRewriter(BlockTable blocks) {
        this.blocks = blocks;
    }

    void loadBlock(long block, Retention retention) {
        source.reset();
        BlockFormat.copyWithoutGap(block, source);
        byte[] bytes = source.array();
        firstCurrentOffset = BlockFormat.getGapStart(bytes);
        oldestCut = retention.getOldestCut();
        retainedUndoBytes = 0;
        versionOffsets.clear();
        entry.open(bytes, BlockFormat.getUndoStart(bytes), source.size());
        while (entry.nextEntry()) {
            if (isCurrent(entry.entryStart)) {
                versionOffsets.add(entry.entryStart);
                continue;
            }
            if (retention.intersects(entry.readFirstCut(), BlockFormat.getReplacingCut(bytes, entry.entryEnd))) {
                versionOffsets.add(entry.entryStart);
                retainedUndoBytes += entry.getEntryLength() + BlockFormat.UNDO_TRAILER_BYTES;
            }
            entry.moveBefore(entry.entryEnd + BlockFormat.UNDO_TRAILER_BYTES);
        }
    }

    byte[] getBytes() {
        return source.array();
    }

    int getRetainedUndoBytes() {
        return retainedUndoBytes;
    }

    boolean isCurrent(int versionOffset) {
        return versionOffset >= firstCurrentOffset;
    }

    /** Returns a cursor at the version with the given index in {@link #versionOffsets}, which is valid until the next call. */
    EntryCursor selectVersion(int index) {
        entry.moveTo(versionOffsets.getInt(index));
        return entry;
    }

    /** Returns a cursor at any version of the loaded block, even an expired one, or null if it had none. */
    @Nullable
    EntryCursor selectAnyVersion() {
        entry.moveBefore(BlockFormat.getUndoStart(source.array()));
        return entry.nextEntry() ? entry : null;
    }

    /**
     * Returns the handle of a new block with the versions {@code [from, to)}, whose order in {@link #versionOffsets} it changes.
     *
     * @param fences the lower fence of {@code lowerFenceLength} bytes, then the upper fence
     */
    long buildBlock(int from, int to, ByteWriter fences, int lowerFenceLength, int minGapBytes) {
        if (retainedUndoBytes > 0) {
            IntArrays.quickSort(versionOffsets.elements(), from, to);
        }
        BlockFormat.startBlock(
                output, lowerFenceLength, fences.size() - lowerFenceLength, BlockFormat.getLastCut(source.array()));
        output.writeBytes(fences.array(), 0, fences.size());
        int index = from;
        for (; index < to && !isCurrent(versionOffsets.getInt(index)); index++) {
            selectVersion(index);
            output.writeBytes(entry.bytes, entry.entryStart, entry.getEntryLength() + BlockFormat.UNDO_TRAILER_BYTES);
        }
        int gapStart = output.size();
        for (; index < to; index++) {
            selectVersion(index);
            if (entry.entryEnd > entry.rowEnd && entry.readFirstCut() <= oldestCut) {
                entry.writeVersion(output, entry.weight, 0);
            } else {
                output.writeBytes(entry.bytes, entry.entryStart, entry.getEntryLength());
            }
        }
        BlockFormat.finishBlock(output, gapStart, gapStart);
        int length = Arena.roundUpLength(output.size() + minGapBytes);
        int entryBytes = output.size() - gapStart;
        long block = blocks.allocateBlock(length);
        NativeMemory.copyFromArray(output.array(), 0, Arena.getAddress(block), gapStart);
        NativeMemory.copyFromArray(output.array(), gapStart, Arena.getAddress(block) + length - entryBytes, entryBytes);
        return block;
    }

    void trimBuffers(int maxBytes) {
        entry.close();
        source.resetAndTrim(maxBytes);
        output.resetAndTrim(maxBytes);
        versionOffsets.clear();
        versionOffsets.trim(maxBytes / Integer.BYTES);
    }
}
