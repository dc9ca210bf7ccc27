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
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.BlockAccess;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a {@link RowBatch} in the {@link RowEncoding} of a program. */
final class RowEncoder {
    private static final int FOLLOWS_PREVIOUS_FIELD = -1;

    /** A page must fit in one message, even as hexadecimal text. */
    private static final int MAX_COMPUTED_BYTES = 48 << 20;

    private final BlockAccess access;
    private final RowBatch batch;
    private final ByteWriter storedRow = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private EvaluationContext context = PortableContext.NONE;
    private long computedBytes;
    private int[] fieldOffsets = {};

    RowEncoder(BlockAccess access, RowBatch batch) {
        this.access = access;
        this.batch = batch;
    }

    void setContext(EvaluationContext value) {
        context = value;
    }

    /** Precedes the rows of each read. */
    void reset(ReadProgram program) {
        fieldOffsets = Ints.ensureCapacity(fieldOffsets, program.columnCount, 0);
        Arrays.fill(fieldOffsets, 0, program.columnCount, FOLLOWS_PREVIOUS_FIELD);
    }

    /** Appends a row, and returns false if the encoding omits it. */
    boolean writeRow(ReadProgram program, int row, ByteWriter output) {
        computedBytes = 0;
        int computedStart = access.getSize();
        for (ReadProgram.Segment segment : program.segments) {
            fieldOffsets[segment.firstColumn()] = locateSegment(program, segment, row);
        }
        // The computed fields stay readable until the next row overwrites them.
        access.truncate(computedStart);
        if (program.wireEncoder == null) {
            return writeStoredRow(program, output);
        }
        program.wireEncoder.writeRow(access.getBytes(), fieldOffsets, output);
        return true;
    }

    private boolean writeStoredRow(ReadProgram program, ByteWriter output) {
        storedRow.reset();
        byte[] bytes = access.getBytes();
        for (ReadProgram.Segment segment : program.segments) {
            int offset = fieldOffsets[segment.firstColumn()];
            storedRow.writeBytes(bytes, offset, RowCodec.skipFields(bytes, offset, segment.fieldCount()) - offset);
        }
        if (program.encoding instanceof RowEncoding.RowHashes) {
            output.writeLong(hashStoredRow());
            return true;
        }
        if (program.encoding instanceof RowEncoding.BucketRows(int bucketCount, List<Integer> buckets)
                && !buckets.contains(RowDigests.getBucket(hashStoredRow(), bucketCount))) {
            return false;
        }
        output.writeVarInt(storedRow.size());
        output.writeBytes(storedRow.array(), 0, storedRow.size());
        return true;
    }

    private long hashStoredRow() {
        return RowDigests.hashStoredRow(storedRow.array(), 0, storedRow.size(), scratch);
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

    private byte[] computeField(ReadProgram.Computation computation, int combinedWidth, int row) {
        scratch.reset();
        RowCodec.writeValue(scratch, evaluate(computation, combinedWidth, row));
        computedBytes += scratch.size();
        if (computedBytes > MAX_COMPUTED_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the computed columns of a row exceed " + MAX_COMPUTED_BYTES + " bytes");
        }
        return scratch.toByteArray();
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
