package io.lockstep.sql.function;

import com.google.common.base.CharMatcher;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.TextBuilder;
import java.util.List;
import java.util.function.BiPredicate;

/** LIKE and ILIKE. They take linear time unless an underscore or an escape follows a percent sign. */
final class PatternFunctions {
    private static final CharMatcher SPECIAL_CHARACTERS =
            CharMatcher.anyOf("%_\\").precomputed();
    private static final long UNITS_PER_STEP = 8;

    private PatternFunctions() {}

    static void define(FunctionDefinitions functions) {
        defineMatchOperator(functions, "~~", PatternFunctions::matchesLike);
        defineMatchOperator(
                functions,
                "~~*",
                (text, pattern) ->
                        matchesLike(TextFunctions.convertToLowerCase(text), TextFunctions.convertToLowerCase(pattern)));
        functions.addBinary("like_escape(text, text): text", PatternFunctions::convertEscapes);
    }

    static void defineMatchOperator(FunctionDefinitions functions, String symbol, BiPredicate<String, String> matcher) {
        for (String signature : List.of("(text, text): bool", "(bpchar, text): bool")) {
            functions.addBinary(symbol + signature, matcher::test);
            functions.addBinary("!" + symbol + signature, matcher.negate()::test);
        }
    }

    /** Backtracks only to the latest %, which is enough because it can absorb whatever an earlier one could. */
    static boolean matchesLike(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        String literal = "";
        while (textIndex < text.length()) {
            int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
            if (symbol == '\\' && patternIndex == pattern.length()) {
                throw new SqlException(
                        SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            }
            if (symbol == '%') {
                retryPatternIndex = patternIndex;
                literal = readLiteral(pattern, patternIndex);
                retryTextIndex =
                        findCandidate(text, textIndex, literal, patternIndex + literal.length() == pattern.length());
                if (retryTextIndex < 0) {
                    return false;
                }
                textIndex = retryTextIndex;
            } else if (symbol == '_') {
                textIndex = text.offsetByCodePoints(textIndex, 1);
            } else if ((symbol == '\\' ? pattern.charAt(patternIndex++) : symbol) == text.charAt(textIndex)) {
                textIndex++;
            } else if (retryPatternIndex >= 0) {
                WorkMeter.chargeWork(UNITS_PER_STEP * (patternIndex - retryPatternIndex + 1));
                retryTextIndex = findCandidate(text, text.offsetByCodePoints(retryTextIndex, 1), literal, false);
                if (retryTextIndex < 0) {
                    return false;
                }
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            } else {
                return false;
            }
        }
        return CharMatcher.isNot('%').indexIn(pattern, patternIndex) < 0;
    }

    /** Returns the characters of {@code pattern} from {@code startIndex} to the next wildcard or escape. */
    private static String readLiteral(String pattern, int startIndex) {
        int endIndex = SPECIAL_CHARACTERS.indexIn(pattern, startIndex);
        return pattern.substring(startIndex, endIndex < 0 ? pattern.length() : endIndex);
    }

    /** Returns the first index from {@code fromIndex} on at which the {@code literal} after a % can match, or -1. */
    private static int findCandidate(String text, int fromIndex, String literal, boolean endsPattern) {
        if (!endsPattern) {
            return TextSearch.findIndex(text, literal, fromIndex);
        }
        int index = text.length() - literal.length();
        return index >= fromIndex && text.endsWith(literal) ? index : -1;
    }

    /** Rewrites a LIKE pattern with the escape character {@code escape} to one with a backslash. */
    private static String convertEscapes(String pattern, String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "escape string must be empty or one character");
        }
        TextBuilder output = new TextBuilder();
        boolean isEscaped = false;
        for (int index = 0; index < pattern.length(); index = pattern.offsetByCodePoints(index, 1)) {
            int codePoint = pattern.codePointAt(index);
            boolean isEscape = !isEscaped && escape.indexOf(codePoint) == 0;
            output.append(!isEscape && !isEscaped && codePoint == '\\' ? "\\" : "")
                    .appendCodePoint(isEscape ? '\\' : codePoint);
            isEscaped = isEscape;
        }
        return output.build();
    }
}
