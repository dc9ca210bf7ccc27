package io.lockstep.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the refusals. {@code SqlCompatibilityIT} compares the accepted patterns with PostgreSQL. */
final class RegularExpressionTest {
    @ParameterizedTest
    @ValueSource(strings = {"(a)\\1", "a(?=b)", "(?<!a)b", "(?m)^a", "\\ma", "(.*?)(\\d+)", "a+?|b"})
    void refusesPatternThatWouldMatchDifferently(String regex) {
        assertThatThrownBy(() -> RegularExpression.compile(regex, true, ScalarFunction.CORRECTED_REVISION)
                        .createMatcher(""))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.error().sqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }

    @Test
    void acceptsLongestBracketExpression() {
        assertThat(RegularExpression.compile("[" + "a".repeat(9_998) + "]", false, ScalarFunction.CORRECTED_REVISION)
                        .occursIn("a"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                ScalarFunction.FIRST_REVISION,
                ScalarFunction.CORRECTED_REVISION,
                ScalarFunction.UNICODE_CASE_REVISION
            })
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void caseInsensitiveEscapeOfEveryCasedLetterMatchesItself(int revision) {
        IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
                .filter(codePoint -> Character.toLowerCase(codePoint) != Character.toUpperCase(codePoint))
                .forEach(codePoint -> assertThat(
                                RegularExpression.compile("\\U%08x".formatted(codePoint), true, revision)
                                        .occursIn(Character.toString(codePoint)))
                        .isTrue());
    }
}
