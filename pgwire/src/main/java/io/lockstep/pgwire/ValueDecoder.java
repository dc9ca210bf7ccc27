package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.Arrays;

/** Decodes the bytes of one parameter or COPY field. */
public final class ValueDecoder {
    private static final long NOT_PARSED = Long.MIN_VALUE;
    private static final int MAX_DIGIT_COUNT = 19;

    private ValueDecoder() {}

    public static Object decode(byte[] bytes, int offset, int length, SqlType type, boolean isBinary, ZoneId timeZone) {
        long integer = tryParseInteger(bytes, offset, length, type, isBinary);
        if (integer != NOT_PARSED) {
            return integer;
        }
        ValueCosts.chargeEncodedRow(length);
        return isBinary
                ? BinaryFormat.decode(Arrays.copyOfRange(bytes, offset, offset + length), type)
                : TextFormat.parse(decodeUtf8(bytes, offset, length), type, timeZone);
    }

    /** Appends the result of {@link #decode} to {@code row}. Integers and unconstrained text need no object. */
    public static void writeField(
            byte[] bytes, int offset, int length, SqlType type, boolean isBinary, ZoneId timeZone, ByteWriter row) {
        long integer = tryParseInteger(bytes, offset, length, type, isBinary);
        if (integer != NOT_PARSED) {
            RowCodec.writeLong(row, integer);
        } else if ((type.is(TypeKind.TEXT) || type.is(TypeKind.VARCHAR)) && type.typmod() < 0) {
            checkUtf8(bytes, offset, length);
            RowCodec.writeText(row, bytes, offset, length);
        } else {
            Object value = decode(bytes, offset, length, type, isBinary, timeZone);
            ValueCosts.chargeValue(value, 1);
            RowCodec.writeValue(row, value);
        }
    }

    static String decodeUtf8(byte[] bytes, int offset, int length) {
        checkUtf8(bytes, offset, length);
        return new String(bytes, offset, length, UTF_8);
    }

    private static void checkUtf8(byte[] bytes, int offset, int length) {
        boolean hasZero = false;
        for (int i = offset; i < offset + length; i++) {
            hasZero |= bytes[i] == 0;
        }
        if (hasZero || !Utf8.isWellFormed(bytes, offset, length)) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
    }

    /** Handles the usual forms of an integer. The general parsers get everything else, including all errors. */
    private static long tryParseInteger(byte[] bytes, int offset, int length, SqlType type, boolean isBinary) {
        if (!type.isInteger() || length == 0) {
            return NOT_PARSED;
        }
        if (isBinary) {
            return length == type.length() ? readSigned(bytes, offset, length) : NOT_PARSED;
        }
        // Nineteen digits cannot overflow an unsigned long, so a value that is too large has one of its high bits set.
        long value = length <= MAX_DIGIT_COUNT ? parseDigits(bytes, offset, length) : NOT_PARSED;
        return value >>> (Byte.SIZE * type.length() - 1) == 0 ? value : NOT_PARSED;
    }

    private static long readSigned(byte[] bytes, int offset, int length) {
        long value = bytes[offset];
        for (int i = 1; i < length; i++) {
            value = value << Byte.SIZE | (bytes[offset + i] & 0xFF);
        }
        return value;
    }

    private static long parseDigits(byte[] bytes, int offset, int length) {
        long value = 0;
        for (int i = offset; i < offset + length; i++) {
            int digit = bytes[i] - '0';
            if (digit < 0 || digit > 9) {
                return NOT_PARSED;
            }
            value = value * 10 + digit;
        }
        return value;
    }
}
