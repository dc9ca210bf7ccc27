package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;

/** Decides which expressions a spine may evaluate for rows that the view discards. */
enum Fallibility {
    /** For the dataflows of earlier releases, whose layouts must not change. */
    RELEASED,
    /** Also knows that an integer can be divided by most constants. */
    CURRENT;

    /** Returns false only if {@code expression} has a value whatever its columns hold. */
    boolean canFail(Expression expression) {
        return Expressions.canFail(expression, call -> this == CURRENT && dividesBySafeConstant(call));
    }

    /** Dividing the smallest integer by -1 overflows. */
    private static boolean dividesBySafeConstant(Expression.Call call) {
        return call.type().isInteger()
                && (call.function().startsWith("/(")
                        || call.function().startsWith("%(")
                        || call.function().startsWith("mod("))
                && call.arguments().getLast() instanceof Expression.Literal literal
                && literal.value() instanceof Long divisor
                && divisor != 0
                && divisor != -1;
    }
}
