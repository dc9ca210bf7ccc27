package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;

/** Finds the bound that a filter puts on the rank of the {@link Plan.Window} directly below it. */
public final class RankLimits {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    private RankLimits() {}

    /** Returns the greatest rank that {@code filter} can accept, or {@link #UNBOUNDED}. */
    public static long findMaxRank(Plan.Filter filter) {
        if (!(filter.input() instanceof Plan.Window window)) {
            return UNBOUNDED;
        }
        Expression rank = Plans.getColumnReferences(window).getLast();
        return Expressions.splitConjuncts(filter.predicate()).stream()
                .mapToLong(conjunct ->
                        conjunct instanceof Expression.Comparison comparison ? findBound(comparison, rank) : UNBOUNDED)
                .min()
                .orElse(UNBOUNDED);
    }

    private static long findBound(Expression.Comparison comparison, Expression rank) {
        boolean isRankLeft = comparison.left().equals(rank);
        if (!(isRankLeft || comparison.right().equals(rank))
                || !((isRankLeft ? comparison.right() : comparison.left())
                        instanceof Expression.Literal(Long bound, SqlType _))) {
            return UNBOUNDED;
        }
        return switch (comparison.operator()) {
            case EQUAL -> bound;
            case LESS_OR_EQUAL -> isRankLeft ? bound : UNBOUNDED;
            case GREATER_OR_EQUAL -> isRankLeft ? UNBOUNDED : bound;
            case LESS -> isRankLeft ? Math.max(1, bound) - 1 : UNBOUNDED;
            case GREATER -> isRankLeft ? UNBOUNDED : Math.max(1, bound) - 1;
            case NOT_EQUAL -> UNBOUNDED;
        };
    }
}
