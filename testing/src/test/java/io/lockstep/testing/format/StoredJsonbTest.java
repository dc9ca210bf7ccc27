package io.lockstep.testing.format;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import io.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Values beyond the limits of JSON input, which the functions of earlier releases could store. */
class StoredJsonbTest {
    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void deepValueCanBeCompared() {
        Evaluator isEmptyArray = ExpressionCompiler.compile(new Expression.Comparison(
                ComparisonOperator.EQUAL,
                new Expression.Column(0, SqlType.JSONB),
                new Expression.Literal("[]", SqlType.JSONB)));
        Object[] row = {"[".repeat(1001) + "]".repeat(1001)};

        knownBug.expectFailure("invalid input syntax for type json");
        assertThatCode(() -> isEmptyArray.evaluate(row, EvaluationContext.EMPTY))
                .doesNotThrowAnyException();
    }
}
