package io.lockstep.sql.executor;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The IN lists that an execution adds to a plan. They are limited, because lists on several key columns multiply into ranges. */
final class KeyLists {

    private static final int MAX_COMBINATIONS = 10_000;

    private KeyLists() {}

    static boolean isListable(SqlType type) {
        return type.hasCanonicalValues() && !type.isArray();
    }

    /** Returns {@code key IN (values)}. */
    static Expression createKeyList(Expression key, List<?> values) {
        return new Expression.ArrayComparison(
                ComparisonOperator.EQUAL,
                key,
                new Expression.Literal(values, key.type().arrayType()),
                false);
    }

    /** Returns how many values a further list may have. A list of unknown length leaves room for only one. */
    static long computeMaxLength(Plan input, List<Expression> addedConjuncts, TuningConfig tuning) {
        List<Integer> lengths = new ArrayList<>();
        Consumer<Expression> collector = node -> {
            if (node instanceof Expression.ArrayComparison comparison) {
                lengths.add(getLength(comparison.array()));
            }
        };
        Plans.forEachNode(
                Plans.addFilter(input, addedConjuncts),
                node -> Plans.getExpressions(node).forEach(root -> Expressions.forEachNode(root, collector)));
        int maxLength = MAX_COMBINATIONS;
        for (int length : lengths) {
            maxLength /= Math.max(1, length);
        }
        return Math.clamp(maxLength, 1, tuning.keyListLength());
    }

    private static int getLength(Expression array) {
        return switch (array) {
            case Expression.ArrayConstructor list -> list.elements().size();
            case Expression.Literal(List<?> elements, var _) -> elements.size();
            // Its own result is limited in the same way before it becomes a key.
            case Expression.Subquery _ -> 1;
            default -> MAX_COMBINATIONS;
        };
    }
}
