package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.List;
import java.util.function.Predicate;

/** Finds the operands of CASE and COALESCE, which must not fail or have an effect unless their branch is taken. */
public final class ConditionalBranches {
    private ConditionalBranches() {}

    /** Returns whether {@code node} is a CASE or COALESCE that may skip a node that matches {@code predicate}. */
    public static boolean maySkip(Expression node, Predicate<Expression> predicate) {
        int unconditionalCount = switch (node) {
            case Expression.Case _, Expression.Coalesce _ -> 1;
            case Expression.SimpleCase _ -> 2;
            default -> 0;
        };
        if (unconditionalCount == 0) {
            return false;
        }
        List<Expression> children = Expressions.getChildren(node);
        return children.stream().skip(unconditionalCount).anyMatch(child -> Expressions.anyMatch(child, predicate));
    }
}
