package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Restores the entries that a block had at an earlier cut, for one reader. */
final class VersionFilter {

    private final EntryCursor entry = new EntryCursor();
    private final EntrySorter sorter = new EntrySorter();
    private final IntArrayList visibleOffsets = new IntArrayList();

    /**
     * Replaces the end of {@code buffer}, which has the current entries from {@code start} and the newest undo records from
     * {@code undoStart}, by the sorted entries of {@code cut}. Returns false if that needs older undo records.
     */
    boolean tryRestoreCut(ByteWriter buffer, int start, int undoStart, boolean hasAllUndoRecords, long cut) {
        int end = buffer.size();
        visibleOffsets.clear();
        entry.open(buffer.array(), start, undoStart);
        while (entry.nextEntry()) {
            addIfVisible(cut);
        }
        int currentCount = visibleOffsets.size();
        boolean isComplete = collectReplacedEntries(undoStart, end, cut) || hasAllUndoRecords;
        if (isComplete) {
            if (visibleOffsets.size() > currentCount) {
                sorter.sortOffsets(buffer.array(), visibleOffsets);
            }
            for (int i = 0; i < visibleOffsets.size(); i++) {
                entry.moveTo(visibleOffsets.getInt(i));
                buffer.writeBytes(entry.bytes, entry.entryStart, entry.getEntryLength());
            }
            System.arraycopy(buffer.array(), end, buffer.array(), start, buffer.size() - end);
        }
        buffer.setSize(start + buffer.size() - end);
        entry.close();
        return isComplete;
    }

    /** Returns whether it has reached a record that {@code cut} does not need, and so no older one either. */
    private boolean collectReplacedEntries(int undoStart, int end, long cut) {
        entry.limit = end;
        for (int trailer = end - BlockFormat.UNDO_TRAILER_BYTES; trailer >= undoStart; ) {
            if (BlockFormat.getReplacingCut(entry.bytes, trailer) <= cut) {
                return true;
            }
            int recordStart = BlockFormat.getUndoRecordStart(entry.bytes, trailer);
            checkState(recordStart < trailer, "an undo record has length %s", trailer - recordStart);
            if (recordStart >= undoStart) {
                entry.moveTo(recordStart);
                addIfVisible(cut);
            }
            trailer = recordStart - BlockFormat.UNDO_TRAILER_BYTES;
        }
        return false;
    }

    private void addIfVisible(long cut) {
        if (entry.readFirstCut() <= cut) {
            visibleOffsets.add(entry.entryStart);
        }
    }
}
