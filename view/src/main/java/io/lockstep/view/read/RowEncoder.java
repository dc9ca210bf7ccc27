package io.lockstep.view.read;

import com.google.common.base.Throwables;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.table.BlockAccess;
import java.util.List;

/** Encodes the rows of a {@link RowBatch} in the {@link RowEncoding} of a program. */
final class RowEncoder {
    private static final byte DATA_ROW_TYPE = 'D';

    private final BlockAccess access;
    private final RowBatch batch;
    private final ByteWriter storedRow = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();

    RowEncoder(BlockAccess access, RowBatch batch) {
        this.access = access;
        this.batch = batch;
    }

    /** Appends a row, and returns false if the encoding omits it. */
    boolean writeRow(ReadProgram program, int row, ByteWriter output) {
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

    private byte[] computeField(ReadProgram.Computation computation, int combinedWidth, int row) {
        Object[] combinedRow = new Object[combinedWidth];
        for (int i = 0; i < computation.inputColumns().length; i++) {
            combinedRow[computation.inputColumns()[i]] =
                    batch.readValue(computation.inputFields()[i], row);
        }
        scratch.reset();
        try {
            RowCodec.writeValue(scratch, computation.evaluator().evaluate(combinedRow, EvaluationContext.EMPTY));
        } catch (RuntimeException failure) {
            // Any other exception would count as corruption, and one query would discard every replica in turn.
            Throwables.throwIfInstanceOf(failure, SqlException.class);
            throw new SqlException(SqlState.INTERNAL_ERROR, "cannot compute a view column: " + failure);
        }
        return scratch.array();
    }
}
