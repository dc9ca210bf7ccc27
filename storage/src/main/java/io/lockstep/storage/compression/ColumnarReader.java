package io.lockstep.storage.compression;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;

/** Restores the records of a {@link ColumnarWriter}. */
public final class ColumnarReader {
    private static final long[] NONE = {};

    /**
     * A decoded column.
     *
     * @param values for {@link ColumnKind#BYTES}, the index of each record's value
     * @param details whether each integer is null, or the offset of each distinct value and the end of the last
     */
    private record Column(int kind, long[] values, long[] details) {}

    private final byte[] bytes;
    private final List<long[]> integerColumns = new ArrayList<>();
    private final Column[] keyColumns;
    private final Column[] rowColumns;

    /** Consumes a batch of {@code count} records. */
    public ColumnarReader(ByteReader input, int count) {
        bytes = input.array();
        keyColumns = readColumns(input, count);
        rowColumns = readColumns(input, count);
    }

    public void appendKey(int index, ByteWriter output) {
        appendValues(keyColumns, index, output);
    }

    public void appendRow(int index, ByteWriter output) {
        appendValues(rowColumns, index, output);
    }

    private Column[] readColumns(ByteReader input, int count) {
        List<Column> columns = new ArrayList<>();
        for (int kind; (kind = input.readByte()) != ColumnKind.END; ) {
            if (kind == ColumnKind.BYTES) {
                columns.add(readByteColumn(input, count));
            } else {
                long[] nulls = kind == ColumnKind.NULLABLE_ROW_INTEGER ? IntegerColumn.readValues(input, count) : NONE;
                columns.add(new Column(kind, readIntegers(input, count), nulls));
            }
        }
        return columns.toArray(Column[]::new);
    }

    private long[] readIntegers(ByteReader input, int count) {
        int number = input.readVarInt();
        if (number > 0) {
            return integerColumns.get(number - 1);
        }
        integerColumns.add(IntegerColumn.readValues(input, count));
        return integerColumns.getLast();
    }

    private static Column readByteColumn(ByteReader input, int count) {
        int distinctCount = input.readVarInt();
        long[] indexes = IntegerColumn.readValues(input, count);
        long[] lengths = IntegerColumn.readValues(input, distinctCount);
        long[] offsets = new long[distinctCount + 1];
        for (int index = 0; index < distinctCount; index++) {
            offsets[index] = input.skip((int) lengths[index]);
        }
        offsets[distinctCount] = input.position();
        return new Column(ColumnKind.BYTES, indexes, offsets);
    }

    private void appendValues(Column[] columns, int index, ByteWriter output) {
        for (Column column : columns) {
            long value = column.values()[index];
            switch (column.kind()) {
                case ColumnKind.ROW_INTEGER -> RowCodec.writeLong(output, value);
                case ColumnKind.ASCENDING_KEY_INTEGER -> KeyCodec.writeLong(output, value);
                case ColumnKind.DESCENDING_KEY_INTEGER -> KeyCodec.writeDescendingLong(output, value);
                case ColumnKind.NULLABLE_ROW_INTEGER -> {
                    if (column.details()[index] == 0) {
                        RowCodec.writeLong(output, value);
                    } else {
                        RowCodec.writeValue(output, null);
                    }
                }
                default -> {
                    int start = (int) column.details()[(int) value];
                    output.writeBytes(bytes, start, (int) column.details()[(int) value + 1] - start);
                }
            }
        }
    }
}
