package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Finds the operands of CASE and COALESCE, which must not fail or have an effect unless their branch is taken. */
public final class ConditionalBranches {
    private static final int ALL_CHILDREN = Integer.MAX_VALUE;

    private ConditionalBranches() {}

    /** Returns whether {@code node} is a CASE or COALESCE that may skip a node that matches {@code predicate}. */
    public static boolean maySkip(Expression node, Predicate<Expression> predicate) {
        int unconditionalCount = countUnconditionalChildren(node);
        return unconditionalCount != ALL_CHILDREN
                && Expressions.getChildren(node).stream()
                        .skip(unconditionalCount)
                        .anyMatch(child -> Expressions.anyMatch(child, predicate));
    }

    /** Like {@link Expressions#mapChildren}, and tells {@code mapper} whether {@code node} may skip the child. */
    public static Expression mapChildren(Expression node, BiFunction<Expression, Boolean, Expression> mapper) {
        int unconditionalCount = countUnconditionalChildren(node);
        int[] index = {0};
        return Expressions.mapChildren(node, child -> mapper.apply(child, index[0]++ >= unconditionalCount));
    }

    private static int countUnconditionalChildren(Expression node) {
        return switch (node) {
            case Expression.Case _, Expression.Coalesce _ -> 1;
            case Expression.SimpleCase _ -> 2;
            default -> ALL_CHILDREN;
        };
    }
}
