package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the filter conjuncts {@code [NOT] EXISTS (...)} and {@code IN (SELECT ...)} as joins, which a view can
 * maintain. It handles subqueries that read the outer row only in equalities of their WHERE clause.
 */
final class SubqueryDecorrelator {
    private final List<Expression> outerKeys = new ArrayList<>();
    private final List<Expression> innerKeys = new ArrayList<>();

    private SubqueryDecorrelator() {}

    /** Requires that neither {@code plan} nor its subqueries are optimized yet. */
    static Plan decorrelate(Plan plan) {
        Plan node = Plans.mapInputs(plan, SubqueryDecorrelator::decorrelate);
        if (!(node instanceof Plan.Filter filter)) {
            return node;
        }
        Plan result = filter.input();
        // Consecutive conjuncts share a filter, because later passes recurse once for each node.
        List<Expression> pendingConjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            Plan join = Expressions.containsSubquery(conjunct)
                    ? new SubqueryDecorrelator().convertConjunct(Plans.addFilter(result, pendingConjuncts), conjunct)
                    : null;
            if (join == null) {
                pendingConjuncts.add(conjunct);
            } else {
                result = join;
                pendingConjuncts.clear();
            }
        }
        return Plans.addFilter(result, pendingConjuncts);
    }

    private @Nullable Plan convertConjunct(Plan input, Expression conjunct) {
        if (conjunct instanceof Expression.ArrayComparison in
                && !in.isAll()
                && in.operator() == ComparisonOperator.EQUAL
                && (in.array() instanceof Expression.Cast cast ? cast.operand() : in.array())
                        instanceof Expression.Subquery subquery
                && subquery.kind() == Expression.SubqueryKind.ARRAY) {
            outerKeys.add(in.left());
            Expression element = Plans.getColumnReferences(subquery.plan()).getFirst();
            innerKeys.add(
                    in.array() instanceof Expression.Cast cast
                            ? new Expression.Cast(element, cast.type().elementType(), cast.isExplicit())
                            : element);
            return createSemiJoin(input, subquery.plan(), false);
        }
        Expression operand = conjunct instanceof Expression.Not not ? not.operand() : conjunct;
        if (operand instanceof Expression.Subquery subquery && subquery.kind() == Expression.SubqueryKind.EXISTS) {
            return createSemiJoin(
                    input,
                    extractCorrelation(subquery.plan(), subquery.arguments()),
                    conjunct instanceof Expression.Not);
        }
        return null;
    }

    /** Moves the equalities with {@code arguments} to the join keys, and returns the rows of the rest of the subquery. */
    private Plan extractCorrelation(Plan subquery, List<Expression> arguments) {
        if (subquery instanceof Plan.Project || subquery instanceof Plan.Materialize) {
            return extractCorrelation(Plans.getInputs(subquery).getFirst(), arguments);
        }
        if (!(subquery instanceof Plan.Filter filter)) {
            return subquery;
        }
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
        conjuncts.removeIf(conjunct -> addKey(CorrelationKey.match(conjunct, arguments)));
        return Plans.addFilter(filter.input(), conjuncts);
    }

    private boolean addKey(@Nullable CorrelationKey key) {
        return key != null && outerKeys.add(key.outer()) && innerKeys.add(key.inner());
    }

    private @Nullable Plan createSemiJoin(Plan input, Plan rows, boolean isNegated) {
        if (innerKeys.isEmpty()
                || !innerKeys.stream().allMatch(key -> key.type().hasCanonicalValues())
                || Plans.isCorrelated(rows)) {
            return null;
        }
        Plan keys = new Plan.Aggregate(decorrelate(rows), innerKeys, List.of());
        Plan join = new Plan.Join(
                isNegated ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER,
                input,
                keys,
                outerKeys,
                Plans.getColumnReferences(keys),
                Expressions.TRUE);
        return new Plan.Project(
                isNegated
                        ? new Plan.Filter(
                                join,
                                new Expression.IsNull(
                                        Plans.getColumnReferences(join).getLast()))
                        : join,
                Plans.getColumnReferences(input));
    }
}
