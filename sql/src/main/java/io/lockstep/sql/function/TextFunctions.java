package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Values;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions of text. Positions count code points from 1, and letter case is ASCII's, as in collation C. */
final class TextFunctions {
    private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(?:([1-9]\\d{0,3})\\$)?(.?)");

    private TextFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary("length char_length character_length(text): int4", (String text) -> countCharacters(text));
        for (String type : List.of("text", "bpchar")) {
            functions.addUnary("octet_length(" + type + "): int4", (String text) -> (long) Utf8.encodedLength(text));
        }
        functions.addUnary("lower(text): text", (String text) -> Ascii.toLowerCase(text));
        functions.addUnary("upper(text): text", (String text) -> Ascii.toUpperCase(text));
        functions.addUnary("initcap(text): text", TextFunctions::capitalizeWords);
        functions.addUnary(
                "reverse(text): text",
                (String text) -> new StringBuilder(text).reverse().toString());
        functions.addUnary("ascii(text): int4", (String text) -> text.isEmpty() ? 0L : text.codePointAt(0));
        functions.addUnary("chr(int4): text", TextFunctions::convertCodePoint);
        functions.addUnary("boolout(bool): text", (Boolean value) -> value ? "t" : "f");
        functions.addUnary("quote_literal(text): text", TextFunctions::quoteLiteral);
        functions.addUnary("quote_ident(text): text", Identifiers::quote);
        functions.addBinary(
                "starts_with ^@(text, text): bool", (String text, String prefix) -> text.startsWith(prefix));
        functions.addBinary(
                "strpos position(text, text): int4",
                (String text, String part) ->
                        text.contains(part) ? text.codePointCount(0, text.indexOf(part)) + 1L : 0L);
        functions.addImmutable(
                "replace(text, text, text): text",
                values -> replaceAll((String) values[0], (String) values[1], (String) values[2]));
        functions.addImmutable(
                "translate(text, text, text): text",
                values -> translateCharacters((String) values[0], (String) values[1], (String) values[2]));
        defineConcatenation(functions);
        defineSubstrings(functions);
        defineTrimming(functions, "btrim trim", true, true);
        defineTrimming(functions, "ltrim", true, false);
        defineTrimming(functions, "rtrim", false, true);
        definePadding(functions, "lpad", true);
        definePadding(functions, "rpad", false);
    }

    private static void defineConcatenation(FunctionDefinitions functions) {
        functions.addBinary("||(text, text): text", (String left, String right) -> {
            Values.checkLength((long) left.length() + right.length());
            return left + right;
        });
        functions.addUnary("concat(text[]): text", (List<?> parts) -> joinNonNull(parts, ""));
        functions.addBinary(
                "concat_ws(text, text[]): text", (String separator, List<?> parts) -> joinNonNull(parts, separator));
        functions.addBinary("format(text, text[]): text", TextFunctions::formatArguments);
        functions.addBinary("repeat(text, int4): text", (String text, Long count) -> {
            Values.checkLength(text.length() * count);
            return text.repeat(Math.max(0, count.intValue()));
        });
    }

    private static void defineSubstrings(FunctionDefinitions functions) {
        functions.addBinary(
                "substring substr(text, int4): text",
                (String text, Long start) -> sliceText(text, start - 1, Long.MAX_VALUE));
        functions.addImmutable("substring substr(text, int4, int4): text", values -> {
            long length = (Long) values[2];
            if (length < 0) {
                throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
            }
            return sliceText((String) values[0], (Long) values[1] - 1, (Long) values[1] - 1 + length);
        });
        functions.addBinary(
                "left(text, int4): text",
                (String text, Long count) -> sliceText(text, 0, count < 0 ? countCharacters(text) + count : count));
        functions.addBinary(
                "right(text, int4): text",
                (String text, Long count) ->
                        sliceText(text, count < 0 ? -count : countCharacters(text) - count, Long.MAX_VALUE));
        functions.addImmutable(
                "split_part(text, text, int4): text",
                values -> getField((String) values[0], (String) values[1], (Long) values[2]));
        functions.addNonStrict(
                "string_to_array string_to_table(text, text): text[]",
                Volatility.IMMUTABLE,
                (values, _) -> values[0] instanceof String text ? splitText(text, (String) values[1]) : null);
    }

    private static void defineTrimming(
            FunctionDefinitions functions, String names, boolean trimsStart, boolean trimsEnd) {
        functions.addUnary(names + "(text): text", (String text) -> trimCharacters(text, " ", trimsStart, trimsEnd));
        functions.addBinary(
                names + "(text, text): text",
                (String text, String characters) -> trimCharacters(text, characters, trimsStart, trimsEnd));
    }

    private static void definePadding(FunctionDefinitions functions, String name, boolean padsStart) {
        functions.addBinary(
                name + "(text, int4): text", (String text, Long length) -> padText(text, length, " ", padsStart));
        functions.addImmutable(
                name + "(text, int4, text): text",
                values -> padText((String) values[0], (Long) values[1], (String) values[2], padsStart));
    }

    static String joinNonNull(List<?> parts, String separator) {
        StringJoiner output = new StringJoiner(separator);
        for (Object part : parts) {
            if (part != null) {
                Values.checkLength(output.add((String) part).length());
            }
        }
        return output.toString();
    }

    private static long countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the code points in {@code [start, end)} that exist. */
    private static String sliceText(String text, long start, long end) {
        int length = (int) countCharacters(text);
        int first = Math.clamp(start, 0, length);
        return text.substring(
                text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, Math.clamp(end, first, length)));
    }

    private static List<String> splitText(String text, @Nullable String separator) {
        if (separator == null || text.isEmpty()) {
            return text.codePoints().mapToObj(Character::toString).toList();
        }
        return separator.isEmpty() ? List.of(text) : Splitter.on(separator).splitToList(text);
    }

    private static String getField(String text, String separator, long position) {
        if (position == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        List<String> fields = splitText(text, separator);
        long index = position > 0 ? position - 1 : fields.size() + position;
        return index >= 0 && index < fields.size() ? fields.get((int) index) : "";
    }

    private static String replaceAll(String text, String target, String replacement) {
        return joinNonNull(splitText(text, target), replacement);
    }

    private static String trimCharacters(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    private static String padText(String text, long length, String fill, boolean padsStart) {
        Values.checkLength(length);
        long missingCount = length - countCharacters(text);
        if (missingCount <= 0 || fill.isEmpty()) {
            return sliceText(text, 0, length);
        }
        String padding =
                sliceText(fill.repeat((int) Math.ceilDiv(missingCount, countCharacters(fill))), 0, missingCount);
        return padsStart ? padding + text : text + padding;
    }

    private static String translateCharacters(String text, String from, String to) {
        int[] sources = from.codePoints().toArray();
        int[] targets = to.codePoints().toArray();
        StringBuilder output = new StringBuilder();
        text.codePoints().forEach(codePoint -> {
            int index = Ints.indexOf(sources, codePoint);
            if (index < targets.length) {
                output.appendCodePoint(index < 0 ? codePoint : targets[index]);
            }
        });
        return output.toString();
    }

    static String capitalizeWords(String text) {
        char[] characters = Ascii.toLowerCase(text).toCharArray();
        for (int i = 0; i < characters.length; i++) {
            if (i == 0 || characters[i - 1] > Ascii.MAX || !Character.isLetterOrDigit(characters[i - 1])) {
                characters[i] = Ascii.toUpperCase(characters[i]);
            }
        }
        return new String(characters);
    }

    private static String convertCodePoint(Long codePoint) {
        if (codePoint <= 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType(codePoint.intValue()) == Character.SURROGATE) {
            throw new SqlException(
                    codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "code point " + codePoint + " is not valid in text");
        }
        return Character.toString(codePoint.intValue());
    }

    private static String formatArguments(String template, List<?> arguments) {
        StringBuilder output = new StringBuilder();
        Matcher specifier = FORMAT_SPECIFIER.matcher(template);
        int position = 0;
        while (specifier.find()) {
            specifier.appendReplacement(output, "");
            if (specifier.group().equals("%%")) {
                output.append('%');
                continue;
            }
            position = specifier.group(1) == null ? position + 1 : Integer.parseInt(specifier.group(1));
            if (position > arguments.size()) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
            }
            Values.checkLength(output.append(formatArgument(specifier.group(2), (String) arguments.get(position - 1)))
                    .length());
        }
        return specifier.appendTail(output).toString();
    }

    private static String formatArgument(String conversion, @Nullable String value) {
        return switch (conversion) {
            case "s" -> Strings.nullToEmpty(value);
            case "L" -> value == null ? "NULL" : quoteLiteral(value);
            case "I" -> {
                if (value == null) {
                    throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of %I must not be null");
                }
                yield Identifiers.quote(value);
            }
            default -> throw SqlException.unsupported("format() specifier %" + conversion);
        };
    }

    private static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }
}
