package io.lockstep.sql.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A regular expression in PostgreSQL's syntax, compiled by RE2, whose matching takes linear time. */
final class RegularExpression {
    private static final int MAX_LENGTH = 10_000;
    private static final long MAX_EXPANSION = 100_000;
    private static final long MAX_CACHED_BYTES = 4 << 20;
    private static final long UNITS_PER_INSTRUCTION = 3;
    private static final long AUTOMATON_BYTES_PER_INSTRUCTION = 1000;

    /** Each enclosing repetition with groups copies an instruction. The bytes above cover this many levels. */
    private static final int AUTOMATON_LEVEL_COUNT = 10;

    /** The ranges of all letters in Unicode. */
    private static final long LETTER_CLASS_BYTES = 8 << 10;

    private static final Pattern REPETITION_BOUND = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?}");
    private static final Cache<Source, RegularExpression> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .weigher((Source source, RegularExpression expression) ->
                    Ints.saturatedCast(expression.size.estimateBytes(source)))
            .executor(Runnable::run)
            .build();

    private record Source(String text, boolean ignoresCase, int revision, boolean splitsGroups) {
        boolean isCorrected() {
            return revision >= ScalarFunction.CORRECTED_REVISION;
        }
    }

    /** Upper bounds of the compiled program. */
    private record ProgramSize(long instructionCount, long groupCount) {
        /** Each instruction can hold a matcher thread, which has two positions per group. */
        long estimateBytes(Source source) {
            long maxDepth = source.splitsGroups() ? Math.min(groupCount, RegexSyntax.MAX_DEPTH) : 0;
            long automatonBytes = AUTOMATON_BYTES_PER_INSTRUCTION * Math.ceilDiv(maxDepth, AUTOMATON_LEVEL_COUNT);
            long letterClassCount =
                    source.revision() < ScalarFunction.UNICODE_CASE_REVISION ? 0 : countLetterClasses(source.text());
            return 1024
                    + LETTER_CLASS_BYTES * letterClassCount
                    + instructionCount * (160 + 2 * Long.BYTES * groupCount + automatonBytes);
        }
    }

    private final ProgramSize size;
    private final Pattern pattern;
    private final boolean hasMixedGreediness;

    /** Null if RE2's division of a match is used. */
    private final @Nullable RegexGroups groups;

    private RegularExpression(Source source) {
        size = checkSize(source);
        RegexTranslation translation = new RegexTranslation(source.text(), source.ignoresCase(), source.revision());
        hasMixedGreediness = translation.hasGreedyPart() && translation.hasReluctantPart();
        pattern = compilePattern(
                translation.getOutput(), translation.hasReluctantPart(), source.ignoresCase() && !source.isCorrected());
        // The views of earlier releases store what RE2's division gave.
        if (source.splitsGroups()
                && source.revision() >= ScalarFunction.UNICODE_CASE_REVISION
                && pattern.groupCount() > 0
                && RegexSyntax.exceedsMaxDepth(translation.getTokens())) {
            throw SqlException.unsupported("extracting or replacing with a regular expression that has over "
                    + RegexSyntax.MAX_DEPTH + " levels of parentheses");
        }
        groups = source.splitsGroups() && !translation.hasReluctantPart()
                ? RegexGroups.tryCreate(translation.getTokens(), pattern.groupCount())
                : null;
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

    static RegularExpression compile(String text, boolean ignoresCase, int revision) {
        return compile(new Source(text, ignoresCase, revision, false));
    }

    /** Like {@link #compile}, for a caller of {@link #findGroupBounds}. */
    static RegularExpression compileWithGroups(String text, boolean ignoresCase, int revision) {
        return compile(new Source(text, ignoresCase, revision, revision >= ScalarFunction.CORRECTED_REVISION));
    }

    private static RegularExpression compile(Source source) {
        String text = source.text();
        RegularExpression expression = CACHE.getIfPresent(source);
        // The charge assumes that most calls hit the cache, whose content varies between the runs of a simulation.
        long programBytes = (expression == null ? checkSize(source) : expression.size).estimateBytes(source);
        WorkMeter meter = WorkMeter.getCurrent();
        // RE2 parses a literal in quadratic time.
        meter.addUnits(programBytes / 4 + (long) text.length() * text.length());
        meter.setAllocatedBytes(meter.getAllocatedBytes() + programBytes);
        if (expression == null) {
            // Compiling inside the cache would block event loops that need another entry of the same bucket.
            expression = new RegularExpression(source);
            CACHE.put(source, expression);
        }
        return expression;
    }

    static SqlException createSyntaxError(String problem) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
    }

    boolean occursIn(String text) {
        return pattern.matcher(meterText(text)).find();
    }

    /** Returns a matcher for the positions of matches. PostgreSQL gives a whole pattern one greediness, which RE2 cannot. */
    Matcher createMatcher(String text) {
        if (hasMixedGreediness) {
            throw SqlException.unsupported(
                            "extracting or replacing with a regular expression that has both greedy and non-greedy parts")
                    .withHint("Replace .*? with a negated bracket expression, such as [^>]*.");
        }
        return pattern.matcher(meterText(text));
    }

    /** Returns the start and the end of the current match of {@code matcher} in {@code text}, and of each group, or -1. */
    int[] findGroupBounds(Matcher matcher, String text) {
        int[] bounds = groups == null ? null : groups.findBounds(text, matcher.start(), matcher.end());
        if (bounds != null) {
            return bounds;
        }
        return IntStream.rangeClosed(0, matcher.groupCount())
                .flatMap(group -> IntStream.of(matcher.start(group), matcher.end(group)))
                .toArray();
    }

    /** Returns an upper bound. */
    private static long countLetterClasses(String text) {
        long count = 0;
        for (int index = 1; index < text.length(); index++) {
            char previous = text.charAt(index - 1);
            char current = text.charAt(index);
            count += ((previous == '\\' && (current == 'w' || current == 'W')) || (previous == '[' && current == ':'))
                    ? 1
                    : 0;
        }
        return count;
    }

    private CharSequence meterText(String text) {
        return new MeteredText(text, size.instructionCount() * (UNITS_PER_INSTRUCTION + size.groupCount() / 4));
    }

    /** RE2 unrolls bounded repetitions, so those of groups, which can nest, multiply the size of its program. */
    private static ProgramSize checkSize(Source source) {
        String text = source.text();
        String normalized =
                source.isCorrected() && text.length() <= MAX_LENGTH ? RegexTranslation.removeLeadingZeros(text) : text;
        double groupRepetitionCount = 1;
        long atomRepetitionCount = 0;
        for (Matcher bound = REPETITION_BOUND.matcher(normalized); text.length() <= MAX_LENGTH && bound.find(); ) {
            int count = Math.max(1, Integer.parseInt(bound.group(1)));
            if (normalized.startsWith(")", bound.start() - 1)) {
                groupRepetitionCount *= count;
            } else {
                atomRepetitionCount += count;
            }
        }
        if (text.length() > MAX_LENGTH || text.length() * groupRepetitionCount > MAX_EXPANSION) {
            throw new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
        }
        return new ProgramSize(
                (text.length() + 2 * (atomRepetitionCount + CharMatcher.is('|').countIn(text)) + 1)
                        * (long) groupRepetitionCount,
                CharMatcher.is('(').countIn(text));
    }
}
