package io.lockstep.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the refusals. {@code SqlCompatibilityIT} compares the accepted patterns with PostgreSQL. */
final class RegularExpressionTest {
    @ParameterizedTest
    @ValueSource(strings = {"(a)\\1", "a(?=b)", "(?<!a)b", "(?m)^a", "\\ma", "(.*?)(\\d+)", "a+?|b"})
    void refusesPatternThatWouldMatchDifferently(String regex) {
        assertThatThrownBy(() -> RegularExpression.compile(regex, true).createMatcher(""))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.error().sqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }

    @Test
    void acceptsLongestBracketExpression() {
        assertThat(RegularExpression.compile("[" + "a".repeat(9_998) + "]", false)
                        .occursIn("a"))
                .isTrue();
    }
}
