package io.lockstep.view.read;

import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.table.BlockAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a {@link RowBatch} in the {@link RowEncoding} of a program. */
final class RowEncoder {
    private static final byte DATA_ROW_TYPE = 'D';

    /** A page must fit in one message, even as hexadecimal text. */
    private static final int MAX_COMPUTED_BYTES = 48 << 20;

    private final BlockAccess access;
    private final RowBatch batch;
    private final ByteWriter storedRow = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private EvaluationContext context = PortableContext.NONE;
    private long computedBytes;

    RowEncoder(BlockAccess access, RowBatch batch) {
        this.access = access;
        this.batch = batch;
    }

    void setContext(EvaluationContext value) {
        context = value;
    }

    /** Appends a row, and returns false if the encoding omits it. */
    boolean writeRow(ReadProgram program, int row, ByteWriter output) {
        computedBytes = 0;
        if (!(program.encoding instanceof RowEncoding.DataRows)) {
            return writeStoredRow(program, row, output);
        }
        output.writeByte(DATA_ROW_TYPE);
        int lengthOffset = output.size();
        output.writeInt(0);
        output.writeShort(program.columnCount);
        writeFields(program, row, output);
        output.setInt(lengthOffset, output.size() - lengthOffset);
        return true;
    }

    private boolean writeStoredRow(ReadProgram program, int row, ByteWriter output) {
        storedRow.reset();
        writeFields(program, row, storedRow);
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

    private void writeFields(ReadProgram program, int row, ByteWriter output) {
        for (ReadProgram.Segment segment : program.segments) {
            ReadProgram.Field start = segment.start();
            long address = start == null ? BlockAccess.NULL_ROW_ADDRESS : batch.getRowAddress(start.source(), row);
            byte[] bytes = access.getArray(address);
            int offset = RowCodec.skipFields(bytes, Arena.getOffset(address), start == null ? 0 : start.index());
            if (segment.computation() != null && RowCodec.isNull(bytes, offset)) {
                bytes = computeField(segment.computation(), program.combinedWidth, row);
                offset = 0;
            }
            segment.encoder().write(bytes, offset, output);
        }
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
        return scratch.array();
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
