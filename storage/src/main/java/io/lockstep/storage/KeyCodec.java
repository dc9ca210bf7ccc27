package io.lockstep.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lockstep.runtime.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes SQL values so that unsigned byte order is SQL order and equal values of one Java type give equal bytes
 * ({@code 1.0} and {@code 1.00}, {@code 0.0} and {@code -0.0}). No encoded value is a prefix of another, so a composite
 * key is a concatenation. Keys lose information, so only their integers can be decoded.
 *
 * <p>A value is a tag and a payload. A descending value has all its bytes inverted. No tag is 0x00 or 0xFF.
 */
public final class KeyCodec {
    private static final int NULL_FIRST = 0x01;
    private static final int ARRAY_END = 0x02;
    private static final int FALSE = 0x10;
    private static final int TRUE = 0x11;
    /** An integer of n significant bytes has this tag plus n, or minus n if it is negative. */
    private static final int INTEGER_ZERO = 0x20;

    private static final int DOUBLE = 0x30;
    /** A decimal has this tag plus its signum. */
    private static final int DECIMAL_ZERO = 0x32;

    private static final int UUID_TAG = 0x34;
    private static final int STRING = 0x35;
    private static final int ARRAY = 0x36;
    private static final int NULL_LAST = 0xFE;
    private static final int TERMINATOR = 0x00;
    private static final int ESCAPE = 0x01;

    private static final Hasher64 FARM_HASH = Hashing.farmHashNa();

    private KeyCodec() {}

    /** Encodes {@code values} ascending with nulls last. */
    public static byte[] encode(@Nullable Object... values) {
        ByteWriter output = new ByteWriter(32);
        for (Object value : values) {
            writeValue(output, value);
        }
        return output.toByteArray();
    }

    /** Encodes the given {@code columns} of {@code row} ascending with nulls last. */
    public static byte[] encodeColumns(@Nullable Object[] row, int[] columns) {
        ByteWriter output = new ByteWriter(32);
        for (int column : columns) {
            writeValue(output, row[column]);
        }
        return output.toByteArray();
    }

    public static byte[] encodeValue(@Nullable Object value) {
        ByteWriter output = new ByteWriter(16);
        writeValue(output, value);
        return output.toByteArray();
    }

    public static void writeValue(ByteWriter output, @Nullable Object value, boolean descending, boolean nullsFirst) {
        if (value == null) {
            output.writeByte(nullsFirst ? NULL_FIRST : NULL_LAST);
            return;
        }
        int start = output.size();
        writeValue(output, value);
        if (descending) {
            invertFrom(output, start);
        }
    }

    /** Appends {@code value} ascending with nulls last. */
    public static void writeValue(ByteWriter output, @Nullable Object value) {
        if (value instanceof Long integer) {
            writeLong(output, integer);
        } else {
            writeOtherValue(output, value);
        }
    }

    /** Like {@link #writeValue}, for the {@link RowCodec} field at {@code offset}. It does not allocate. */
    public static void writeField(ByteWriter output, byte[] row, int offset) {
        if (RowCodec.isLong(row, offset)) {
            writeLong(output, RowCodec.readLong(row, offset));
        } else {
            writeOtherField(output, row, offset);
        }
    }

    public static void writeField(ByteWriter output, PackedRow row, int index) {
        writeField(output, row.array(), row.getFieldOffset(index));
    }

    public static void writeField(ByteWriter output, byte[] row, int offset, boolean descending, boolean nullsFirst) {
        if (RowCodec.isNull(row, offset)) {
            writeValue(output, null, descending, nullsFirst);
            return;
        }
        int start = output.size();
        writeField(output, row, offset);
        if (descending) {
            invertFrom(output, start);
        }
    }

    private static void writeOtherField(ByteWriter output, byte[] row, int offset) {
        int start = RowCodec.payloadOffset(row, offset);
        int end = RowCodec.skipField(row, offset);
        switch (RowCodec.typeAt(row, offset)) {
            case TEXT, BYTES -> writeString(output, row, start, end);
            case DOUBLE -> writeDouble(output, RowCodec.readDouble(row, offset));
            case UUID_VALUE -> {
                output.writeByte(UUID_TAG);
                output.writeBytes(row, start, end - start);
            }
            case DECIMAL -> writeDecimal(output, row, start, end);
            case ARRAY -> {
                output.writeByte(ARRAY);
                for (int element = start; element < end; element = RowCodec.skipField(row, element)) {
                    writeField(output, row, element);
                }
                output.writeByte(ARRAY_END);
            }
            case NULL, BOOLEAN, LONG -> writeValue(output, RowCodec.readValue(row, offset));
        }
    }

    private static void writeOtherValue(ByteWriter output, @Nullable Object value) {
        switch (value) {
            case null -> output.writeByte(NULL_LAST);
            case String text -> writeOtherValue(output, text.getBytes(UTF_8));
            case byte[] bytes -> writeString(output, bytes, 0, bytes.length);
            case Boolean flag -> output.writeByte(flag ? TRUE : FALSE);
            case BigDecimal decimal -> {
                byte[] text = Decimals.format(decimal).getBytes(UTF_8);
                writeDecimal(output, text, 0, text.length);
            }
            case Double number -> writeDouble(output, number);
            case UUID uuid -> {
                output.writeByte(UUID_TAG);
                output.writeLong(uuid.getMostSignificantBits());
                output.writeLong(uuid.getLeastSignificantBits());
            }
            case List<?> elements -> {
                output.writeByte(ARRAY);
                elements.forEach(element -> writeValue(output, element));
                output.writeByte(ARRAY_END);
            }
            default ->
                throw new IllegalArgumentException(
                        "not a SQL value: " + value.getClass().getName());
        }
    }

    public static void writeLong(ByteWriter output, long value) {
        int byteCount = countSignificantBytes(value);
        output.writeByte(getIntegerTag(value, byteCount));
        RowCodec.writeLowBytes(output, value, byteCount);
    }

    public static void writeDescendingLong(ByteWriter output, long value) {
        int byteCount = countSignificantBytes(value);
        output.writeByte(~getIntegerTag(value, byteCount));
        RowCodec.writeLowBytes(output, ~value, byteCount);
    }

    /** Returns whether a range of any bytes starts with a result of {@link #writeLong} or {@link #writeDescendingLong}. */
    public static boolean isWrittenLong(byte[] key, int offset, int end, boolean descending) {
        int tag = offset < end ? readTag(key, offset, descending) : 0;
        int byteCount = Math.abs(tag - INTEGER_ZERO);
        if (byteCount > Long.BYTES || byteCount >= end - offset) {
            return false;
        }
        long value = readLong(key, offset, descending);
        return tag == getIntegerTag(value, countSignificantBytes(value));
    }

    public static long readLong(byte[] key, int offset, boolean descending) {
        int signedByteCount = readTag(key, offset, descending) - INTEGER_ZERO;
        if (signedByteCount == 0) {
            return 0;
        }
        int byteCount = Math.abs(signedByteCount);
        long payloadMask = -1L >>> (Long.SIZE - byteCount * Byte.SIZE);
        long payload = RowCodec.readSigned(key, offset + 1, byteCount) ^ (descending ? -1 : 0);
        return signedByteCount < 0 ? payload | ~payloadMask : payload & payloadMask;
    }

    /** Like {@link #skipValue} for any bytes and either direction. An array counts as no whole value. */
    public static int findScalarEnd(byte[] key, int offset, int end) {
        boolean descending = offset < end && key[offset] < 0;
        return offset < end && readTag(key, offset, descending) == ARRAY
                ? end + 1
                : skipValue(key, offset, end, descending);
    }

    private static int readTag(byte[] key, int offset, boolean descending) {
        return (descending ? ~key[offset] : key[offset]) & 0xFF;
    }

    /** Returns the bytes of {@link #writeLong} left-aligned in a long, or 0 if there are more than eight. */
    public static long packLong(long value) {
        int byteCount = countSignificantBytes(value);
        long payload = value << (Long.SIZE - byteCount * Byte.SIZE);
        return byteCount == Long.BYTES ? 0 : Long.rotateRight(payload | getIntegerTag(value, byteCount), Byte.SIZE);
    }

    private static int countSignificantBytes(long value) {
        long magnitude = value < 0 ? ~value | 1 : value;
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(magnitude)) / Byte.SIZE;
    }

    private static int getIntegerTag(long value, int byteCount) {
        return value < 0 ? INTEGER_ZERO - byteCount : INTEGER_ZERO + byteCount;
    }

    private static void writeDouble(ByteWriter output, double value) {
        // Adding 0.0 turns -0.0 into 0.0.
        long bits = Double.doubleToLongBits(value + 0.0);
        output.writeByte(DOUBLE);
        output.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
    }

    private static void writeString(ByteWriter output, byte[] bytes, int start, int end) {
        output.reserve(end - start + 2);
        output.writeByte(STRING);
        int copiedEnd = start;
        for (int index = start; index < end; index++) {
            if (bytes[index] == TERMINATOR || bytes[index] == ESCAPE) {
                output.writeBytes(bytes, copiedEnd, index - copiedEnd);
                output.writeByte(ESCAPE);
                output.writeByte(bytes[index] + 1);
                copiedEnd = index + 1;
            }
        }
        output.writeBytes(bytes, copiedEnd, end - copiedEnd);
        output.writeByte(TERMINATOR);
    }

    /** Writes a plain text's decimal exponent and then its significant digits, both inverted for a negative value. */
    private static void writeDecimal(ByteWriter output, byte[] text, int start, int end) {
        int digitsStart = start;
        while (digitsStart < end && text[digitsStart] <= '0') {
            digitsStart++;
        }
        if (digitsStart == end) {
            output.writeByte(DECIMAL_ZERO);
            return;
        }
        int digitsEnd = end;
        while (text[digitsEnd - 1] <= '0') {
            digitsEnd--;
        }
        int point = start;
        while (point < end && text[point] != '.') {
            point++;
        }
        boolean isNegative = text[start] == '-';
        output.writeByte(DECIMAL_ZERO + (isNegative ? -1 : 1));
        int payloadStart = output.size();
        output.writeInt((point - digitsStart + (point < digitsStart ? 1 : 0)) ^ Integer.MIN_VALUE);
        for (int index = digitsStart; index < digitsEnd; index++) {
            if (index != point) {
                output.writeByte(text[index]);
            }
        }
        output.writeByte(TERMINATOR);
        if (isNegative) {
            invertFrom(output, payloadStart);
        }
    }

    private static void invertFrom(ByteWriter output, int start) {
        byte[] bytes = output.array();
        for (int index = start; index < output.size(); index++) {
            bytes[index] = (byte) ~bytes[index];
        }
    }

    /** Returns the offset after the value at {@code offset}, which exceeds {@code end} if the bytes before that are no whole value. */
    public static int skipValue(byte[] key, int offset, int end, boolean descending) {
        if (offset >= end) {
            return end + 1;
        }
        int tag = readTag(key, offset, descending);
        int integerBytes = Math.abs(tag - INTEGER_ZERO);
        return integerBytes <= Long.BYTES
                ? offset + 1 + integerBytes
                : skipPayload(key, tag, offset + 1, end, descending);
    }

    private static int skipPayload(byte[] key, int tag, int start, int end, boolean descending) {
        int offset = start;
        switch (tag) {
            case DOUBLE -> offset += Double.BYTES;
            case UUID_TAG -> offset += 2 * Long.BYTES;
            case STRING, DECIMAL_ZERO - 1, DECIMAL_ZERO + 1 -> {
                byte terminator = (byte) (descending != (tag == DECIMAL_ZERO - 1) ? ~TERMINATOR : TERMINATOR);
                offset += tag == STRING ? 0 : Integer.BYTES;
                while (offset < end && key[offset] != terminator) {
                    offset++;
                }
                offset++;
            }
            case ARRAY -> {
                while (offset < end && key[offset] != (byte) (descending ? ~ARRAY_END : ARRAY_END)) {
                    offset = skipValue(key, offset, end, descending);
                }
                offset++;
            }
            default -> {}
        }
        return offset;
    }

    /** Returns the smallest key above {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the smallest key above all keys that start with {@code prefix}, which has a byte other than 0xFF. */
    public static byte[] prefixEnd(byte[] prefix) {
        if (prefix.length == 0) {
            return new byte[] {(byte) 0xFF};
        }
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        checkArgument(length > 0, "prefix of %s bytes 0xFF has no end", prefix.length);
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    /** Returns whether {@code end} is the {@link #prefixEnd} of {@code prefix}, which is not empty. */
    public static boolean isPrefixEnd(byte[] prefix, byte[] end) {
        int last = prefix.length - 1;
        while (last > 0 && prefix[last] == (byte) 0xFF) {
            last--;
        }
        return end.length == last + 1
                && Arrays.mismatch(prefix, end) == last
                && (end[last] & 0xFF) == (prefix[last] & 0xFF) + 1;
    }

    /** Returns a hash that is part of the stored format: it decides the shard of every row. */
    public static long hash(byte[] key) {
        return hash(key, 0, key.length);
    }

    public static long hash(byte[] key, int offset, int length) {
        return FARM_HASH.hashBytesToLong(key, offset, length);
    }

    /** Returns the shard or partition of an ascending key. Partition p of n is partition p mod m of m if m divides n. */
    public static int partitionOf(byte[] key, int partitionCount) {
        return partitionOfHash(hash(key), partitionCount);
    }

    public static int partitionOfValue(@Nullable Object value, int partitionCount) {
        return partitionOf(encodeValue(value), partitionCount);
    }

    /** Uses the high bits of {@code hash}, which leaves the low bits for hash tables within a partition. */
    public static int partitionOfHash(long hash, int partitionCount) {
        return (int) (hash >>> 33) % partitionCount;
    }
}
