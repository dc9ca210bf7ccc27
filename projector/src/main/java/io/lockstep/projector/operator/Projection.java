package io.lockstep.projector.operator;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Booleans;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.util.Arrays;
import java.util.List;

/** Compiled expressions over one input row, whose computed values count against the size limit of a row. */
public final class Projection {
    private final Evaluator[] evaluators;

    /** False where the result has a fixed size or is a value of the input. */
    private final boolean[] mayAllocate;

    private Projection(Evaluator[] evaluators, boolean[] mayAllocate) {
        this.evaluators = evaluators;
        this.mayAllocate = mayAllocate;
    }

    public static Projection compile(List<Expression> expressions) {
        return new Projection(
                ExpressionCompiler.compileAll(expressions),
                Booleans.toArray(Lists.transform(
                        expressions,
                        expression -> !(expression instanceof Expression.Column)
                                && !expression.type().isInteger())));
    }

    /** Returns this projection with a further column of a fixed size. */
    public Projection appendColumn(Evaluator evaluator) {
        return new Projection(
                ObjectArrays.concat(evaluators, evaluator), Arrays.copyOf(mayAllocate, mayAllocate.length + 1));
    }

    Object[] evaluateRow(Object[] input, StepContext context) {
        Object[] output = new Object[evaluators.length];
        long computedBytes = 0;
        for (int column = 0; column < output.length; column++) {
            computedBytes = evaluateColumn(column, input, output, computedBytes, context);
        }
        return output;
    }

    void evaluateColumns(int[] columns, Object[] input, Object[] output, StepContext context) {
        long computedBytes = 0;
        for (int column : columns) {
            computedBytes = evaluateColumn(column, input, output, computedBytes, context);
        }
    }

    /** Returns {@code computedBytes} plus the size of the new value. */
    private long evaluateColumn(int column, Object[] input, Object[] output, long computedBytes, StepContext context) {
        output[column] = evaluators[column].evaluate(input, EvaluationContext.EMPTY);
        if (!mayAllocate[column]) {
            return computedBytes;
        }
        long totalBytes = computedBytes + Values.estimateValueBytes(output[column]);
        context.checkValueSize("a computed row", totalBytes);
        ValueCosts.chargeValue(output[column], 1);
        return totalBytes;
    }
}
