package io.lockstep.view.read;

import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.storage.RowCodec;
import java.util.List;

/** Encodes the rows of a {@link RowBatch} in the {@link RowEncoding} of a program. */
final class RowWriter {
    private static final byte DATA_ROW_TYPE = 'D';

    private final ByteWriter storedRow = new ByteWriter();
    private final ByteWriter computedField = new ByteWriter();
    /** Field i of a source starts at element {@code source * stride + i}, and ends at the next element. */
    private int[] fieldOffsets = {};

    private int stride;

    /** Appends a row, and returns false if the encoding omits it. */
    boolean writeRow(ReadProgram program, RowBatch batch, int row, ByteWriter output) {
        if (program.encoding instanceof RowEncoding.DataRows) {
            output.writeByte(DATA_ROW_TYPE);
            int lengthOffset = output.size();
            output.writeInt(0);
            output.writeShort(program.outputs.length);
            writeFields(program, batch, row, output);
            output.setInt(lengthOffset, output.size() - lengthOffset);
            return true;
        }
        storedRow.reset();
        writeFields(program, batch, row, storedRow);
        return writeStoredRow(program.encoding, output);
    }

    private boolean writeStoredRow(RowEncoding encoding, ByteWriter output) {
        if (encoding instanceof RowEncoding.RowHashes) {
            output.writeLong(hashStoredRow());
            return true;
        }
        if (encoding instanceof RowEncoding.BucketRows(int bucketCount, List<Integer> buckets)
                && !buckets.contains(RowDigests.getBucket(hashStoredRow(), bucketCount))) {
            return false;
        }
        output.writeVarInt(storedRow.size());
        output.writeBytes(storedRow.array(), 0, storedRow.size());
        return true;
    }

    private long hashStoredRow() {
        return RowDigests.hashRow(RowCodec.decode(storedRow.array(), 0, storedRow.size()), computedField);
    }

    private void writeFields(ReadProgram program, RowBatch batch, int row, ByteWriter output) {
        locateFields(program, batch, row);
        for (ReadProgram.Output column : program.outputs) {
            if (column.computation() != null) {
                computeField(column.computation(), program.combinedWidth, batch, row);
                column.encoder().write(computedField.array(), 0, computedField.size(), output);
                continue;
            }
            byte[] bytes = batch.getBytes(column.source(), row);
            int element = column.source() * stride + column.fieldIndex();
            int start = fieldOffsets[element];
            int end = fieldOffsets[element + 1];
            if (column.valueIfNull() != null && RowCodec.isNull(bytes, start)) {
                bytes = column.valueIfNull();
                start = 0;
                end = bytes.length;
            }
            column.encoder().write(bytes, start, end, output);
        }
    }

    private void locateFields(ReadProgram program, RowBatch batch, int row) {
        stride = program.combinedWidth + 1;
        if (fieldOffsets.length < stride * program.fieldCounts.length) {
            fieldOffsets = new int[stride * program.fieldCounts.length];
        }
        for (int source = 0; source < program.fieldCounts.length; source++) {
            byte[] bytes = batch.getBytes(source, row);
            int offset = batch.getStart(source, row);
            fieldOffsets[source * stride] = offset;
            for (int field = 1; field <= program.fieldCounts[source]; field++) {
                offset = RowCodec.skipField(bytes, offset);
                fieldOffsets[source * stride + field] = offset;
            }
        }
    }

    private void computeField(ReadProgram.Computation computation, int combinedWidth, RowBatch batch, int row) {
        Object[] combinedRow = new Object[combinedWidth];
        for (int i = 0; i < computation.inputColumns().length; i++) {
            ReadProgram.Field field = computation.inputFields()[i];
            combinedRow[computation.inputColumns()[i]] = RowCodec.readValue(
                    batch.getBytes(field.source(), row), fieldOffsets[field.source() * stride + field.index()]);
        }
        computedField.reset();
        RowCodec.writeValue(computedField, computation.evaluator().evaluate(combinedRow, EvaluationContext.EMPTY));
    }
}
