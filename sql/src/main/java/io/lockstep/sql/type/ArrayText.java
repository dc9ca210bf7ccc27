package io.lockstep.sql.type;

import com.google.common.base.CharMatcher;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
    private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\u000b");
    private static final CharMatcher NEEDS_QUOTES =
            CharMatcher.anyOf("{},\"\\").or(WHITESPACE).precomputed();
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|((?:\\s*+(?:[^\\s{},\"\\\\]++|\\\\.))++))\\s*+(,|\\z)",
            Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private static final int UNITS_PER_ELEMENT = 200;

    private ArrayText() {}

    /** Returns whether the only element of {@code input} is unquoted, and has only spaces that the format does not skip, such as U+3000. */
    public static boolean hasBlankElement(String input) {
        String text = input.trim();
        if (!text.startsWith("{") || !text.endsWith("}")) {
            return false;
        }
        String body = text.substring(1, text.length() - 1);
        return body.isBlank() && !WHITESPACE.matchesAllOf(body);
    }

    /** Returns {@code input}, with its element in quotes if it {@link #hasBlankElement}. */
    public static String quoteBlankElement(String input) {
        return hasBlankElement(input)
                ? "{\"" + WHITESPACE.trimFrom(input.substring(input.indexOf('{') + 1, input.lastIndexOf('}'))) + "\"}"
                : input;
    }

    static List<@Nullable Object> parse(String input, SqlType elementType, Function<String, Object> elementParser) {
        String text = input.trim();
        if (!text.startsWith("{") || !text.endsWith("}")) {
            throw createSyntaxError(input);
        }
        ValueCosts.chargeValue(text, 1);
        String body = text.substring(1, text.length() - 1);
        if (body.trim().startsWith("{")) {
            throw SqlException.unsupported("a multidimensional array");
        }
        if (body.indexOf('"') < 0) {
            // Every comma then separates elements, so an array that cannot fit is refused before it is built.
            WorkMeter.chargeTemporaryMemory(
                    (long) getElementBytes(elementType) * CharMatcher.is(',').countIn(body));
        }
        List<@Nullable Object> elements = new ArrayList<>();
        Matcher matcher = ELEMENT.matcher(body);
        boolean hasNext = !WHITESPACE.matchesAllOf(body);
        while (hasNext) {
            if (!matcher.lookingAt()) {
                throw createSyntaxError(input);
            }
            String escaped = Objects.requireNonNullElse(matcher.group(1), matcher.group(2));
            String element = escaped.indexOf('\\') < 0
                    ? escaped
                    : ESCAPE.matcher(escaped).replaceAll("$1");
            elements.add(
                    "null".equalsIgnoreCase(matcher.group(2))
                            ? null
                            : parseElement(element, elementType, elementParser));
            hasNext = !matcher.group(3).isEmpty();
            matcher.region(matcher.end(), body.length());
        }
        return elements;
    }

    static Object parseElement(String text, SqlType elementType, Function<String, Object> elementParser) {
        WorkMeter.chargeWork(UNITS_PER_ELEMENT);
        WorkMeter.chargeMemory(getElementBytes(elementType));
        return elementParser.apply(text);
    }

    /** Returns the heap size of an empty element and of the references to it in a growing list. */
    static int getElementBytes(SqlType elementType) {
        return elementType.isInteger() ? 32 : elementType.is(TypeKind.INTERVAL) ? 128 : 64;
    }

    static String format(List<?> elements, SqlType elementType, ZoneId zone) {
        TextBuilder output = new TextBuilder().append('{');
        for (Object element : elements) {
            output.append(output.length() == 1 ? "" : ",");
            if (element == null) {
                output.append("NULL");
            } else {
                appendElement(output, TextFormat.format(element, elementType, zone));
            }
        }
        return output.append('}').build();
    }

    private static void appendElement(TextBuilder output, String text) {
        if (text.isEmpty() || text.equalsIgnoreCase("null") || NEEDS_QUOTES.matchesAnyOf(text)) {
            output.append('"');
            for (int index = 0; index < text.length(); index++) {
                char character = text.charAt(index);
                output.append(character == '"' || character == '\\' ? "\\" : "").append(character);
            }
            output.append('"');
        } else {
            output.append(text);
        }
    }

    private static SqlException createSyntaxError(String input) {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + input + "\"");
    }
}
