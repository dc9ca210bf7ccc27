package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteRanges;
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
    /** The offset of each located field, then the end of the last. */
    private int[] offsets = new int[4];

    private int locatedCount;
    private int end;

    public static PackedRow of(@Nullable Object... values) {
        return new PackedRow().wrap(RowCodec.encode(values));
    }

    public PackedRow wrap(byte[] row) {
        return wrap(row, 0, row.length);
    }

    public PackedRow wrap(byte[] array, int offset, int length) {
        wrapLazily(array, offset, length).locateFields(Integer.MAX_VALUE);
        return this;
    }

    /** Like {@link #wrap}, but locates a field only when it is first read. So threads must not share the row. */
    public PackedRow wrapLazily(byte[] array, int offset, int length) {
        bytes = array;
        offsets[0] = offset;
        end = offset + length;
        locatedCount = 0;
        return this;
    }

    /** Wraps a row that may predate added columns. A short row is copied, and extended from {@code defaults}. */
    public PackedRow wrap(byte[] array, int offset, int length, PackedRow defaults) {
        if (wrap(array, offset, length).locatedCount >= defaults.fieldCount()) {
            return this;
        }
        int tailOffset = defaults.offsets[locatedCount];
        int tailLength = defaults.end - tailOffset;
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
        return end - offsets[0];
    }

    public int fieldCount() {
        locateFields(Integer.MAX_VALUE);
        return locatedCount;
    }

    /** Returns whether the row has at least {@code count} fields, and locates no further ones. */
    public boolean hasFields(int count) {
        if (locatedCount < count) {
            locateFields(count);
        }
        return locatedCount >= count;
    }

    /** Returns the offset of a field's tag in {@link #array}. */
    public int getFieldOffset(int index) {
        if (index >= locatedCount) {
            requireFields(index + 1);
        }
        return offsets[index];
    }

    public int getFieldLength(int index) {
        int offset = getFieldOffset(index);
        return offsets[index + 1] - offset;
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
        copyFields(index, index + 1, output);
    }

    /** Appends the fields from {@code fromIndex} up to, but without, {@code toIndex}. */
    public void copyFields(int fromIndex, int toIndex, ByteWriter output) {
        if (toIndex > locatedCount) {
            requireFields(toIndex);
        }
        Objects.checkIndex(fromIndex, toIndex + 1);
        output.appendBytes(bytes, offsets[fromIndex], offsets[toIndex] - offsets[fromIndex]);
    }

    public void copyAllFields(ByteWriter output) {
        output.appendBytes(bytes, offset(), length());
    }

    /** Returns whether two fields have the same bytes. The equal values 1.0 and 1.00 do not. */
    public boolean isFieldIdentical(int index, PackedRow other, int otherIndex) {
        return ByteRanges.areEqual(
                bytes,
                getFieldOffset(index),
                getFieldLength(index),
                other.bytes,
                other.getFieldOffset(otherIndex),
                other.getFieldLength(otherIndex));
    }

    private void requireFields(int count) {
        locateFields(count);
        Objects.checkIndex(count - 1, locatedCount);
    }

    /** Locates the first {@code count} fields, or all if there are fewer. It writes nothing once all are located. */
    private void locateFields(int count) {
        int located = locatedCount;
        int field = offsets[located];
        if (field >= end) {
            return;
        }
        do {
            field = RowCodec.skipField(bytes, field);
            if (++located == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * located);
            }
            offsets[located] = field;
        } while (field < end && located < count);
        locatedCount = located;
    }
}
