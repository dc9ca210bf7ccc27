package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.ValueCosts;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;

/** Decodes the bytes of one parameter or COPY field. */
public final class ValueDecoder {
    private static final long NOT_PARSED = -1;

    private ValueDecoder() {}

    public static Object decode(byte[] bytes, int offset, int length, SqlType type, boolean isBinary, ZoneId timeZone) {
        if (isBinary && length == Long.BYTES && type.equals(SqlType.BIGINT)) {
            return ByteBuffer.wrap(bytes).getLong(offset);
        }
        ValueCosts.chargeEncodedRow(length);
        if (isBinary) {
            return BinaryFormat.decode(Arrays.copyOfRange(bytes, offset, offset + length), type);
        }
        // Keys are mostly short runs of digits, and two digits per byte of the type cannot overflow it.
        if (type.isInteger() && length > 0 && length <= 2 * type.length()) {
            long value = parseDigits(bytes, offset, length);
            if (value != NOT_PARSED) {
                return value;
            }
        }
        return TextFormat.parse(decodeUtf8(bytes, offset, length), type, timeZone);
    }

    static String decodeUtf8(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (!Utf8.isWellFormed(bytes, offset, length) || text.indexOf('\0') >= 0) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
        return text;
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
