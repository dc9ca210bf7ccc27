package io.lockstep.sql.function;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. Both run on event loops, so neither may take exponential time: hence RE2. */
final class PatternFunctions {
    private static final int MAX_REGEX_LENGTH = 10_000;
    private static final long MAX_REGEX_EXPANSION = 100_000;
    private static final Pattern REPETITION_BOUND = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?}");
    private static final LoadingCache<Regex, Pattern> COMPILED_PATTERNS =
            Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build(PatternFunctions::compileRegex);

    private record Regex(String text, boolean ignoresCase) {}

    private PatternFunctions() {}

    static void define(FunctionDefinitions functions) {
        defineMatchOperator(functions, "~~", PatternFunctions::matchesLike);
        defineMatchOperator(
                functions, "~~*", (text, pattern) -> matchesLike(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern)));
        defineMatchOperator(
                functions, "~", (text, regex) -> createMatcher(text, regex, "").find());
        defineMatchOperator(
                functions,
                "~*",
                (text, regex) -> createMatcher(text, regex, "i").find());
        functions.addBinary("like_escape(text, text): text", PatternFunctions::convertEscapes);
        functions.addBinary("substring(text, text): text", (String text, String regex) -> {
            List<String> groups = findGroups(text, regex, "");
            return groups == null ? null : groups.getFirst();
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
        functions.addBinary(symbol + "(text, text): bool", matcher::test);
        functions.addBinary("!" + symbol + "(text, text): bool", matcher.negate()::test);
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
        return COMPILED_PATTERNS.get(new Regex(regex, flags.endsWith("i"))).matcher(text);
    }

    private static Pattern compileRegex(Regex regex) {
        checkRegexSize(regex.text());
        // PostgreSQL prefers the longest match unless a quantifier is reluctant.
        boolean isReluctant = Stream.of("*?", "+?", "??", "}?").anyMatch(regex.text()::contains);
        int flags = Pattern.DOTALL
                | (isReluctant ? 0 : Pattern.LONGEST_MATCH)
                | (regex.ignoresCase() ? Pattern.CASE_INSENSITIVE : 0);
        String translated = Splitter.on("\\\\")
                .splitToStream(regex.text())
                .map(part -> part.replace("\\b", "\\x08")
                        .replace("\\B", "\\x5c")
                        .replace("\\y", "\\b")
                        .replace("\\Y", "\\B")
                        .replace("\\Z", "\\z"))
                .collect(Collectors.joining("\\\\"));
        try {
            return Pattern.compile(translated, flags);
        } catch (PatternSyntaxException e) {
            throw new SqlException(
                            SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription())
                    .withHint("Back references and lookaround are not supported.");
        }
    }

    /** RE2 unrolls bounded repetitions, so those of groups, which can nest, multiply the size of its program. */
    private static void checkRegexSize(String regex) {
        double expansion = regex.length();
        for (Matcher bound = REPETITION_BOUND.matcher(regex); bound.find(); ) {
            if (regex.startsWith(")", bound.start() - 1)) {
                expansion *= Math.max(1, Integer.parseInt(bound.group(1)));
            }
        }
        if (regex.length() > MAX_REGEX_LENGTH || expansion > MAX_REGEX_EXPANSION) {
            throw new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
        }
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
