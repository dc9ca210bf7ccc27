package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.function.BiPredicate;

/** LIKE and ILIKE. They run on event loops, so they must not take exponential time. */
final class PatternFunctions {
    private PatternFunctions() {}

    static void define(FunctionDefinitions functions) {
        defineMatchOperator(functions, "~~", PatternFunctions::matchesLike);
        defineMatchOperator(
                functions, "~~*", (text, pattern) -> matchesLike(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern)));
        functions.addBinary("like_escape(text, text): text", PatternFunctions::convertEscapes);
    }

    static void defineMatchOperator(FunctionDefinitions functions, String symbol, BiPredicate<String, String> matcher) {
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
}
