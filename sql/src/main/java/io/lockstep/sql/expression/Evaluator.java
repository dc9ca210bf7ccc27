package io.lockstep.sql.expression;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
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

    /** Like {@link #evaluate}, while the memory of {@code heldValue} stays in use. */
    default @Nullable Object evaluateHolding(@Nullable Object heldValue, Object[] row, EvaluationContext context) {
        return ValueCosts.isSmall(heldValue)
                ? evaluate(row, context)
                : evaluateHoldingBytes(Values.estimateValueBytes(heldValue), row, context);
    }

    default @Nullable Object evaluateHoldingBytes(long heldBytes, Object[] row, EvaluationContext context) {
        WorkMeter meter = WorkMeter.getCurrent();
        long previousBytes = meter.getAllocatedBytes();
        meter.setAllocatedBytes(previousBytes + heldBytes);
        Object value = evaluate(row, context);
        meter.setAllocatedBytes(previousBytes);
        return value;
    }

    /** Returns a new row with the value of each of {@code evaluators}. */
    static Object[] evaluateAll(Evaluator[] evaluators, Object[] row, EvaluationContext context) {
        Object[] result = new Object[evaluators.length];
        long heldBytes = 0;
        for (int i = 0; i < result.length; i++) {
            result[i] = heldBytes == 0
                    ? evaluators[i].evaluate(row, context)
                    : evaluators[i].evaluateHoldingBytes(heldBytes, row, context);
            if (i + 1 < result.length && !ValueCosts.isSmall(result[i])) {
                heldBytes += Values.estimateValueBytes(result[i]);
                ValueCosts.chargeValue(result[i], 0);
            }
        }
        return result;
    }
}
