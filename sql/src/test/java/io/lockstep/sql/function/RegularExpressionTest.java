package io.lockstep.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the refusals. {@code SqlCompatibilityIT} compares the accepted patterns with PostgreSQL. */
final class RegularExpressionTest {
    @ParameterizedTest
    @ValueSource(strings = {"(a)\\1", "a(?=b)", "(?<!a)b", "(?m)^a", "\\ma", "(.*?)(\\d+)", "a+?|b"})
    void refusesPatternThatWouldMatchDifferently(String regex) {
        assertThatThrownBy(() -> RegularExpression.compile(regex, true, false).createMatcher(""))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.error().sqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }

    @Test
    void expressionsStoredByEarlierReleasesKeepTheirResults() {
        assertThat(evaluateStoredCall("~*(text,text)", "É", "^[a-zé]\\Z")).isEqualTo(true);
        assertThat(evaluateStoredCall("regexp_replace(text,text,text)", "<a> <b>", "<.*?>\\s*", ""))
                .isEqualTo("<b>");
    }

    private static @Nullable Object evaluateStoredCall(String signature, String... arguments) {
        List<Expression> literals = Stream.of(arguments)
                .<Expression>map(text -> new Expression.Literal(text, SqlType.TEXT))
                .toList();
        return ExpressionCompiler.compile(new Expression.Call(signature, literals, SqlType.TEXT))
                .evaluate(new Object[0], EvaluationContext.EMPTY);
    }

    @Test
    void acceptsLongestBracketExpression() {
        assertThat(RegularExpression.compile("[" + "a".repeat(9_998) + "]", false, false)
                        .occursIn("a"))
                .isTrue();
    }
}
