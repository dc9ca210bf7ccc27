package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.function.Predicate;

/** Derives new buckets from a private copy of one, and drops the undo records that no retained cut needs. */
final class BucketEditor {
    /** Holds the bucket of a key that changes in every cut. */
    private static final int MAX_IDLE_BUFFER_BYTES = 32 << 10;

    private final BucketCursor record = new BucketCursor();
    private final BucketCursor olderRecord = new BucketCursor();
    private final ByteWriter source = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter body = new ByteWriter();
    private final int memberCount;
    private int outputUndoStart;

    /** The optional row in {@link #source} that the current change replaces. The range is empty for a new key. */
    private int previousRowStart;

    private int previousRowEnd;

    BucketEditor(int memberCount) {
        this.memberCount = memberCount;
    }

    /** Returns the bucket that the operations read, for the caller to fill. */
    ByteWriter getSource() {
        return source;
    }

    /** Returns the result of the last operation. */
    ByteWriter getOutput() {
        return output;
    }

    int getUndoBytes() {
        return output.size() - outputUndoStart;
    }

    /** Returns the offset in the source of the row that the last {@link #apply} replaced, or {@link BucketCursor#ABSENT} if it had no field. */
    int findReplacedRow() {
        record.position = previousRowStart;
        return previousRowEnd - previousRowStart > 1 ? record.skipRow() : BucketCursor.ABSENT;
    }

    /** Returns the last cut that changed the source of the last operation. */
    long getLastCut() {
        return record.getLastCut();
    }

    void releaseBuffers() {
        record.releaseBlock();
        olderRecord.releaseBlock();
        source.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        output.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        body.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
    }

    /** Applies a change, and keeps more than {@code maxPrunedBytes} of undo records unparsed. Returns by how much the key count grew. */
    int apply(LookupChange change, Retention retention, int maxPrunedBytes) {
        record.open(source.array(), 0);
        int undoStart = record.getUndoStart();
        boolean isFound = false;
        while (!isFound && record.nextRecord(undoStart)) {
            isFound = record.hasKey(change.payload(), change.keyStart(), change.keyEnd());
        }
        startOutput(Math.max(change.cut(), record.getLastCut()));
        copySource(BlockCursor.HEADER_BYTES, record.recordStart, output);
        boolean hasRow = buildCurrentBody(change, isFound);
        if (hasRow) {
            writeRecord(change);
        }
        copySource(record.recordEnd, undoStart, output);
        startUndoRecords();
        if (change.cut() > retention.getOldestCut()) {
            buildUndoBody(change);
            writeRecord(change);
        }
        if (source.size() - undoStart > maxPrunedBytes) {
            copySource(undoStart, source.size(), output);
        } else {
            copyRetainedUndoRecords(_ -> true, retention);
        }
        return (hasRow ? 1 : 0) - (isFound ? 1 : 0);
    }

    /** Keeps the records whose keys match {@code filter}. */
    void rebuild(Predicate<BucketCursor> filter, Retention retention) {
        record.open(source.array(), 0);
        startOutput(record.getLastCut());
        while (record.nextRecord(record.getUndoStart())) {
            if (filter.test(record)) {
                copySource(record.recordStart, record.recordEnd, output);
            }
        }
        startUndoRecords();
        copyRetainedUndoRecords(filter, retention);
    }

    /** Returns whether any member has a row. */
    private boolean buildCurrentBody(LookupChange change, boolean isFound) {
        body.reset();
        boolean hasRow = change.rowLength() != BucketCursor.ABSENT;
        for (int member = 0; member < memberCount; member++) {
            int start = record.position;
            boolean isPresent = isFound && record.skipRow() != BucketCursor.ABSENT;
            if (member == change.member()) {
                previousRowStart = start;
                previousRowEnd = record.position;
                body.writeVarInt(change.rowLength() + 1);
                body.writeBytes(change.payload(), change.rowStart(), Math.max(change.rowLength(), 0));
            } else {
                copyOptionalRow(start, record.position);
                hasRow |= isPresent;
            }
        }
        return hasRow;
    }

    private void buildUndoBody(LookupChange change) {
        body.reset();
        body.writeVarLong(change.cut());
        body.writeVarInt(change.member());
        copyOptionalRow(previousRowStart, previousRowEnd);
    }

    private void copyOptionalRow(int from, int to) {
        if (from == to) {
            body.writeByte(0);
        } else {
            copySource(from, to, body);
        }
    }

    private void writeRecord(LookupChange change) {
        output.writeVarInt(change.keyEnd() - change.keyStart());
        output.writeVarInt(body.size());
        output.writeBytes(change.payload(), change.keyStart(), change.keyEnd() - change.keyStart());
        output.writeBytes(body.array(), 0, body.size());
    }

    private void copyRetainedUndoRecords(Predicate<BucketCursor> filter, Retention retention) {
        int copyStart = record.getUndoStart();
        record.moveBefore(copyStart);
        while (record.nextRecord(source.size())) {
            if (!filter.test(record) || !isUndoRecordRetained(retention)) {
                copySource(copyStart, record.recordStart, output);
                copyStart = record.recordEnd;
            }
        }
        copySource(copyStart, source.size(), output);
    }

    private boolean isUndoRecordRetained(Retention retention) {
        long cut = record.readVarLong();
        return cut > retention.horizon()
                || (cut > retention.getOldestCut() && retention.intersects(findPreviousCut(), cut));
    }

    /** Returns the cut of the next older undo record of the same key and member, or 0. */
    private long findPreviousCut() {
        int member = record.readVarInt();
        olderRecord.open(source.array(), 0);
        olderRecord.moveBefore(record.recordEnd);
        while (olderRecord.nextRecord(source.size())) {
            long cut = olderRecord.readVarLong();
            if (olderRecord.readVarInt() == member
                    && olderRecord.hasKey(record.bytes, record.keyStart, record.keyEnd)) {
                return cut;
            }
        }
        return 0;
    }

    private void startOutput(long lastCut) {
        output.reset();
        BlockCursor.writeHeader(output, lastCut, 0);
    }

    private void startUndoRecords() {
        outputUndoStart = output.size();
        BlockCursor.setHeaderValue(output, outputUndoStart);
    }

    private void copySource(int from, int to, ByteWriter target) {
        if (from < to) {
            target.writeBytes(source.array(), from, to - from);
        }
    }
}
