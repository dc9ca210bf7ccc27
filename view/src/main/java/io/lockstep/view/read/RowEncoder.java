package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.BlockAccess;
import java.nio.BufferOverflowException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a {@link RowBatch} in the {@link RowEncoding} of a program. */
final class RowEncoder {

    /** A page must fit in one message, even as hexadecimal text. */
    private static final int MAX_COMPUTED_BYTES = 48 << 20;

    /** Rows that might be wider are not queued, because the scanner sees their size only once they are written. */
    private static final int MAX_QUEUED_ROW_BYTES = 64 << 10;

    private static final int MAX_IDLE_BUFFER_BYTES = 1 << 20;

    private final BlockAccess access;
    private final RowBatch batch;
    private final LookupJoiner joiner;
    private final DataRowBatch dataRows = new DataRowBatch();
    private final int[] queuedRows = new int[RowBatch.CAPACITY];
    private final ByteWriter storedRow = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private EvaluationContext context = PortableContext.NONE;
    private long computedBytes;
    private int queuedCount;

    /** The fields of the computed segments, indexed by {@code segment * RowBatch.CAPACITY} plus the index in the queue. */
    private int[] computedOffsets = {};

    RowEncoder(BlockAccess access, RowBatch batch, LookupJoiner joiner) {
        this.access = access;
        this.batch = batch;
        this.joiner = joiner;
    }

    void startRead(ReadProgram program, EvaluationContext readContext) {
        context = readContext;
        queuedCount = 0;
        if (program.hasComputedColumns) {
            computedOffsets = Ints.ensureCapacity(computedOffsets, program.segments.length * RowBatch.CAPACITY, 0);
        }
    }

    /** Appends a row, at the latest in {@link #flush}. Returns false if the encoding omits it. */
    boolean writeRow(ReadProgram program, int row, ByteWriter output) {
        if (!(program.encoding instanceof RowEncoding.DataRows)) {
            return writeStoredRow(program, row, output);
        }
        if (program.hasComputedColumns) {
            computeColumns(program, row);
            if (queuedCount > 0 && mayHaveWideRow(program)) {
                // Each message of a DataRowBatch gets the space of the widest. Flushing releases the computed fields.
                flush(program, output);
                computeColumns(program, row);
            }
        }
        queuedRows[queuedCount++] = row;
        if (queuedCount == RowBatch.CAPACITY || mayHaveWideRow(program)) {
            flush(program, output);
        }
        return true;
    }

    /** Appends the queued rows. It must precede any change of the {@link RowBatch}. */
    void flush(ReadProgram program, ByteWriter output) {
        if (queuedCount == 0) {
            return;
        }
        dataRows.start(queuedCount, program.columnCount);
        int column = 0;
        for (int i = 0; i < program.segments.length; i++) {
            ReadProgram.Fragment fragment = program.fragments[i];
            if (fragment != null
                    && joiner.tryLocateFragment(
                            program, fragment, queuedRows, queuedCount, dataRows.fieldOffsets, dataRows.fieldEnds)) {
                dataRows.writeEncodedColumns(access.getBytes());
                column += fragment.columnCount();
                i += fragment.segmentCount() - 1;
                continue;
            }
            ReadProgram.Segment segment = program.segments[i];
            if (segment.computation() == null) {
                batch.locateFields(requireNonNull(segment.start()), queuedRows, queuedCount, dataRows.fieldOffsets);
            } else {
                System.arraycopy(computedOffsets, i * RowBatch.CAPACITY, dataRows.fieldOffsets, 0, queuedCount);
            }
            for (int end = column + segment.fieldCount(); column < end; column++) {
                program.columnEncoders[column].write(dataRows, access.getBytes());
            }
        }
        dataRows.finish(output);
        queuedCount = 0;
        joiner.releaseComputedFields();
    }

    private boolean mayHaveWideRow(ReadProgram program) {
        return (long) access.getSize() * program.maxFieldCopies > MAX_QUEUED_ROW_BYTES;
    }

    private void computeColumns(ReadProgram program, int row) {
        computedBytes = 0;
        for (int i = 0; i < program.segments.length; i++) {
            if (program.segments[i].computation() != null) {
                computedOffsets[i * RowBatch.CAPACITY + queuedCount] = locateSegment(program, program.segments[i], row);
            }
        }
    }

    private boolean writeStoredRow(ReadProgram program, int row, ByteWriter output) {
        storedRow.reset();
        computedBytes = 0;
        for (ReadProgram.Segment segment : program.segments) {
            int offset = locateSegment(program, segment, row);
            byte[] bytes = access.getBytes();
            storedRow.writeBytes(bytes, offset, RowCodec.skipFields(bytes, offset, segment.fieldCount()) - offset);
        }
        if (!program.verifiedKeys.isEmpty() && !hasCorrectIndexKey(program, row)) {
            RowCodec.writeValue(storedRow, true);
        }
        joiner.releaseComputedFields();
        access.addWork(storedRow.size());
        if (program.encoding instanceof RowEncoding.RowHashes) {
            output.writeLong(hashStoredRow());
            return true;
        }
        if (program.encoding instanceof RowEncoding.BucketRows(int bucketCount, List<Integer> buckets)
                && !buckets.contains(RowDigests.getBucket(hashStoredRow(), bucketCount))) {
            return false;
        }
        output.writeLengthPrefixed(storedRow.array(), 0, storedRow.size());
        return true;
    }

    private boolean hasCorrectIndexKey(ReadProgram program, int row) {
        scratch.reset();
        for (int position = 0; position < program.verifiedKeys.size(); position++) {
            SortKey key = program.verifiedKeys.get(position);
            ReadProgram.Computation joinedKey = program.verifiedJoinedKeys.get(position);
            if (joinedKey != null) {
                KeyCodec.writeValue(
                        scratch, evaluate(joinedKey, program.combinedWidth, row), key.descending(), key.nullsFirst());
                continue;
            }
            int offset = batch.getFieldOffset(new ReadProgram.Field(0, key.column()), row);
            KeyCodec.writeField(scratch, access.getBytes(), offset, key.descending(), key.nullsFirst());
        }
        boolean isCorrect = batch.hasIndexKey(row, scratch);
        scratch.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        return isCorrect;
    }

    private long hashStoredRow() {
        return RowDigests.hashStoredRow(storedRow.array(), 0, storedRow.size());
    }

    private int locateSegment(ReadProgram program, ReadProgram.Segment segment, int row) {
        if (segment.start() != null) {
            int offset = batch.getFieldOffset(segment.start(), row);
            if (segment.computation() == null || !RowCodec.isNull(access.getBytes(), offset)) {
                return offset;
            }
        }
        return access.appendBytes(computeField(requireNonNull(segment.computation()), program.combinedWidth, row));
    }

    /** Returns whether a row passes the filter of {@code program}. */
    boolean acceptsRow(ReadProgram program, int row) {
        return program.filter == null
                || (evaluate(program.filter, program.combinedWidth, row) instanceof Boolean isAccepted && isAccepted);
    }

    /** Returns the result columns of a row as values. */
    @Nullable
    Object[] evaluateColumns(ReadProgram program, int row) {
        @Nullable Object[] values = new Object[program.columnCount];
        int column = 0;
        for (ReadProgram.Segment segment : program.segments) {
            if (segment.computation() != null) {
                values[column++] = evaluate(segment.computation(), program.combinedWidth, row);
                continue;
            }
            int offset = batch.getFieldOffset(requireNonNull(segment.start()), row);
            for (int i = 0; i < segment.fieldCount(); i++) {
                values[column++] = RowCodec.readValue(access.getBytes(), offset);
                offset = RowCodec.skipField(access.getBytes(), offset);
            }
        }
        return values;
    }

    private byte[] computeField(ReadProgram.Computation computation, int combinedWidth, int row) {
        scratch.reset();
        RowCodec.writeValue(scratch, evaluate(computation, combinedWidth, row));
        byte[] field = scratch.toByteArray();
        scratch.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        computedBytes += field.length;
        if (computedBytes > MAX_COMPUTED_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the computed columns of a row exceed " + MAX_COMPUTED_BYTES + " bytes");
        }
        access.addWork(field.length);
        if (computedBytes > MAX_QUEUED_ROW_BYTES && !access.fitsMemoryLimit(field.length)) {
            access.markMissed();
            throw new BufferOverflowException();
        }
        return field;
    }

    private @Nullable Object evaluate(ReadProgram.Computation computation, int combinedWidth, int row) {
        Object[] combinedRow = new Object[combinedWidth];
        for (int i = 0; i < computation.inputColumns().length; i++) {
            combinedRow[computation.inputColumns()[i]] =
                    batch.readValue(computation.inputFields()[i], row);
        }
        try {
            return computation.evaluator().evaluate(combinedRow, context);
        } catch (RuntimeException | StackOverflowError failure) {
            // Any other exception would count as corruption, and one query would discard every replica in turn.
            throw new SqlException(SqlException.convertFailure(failure, "cannot evaluate an expression over a view"));
        }
    }
}
