package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. Both run on event loops, so neither may take exponential time: hence RE2. */
final class PatternFunctions {
    private PatternFunctions() {}

    static void define(FunctionDefinitions functions) {
        defineMatchOperator(functions, "~~", PatternFunctions::matchesLike);
        defineMatchOperator(
                functions, "~~*", (text, pattern) -> matchesLike(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern)));
        defineMatchOperator(
                functions,
                "~",
                (text, regex) -> RegularExpression.compile(regex, false).occursIn(text));
        defineMatchOperator(
                functions,
                "~*",
                (text, regex) -> RegularExpression.compile(regex, true).occursIn(text));
        functions.addBinary("like_escape(text, text): text", PatternFunctions::convertEscapes);
        functions.addBinary("substring(text, text): text", (String text, String regex) -> {
            List<String> groups = findGroups(text, regex, "");
            return groups == null ? null : groups.getFirst();
        });
        functions.addImmutable("substring(text, text, text): text", _ -> {
            throw SqlException.unsupported("substring with a SIMILAR pattern");
        });
        functions.addBinary(
                "regexp_match(text, text): text[]", (String text, String regex) -> findGroups(text, regex, ""));
        functions.addImmutable(
                "regexp_match(text, text, text): text[]",
                values -> findGroups((String) values[0], (String) values[1], (String) values[2]));
        functions.addImmutable(
                "regexp_replace(text, text, text): text",
                values -> replaceMatches((String) values[0], (String) values[1], (String) values[2], ""));
        functions.addImmutable(
                "regexp_replace(text, text, text, text): text",
                values ->
                        replaceMatches((String) values[0], (String) values[1], (String) values[2], (String) values[3]));
        functions.addBinary(
                "regexp_split_to_array regexp_split_to_table(text, text): text[]", PatternFunctions::splitAtMatches);
    }

    private static void defineMatchOperator(
            FunctionDefinitions functions, String symbol, BiPredicate<String, String> matcher) {
        for (String signature : List.of("(text, text): bool", "(bpchar, text): bool")) {
            functions.addBinary(symbol + signature, matcher::test);
            functions.addBinary("!" + symbol + signature, matcher.negate()::test);
        }
    }

    /** Backtracks only to the latest %, which is enough because it can absorb whatever an earlier one could. */
    private static boolean matchesLike(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        while (textIndex < text.length()) {
            int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
            if (symbol == '\\' && patternIndex == pattern.length()) {
                throw new SqlException(
                        SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            }
            if (symbol == '%') {
                retryPatternIndex = patternIndex;
                retryTextIndex = textIndex;
            } else if (symbol == '_') {
                textIndex = text.offsetByCodePoints(textIndex, 1);
            } else if ((symbol == '\\' ? pattern.charAt(patternIndex++) : symbol) == text.charAt(textIndex)) {
                textIndex++;
            } else if (retryPatternIndex >= 0) {
                retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            } else {
                return false;
            }
        }
        return CharMatcher.isNot('%').indexIn(pattern, patternIndex) < 0;
    }

    /** Rewrites a LIKE pattern with the escape character {@code escape} to one with a backslash. */
    private static String convertEscapes(String pattern, String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "escape string must be empty or one character");
        }
        StringBuilder output = new StringBuilder();
        boolean isEscaped = false;
        for (int codePoint : pattern.codePoints().toArray()) {
            boolean isEscape = !isEscaped && escape.indexOf(codePoint) == 0;
            output.append(!isEscape && !isEscaped && codePoint == '\\' ? "\\" : "")
                    .appendCodePoint(isEscape ? '\\' : codePoint);
            isEscaped = isEscape;
        }
        return output.toString();
    }

    private static Matcher createMatcher(String text, String regex, String flags) {
        if (!CharMatcher.anyOf("ic").matchesAllOf(flags)) {
            throw SqlException.unsupported("regular expression option \"" + flags + "\"");
        }
        return RegularExpression.compile(regex, flags.endsWith("i")).createMatcher(text);
    }

    private static @Nullable List<String> findGroups(String text, String regex, String flags) {
        Matcher matcher = createMatcher(text, regex, flags);
        return matcher.find()
                ? IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                        .mapToObj(matcher::group)
                        .toList()
                : null;
    }

    private static String replaceMatches(String text, String regex, String replacement, String flags) {
        Matcher matcher = createMatcher(text, regex, flags.replace("g", ""));
        StringBuilder output = new StringBuilder();
        int copiedIndex = 0;
        for (boolean isFirst = true; (isFirst || flags.contains("g")) && matcher.find(); isFirst = false) {
            appendReplacement(output.append(text, copiedIndex, matcher.start()), replacement, matcher);
            copiedIndex = matcher.end();
        }
        return output.append(text, copiedIndex, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder output, String replacement, Matcher matcher) {
        for (int i = 0; i < replacement.length(); i++) {
            char escaped =
                    replacement.charAt(i) == '\\' && i + 1 < replacement.length() ? replacement.charAt(i + 1) : ' ';
            int group = "&123456789".indexOf(escaped);
            if (group < 0) {
                output.append(replacement.charAt(i));
            } else if (group <= matcher.groupCount()) {
                output.append(Strings.nullToEmpty(matcher.group(group)));
            }
            i += group >= 0 || escaped == '\\' ? 1 : 0;
            Values.checkLength(output.length());
        }
    }

    private static List<String> splitAtMatches(String text, String regex) {
        List<String> parts = new ArrayList<>();
        int partStart = 0;
        for (Matcher matcher = createMatcher(text, regex, ""); matcher.find(); ) {
            if (matcher.end() > partStart && matcher.start() < text.length()) {
                parts.add(text.substring(partStart, matcher.start()));
                partStart = matcher.end();
            }
        }
        parts.add(text.substring(partStart));
        return parts;
    }
}
