package io.lockstep.view.table;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * The changes that a table has received but not applied, in the order of their cuts. A pass takes them a batch at a time,
 * and keeps those that it defers.
 *
 * <pre>
 * change   int lookup member times 2, plus 1 if the weight is negative; an entry with the absolute weight
 * </pre>
 */
final class ChangeQueue {

    /** How many changes are located and fetched together, so that their cache misses overlap. */
    static final int BATCH_SIZE = 32;

    /** Wider rows fill a chunk with a few insertions, so a run saves little. */
    private static final int MAX_SEPARATED_BYTES = 16 << 10;

    private final ByteWriter changes = new ByteWriter(0);
    private final EntryCursor entry = new EntryCursor();

    /** The offsets of the changes of the batch, and that of the next change. */
    private final int[] batchOffsets = new int[BATCH_SIZE + 1];

    private int nextOffset;
    private int deferredBytes;

    boolean isEmpty() {
        return changes.size() == 0;
    }

    void add(ChangeReader change, long cut, int member) {
        // The value of a deleted lookup key is not stored, and may be wide.
        int rowLength = change.channel() >= ChangeFormat.FIRST_LOOKUP_CHANNEL && change.weight() <= 0
                ? 0
                : change.valueLength();
        writeHeader(member, change.keyLength(), rowLength, change.weight(), cut);
        changes.writeBytes(change.payload(), change.keyOffset(), change.keyLength());
        changes.writeBytes(change.payload(), change.valueOffset(), rowLength);
        EntryCursor.writeFirstCut(changes, cut);
    }

    /** Adds a result of {@link #copyChanges}. */
    void addAll(byte[] copiedChanges) {
        changes.writeBytes(copiedChanges);
    }

    byte[] copyChanges() {
        return changes.toByteArray();
    }

    /** Moves to the next batch of the pass, and returns its size. */
    int nextBatch() {
        int count = 0;
        entry.open(changes.array(), 0, changes.size());
        for (; count < BATCH_SIZE && nextOffset < changes.size(); count++) {
            batchOffsets[count] = nextOffset;
            nextOffset = select(count).entryEnd;
        }
        batchOffsets[count] = nextOffset;
        return count;
    }

    /**
     * If the batch only moves rows of a multiset to other keys within one cut, puts its insertions before its removals. A changed
     * sort key then gives two ascending runs, instead of alternating between two chunks.
     */
    void separateMovedRows(int count) {
        if (count < BATCH_SIZE || !hasOnlyMoves()) {
            return;
        }
        int[] newOffsets = new int[BATCH_SIZE];
        byte[] bytes = Arrays.copyOfRange(changes.array(), batchOffsets[0], batchOffsets[count]);
        int firstInsertion = isRemoval(0) ? 1 : 0;
        int keyStart = select(0).keyStart;
        int rowEnd = entry.rowEnd;
        boolean isDescending =
                Arrays.compareUnsigned(entry.bytes, keyStart, rowEnd, entry.bytes, select(2).keyStart, entry.rowEnd)
                        > 0;
        for (int position = 0, offset = batchOffsets[0]; position < count; position++) {
            int pair = isDescending ? count / 2 - 1 - position % (count / 2) : position % (count / 2);
            int index = 2 * pair + (position < count / 2 ? firstInsertion : 1 - firstInsertion);
            int length = batchOffsets[index + 1] - batchOffsets[index];
            System.arraycopy(bytes, batchOffsets[index] - batchOffsets[0], changes.array(), offset, length);
            newOffsets[position] = offset;
            offset += length;
        }
        System.arraycopy(newOffsets, 0, batchOffsets, 0, count);
    }

    /** Judges by the first pair whether the keys differ. An update that keeps its key is faster as an adjacent pair. */
    private boolean hasOnlyMoves() {
        for (int i = 1; i < BATCH_SIZE; i++) {
            if (isRemoval(i) == isRemoval(i - 1)) {
                return false;
            }
        }
        int removal = isRemoval(0) ? 0 : 1;
        int keyStart = select(removal).keyStart;
        int keyEnd = entry.rowStart;
        return !Keys.areEqual(entry.bytes, keyStart, keyEnd, entry.bytes, select(removal + 1).keyStart, entry.rowStart)
                && select(0).readFirstCut() == select(BATCH_SIZE - 1).readFirstCut()
                && batchOffsets[BATCH_SIZE] - batchOffsets[0] <= MAX_SEPARATED_BYTES;
    }

    /** Returns a cursor at a change of the batch, which is valid until the next call. Its first cut is the cut of the change. */
    EntryCursor select(int index) {
        entry.moveTo(batchOffsets[index] + Integer.BYTES);
        return entry;
    }

    int getMember(int index) {
        return getFlags(index) >> 1;
    }

    boolean isRemoval(int index) {
        return (getFlags(index) & 1) != 0;
    }

    /** Keeps a change for the next pass. This overwrites the earlier changes of the batch. */
    void defer(int index) {
        moveToDeferred(batchOffsets[index], batchOffsets[index + 1]);
    }

    /** Ends the pass, and defers the changes that it has not reached. */
    void finishPass() {
        moveToDeferred(nextOffset, changes.size());
        changes.setSize(deferredBytes);
        nextOffset = 0;
        deferredBytes = 0;
    }

    void trimIfEmpty(int maxBytes) {
        if (isEmpty() && changes.array().length > maxBytes) {
            entry.close();
            changes.resetAndTrim(maxBytes);
        }
    }

    private int getFlags(int index) {
        return Integer.reverseBytes((int) BlockFormat.INTS.get(changes.array(), batchOffsets[index]));
    }

    private void writeHeader(int member, int keyLength, int rowLength, long weight, long cut) {
        changes.writeInt((member << 1) | (weight > 0 ? 0 : 1));
        EntryCursor.writeHeader(changes, keyLength, rowLength, Math.absExact(weight), cut);
    }

    private void moveToDeferred(int from, int to) {
        System.arraycopy(changes.array(), from, changes.array(), deferredBytes, to - from);
        deferredBytes += to - from;
    }
}
