package io.lockstep.sql.function;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** A regular expression in PostgreSQL's syntax, compiled by RE2, whose matching takes linear time. */
final class RegularExpression {
    private static final int MAX_LENGTH = 10_000;
    private static final long MAX_EXPANSION = 100_000;
    private static final Pattern REPETITION_BOUND = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?}");
    private static final LoadingCache<Source, RegularExpression> CACHE =
            Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build(RegularExpression::new);

    private record Source(String text, boolean ignoresCase) {}

    private final Pattern pattern;
    private final boolean hasMixedGreediness;

    private RegularExpression(Source source) {
        checkSize(source.text());
        RegexTranslation translation = new RegexTranslation(source.text(), source.ignoresCase());
        hasMixedGreediness = translation.hasGreedyPart() && translation.hasReluctantPart();
        int flags = Pattern.DOTALL
                | (translation.hasReluctantPart() ? 0 : Pattern.LONGEST_MATCH)
                | (source.ignoresCase() ? Pattern.CASE_INSENSITIVE : 0);
        try {
            pattern = Pattern.compile(translation.getOutput(), flags);
        } catch (PatternSyntaxException e) {
            throw createSyntaxError(e.getDescription());
        }
    }

    static RegularExpression compile(String text, boolean ignoresCase) {
        return CACHE.get(new Source(text, ignoresCase));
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
