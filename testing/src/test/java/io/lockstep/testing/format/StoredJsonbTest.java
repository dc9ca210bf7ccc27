package io.lockstep.testing.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.expression.BindingRules;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Values beyond the limits of JSON input, which the functions of earlier releases could store. */
class StoredJsonbTest {
    private static final Expression LEFT = new Expression.Column(0, SqlType.JSONB);
    private static final Expression RIGHT = new Expression.Column(1, SqlType.JSONB);

    static Stream<String> listTemplates() {
        return Stream.of(
                nestInArrays("%s", 1001), nestInArrays("{\"a\": %s}", 50_000), "{\"" + "k".repeat(50_001) + "\": %s}");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listTemplates")
    void valueCanBeCompared(String template) {
        ExpressionFactory factory = new ExpressionFactory(EvaluationContext.EMPTY, BindingRules.DEFAULT, (_, _) -> {});
        List<Expression> tests = List.of(
                factory.createOperator("=", LEFT, RIGHT),
                factory.createOperator("@>", LEFT, RIGHT),
                factory.createOperator("<@", LEFT, RIGHT),
                new Expression.Not(factory.createIsDistinct(LEFT, RIGHT)),
                factory.createArrayComparison("=", LEFT, factory.createArray(List.of(RIGHT)), false),
                factory.createSimpleCase(LEFT, List.of(RIGHT), List.of(Expressions.TRUE), Expressions.FALSE));

        for (Expression test : tests) {
            assertThat(evaluate(test, template.formatted("1"), template.formatted("1.0")))
                    .as("%s", test)
                    .isEqualTo(true);
            assertThat(evaluate(test, template.formatted("1"), template.formatted("2")))
                    .as("%s", test)
                    .isEqualTo(false);
        }
    }

    private static String nestInArrays(String json, int depth) {
        return "[".repeat(depth) + json + "]".repeat(depth);
    }

    private static @Nullable Object evaluate(Expression test, String left, String right) {
        return ExpressionCompiler.compile(test).evaluate(new Object[] {left, right}, EvaluationContext.EMPTY);
    }
}
