package io.lockstep.storage.compression;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores records of a {@link KeyCodec} key and a {@link RowCodec} row by column. It needs no schema: a column is the next value
 * of every record. It is lossless for any bytes, because what it cannot divide into values is a column too.
 *
 * <pre>
 * batch      the columns of the keys, END, the columns of the rows, END. Each starts with its {@link ColumnKind}.
 * integers   varint number of an equal earlier column of integers, or 0 and an {@link IntegerColumn}
 * nullable   an IntegerColumn with 1 for each null, and integers
 * bytes      varint count of distinct values, IntegerColumns of each record's index and of their lengths, those values
 * </pre>
 */
public final class ColumnarWriter {
    public static final int INITIAL_CAPACITY = 64;

    /** Bounds the search for an equal column. The index keys come first. */
    private static final int MAX_COMPARED_COLUMNS = 16;

    private final byte[] bytes;
    private final List<long[]> integerColumns = new ArrayList<>();

    /** The part of each key and row that is not written yet. */
    private int[] keyStarts = new int[INITIAL_CAPACITY];

    private int[] keyEnds = new int[INITIAL_CAPACITY];
    private int[] rowStarts = new int[INITIAL_CAPACITY];
    private int[] rowEnds = new int[INITIAL_CAPACITY];
    private int count;

    /** All records are ranges of {@code bytes}. */
    public ColumnarWriter(byte[] bytes) {
        this.bytes = bytes;
    }

    public void addRecord(int keyStart, int keyEnd, int rowStart, int rowEnd) {
        if (count == keyStarts.length) {
            keyStarts = Arrays.copyOf(keyStarts, 4 * count);
            keyEnds = Arrays.copyOf(keyEnds, 4 * count);
            rowStarts = Arrays.copyOf(rowStarts, 4 * count);
            rowEnds = Arrays.copyOf(rowEnds, 4 * count);
        }
        keyStarts[count] = keyStart;
        keyEnds[count] = keyEnd;
        rowStarts[count] = rowStart;
        rowEnds[count++] = rowEnd;
    }

    public int getRecordCount() {
        return count;
    }

    /** Appends the records, but not their count, which must be positive. Call it once. */
    public void writeColumns(ByteWriter output) {
        while (hasRemainingBytes(keyStarts, keyEnds)) {
            if (!tryWriteKeyIntegers(output)) {
                writeByteColumn(keyStarts, findValueEnds(keyStarts, keyEnds, true), output);
            }
        }
        output.writeByte(ColumnKind.END);
        while (hasRemainingBytes(rowStarts, rowEnds)) {
            if (!tryWriteRowIntegers(output)) {
                writeByteColumn(rowStarts, findValueEnds(rowStarts, rowEnds, false), output);
            }
        }
        output.writeByte(ColumnKind.END);
    }

    private boolean hasRemainingBytes(int[] starts, int[] ends) {
        return !Arrays.equals(starts, 0, count, ends, 0, count);
    }

    private boolean tryWriteKeyIntegers(ByteWriter output) {
        boolean isDescending = keyStarts[0] < keyEnds[0] && bytes[keyStarts[0]] < 0;
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            if (!KeyCodec.isWrittenLong(bytes, keyStarts[i], keyEnds[i], isDescending)) {
                return false;
            }
            values[i] = KeyCodec.readLong(bytes, keyStarts[i], isDescending);
        }
        for (int i = 0; i < count; i++) {
            keyStarts[i] = KeyCodec.skipValue(bytes, keyStarts[i], keyEnds[i], isDescending);
        }
        output.writeByte(isDescending ? ColumnKind.DESCENDING_KEY_INTEGER : ColumnKind.ASCENDING_KEY_INTEGER);
        writeIntegers(values, output);
        return true;
    }

    private boolean tryWriteRowIntegers(ByteWriter output) {
        long[] values = new long[count];
        int lastIntegerIndex = -1;
        int integerCount = 0;
        for (int i = 0; i < count; i++) {
            if (RowCodec.isWrittenLong(bytes, rowStarts[i], rowEnds[i])) {
                values[i] = RowCodec.readLong(bytes, rowStarts[i]);
                lastIntegerIndex = i;
                integerCount++;
            } else if (rowStarts[i] == rowEnds[i] || !RowCodec.isNull(bytes, rowStarts[i])) {
                return false;
            }
        }
        output.writeByte(integerCount == count ? ColumnKind.ROW_INTEGER : ColumnKind.NULLABLE_ROW_INTEGER);
        if (integerCount < count) {
            writeNulls(values, lastIntegerIndex < 0 ? 0 : values[lastIntegerIndex], output);
        }
        for (int i = 0; i < count; i++) {
            rowStarts[i] = RowCodec.skipLong(bytes, rowStarts[i]);
        }
        writeIntegers(values, output);
        return true;
    }

    /** Gives the nulls among {@code values} a {@code placeholder} that does not widen their range. */
    private void writeNulls(long[] values, long placeholder, ByteWriter output) {
        long[] nulls = new long[count];
        for (int i = 0; i < count; i++) {
            if (RowCodec.isNull(bytes, rowStarts[i])) {
                nulls[i] = 1;
                values[i] = placeholder;
            }
        }
        IntegerColumn.writeValues(nulls, count, output);
    }

    private void writeIntegers(long[] values, ByteWriter output) {
        int number = Math.min(integerColumns.size(), MAX_COMPARED_COLUMNS);
        while (number > 0 && !Arrays.equals(integerColumns.get(number - 1), values)) {
            number--;
        }
        output.writeVarInt(number);
        if (number == 0) {
            IntegerColumn.writeValues(values, count, output);
            integerColumns.add(values);
        }
    }

    /** Returns the end of each record's next value, or {@code ends} if some record has none. */
    private int[] findValueEnds(int[] starts, int[] ends, boolean isKey) {
        int[] valueEnds = new int[count];
        for (int i = 0; i < count; i++) {
            valueEnds[i] = isKey
                    ? KeyCodec.findScalarEnd(bytes, starts[i], ends[i])
                    : RowCodec.findFieldEnd(bytes, starts[i], ends[i]);
            if (valueEnds[i] > ends[i]) {
                return ends;
            }
        }
        return valueEnds;
    }

    private void writeByteColumn(int[] starts, int[] valueEnds, ByteWriter output) {
        var hashes = new ValueNumbering(count);
        int[] indexesByHashNumber = new int[count];
        int[] distinctStarts = new int[count];
        long[] distinctLengths = new long[count];
        long[] indexes = new long[count];
        int distinctCount = 0;
        for (int i = 0, index = 0; i < count; i++) {
            // Most columns with few values repeat the previous one, which needs no hash.
            if (i == 0 || !isEqual(starts[i], valueEnds[i], distinctStarts[index], distinctLengths[index])) {
                int hashNumber = hashes.findOrAdd(KeyCodec.hash(bytes, starts[i], valueEnds[i] - starts[i]));
                index = indexesByHashNumber[hashNumber];
                if (i == 0 || !isEqual(starts[i], valueEnds[i], distinctStarts[index], distinctLengths[index])) {
                    index = distinctCount++;
                    indexesByHashNumber[hashNumber] = index;
                    distinctStarts[index] = starts[i];
                    distinctLengths[index] = (long) valueEnds[i] - starts[i];
                }
            }
            indexes[i] = index;
        }
        output.writeByte(ColumnKind.BYTES);
        output.writeVarInt(distinctCount);
        IntegerColumn.writeValues(indexes, count, output);
        IntegerColumn.writeValues(distinctLengths, distinctCount, output);
        for (int index = 0; index < distinctCount; index++) {
            output.writeBytes(bytes, distinctStarts[index], (int) distinctLengths[index]);
        }
        System.arraycopy(valueEnds, 0, starts, 0, count);
    }

    private boolean isEqual(int start, int end, int otherStart, long otherLength) {
        return Arrays.equals(bytes, start, end, bytes, otherStart, otherStart + (int) otherLength);
    }
}
