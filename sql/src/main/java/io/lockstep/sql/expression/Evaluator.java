package io.lockstep.sql.expression;

import io.lockstep.sql.function.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is immutable, so threads may share it. */
@FunctionalInterface
public interface Evaluator {
    /** Returns the value for {@code row}, or throws {@link io.lockstep.sql.SqlException}. */
    @Nullable
    Object evaluate(Object[] row, EvaluationContext context);

    /** Returns whether the value is true, as opposed to false or null. */
    default boolean test(Object[] row, EvaluationContext context) {
        return evaluate(row, context) instanceof Boolean value && value;
    }

    /** Returns a new row with the value of each of {@code evaluators}. */
    static Object[] evaluateAll(Evaluator[] evaluators, Object[] row, EvaluationContext context) {
        Object[] result = new Object[evaluators.length];
        for (int i = 0; i < result.length; i++) {
            result[i] = evaluators[i].evaluate(row, context);
        }
        return result;
    }
}
