package io.lockstep.sql.plan;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the filter conjuncts {@code [NOT] EXISTS (...)} and {@code IN (SELECT ...)} as joins, which a view can
 * maintain. It handles subqueries that read the outer row only in equalities of their WHERE clause. Scalar subqueries, and
 * {@code EXISTS} elsewhere, become a {@link LateralJoin}.
 */
final class SubqueryDecorrelator {
    private final List<Expression> outerKeys = new ArrayList<>();
    private final List<Expression> innerKeys = new ArrayList<>();

    private SubqueryDecorrelator() {}

    /** Requires that neither {@code plan} nor its subqueries are optimized yet. */
    static Plan decorrelate(Plan plan) {
        return joinValueSubqueries(convertFilters(plan));
    }

    private static Plan joinValueSubqueries(Plan plan) {
        Plan node = Plans.mapInputs(plan, SubqueryDecorrelator::joinValueSubqueries);
        if (!(node instanceof Plan.Project
                || node instanceof Plan.Filter
                || node instanceof Plan.Aggregate
                || node instanceof Plan.Unnest)) {
            return node;
        }
        Set<Expression.Subquery> subqueries = new LinkedHashSet<>();
        Plans.getExpressions(node)
                .forEach(root -> Expressions.forEachNode(root, expression -> {
                    if (expression instanceof Expression.Subquery subquery) {
                        subqueries.add(subquery);
                    }
                }));
        Plan original = Plans.getInputs(node).getFirst();
        Plan input = original;
        Map<Expression, Expression> values = new HashMap<>();
        for (Expression.Subquery subquery : subqueries) {
            LateralJoin join = createValueJoin(subquery);
            if (join != null) {
                // The join's subquery may contain further ones.
                input = decorrelate(join.join(input, /* keepsUnmatchedRows= */ true, Expressions.TRUE));
                Expression value = Plans.getColumnReferences(input).getLast();
                values.put(
                        subquery,
                        subquery.kind() == Expression.SubqueryKind.EXISTS
                                ? new Expression.Not(new Expression.IsNull(value))
                                : value);
            }
        }
        if (values.isEmpty()) {
            return node;
        }
        Plan joined = input;
        Plan result = Plans.mapInputs(
                Plans.mapExpressions(
                        node,
                        root -> Expressions.rewrite(root, expression -> values.getOrDefault(expression, expression))),
                _ -> joined);
        if (node instanceof Plan.Project || node instanceof Plan.Aggregate) {
            return result;
        }
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(result));
        columns.subList(original.types().size(), joined.types().size()).clear();
        return new Plan.Project(result, columns);
    }

    private static @Nullable LateralJoin createValueJoin(Expression.Subquery subquery) {
        return switch (subquery.kind()) {
            case EXISTS -> LateralJoin.tryCreateExistence(subquery.plan(), subquery.arguments());
            case SCALAR -> {
                LateralJoin join = LateralJoin.tryCreate(subquery.plan(), subquery.arguments());
                yield join != null && join.hasOneRowAtMost() ? join : null;
            }
            case ARRAY -> null;
        };
    }

    private static Plan convertFilters(Plan plan) {
        Plan node = Plans.mapInputs(moveOutOfJoinCondition(plan), SubqueryDecorrelator::convertFilters);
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

    /** Moves the subqueries in the condition of an inner join to a filter above it, and those of an outer join to the input that they read. */
    private static Plan moveOutOfJoinCondition(Plan plan) {
        if (!(plan instanceof Plan.Join join && Expressions.containsSubquery(join.residual()))) {
            return plan;
        }
        if (join.kind() == Plan.JoinKind.INNER) {
            return new Plan.Filter(join.withResidual(Expressions.TRUE), join.residual());
        }
        int leftWidth = join.left().types().size();
        List<Expression> left = new ArrayList<>(Plans.getColumnReferences(join.left()));
        List<Expression> right = Lists.newArrayList(
                Plans.getColumnReferences(join).subList(leftWidth, join.types().size()));
        Expressions.forEachNode(join.residual(), node -> {
            BitSet columns = node instanceof Expression.Subquery ? Expressions.getReferencedColumns(node) : null;
            if (columns != null && (columns.length() <= leftWidth || columns.nextSetBit(0) >= leftWidth)) {
                (columns.length() <= leftWidth ? left : right).add(node);
            }
        });
        List<Expression> joinedRow =
                Stream.concat(left.stream(), right.stream()).toList();
        if (joinedRow.size() == join.types().size()) {
            return plan;
        }
        return new Plan.Project(
                new Plan.Join(
                        join.kind(),
                        new Plan.Project(join.left(), left),
                        new Plan.Project(
                                join.right(),
                                Plans.mapAll(
                                        right, value -> Expressions.remapColumns(value, column -> column - leftWidth))),
                        join.leftKeys(),
                        join.rightKeys(),
                        selectFrom(joinedRow, join.residual())),
                Plans.mapAll(Plans.getColumnReferences(join), column -> selectFrom(joinedRow, column)));
    }

    /** Replaces each part of {@code expression} that is one of {@code values} by the column at its index. */
    private static Expression selectFrom(List<Expression> values, Expression expression) {
        return values.contains(expression)
                ? new Expression.Column(values.indexOf(expression), expression.type())
                : Expressions.mapChildren(expression, child -> selectFrom(values, child));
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
        Plan keys = new Plan.Aggregate(convertFilters(rows), innerKeys, List.of());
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
