package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that reads the fields of a {@link RowCodec} row in place. It refers to the bytes until the next
 * {@link #wrap} or {@link #clear}.
 */
public final class PackedRow {
    private static final byte[] NO_BYTES = new byte[0];

    private byte[] bytes = NO_BYTES;
    /** The offset of each field, then the end of the row. */
    private int[] offsets = new int[4];

    private int fieldCount;

    public static PackedRow of(@Nullable Object... values) {
        return new PackedRow().wrap(RowCodec.encode(values));
    }

    public PackedRow wrap(byte[] row) {
        return wrap(row, 0, row.length);
    }

    public PackedRow wrap(byte[] array, int offset, int length) {
        int end = offset + length;
        int count = 0;
        for (int field = offset; field < end; field = RowCodec.skipField(array, field)) {
            if (count + 1 == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * offsets.length);
            }
            offsets[count++] = field;
        }
        offsets[count] = end;
        bytes = array;
        fieldCount = count;
        return this;
    }

    /** Wraps a row that may predate added columns. A short row is copied, and extended from {@code defaults}. */
    public PackedRow wrap(byte[] array, int offset, int length, PackedRow defaults) {
        if (wrap(array, offset, length).fieldCount >= defaults.fieldCount) {
            return this;
        }
        int tailOffset = defaults.offsets[fieldCount];
        int tailLength = defaults.offsets[defaults.fieldCount] - tailOffset;
        byte[] extended = Arrays.copyOfRange(array, offset, offset + length + tailLength);
        System.arraycopy(defaults.bytes, tailOffset, extended, length, tailLength);
        return wrap(extended);
    }

    /** Releases the bytes, which may be large. */
    public void clear() {
        wrap(NO_BYTES);
    }

    public byte[] array() {
        return bytes;
    }

    public int offset() {
        return offsets[0];
    }

    public int length() {
        return offsets[fieldCount] - offsets[0];
    }

    public int fieldCount() {
        return fieldCount;
    }

    /** Returns the offset of a field's tag in {@link #array}. */
    public int getFieldOffset(int index) {
        return offsets[Objects.checkIndex(index, fieldCount)];
    }

    public int getFieldLength(int index) {
        return offsets[index + 1] - getFieldOffset(index);
    }

    public boolean isNull(int index) {
        return RowCodec.isNull(bytes, getFieldOffset(index));
    }

    /** Reads a field of type {@link FieldType#LONG}. */
    public long getLong(int index) {
        return RowCodec.readLong(bytes, getFieldOffset(index));
    }

    public @Nullable Object decodeField(int index) {
        return RowCodec.readValue(bytes, getFieldOffset(index));
    }

    public @Nullable Object[] decodeFields() {
        return RowCodec.decode(bytes, offset(), length());
    }

    public void copyField(int index, ByteWriter output) {
        output.writeBytes(bytes, getFieldOffset(index), getFieldLength(index));
    }

    /** Appends the fields from {@code fromIndex} up to, but without, {@code toIndex}. */
    public void copyFields(int fromIndex, int toIndex, ByteWriter output) {
        Objects.checkFromToIndex(fromIndex, toIndex, fieldCount);
        output.writeBytes(bytes, offsets[fromIndex], offsets[toIndex] - offsets[fromIndex]);
    }

    /** Returns whether two fields have the same bytes. The equal values 1.0 and 1.00 do not. */
    public boolean isFieldIdentical(int index, PackedRow other, int otherIndex) {
        return Arrays.equals(
                bytes,
                getFieldOffset(index),
                offsets[index + 1],
                other.bytes,
                other.getFieldOffset(otherIndex),
                other.offsets[otherIndex + 1]);
    }
}
