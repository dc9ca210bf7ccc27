package io.lockstep.shard.execution;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.PackedRow;

/** A reusable reference to a packed row of a table, with its storage key. */
final class TableRow {
    private final RowKey key = new RowKey();
    private final ByteSlice stored = new ByteSlice();
    private final PackedRow fields = new PackedRow();
    private final ByteWriter buffer = new ByteWriter(0);

    RowKey key() {
        return key;
    }

    /** Returns the bytes as they are stored, which may lack the columns that were added later. */
    ByteSlice stored() {
        return stored;
    }

    /** Returns a field for every column of the table. */
    PackedRow fields() {
        return fields;
    }

    /** Refers to {@code row}, and leaves the key unchanged. */
    void wrapStored(ByteSlice row, PackedRow missingValues) {
        stored.wrap(row.array(), row.offset(), row.length());
        fields.wrap(row.array(), row.offset(), row.length(), missingValues);
    }

    /** Returns the writer for the fields of a new row, which {@link #finishFields} completes. */
    ByteWriter startFields() {
        clear();
        return buffer;
    }

    void finishFields() {
        stored.wrap(buffer.array(), 0, buffer.size());
        fields.wrap(buffer.array(), 0, buffer.size());
    }

    /** Sets the fields to those of {@code first} followed by those of {@code second}, and returns them. */
    PackedRow concatenate(PackedRow first, PackedRow second) {
        startFields().reserve(first.length() + second.length());
        first.copyFields(0, first.fieldCount(), buffer);
        second.copyFields(0, second.fieldCount(), buffer);
        finishFields();
        return fields;
    }

    /** Drops the references to the row, which may be wide. */
    void clear() {
        key.clear();
        stored.clear();
        fields.clear();
        buffer.resetAndTrim();
    }
}
