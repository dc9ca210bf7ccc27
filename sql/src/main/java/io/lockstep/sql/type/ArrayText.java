package io.lockstep.sql.type;

import com.google.common.base.CharMatcher;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays, such as <code>{1,"a b",NULL}</code>. */
final class ArrayText {
    private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("{},\"\\ \t\n\r\f\u000b");
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|((?:\\s*+(?:[^\\s{},\"\\\\]++|\\\\.))++))\\s*+(,|\\z)",
            Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private ArrayText() {}

    static List<@Nullable Object> parse(String input, SqlType elementType, ZoneId zone) {
        String text = input.trim();
        if (!text.startsWith("{") || !text.endsWith("}")) {
            throw createSyntaxError(input);
        }
        String body = text.substring(1, text.length() - 1);
        if (body.trim().startsWith("{")) {
            throw SqlException.unsupported("a multidimensional array");
        }
        List<@Nullable Object> elements = new ArrayList<>();
        Matcher matcher = ELEMENT.matcher(body);
        boolean hasNext = !body.isBlank();
        while (hasNext) {
            if (!matcher.lookingAt()) {
                throw createSyntaxError(input);
            }
            String escaped = Objects.requireNonNullElse(matcher.group(1), matcher.group(2));
            elements.add(
                    "null".equalsIgnoreCase(matcher.group(2))
                            ? null
                            : TextFormat.parse(ESCAPE.matcher(escaped).replaceAll("$1"), elementType, zone));
            hasNext = !matcher.group(3).isEmpty();
            matcher.region(matcher.end(), body.length());
        }
        return elements;
    }

    static String format(List<?> elements, SqlType elementType, ZoneId zone) {
        StringJoiner output = new StringJoiner(",", "{", "}");
        for (Object element : elements) {
            output.add(element == null ? "NULL" : quoteElement(TextFormat.format(element, elementType, zone)));
        }
        return output.toString();
    }

    private static String quoteElement(String text) {
        if (text.isEmpty() || text.equalsIgnoreCase("null") || NEEDS_QUOTES.matchesAnyOf(text)) {
            return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
        }
        return text;
    }

    private static SqlException createSyntaxError(String input) {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + input + "\"");
    }
}
