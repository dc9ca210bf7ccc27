package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records that are appended to the spill file and then read in the same order. As an operator, each record is a row. */
final class SpillRun implements Operator {
    static final int BLOCK_BYTES = 64 << 10;
    private static final byte[] NO_BYTES = {};

    private final ExecutionTask task;
    private final List<Segment> segments;
    private final ByteWriter writer = new ByteWriter();
    private ByteReader reader = new ByteReader(NO_BYTES);
    private int nextSegmentIndex;
    private boolean isReadPending;

    /** Length-prefixed records, or one large record, which is written and read without a copy. */
    private record Segment(TemporaryFile.Block block, boolean isSingleRecord) {}

    SpillRun(ExecutionTask task) {
        this(task, new ArrayList<>());
    }

    private SpillRun(ExecutionTask task, List<Segment> segments) {
        this.task = task;
        this.segments = segments;
    }

    /** Returns a run with the same records and a read position of its own. Read it after {@link #finishWriting}. */
    SpillRun createReader() {
        return new SpillRun(task, segments);
    }

    void appendRow(Object[] row) {
        appendRecord(RowCodec.encode(row));
    }

    void appendRecord(byte[] bytes) {
        if (bytes.length >= BLOCK_BYTES) {
            flushBlock();
            segments.add(new Segment(task.spillFile().appendBlock(bytes), true));
            return;
        }
        if (writer.size() + bytes.length + Integer.BYTES > BLOCK_BYTES) {
            flushBlock();
        }
        writer.writeLengthPrefixed(bytes);
    }

    void finishWriting() {
        flushBlock();
        writer.resetAndTrim(0);
    }

    /** Starts reading again from the first record, after the last one has been read. */
    void rewind() {
        nextSegmentIndex = 0;
    }

    @Override
    public Object @Nullable [] nextRow() {
        byte[] bytes = readRecord();
        return bytes == null ? null : RowCodec.decode(bytes);
    }

    /** Returns the next record, or null at the end. May suspend. */
    byte @Nullable [] readRecord() {
        task.chargeWork();
        if (reader.hasRemaining()) {
            return segments.get(nextSegmentIndex - 1).isSingleRecord() ? takeSegment() : reader.readLengthPrefixed();
        }
        if (nextSegmentIndex == segments.size()) {
            return null;
        }
        if (!isReadPending) {
            task.spillFile().readBlock(segments.get(nextSegmentIndex).block(), this::onBlockRead);
            isReadPending = true;
        }
        throw new Suspension();
    }

    private byte[] takeSegment() {
        byte[] bytes = reader.array();
        ValueCosts.chargeEncodedRow(bytes.length);
        reader = new ByteReader(NO_BYTES);
        return bytes;
    }

    private void flushBlock() {
        if (writer.size() > 0) {
            segments.add(new Segment(task.spillFile().appendBlock(writer.toByteArray()), false));
            writer.reset();
        }
    }

    private void onBlockRead(byte[] bytes) {
        nextSegmentIndex++;
        reader = new ByteReader(bytes);
        isReadPending = false;
    }
}
