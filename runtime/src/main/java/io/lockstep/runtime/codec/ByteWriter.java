package io.lockstep.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growable byte array. Fixed-width numbers are big-endian; variable-length numbers are LEB128. */
public final class ByteWriter {
    static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;

    /** A reused writer keeps no more than this between uses, and one write of this size makes it grow without doubling. */
    private static final int LARGE_BYTES = 16 << 10;

    /** Room for the fields that follow a large value, which would otherwise double the array. */
    private static final int TRAILER_BYTES = 1 << 10;

    private byte[] array;
    private int size;
    private @Nullable List<byte[]> attachments;
    private @Nullable ValueWriter valueWriter;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, which a later write may replace. */
    public byte[] array() {
        return array;
    }

    /** Returns the backing array with room for {@code byteCount} more bytes; follow with {@link #setSize}. */
    public byte[] reserve(int byteCount) {
        if (byteCount > array.length - size) {
            grow(byteCount);
        }
        return array;
    }

    private void grow(int byteCount) {
        int minCapacity = Math.addExact(size, byteCount < LARGE_BYTES ? byteCount : byteCount + TRAILER_BYTES);
        array = Arrays.copyOf(array, Math.max(minCapacity, array.length * 2));
    }

    /** While {@code target} is set, a {@link Codec} adds large arrays to it instead of copying them. */
    public void setAttachments(@Nullable List<byte[]> target) {
        attachments = target;
    }

    @Nullable
    List<byte[]> attachments() {
        return attachments;
    }

    /** Returns the reusable state with which a {@link Codec} writes here. */
    ValueWriter getValueWriter() {
        if (valueWriter == null) {
            valueWriter = new ValueWriter(this);
        }
        return valueWriter;
    }

    public void setSize(int newSize) {
        size = Objects.checkIndex(newSize, array.length + 1);
    }

    public void reset() {
        size = 0;
    }

    /** Like {@link #reset}, and releases the array if it has grown beyond {@code maxCapacity}. */
    public void resetAndTrim(int maxCapacity) {
        size = 0;
        if (array.length > maxCapacity) {
            array = new byte[0];
        }
    }

    /** Like {@link #reset}, for a long-lived writer that must not keep the capacity that one large value needed. */
    public void resetAndTrim() {
        resetAndTrim(LARGE_BYTES);
    }

    /** Returns the content, and calls {@link #resetAndTrim()}. */
    public byte[] takeBytes() {
        byte[] bytes = toByteArray();
        resetAndTrim();
        return bytes;
    }

    public void trimToSize() {
        array = toByteArray();
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    public void writeByte(int value) {
        reserve(1)[size] = (byte) value;
        size++;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeShort(int value) {
        SHORTS.set(reserve(Short.BYTES), size, (short) value);
        size += Short.BYTES;
    }

    public void writeInt(int value) {
        INTS.set(reserve(Integer.BYTES), size, value);
        size += Integer.BYTES;
    }

    /** Overwrites four bytes, typically a length that was unknown when it was written. */
    public void setInt(int offset, int value) {
        INTS.set(array, offset, value);
    }

    public void writeLong(long value) {
        LONGS.set(reserve(Long.BYTES), size, value);
        size += Long.BYTES;
    }

    /** Writes {@code value} as unsigned, so a negative value takes five bytes. */
    public void writeVarInt(int value) {
        writeVarLong(Integer.toUnsignedLong(value));
    }

    /** Writes {@code value} as unsigned, so a negative value takes ten bytes. */
    public void writeVarLong(long value) {
        byte[] target = array.length - size >= MAX_VARINT_BYTES ? array : reserve(countVarLongBytes(value));
        int offset = size;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            target[offset++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[offset++] = (byte) remaining;
        size = offset;
    }

    /** Returns how many bytes {@link #writeVarLong} writes for {@code value}. */
    public static int countVarLongBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** Writes {@code value} in zigzag form, which is short for small magnitudes. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] bytes) {
        writeBytes(bytes, 0, bytes.length);
    }

    public void writeBytes(byte[] bytes, int offset, int length) {
        System.arraycopy(bytes, offset, reserve(length), size, length);
        size += length;
    }

    /** Like {@link #writeBytes}, but faster for a few bytes, and it may overwrite the array beyond the new size. */
    public void appendBytes(byte[] bytes, int offset, int length) {
        byte[] target = array;
        if (length > 2 * Long.BYTES
                || offset > bytes.length - 2 * Long.BYTES
                || size > target.length - 2 * Long.BYTES) {
            writeBytes(bytes, offset, length);
            return;
        }
        LONGS.set(target, size, (long) LONGS.get(bytes, offset));
        LONGS.set(target, size + Long.BYTES, (long) LONGS.get(bytes, offset + Long.BYTES));
        size += length;
    }

    public void writeLengthPrefixed(byte[] bytes) {
        writeLengthPrefixed(bytes, 0, bytes.length);
    }

    public void writeLengthPrefixed(byte[] bytes, int offset, int length) {
        writeVarInt(length);
        writeBytes(bytes, offset, length);
    }

    /** Writes length-prefixed UTF-8. */
    public void writeString(String value) {
        writeLengthPrefixed(value.getBytes(UTF_8));
    }
}
