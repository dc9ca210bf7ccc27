package io.lockstep.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.util.Base64;
import java.util.HexFormat;

/** Functions of bytea, and hashes. */
final class ByteaFunctions {
    private static final int BASE64_LINE_LENGTH = 76;

    private ByteaFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary("length octet_length(bytea): int4", (byte[] bytes) -> (long) bytes.length);
        functions.addBinary("||(bytea, bytea): bytea", (byte[] left, byte[] right) -> {
            Values.checkLength((long) left.length + right.length);
            return Bytes.concat(left, right);
        });
        functions.addUnary("md5(bytea): text", ByteaFunctions::computeMd5);
        functions.addUnary("md5(text): text", (String text) -> {
            ValueCosts.chargeValue(text, 2);
            return computeMd5(text.getBytes(UTF_8));
        });
        functions.addUnary(
                "sha256(bytea): bytea",
                (byte[] bytes) -> Hashing.sha256().hashBytes(bytes).asBytes());
        functions.addBinary(
                "encode(bytea, text): text",
                (byte[] bytes, String encoding) ->
                        isHex(encoding) ? TextFormat.formatHex("", bytes) : encodeBase64(bytes));
        functions.addBinary("decode(text, text): bytea", ByteaFunctions::decodeText);
    }

    @SuppressWarnings("deprecation") // SQL's md5() is defined as this hash.
    private static String computeMd5(byte[] bytes) {
        return Hashing.md5().hashBytes(bytes).toString();
    }

    /** PostgreSQL ends every full line with a line feed, even the last. */
    private static String encodeBase64(byte[] bytes) {
        ValueCosts.chargeValue(bytes, 2);
        String text =
                Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes);
        return bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? text + "\n" : text;
    }

    private static byte[] decodeText(String text, String encoding) {
        ValueCosts.chargeValue(text, 1);
        String digits = CharMatcher.whitespace().removeFrom(text);
        try {
            return isHex(encoding)
                    ? HexFormat.of().parseHex(digits)
                    : Base64.getDecoder().decode(digits);
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid " + encoding + " data: " + e.getMessage());
        }
    }

    private static boolean isHex(String encoding) {
        if (!encoding.equalsIgnoreCase("hex") && !encoding.equalsIgnoreCase("base64")) {
            throw SqlException.unsupported("encoding \"" + encoding + "\"");
        }
        return encoding.equalsIgnoreCase("hex");
    }
}
