package io.lockstep.testing.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.expression.BindingRules;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrayCastRevisionTest {
    @Test
    void blankElementIsKept() {
        ExpressionFactory factory = new ExpressionFactory(EvaluationContext.EMPTY, BindingRules.DEFAULT, (_, _) -> {});
        String text = " { \u3000 }";

        for (Expression operand :
                List.of(new Expression.Column(0, SqlType.TEXT), new Expression.Literal(text, SqlType.UNKNOWN))) {
            Expression cast = factory.coerce(operand, SqlType.TEXT.arrayType(), CastContext.EXPLICIT);

            assertThat(ExpressionCompiler.compile(cast).evaluate(new Object[] {text}, EvaluationContext.EMPTY))
                    .isEqualTo(List.of("\u3000"));
        }
    }
}
