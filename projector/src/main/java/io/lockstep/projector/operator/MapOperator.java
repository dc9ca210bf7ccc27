package io.lockstep.projector.operator;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** Filters or projects each row. A row whose expression fails becomes an error row of the same weight. */
public final class MapOperator extends Operator {
    private final StepContext context;
    private final Operator input;
    private final @Nullable Evaluator predicate;
    private final @Nullable Projection expressions;

    private MapOperator(
            StepContext context, Operator input, @Nullable Evaluator predicate, @Nullable Projection expressions) {
        this.context = context;
        this.input = input;
        this.predicate = predicate;
        this.expressions = expressions;
    }

    public static Operator createFilter(StepContext context, Operator input, Evaluator predicate) {
        return new MapOperator(context, input, predicate, null);
    }

    public static Operator createProjection(StepContext context, Operator input, Projection expressions) {
        return new MapOperator(context, input, null, expressions);
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = input.poll()) == PollResult.CHANGE) {
            Object[] row = input.row();
            try {
                if (predicate == null || predicate.test(row, EvaluationContext.EMPTY)) {
                    return emit(expressions == null ? row : expressions.evaluateRow(row, context), input.weight());
                }
            } catch (SqlException e) {
                context.emitError(e.error(), input.weight());
            }
        }
        return pause(result);
    }
}
