package io.lockstep.projector.operator;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import java.util.function.UnaryOperator;

/** Filters or projects each row. A row whose expression fails becomes an error row of the same weight. */
public final class MapOperator extends Operator {
    private static final Object[] REJECTED = {};

    private final StepContext context;
    private final Operator input;
    private final RowEvaluation<Object[]> evaluation;

    private MapOperator(StepContext context, Operator input, UnaryOperator<Object[]> mapper) {
        this.context = context;
        this.input = input;
        this.evaluation = new RowEvaluation<>(context, mapper);
    }

    public static Operator createFilter(StepContext context, Operator input, Evaluator predicate) {
        return new MapOperator(context, input, row -> predicate.test(row, EvaluationContext.EMPTY) ? row : REJECTED);
    }

    public static Operator createProjection(StepContext context, Operator input, Projection expressions) {
        return new MapOperator(context, input, row -> expressions.evaluateRow(row, context));
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A row without columns is not the marker.
    public PollResult poll() {
        PollResult result;
        while ((result = evaluation.isPending() ? PollResult.CHANGE : input.poll()) == PollResult.CHANGE) {
            try {
                Object[] output = evaluation.tryEvaluate(input.row());
                if (output == null) {
                    return pause(PollResult.PENDING);
                }
                if (output != REJECTED) {
                    return emit(output, input.weight());
                }
            } catch (SqlException e) {
                context.emitError(e.error(), input.weight());
            }
        }
        return pause(result);
    }
}
