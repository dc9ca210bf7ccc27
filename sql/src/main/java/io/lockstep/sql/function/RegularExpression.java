package io.lockstep.sql.function;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.stream.Stream;

/** A regular expression in PostgreSQL's syntax, compiled by RE2, whose matching takes linear time. */
final class RegularExpression {
    private static final int MAX_LENGTH = 10_000;
    private static final long MAX_EXPANSION = 100_000;
    private static final Pattern REPETITION_BOUND = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?}");
    private static final LoadingCache<Source, RegularExpression> CACHE =
            Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build(RegularExpression::new);

    private record Source(String text, boolean ignoresCase, boolean isFirstRevision) {}

    private final Pattern pattern;
    private final boolean hasMixedGreediness;

    private RegularExpression(Source source) {
        checkSize(source.text());
        if (source.isFirstRevision()) {
            hasMixedGreediness = false;
            boolean isReluctant = Stream.of("*?", "+?", "??", "}?").anyMatch(source.text()::contains);
            pattern = compilePattern(
                    RegexTranslation.translateBoundaryEscapes(source.text()), isReluctant, source.ignoresCase());
        } else {
            RegexTranslation translation = new RegexTranslation(source.text(), source.ignoresCase());
            hasMixedGreediness = translation.hasGreedyPart() && translation.hasReluctantPart();
            pattern = compilePattern(translation.getOutput(), translation.hasReluctantPart(), source.ignoresCase());
        }
    }

    static Pattern compilePattern(String re2Text, boolean isReluctant, boolean ignoresCase) {
        int flags = Pattern.DOTALL
                | (isReluctant ? 0 : Pattern.LONGEST_MATCH)
                | (ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
        try {
            return Pattern.compile(re2Text, flags);
        } catch (PatternSyntaxException e) {
            throw createSyntaxError(e.getDescription());
        }
    }

    static RegularExpression compile(String text, boolean ignoresCase, boolean isFirstRevision) {
        return CACHE.get(new Source(text, ignoresCase, isFirstRevision));
    }

    static SqlException createSyntaxError(String problem) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
    }

    boolean occursIn(String text) {
        return pattern.matcher(text).find();
    }

    /** Returns a matcher for the positions of matches. PostgreSQL gives a whole pattern one greediness, which RE2 cannot. */
    Matcher createMatcher(String text) {
        if (hasMixedGreediness) {
            throw SqlException.unsupported(
                            "extracting or replacing with a regular expression that has both greedy and non-greedy parts")
                    .withHint("Replace .*? with a negated bracket expression, such as [^>]*.");
        }
        return pattern.matcher(text);
    }

    /** RE2 unrolls bounded repetitions, so those of groups, which can nest, multiply the size of its program. */
    private static void checkSize(String text) {
        double expansion = text.length();
        for (Matcher bound = REPETITION_BOUND.matcher(text); bound.find(); ) {
            if (text.startsWith(")", bound.start() - 1)) {
                expansion *= Math.max(1, Integer.parseInt(bound.group(1)));
            }
        }
        if (text.length() > MAX_LENGTH || expansion > MAX_EXPANSION) {
            throw new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
        }
    }
}
