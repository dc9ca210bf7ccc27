package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteRanges;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRow;

/** A reusable buffer for a row that an operator builds or holds. */
public final class RowBuffer {
    private final ByteWriter fields;
    private final PackedRow row = new PackedRow();

    public RowBuffer(StepContext context) {
        fields = context.createBuffer();
    }

    /** Discards the previous row, and returns the writer for the fields of the next. */
    public ByteWriter startRow() {
        fields.resetAndTrim();
        return fields;
    }

    /** Returns the writer of the row that has been started. */
    ByteWriter fields() {
        return fields;
    }

    public PackedRow finishRow() {
        return row.wrapLazily(fields.array(), 0, fields.size());
    }

    public PackedRow copyRow(PackedRow source) {
        source.copyAllFields(startRow());
        return finishRow();
    }

    public PackedRow row() {
        return row;
    }

    /** Returns whether this row has the same bytes as {@code other}. */
    public boolean isIdentical(PackedRow other) {
        return ByteRanges.areEqual(
                row.array(), row.offset(), row.length(), other.array(), other.offset(), other.length());
    }

    /** Frees the capacity that a wide row needed. */
    public void clear() {
        fields.resetAndTrim();
        row.clear();
    }
}
