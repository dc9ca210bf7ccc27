package io.lockstep.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the content of an {@code E'...'} string constant. */
final class EscapeStrings {
    /** Adjacent byte escapes are matched together, because only together are they UTF-8. */
    private static final Pattern ESCAPE = Pattern.compile(
            "(?<bytes>(?:\\\\(?:[0-7]{1,3}|x\\p{XDigit}{1,2}))++)|\\\\(?:u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)|''",
            Pattern.DOTALL);

    private EscapeStrings() {}

    static String decode(String content) {
        String decoded = ESCAPE.matcher(content).replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match)));
        if (!UTF_8.newEncoder().canEncode(decoded)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
        }
        return decoded;
    }

    private static String decodeEscape(MatchResult match) {
        String escape = match.group();
        if (match.group("bytes") != null) {
            ByteWriter bytes = new ByteWriter();
            for (String digits : Splitter.on('\\').omitEmptyStrings().split(escape)) {
                bytes.writeByte(
                        digits.startsWith("x")
                                ? Integer.parseInt(digits.substring(1), 16)
                                : Integer.parseInt(digits, 8));
            }
            return (String) BinaryFormat.decode(bytes.toByteArray(), SqlType.TEXT);
        }
        return switch (escape.charAt(1)) {
            case 'b', 'f', 'n', 'r', 't' -> escape.translateEscapes();
            case 'u', 'U' -> decodeCodePoint(escape);
            default -> escape.substring(1);
        };
    }

    private static String decodeCodePoint(String escape) {
        int codePoint = escape.length() == 2 ? 0 : Integer.parseUnsignedInt(escape.substring(2), 16);
        if (codePoint == 0 || !Character.isValidCodePoint(codePoint)) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape " + escape);
        }
        return Character.toString(codePoint);
    }
}
