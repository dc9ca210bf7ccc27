package io.lockstep.sql.expression;

import com.google.common.collect.ImmutableSet;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.function.Casts;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates functions and casts. If values of their types can be large, it charges the {@link WorkMeter} for one pass
 * over each argument and for a result of the same size, and frees what the call has charged when it returns. So only an
 * implementation that takes more than linear time, or whose result outgrows its arguments, charges anything itself.
 */
final class CallEvaluators {
    /** A query may call these once for each element of an array, so they must not visit every element. */
    private static final ImmutableSet<String> CONSTANT_TIME_FUNCTIONS =
            ImmutableSet.of("[]", "cardinality", "array_length", "array_lower", "array_upper", "generate_subscripts");

    private CallEvaluators() {}

    @SuppressWarnings("unchecked") // Resolution converted the arguments to the parameter types that the body declares.
    static Evaluator callFunction(ScalarFunction function, Evaluator[] arguments) {
        boolean hasLargeResult = function.resultType().hasVariableSize();
        boolean isMetered = !CONSTANT_TIME_FUNCTIONS.contains(function.name())
                && (hasLargeResult || function.parameterTypes().stream().anyMatch(SqlType::hasVariableSize));
        int copyCount = hasLargeResult ? 2 : 1;
        return switch (function.body()) {
            case ScalarFunction.Unary<?> declared -> {
                var body = (ScalarFunction.Unary<Object>) declared;
                yield (row, context) -> {
                    Object value = arguments[0].evaluate(row, context);
                    if (value == null) {
                        return null;
                    }
                    return isMetered
                            ? finishCall(startCall(value, null, copyCount), body.apply(value))
                            : body.apply(value);
                };
            }
            case ScalarFunction.Binary<?, ?> declared -> {
                var body = (ScalarFunction.Binary<Object, Object>) declared;
                yield (row, context) -> {
                    Object left = arguments[0].evaluate(row, context);
                    // Estimating the size of an array would make a subscript take linear time.
                    Object right = isMetered
                            ? arguments[1].evaluateHolding(left, row, context)
                            : arguments[1].evaluate(row, context);
                    if (left == null || right == null) {
                        return null;
                    }
                    return isMetered
                            ? finishCall(startCall(left, right, copyCount), body.apply(left, right))
                            : body.apply(left, right);
                };
            }
            case ScalarFunction.General body ->
                (row, context) -> {
                    Object[] values = Evaluator.evaluateAll(arguments, row, context);
                    if (function.isStrict() && Arrays.asList(values).contains(null)) {
                        return null;
                    }
                    if (!isMetered) {
                        return body.apply(values, context);
                    }
                    long previousBytes = WorkMeter.getCurrent().getAllocatedBytes();
                    for (Object value : values) {
                        ValueCosts.chargeValue(value, copyCount);
                    }
                    return finishCall(previousBytes, body.apply(values, context));
                };
        };
    }

    static Evaluator castValue(Expression.Cast cast, Evaluator operand) {
        SqlType source = cast.operand().type();
        if (CastRules.isIdentity(source, cast.type())) {
            return operand;
        }
        Casts.Converter converter = Casts.createConverter(source, cast.type(), cast.isExplicit());
        boolean isMetered = source.hasVariableSize() || cast.type().hasVariableSize();
        return (row, context) -> {
            Object value = operand.evaluate(row, context);
            if (value == null) {
                return null;
            }
            return isMetered
                    ? finishCall(startCall(value, null, 2), converter.convert(value, context))
                    : converter.convert(value, context);
        };
    }

    /** Charges the arguments, and returns the memory that was in use before. */
    private static long startCall(Object first, @Nullable Object second, int copyCount) {
        long previousBytes = WorkMeter.getCurrent().getAllocatedBytes();
        ValueCosts.chargeValue(first, copyCount);
        ValueCosts.chargeValue(second, copyCount);
        return previousBytes;
    }

    private static @Nullable Object finishCall(long previousBytes, @Nullable Object result) {
        WorkMeter.getCurrent().setAllocatedBytes(previousBytes);
        return result;
    }
}
