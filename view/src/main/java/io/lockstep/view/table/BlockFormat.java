package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The format of a chunk or a bucket. Its two parts grow toward each other, so a row that is added at the front moves
 * nothing, and a reader of the newest cut fetches no history. Every {@code block} parameter is an {@link Arena} handle.
 *
 * <pre>
 * block        header, lower fence, upper fence, undo records from oldest to newest, gap, current entries
 * header       long lock word, long last cut that changed the block, int offset of the gap, int bytes of the current entries
 * lock word    byte format version, byte lengths of the two fences, 40-bit sequence number, which is odd during an edit
 * undo record  a replaced entry, long cut that replaced it, int length of that entry
 * </pre>
 *
 * {@link EntryCursor} describes an entry. Numbers are little-endian, and a block on disk has no gap. The <em>fences</em>
 * never change: the keys in {@code [lower, upper)} belong to the chunk for as long as it exists, and others may too. See journal/design/view-in-place.md.
 */
final class BlockFormat {

    static final int HEADER_BYTES = 24;
    static final int UNDO_TRAILER_BYTES = Long.BYTES + Integer.BYTES;
    static final int MAX_FENCE_BYTES = 64;

    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The first byte of a block of release 0.3.0 is 0. */
    private static final byte VERSION = 1;

    private static final int LAST_CUT_OFFSET = 8;
    private static final int GAP_OFFSET = 16;
    private static final int ENTRY_BYTES_OFFSET = 20;
    private static final long SEQUENCE_INCREMENT = 1 << 24;

    static {
        checkState(ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN), "views need a little-endian processor");
    }

    private BlockFormat() {}

    /** Starts a block in {@code output}. The caller appends the fences and the other parts, and calls {@link #finishBlock}. */
    static void startBlock(ByteWriter output, int lowerFenceLength, int upperFenceLength, long lastCut) {
        output.reset();
        byte[] bytes = output.reserve(HEADER_BYTES);
        LONGS.set(bytes, 0, (long) (VERSION | (lowerFenceLength << 8) | (upperFenceLength << 16)));
        LONGS.set(bytes, LAST_CUT_OFFSET, lastCut);
        output.setSize(HEADER_BYTES);
    }

    static void finishBlock(ByteWriter output, int gapStart, int gapEnd) {
        INTS.set(output.array(), GAP_OFFSET, gapStart);
        INTS.set(output.array(), ENTRY_BYTES_OFFSET, output.size() - gapEnd);
    }

    static byte[] createEmptyBlock() {
        var block = new ByteWriter();
        startBlock(block, 0, 0, 0);
        finishBlock(block, HEADER_BYTES, HEADER_BYTES);
        return block.toByteArray();
    }

    /** Completes the undo record whose entry starts at {@code entryStart}. */
    static void writeUndoTrailer(ByteWriter output, int entryStart, long replacingCut) {
        byte[] bytes = output.reserve(UNDO_TRAILER_BYTES);
        LONGS.set(bytes, output.size(), replacingCut);
        INTS.set(bytes, output.size() + Long.BYTES, output.size() - entryStart);
        output.setSize(output.size() + UNDO_TRAILER_BYTES);
    }

    static long getReplacingCut(byte[] bytes, int trailerStart) {
        return (long) LONGS.get(bytes, trailerStart);
    }

    static int getUndoRecordStart(byte[] bytes, int trailerStart) {
        return trailerStart - (int) INTS.get(bytes, trailerStart + Long.BYTES);
    }

    static boolean hasCurrentVersion(byte[] storedBlock) {
        return storedBlock[0] == VERSION;
    }

    /** Appends a block, which no thread is editing, in its form on disk. */
    static void copyWithoutGap(long block, ByteWriter output) {
        int entryBytes = getEntryBytes(block);
        Arena.copyRange(block, 0, getGapStart(block), output);
        Arena.copyRange(block, Arena.getLength(block) - entryBytes, entryBytes, output);
    }

    /** Starts an optimistic read, which counts only if the result is not locked, and {@link #isUnchangedSince} holds afterwards. */
    static long readLockWord(long block) {
        return NativeMemory.getLongAcquire(Arena.getAddress(block));
    }

    static boolean isLocked(long lockWord) {
        return (lockWord & SEQUENCE_INCREMENT) != 0;
    }

    static boolean isUnchangedSince(long block, long lockWord) {
        VarHandle.loadLoadFence();
        return readLockWord(block) == lockWord;
    }

    static void startEdit(long block) {
        incrementSequence(block);
        VarHandle.storeStoreFence();
    }

    static void finishEdit(long block, long lastCut, int gapStart, int entryBytes) {
        long address = Arena.getAddress(block);
        NativeMemory.setLong(address + LAST_CUT_OFFSET, lastCut);
        NativeMemory.setInt(address + GAP_OFFSET, gapStart);
        NativeMemory.setInt(address + ENTRY_BYTES_OFFSET, entryBytes);
        incrementSequence(block);
    }

    static long getLastCut(long block) {
        return NativeMemory.getLong(Arena.getAddress(block) + LAST_CUT_OFFSET);
    }

    static long getLastCut(byte[] storedBlock) {
        return (long) LONGS.get(storedBlock, LAST_CUT_OFFSET);
    }

    static int getUndoStart(long block) {
        return decodeUndoStart(NativeMemory.getInt(Arena.getAddress(block)));
    }

    static int getUndoStart(byte[] storedBlock) {
        return decodeUndoStart((int) INTS.get(storedBlock, 0));
    }

    static int getGapStart(long block) {
        return NativeMemory.getInt(Arena.getAddress(block) + GAP_OFFSET);
    }

    static int getGapStart(byte[] storedBlock) {
        return (int) INTS.get(storedBlock, GAP_OFFSET);
    }

    static int getEntryBytes(long block) {
        return NativeMemory.getInt(Arena.getAddress(block) + ENTRY_BYTES_OFFSET);
    }

    static int getEntryBytes(byte[] storedBlock) {
        return (int) INTS.get(storedBlock, ENTRY_BYTES_OFFSET);
    }

    static int getLowerFenceLength(long block) {
        return NativeMemory.getByte(Arena.getAddress(block) + 1);
    }

    static boolean isWithinFences(long block, SearchKey key) {
        long address = Arena.getAddress(block);
        return key.compareToMemory(0, address + HEADER_BYTES, getLowerFenceLength(block)) >= 0
                && compareToUpperFence(block, key) < 0;
    }

    static int compareToUpperFence(long block, SearchKey key) {
        long address = Arena.getAddress(block);
        return key.compareToMemory(
                0, address + HEADER_BYTES + getLowerFenceLength(block), NativeMemory.getByte(address + 2));
    }

    private static int decodeUndoStart(int lockWord) {
        return HEADER_BYTES + ((lockWord >> 8) & 0xFF) + ((lockWord >> 16) & 0xFF);
    }

    private static void incrementSequence(long block) {
        long address = Arena.getAddress(block);
        NativeMemory.setLongRelease(address, NativeMemory.getLong(address) + SEQUENCE_INCREMENT);
    }
}
