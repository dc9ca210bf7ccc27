package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.List;

/** Evaluates the conditions of checkers and counts them, so that a checker cannot pass without operations to check. */
public record CheckCounts(Multiset<Check> counts) {
    private static final int MAX_ARGUMENT_LENGTH = 2_000;

    /** A kind of condition. Its name starts the message of a failure. */
    public interface Check {
        /** Returns how often it must be evaluated in 100 seeds, which is about a third of the usual count. */
        int getMinCount();
    }

    public CheckCounts() {
        this(ConcurrentHashMultiset.create());
    }

    public void checkCondition(Check check, boolean condition, String messageTemplate, Object... arguments) {
        counts.add(check);
        if (!condition) {
            Object[] texts = Arrays.stream(arguments)
                    .map(argument -> Ascii.truncate(String.valueOf(argument), MAX_ARGUMENT_LENGTH, "..."))
                    .toArray();
            throw new AssertionError(check + ": " + Strings.lenientFormat(messageTemplate, texts));
        }
    }

    public void checkEqual(Check check, Object subject, Object actual, Object expected) {
        checkCondition(check, actual.equals(expected), "%s: got %s, expected %s", subject, actual, expected);
    }

    void checkMinCounts(List<? extends Check> checks, int seedCount) {
        assertThat(checks.stream().filter(check -> 100L * counts.count(check) < (long) check.getMinCount() * seedCount))
                .as("checks with too few operations in %s seeds: %s", seedCount, counts)
                .isEmpty();
    }
}
