package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.List;

/** Rewrites a private copy of a chunk, and drops the undo records that no retained cut needs. */
final class ChunkEditor {
    /** A node may have thousands of tables, so each keeps only small buffers between batches. */
    static final int MAX_IDLE_BUFFER_BYTES = 8 << 10;

    private final ChunkCursor entry = new ChunkCursor();
    private final ByteWriter undoRecords = new ByteWriter();
    private ByteWriter chunk = new ByteWriter();
    private ByteWriter output = new ByteWriter();
    private long previousUndoCut;
    private boolean hasEarlierRow;
    private int pinnedDeadBytes;

    /** Returns the chunk: the caller fills it before an operation, and finds the result in it afterwards. */
    ByteWriter getChunk() {
        return chunk;
    }

    /** Returns the bytes of the dead entries that the last {@link #prune} kept only for a pinned cut. */
    int getPinnedDeadBytes() {
        return pinnedDeadBytes;
    }

    /** Discards the chunk, which a large batch may have grown to megabytes. */
    void releaseBuffers() {
        entry.releaseBlock();
        chunk.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        output.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
    }

    /** Applies a range of {@code changes}, sorted by key and then by cut. Returns by how much the entry count grew. */
    int merge(List<RowChange> changes, int from, int to, Retention retention) {
        entry.open(chunk.array(), 0, chunk.size());
        long lastCut = entry.getLastCut();
        for (int i = from; i < to; i++) {
            lastCut = Math.max(lastCut, changes.get(i).cut());
        }
        startOutput(lastCut);
        int deadBytes = entry.getDeadBytes();
        int addedCount = 0;
        for (int i = from; i < to; ) {
            RowChange first = changes.get(i);
            boolean isFound = copyEntriesBelow(first.key());
            long weight = isFound ? entry.weight : 0;
            startUndoRecords(isFound, retention);
            do {
                weight = addChange(changes.get(i++), weight, retention);
            } while (i < to && changes.get(i).key().compareTo(first.key()) == 0);
            byte[] key = first.key().bytes();
            int entryBytes = writeEntry(key, 0, first.indexKeyLength(), key.length, weight);
            addedCount += Integer.signum(entryBytes) - (isFound ? 1 : 0);
            deadBytes += weight == 0 ? entryBytes : 0;
        }
        output.writeBytes(chunk.array(), entry.entryEnd, chunk.size() - entry.entryEnd);
        finishOutput(deadBytes);
        return addedCount;
    }

    /** Drops what has expired from all entries. Returns by how much the entry count grew, which is at most zero. */
    int prune(Retention retention) {
        entry.open(chunk.array(), 0, chunk.size());
        startOutput(entry.getLastCut());
        int deadBytes = 0;
        int addedCount = 0;
        int copyStart = entry.entryEnd;
        pinnedDeadBytes = 0;
        while (entry.nextEntry()) {
            if (entry.entryEnd > entry.keyEnd) {
                startUndoRecords(true, retention);
                int entryBytes = entry.entryEnd - entry.entryStart;
                if (undoRecords.size() < entry.entryEnd - entry.keyEnd) {
                    output.writeBytes(chunk.array(), copyStart, entry.entryStart - copyStart);
                    copyStart = entry.entryEnd;
                    entryBytes = writeEntry(chunk.array(), entry.keyStart, entry.rowStart, entry.keyEnd, entry.weight);
                    addedCount += Integer.signum(entryBytes) - 1;
                }
                if (entry.weight == 0 && previousUndoCut > retention.horizon()) {
                    deadBytes += entryBytes;
                } else if (entry.weight == 0) {
                    pinnedDeadBytes += entryBytes;
                }
            }
        }
        output.writeBytes(chunk.array(), copyStart, chunk.size() - copyStart);
        finishOutput(deadBytes);
        return addedCount;
    }

    /** Returns whether {@code key} has an entry, which is then the current one. */
    private boolean copyEntriesBelow(SearchKey key) {
        int copyStart = entry.entryEnd;
        boolean isFound = entry.seek(key);
        output.writeBytes(chunk.array(), copyStart, entry.entryStart - copyStart);
        if (!isFound) {
            entry.moveBefore(entry.entryStart);
        }
        return isFound;
    }

    /** Starts with no undo records, or with the retained ones of the current entry. */
    private void startUndoRecords(boolean isExistingEntry, Retention retention) {
        undoRecords.reset();
        previousUndoCut = 0;
        hasEarlierRow = false;
        for (entry.position = entry.keyEnd; isExistingEntry && entry.position < entry.entryEnd; ) {
            if (hasEarlierRow && previousUndoCut > retention.horizon()) {
                // The rest is retained too, and a row that changes in every cut has hundreds of records.
                undoRecords.writeBytes(entry.bytes, entry.position, entry.entryEnd - entry.position);
                return;
            }
            addUndoRecord(entry.readVarLong(), entry.readVarLong(), retention);
        }
    }

    private long addChange(RowChange change, long previousWeight, Retention retention) {
        long weight = previousWeight + change.weight();
        if (weight < 0) {
            throw new IllegalStateException("a change of weight %s at cut %s leaves weight %s"
                    .formatted(change.weight(), change.cut(), weight));
        }
        addUndoRecord(change.cut(), previousWeight, retention);
        return weight;
    }

    private void addUndoRecord(long cut, long previousWeight, Retention retention) {
        if (retention.intersects(previousUndoCut, cut)) {
            undoRecords.writeVarLong(cut);
            undoRecords.writeVarLong(previousWeight);
            hasEarlierRow |= previousWeight > 0;
        }
        previousUndoCut = cut;
    }

    /** Appends an entry with the collected undo records, unless no retained cut sees its row. Returns its length. */
    private int writeEntry(byte[] bytes, int keyStart, int rowStart, int keyEnd, long weight) {
        int start = output.size();
        if (weight > 0 || hasEarlierRow) {
            output.writeVarInt(rowStart - keyStart);
            output.writeVarInt(keyEnd - rowStart);
            output.writeVarInt(undoRecords.size());
            output.writeVarLong(weight);
            output.writeBytes(bytes, keyStart, keyEnd - keyStart);
            output.writeBytes(undoRecords.array(), 0, undoRecords.size());
        }
        return output.size() - start;
    }

    private void startOutput(long lastCut) {
        output.reset();
        BlockCursor.writeHeader(output, lastCut, 0);
    }

    private void finishOutput(int deadBytes) {
        BlockCursor.setHeaderValue(output, deadBytes);
        ByteWriter source = chunk;
        chunk = output;
        output = source;
    }
}
