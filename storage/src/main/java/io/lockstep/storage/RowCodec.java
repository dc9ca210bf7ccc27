package io.lockstep.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.lockstep.runtime.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a row: its fields back to back with no header, so that concatenating or slicing rows at field
 * boundaries gives a row. Identical values give identical bytes. The container records where a row ends.
 *
 * <pre>
 * tag 0, 1, 2    NULL, false, true
 * tag 3, 4       double (8 bytes), uuid (16 bytes)
 * tag 5..8       decimal, bytes, array, text: varint length, payload
 * tag 9..16      integer of 1..8 big-endian bytes in two's complement
 * tag 31         never written; see {@link #RESERVED_TAG}
 * tag 32..127    text of 0..95 bytes
 * tag 128..255   integer 0..127
 * </pre>
 *
 * Every {@code offset} parameter is the offset of a field's tag. Only the methods that return objects allocate.
 */
public final class RowCodec {
    /** No row starts with this byte, so a container can use it to mark something else. */
    public static final byte RESERVED_TAG = 31;

    private static final int NULL = 0;
    private static final int FALSE = 1;
    private static final int TRUE = 2;
    private static final int DOUBLE = 3;
    private static final int UUID_TAG = 4;
    private static final int DECIMAL = 5;
    private static final int BYTES = 6;
    private static final int ARRAY = 7;
    private static final int TEXT = 8;
    /** An integer of n bytes has the tag {@code INTEGER_BASE + n}. */
    private static final int INTEGER_BASE = 8;

    private static final int SHORT_TEXT = 32;
    private static final int SMALL_INTEGER = 128;
    private static final int UUID_BYTES = 16;

    /** A decimal of this many digits fits in a long, and is converted without a string. */
    private static final int MAX_COMPACT_DIGITS = 18;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final byte VARIABLE_LENGTH = 0;

    /** The length of a field, tag included, by tag. */
    private static final byte[] FIELD_LENGTHS = computeFieldLengths();

    private RowCodec() {}

    public static byte[] encode(@Nullable Object[] row) {
        ByteWriter output = new ByteWriter(row.length * 8 + 16);
        write(output, row);
        return output.toByteArray();
    }

    public static void write(ByteWriter output, @Nullable Object[] row) {
        for (Object value : row) {
            writeValue(output, value);
        }
    }

    public static void writeValue(ByteWriter output, @Nullable Object value) {
        if (value instanceof Long integer) {
            writeLong(output, integer);
        } else if (value instanceof String text) {
            byte[] utf8 = text.getBytes(UTF_8);
            writeText(output, utf8, 0, utf8.length);
        } else {
            writeOtherValue(output, value);
        }
    }

    private static void writeOtherValue(ByteWriter output, @Nullable Object value) {
        switch (value) {
            case null -> output.writeByte(NULL);
            case Boolean flag -> output.writeByte(flag ? TRUE : FALSE);
            case Double number -> {
                output.writeByte(DOUBLE);
                output.writeLong(Double.doubleToLongBits(number));
            }
            case UUID uuid -> {
                output.writeByte(UUID_TAG);
                output.writeLong(uuid.getMostSignificantBits());
                output.writeLong(uuid.getLeastSignificantBits());
            }
            case BigDecimal decimal
            when decimal.precision() <= MAX_COMPACT_DIGITS && decimal.scale() >= 0 ->
                writeDecimal(output, decimal.scaleByPowerOfTen(decimal.scale()).longValue(), decimal.scale());
            case BigDecimal decimal ->
                writePayload(output, DECIMAL, Decimals.format(decimal).getBytes(UTF_8));
            case byte[] bytes -> writePayload(output, BYTES, bytes);
            case PackedArray array -> writePayload(output, ARRAY, array.getPayload());
            case List<?> elements -> writePayload(output, ARRAY, encode(elements.toArray()));
            default ->
                throw new IllegalArgumentException(
                        "not a SQL value: " + value.getClass().getName());
        }
    }

    public static void writeLong(ByteWriter output, long value) {
        if (value >= 0 && value < SMALL_INTEGER) {
            output.writeByte(SMALL_INTEGER + (int) value);
            return;
        }
        int byteCount = countIntegerBytes(value);
        output.writeByte(INTEGER_BASE + byteCount);
        writeLowBytes(output, value, byteCount);
    }

    private static int countIntegerBytes(long value) {
        return (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE;
    }

    /** Returns whether a range of any bytes starts with a result of {@link #writeLong}. */
    public static boolean isWrittenLong(byte[] bytes, int offset, int end) {
        if (offset >= end || isSmallLong(bytes, offset)) {
            return offset < end;
        }
        int byteCount = bytes[offset] - INTEGER_BASE;
        if (byteCount < 1 || byteCount > Long.BYTES || byteCount >= end - offset) {
            return false;
        }
        long value = readSigned(bytes, offset + 1, byteCount);
        return countIntegerBytes(value) == byteCount && (value < 0 || value >= SMALL_INTEGER);
    }

    /** Like {@link #skipField} for any bytes. The result exceeds {@code end} unless a field of less than 16 KiB precedes that. */
    public static int findFieldEnd(byte[] bytes, int offset, int end) {
        boolean hasLength = offset < end
                && (FIELD_LENGTHS[bytes[offset] & 0xFF] != VARIABLE_LENGTH
                        || (offset + 1 < end && bytes[offset + 1] >= 0)
                        || (offset + 2 < end && bytes[offset + 2] >= 0));
        return hasLength ? skipField(bytes, offset) : end + 1;
    }

    /** Like {@link #writeValue} of {@code BigDecimal.valueOf(unscaledValue, scale)}, for a non-negative {@code scale}. */
    public static void writeDecimal(ByteWriter output, long unscaledValue, int scale) {
        long magnitude = Math.abs(Math.max(unscaledValue, -Long.MAX_VALUE));
        int digitCount = Math.max(LongMath.log10(magnitude | 1, RoundingMode.FLOOR), scale) + 1;
        int length = digitCount + (scale > 0 ? 1 : 0) + (unscaledValue < 0 ? 1 : 0);
        writeDecimalHeader(output, length);
        byte[] bytes = output.reserve(length);
        bytes[output.size()] = '-';
        output.setSize(output.size() + length);
        int position = output.size();
        long remaining = unscaledValue;
        for (int digit = 0; digit < digitCount; digit++, remaining /= 10) {
            if (digit == scale && scale > 0) {
                bytes[--position] = '.';
            }
            bytes[--position] = (byte) ('0' + Math.abs(remaining % 10));
        }
    }

    /** Starts a decimal field, whose plain text of {@code length} bytes the caller appends. */
    public static void writeDecimalHeader(ByteWriter output, int length) {
        output.writeByte(DECIMAL);
        output.writeVarInt(length);
    }

    /** Writes the {@code byteCount} least significant bytes of {@code value}, big-endian. */
    static void writeLowBytes(ByteWriter output, long value, int byteCount) {
        int end = output.size() + byteCount;
        output.writeLong(value << (Long.SIZE - byteCount * Byte.SIZE));
        output.setSize(end);
    }

    public static void writeText(ByteWriter output, byte[] utf8, int offset, int length) {
        if (length < SMALL_INTEGER - SHORT_TEXT) {
            output.writeByte(SHORT_TEXT + length);
        } else {
            output.writeByte(TEXT);
            output.writeVarInt(length);
        }
        output.writeBytes(utf8, offset, length);
    }

    private static void writePayload(ByteWriter output, int tag, byte[] payload) {
        output.writeByte(tag);
        output.writeLengthPrefixed(payload);
    }

    public static @Nullable Object[] decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public static @Nullable Object[] decode(byte[] bytes, int offset, int length) {
        @Nullable Object[] row = new Object[countFields(bytes, offset, length)];
        decodeInto(bytes, offset, length, null, row);
        return row;
    }

    /**
     * Decodes field i into {@code row[i]} where {@code needed} is null or {@code needed[i]} is true, and leaves the
     * other elements unchanged. It stops at the end of the bytes, of {@code row} or of {@code needed}.
     *
     * @return the number of fields visited
     */
    public static int decodeInto(
            byte[] bytes, int offset, int length, boolean @Nullable [] needed, @Nullable Object[] row) {
        int fieldLimit = needed == null ? row.length : Math.min(row.length, needed.length);
        int end = offset + length;
        int index = 0;
        for (int field = offset; field < end && index < fieldLimit; field = skipField(bytes, field), index++) {
            if (needed == null || needed[index]) {
                row[index] = readValue(bytes, field);
            }
        }
        return index;
    }

    public static int countFields(byte[] bytes, int offset, int length) {
        int fieldCount = 0;
        for (int field = offset; field < offset + length; field = skipField(bytes, field)) {
            fieldCount++;
        }
        return fieldCount;
    }

    /** Returns the offset after the field, which is also the end of its payload. */
    public static int skipField(byte[] bytes, int offset) {
        int length = FIELD_LENGTHS[bytes[offset] & 0xFF];
        return length != VARIABLE_LENGTH ? offset + length : skipLengthPrefixedField(bytes, offset);
    }

    private static byte[] computeFieldLengths() {
        byte[] lengths = new byte[1 << Byte.SIZE];
        Arrays.fill(lengths, (byte) 1);
        lengths[DOUBLE] = 1 + Double.BYTES;
        lengths[UUID_TAG] = 1 + UUID_BYTES;
        Arrays.fill(lengths, DECIMAL, TEXT + 1, VARIABLE_LENGTH);
        for (int tag = INTEGER_BASE + 1; tag < SMALL_INTEGER; tag++) {
            lengths[tag] = (byte) (1 + tag - (tag >= SHORT_TEXT ? SHORT_TEXT : INTEGER_BASE));
        }
        return lengths;
    }

    private static int skipLengthPrefixedField(byte[] bytes, int offset) {
        int position = offset + 1;
        int length = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            length |= (next & 0x7F) << shift;
            if (next >= 0) {
                return position + length;
            }
        }
    }

    public static int skipFields(byte[] bytes, int offset, int fieldCount) {
        int position = offset;
        for (int index = 0; index < fieldCount; index++) {
            position = skipField(bytes, position);
        }
        return position;
    }

    /** Returns the start of the field's payload, which ends at {@link #skipField}. */
    public static int payloadOffset(byte[] bytes, int offset) {
        int position = offset + 1;
        if (bytes[offset] < DECIMAL || bytes[offset] > TEXT) {
            return position;
        }
        while (bytes[position] < 0) {
            position++;
        }
        return position + 1;
    }

    public static FieldType typeAt(byte[] bytes, int offset) {
        int tag = bytes[offset];
        return switch (tag) {
            case NULL -> FieldType.NULL;
            case FALSE, TRUE -> FieldType.BOOLEAN;
            case DOUBLE -> FieldType.DOUBLE;
            case UUID_TAG -> FieldType.UUID_VALUE;
            case DECIMAL -> FieldType.DECIMAL;
            case BYTES -> FieldType.BYTES;
            case ARRAY -> FieldType.ARRAY;
            default -> tag == TEXT || tag >= SHORT_TEXT ? FieldType.TEXT : FieldType.LONG;
        };
    }

    public static boolean isNull(byte[] bytes, int offset) {
        return bytes[offset] == NULL;
    }

    public static boolean isLong(byte[] bytes, int offset) {
        int tag = bytes[offset];
        return tag < 0 || (tag > INTEGER_BASE && tag < SHORT_TEXT);
    }

    /** Returns whether the field is an integer from 0 to 127, which has no payload. */
    public static boolean isSmallLong(byte[] bytes, int offset) {
        return bytes[offset] < 0;
    }

    /** Like {@link #skipField}, for a field that is null or of type {@link FieldType#LONG}. */
    public static int skipLong(byte[] bytes, int offset) {
        return offset + 1 + Math.max(bytes[offset] - INTEGER_BASE, 0);
    }

    public static boolean readBoolean(byte[] bytes, int offset) {
        return bytes[offset] == TRUE;
    }

    /** Reads a field of type {@link FieldType#LONG}. */
    public static long readLong(byte[] bytes, int offset) {
        int tag = bytes[offset];
        return tag < 0 ? tag & 0x7F : readSigned(bytes, offset + 1, tag - INTEGER_BASE);
    }

    public static double readDouble(byte[] bytes, int offset) {
        return Double.longBitsToDouble(readSigned(bytes, offset + 1, Double.BYTES));
    }

    public static @Nullable Object readValue(byte[] bytes, int offset) {
        return switch (typeAt(bytes, offset)) {
            case NULL -> null;
            case BOOLEAN -> readBoolean(bytes, offset);
            case LONG -> readLong(bytes, offset);
            case DOUBLE -> readDouble(bytes, offset);
            case UUID_VALUE ->
                new UUID(
                        readSigned(bytes, offset + 1, Long.BYTES),
                        readSigned(bytes, offset + 1 + Long.BYTES, Long.BYTES));
            case TEXT -> readText(bytes, offset);
            case DECIMAL -> readDecimal(bytes, offset);
            case BYTES -> copyPayload(bytes, offset);
            case ARRAY -> readArray(copyPayload(bytes, offset));
        };
    }

    private static List<?> readArray(byte[] payload) {
        int elementCount = countFields(payload, 0, payload.length);
        return elementCount < PackedArray.MIN_ELEMENT_COUNT
                ? Arrays.asList(decode(payload))
                : new PackedArray(payload, elementCount);
    }

    private static BigDecimal readDecimal(byte[] bytes, int offset) {
        int start = payloadOffset(bytes, offset);
        int end = skipField(bytes, offset);
        if (end - start > MAX_COMPACT_DIGITS) {
            return Decimals.parseFormatted(readText(bytes, offset));
        }
        long magnitude = 0;
        int scale = 0;
        for (int index = start; index < end; index++) {
            if (bytes[index] == '.') {
                scale = end - index - 1;
            } else if (bytes[index] != '-') {
                magnitude = magnitude * 10 + (bytes[index] - '0');
            }
        }
        return BigDecimal.valueOf(bytes[start] == '-' ? -magnitude : magnitude, scale);
    }

    private static String readText(byte[] bytes, int offset) {
        int start = payloadOffset(bytes, offset);
        return new String(bytes, start, skipField(bytes, offset) - start, UTF_8);
    }

    private static byte[] copyPayload(byte[] bytes, int offset) {
        return Arrays.copyOfRange(bytes, payloadOffset(bytes, offset), skipField(bytes, offset));
    }

    static long readSigned(byte[] bytes, int start, int byteCount) {
        if (start + Long.BYTES <= bytes.length) {
            return (long) LONGS.get(bytes, start) >> (Long.SIZE - byteCount * Byte.SIZE);
        }
        long value = bytes[start];
        for (int index = 1; index < byteCount; index++) {
            value = (value << Byte.SIZE) | (bytes[start + index] & 0xFF);
        }
        return value;
    }
}
