package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.TextBuilder;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions of text. Positions count code points from 1, and letter case is ASCII's, as in collation C. */
final class TextFunctions {
    private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(?:([1-9]\\d{0,3})\\$)?(.?)");

    private static final int PART_LENGTH = 4096;
    private static final int MAX_SCANNED_SET_LENGTH = 16;
    private static final int UNITS_PER_SPECIFIER = 200;

    private TextFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary("length char_length character_length(text): int4", (String text) -> countCharacters(text));
        for (String type : List.of("text", "bpchar")) {
            functions.addUnary("octet_length(" + type + "): int4", (String text) -> (long) Utf8.encodedLength(text));
        }
        functions.addUnary("lower(text): text", TextFunctions::convertToLowerCase);
        functions.addUnary("upper(text): text", (String text) -> mapParts(text, Ascii::toUpperCase));
        functions.addUnary("initcap(text): text", TextFunctions::capitalizeWords);
        functions.addUnary(
                "reverse(text): text",
                (String text) -> new StringBuilder(text).reverse().toString());
        functions.addUnary("ascii(text): int4", (String text) -> text.isEmpty() ? 0L : text.codePointAt(0));
        functions.addBinary(
                "[](name, int4): char",
                (String name, Long index) -> index < 0 ? null : sliceText(name, index, index + 1));
        functions.addUnary(
                "lockstep.option_names(text[]): text[]",
                (List<String> options) -> options.stream()
                        .map(option -> option == null ? null : getField(option, "=", 1))
                        .toList());
        functions.addUnary(
                "lockstep.option_values(text[]): text[]",
                (List<String> options) -> options.stream()
                        .map(option -> (option == null || !option.contains("="))
                                ? null
                                : option.substring(option.indexOf('=') + 1))
                        .toList());
        functions.addUnary("chr(int4): text", TextFunctions::convertCodePoint);
        functions.addUnary("boolout(bool): text", (Boolean value) -> value ? "t" : "f");
        functions.addUnary("quote_literal(text): text", TextFunctions::quoteLiteral);
        functions.addUnary("quote_ident(text): text", TextFunctions::quoteIdentifier);
        functions.addBinary(
                "starts_with ^@(text, text): bool", (String text, String prefix) -> text.startsWith(prefix));
        functions.addBinary("strpos position(text, text): int4", (String text, String part) -> {
            int index = TextSearch.findIndex(text, part, 0);
            return index < 0 ? 0L : text.codePointCount(0, index) + 1L;
        });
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
        functions.addUnary("concat(text[]): text", (List<?> parts) -> joinNonNull(parts.iterator(), ""));
        functions.addBinary(
                "concat_ws(text, text[]): text",
                (String separator, List<?> parts) -> joinNonNull(parts.iterator(), separator));
        functions.addBinary("format(text, text[]): text", TextFunctions::formatArguments);
        functions.addBinary("repeat(text, int4): text", (String text, Long count) -> {
            Values.checkLength(text.length() * count);
            chargeText(text.length() * count, text);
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

    static String joinNonNull(Iterator<?> parts, String separator) {
        TextBuilder output = new TextBuilder();
        String prefix = "";
        while (parts.hasNext()) {
            if (parts.next() instanceof String part) {
                Values.checkLength(output.length() + prefix.length() + part.length());
                output.append(prefix).append(part);
                prefix = separator;
            }
        }
        return output.build();
    }

    /** Returns a substring that becomes an element of an array. */
    static String copyElement(String text, int startIndex, int endIndex) {
        String element = text.substring(startIndex, endIndex);
        WorkMeter.chargeMemory(Values.estimateValueBytes(element) + 2 * Long.BYTES);
        return element;
    }

    static String convertToLowerCase(String text) {
        return mapParts(text, Ascii::toLowerCase);
    }

    /** Applies {@code mapper}, which maps each character by itself, to parts of {@code text}, to bound its temporary memory. */
    private static String mapParts(String text, UnaryOperator<String> mapper) {
        if (text.length() <= PART_LENGTH) {
            return mapper.apply(text);
        }
        TextBuilder output = new TextBuilder();
        Splitter.fixedLength(PART_LENGTH).split(text).forEach(part -> output.append(mapper.apply(part)));
        return output.build();
    }

    /** Charges the memory of {@code length} characters like those of {@code sample}. */
    private static void chargeText(long length, String sample) {
        WorkMeter.chargeMemory(
                length <= PART_LENGTH ? Math.max(0, length) : length * Values.getBytesPerCharacter(sample));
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
        if (text.length() > PART_LENGTH) {
            // An array that cannot fit is refused before the collector has to copy millions of its elements.
            WorkMeter.chargeTemporaryMemory(Values.estimateValueBytes("")
                    * (separator == null
                            ? text.length()
                            : streamFieldStarts(text, separator).count()));
        }
        List<String> fields = new ArrayList<>();
        int endIndex = 0;
        for (int startIndex = 0; endIndex < text.length(); ) {
            endIndex = separator == null
                    ? text.offsetByCodePoints(startIndex, 1)
                    : findFieldEnd(text, separator, startIndex);
            fields.add(copyElement(text, startIndex, endIndex));
            startIndex = endIndex + (separator == null ? 0 : separator.length());
        }
        return fields;
    }

    /** Returns the index of the next {@code separator}, or the length of {@code text} in its last field. */
    private static int findFieldEnd(String text, String separator, int startIndex) {
        int index = separator.isEmpty() ? -1 : TextSearch.findIndex(text, separator, startIndex);
        return index < 0 ? text.length() : index;
    }

    private static IntStream streamFieldStarts(String text, String separator) {
        return IntStream.iterate(0, startIndex -> startIndex >= 0, startIndex -> {
            int endIndex = findFieldEnd(text, separator, startIndex);
            return endIndex == text.length() ? -1 : endIndex + separator.length();
        });
    }

    private static String getField(String text, String separator, long position) {
        if (position == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        long index =
                position > 0 ? position - 1 : streamFieldStarts(text, separator).count() + position;
        int startIndex = index < 0
                ? -1
                : streamFieldStarts(text, separator).skip(index).findFirst().orElse(-1);
        return startIndex < 0 ? "" : text.substring(startIndex, findFieldEnd(text, separator, startIndex));
    }

    private static String replaceAll(String text, String target, String replacement) {
        TextBuilder output = new TextBuilder();
        for (int startIndex = 0, endIndex = 0; endIndex < text.length(); startIndex = endIndex + target.length()) {
            endIndex = findFieldEnd(text, target, startIndex);
            Values.checkLength(output.append(startIndex == 0 ? "" : replacement)
                    .append(text, startIndex, endIndex)
                    .length());
        }
        return output.build();
    }

    private static String trimCharacters(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        IntPredicate isTrimmed = createMembershipTest(characters);
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && isTrimmed.test(text.codePointAt(start))) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && isTrimmed.test(text.codePointBefore(end))) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    private static IntPredicate createMembershipTest(String characters) {
        if (characters.length() <= MAX_SCANNED_SET_LENGTH) {
            return codePoint -> characters.indexOf(codePoint) >= 0;
        }
        BitSet members = new BitSet();
        characters.codePoints().forEach(members::set);
        return members::get;
    }

    private static String padText(String text, long length, String fill, boolean padsStart) {
        Values.checkLength(length);
        long missingCount = length - countCharacters(text);
        if (missingCount <= 0 || fill.isEmpty()) {
            return sliceText(text, 0, length);
        }
        chargeText(length, text);
        chargeText(2 * length, fill);
        String padding =
                sliceText(fill.repeat((int) Math.ceilDiv(missingCount, countCharacters(fill))), 0, missingCount);
        return padsStart ? padding + text : text + padding;
    }

    private static String translateCharacters(String text, String from, String to) {
        Int2IntMap replacements = new Int2IntOpenHashMap();
        PrimitiveIterator.OfInt targets = to.codePoints().iterator();
        ValueCosts.chargeSortedSet(Math.min(from.length(), Character.MAX_CODE_POINT));
        from.codePoints()
                .forEach(source -> replacements.putIfAbsent(source, targets.hasNext() ? targets.nextInt() : -1));
        TextBuilder output = new TextBuilder();
        text.codePoints()
                .map(codePoint -> replacements.getOrDefault(codePoint, codePoint))
                .filter(codePoint -> codePoint >= 0)
                .forEach(output::appendCodePoint);
        return output.build();
    }

    static String capitalizeWords(String text) {
        TextBuilder output = new TextBuilder();
        char previous = ' ';
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            boolean startsWord = previous > Ascii.MAX || !Character.isLetterOrDigit(previous);
            output.append(startsWord ? Ascii.toUpperCase(character) : Ascii.toLowerCase(character));
            previous = character;
        }
        return output.build();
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
        TextBuilder output = new TextBuilder();
        int copiedIndex = 0;
        Matcher specifier = FORMAT_SPECIFIER.matcher(template);
        int position = 0;
        while (specifier.find()) {
            WorkMeter.chargeWork(UNITS_PER_SPECIFIER);
            output.append(template, copiedIndex, specifier.start());
            copiedIndex = specifier.end();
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
        return output.append(template, copiedIndex, template.length()).build();
    }

    private static String formatArgument(String conversion, @Nullable String value) {
        return switch (conversion) {
            case "s" -> Strings.nullToEmpty(value);
            case "L" -> value == null ? "NULL" : quoteLiteral(value);
            case "I" -> {
                if (value == null) {
                    throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of %I must not be null");
                }
                yield quoteIdentifier(value);
            }
            default -> throw SqlException.unsupported("format() specifier %" + conversion);
        };
    }

    private static String quoteIdentifier(String text) {
        // Doubling each quote and then enclosing the text makes two copies of twice the size.
        ValueCosts.chargeValue(text, 3);
        return Identifiers.quote(text);
    }

    private static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E'" : "'")
                + mapParts(text, part -> part.replace("\\", "\\\\").replace("'", "''")) + "'";
    }
}
