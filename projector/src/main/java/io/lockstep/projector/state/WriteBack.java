package io.lockstep.projector.state;

/**
 * Dirty records on their way to the store, with the values that they had at its start: a record is copied in its turn, or
 * before its next modification. They stay cached until the store has them, so that a miss reads no old value.
 */
final class WriteBack {
    private final StageState state;
    private final DirtyRecords records;
    private final RecordBatch batch;
    private int visitedCount;

    WriteBack(StageState state, DirtyRecords records, RecordBatch batch) {
        this.state = state;
        this.records = records;
        this.batch = batch;
    }

    DirtyRecords records() {
        return records;
    }

    /** Adds about {@code maxBytes} of records to the batch, and returns whether all are added. */
    boolean copyRecords(long maxBytes) {
        for (long copiedBytes = 0; visitedCount < records.size() && copiedBytes < maxBytes; visitedCount++) {
            copiedBytes += copyRecord(visitedCount);
        }
        return visitedCount == records.size();
    }

    void copyIfPending(long sequence) {
        if (records.covers(sequence)) {
            copyRecord(records.toIndex(sequence));
        }
    }

    void releaseBatch() {
        batch.releasePages();
    }

    /** Returns the size of the record, or 0 if the batch already had it. */
    private int copyRecord(int index) {
        long address = records.takeAddress(index);
        if (address == 0) {
            return 0;
        }
        byte[] page = state.arena().getBytes(address);
        int offset = RecordArena.getOffset(address);
        state.getTableOf(page, offset).writeRecord(page, offset, batch);
        return RecordHeader.getSize(page, offset);
    }
}
