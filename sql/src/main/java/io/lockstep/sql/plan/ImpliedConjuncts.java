package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds the conjuncts that an OR implies, because only conjuncts become join keys, key ranges and filters of one input.
 * From {@code (a.k = b.k AND a.x = 1) OR (a.k = b.k AND a.x = 2)} it derives {@code a.k = b.k} and {@code a.x = 1 OR
 * a.x = 2}. The OR itself remains, so its branches still guard the expressions that can fail.
 */
final class ImpliedConjuncts {
    private ImpliedConjuncts() {}

    /** Requires that neither {@code plan} nor its subqueries are optimized yet. */
    static Plan addTo(Plan plan) {
        Plan node = Plans.mapExpressions(
                Plans.mapInputs(plan, ImpliedConjuncts::addTo),
                root -> Expressions.rewrite(
                        root,
                        expression -> expression instanceof Expression.Subquery subquery
                                ? subquery.withPlan(addTo(subquery.plan()))
                                : expression));
        return switch (node) {
            case Plan.Filter filter ->
                new Plan.Filter(filter.input(), extendPredicate(filter.predicate(), filter.input()));
            case Plan.Join join -> join.withResidual(extendPredicate(join.residual(), join));
            default -> node;
        };
    }

    private static Expression extendPredicate(Expression predicate, Plan rows) {
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        List<Expression> extended = new ArrayList<>(conjuncts);
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Or) {
                extended.addAll(deriveConjuncts(splitBranches(conjunct), listInputColumns(rows)));
            }
        }
        return extended.size() == conjuncts.size() ? predicate : Expressions.combineConjuncts(extended);
    }

    private static List<Expression> deriveConjuncts(List<List<Expression>> branches, List<BitSet> inputs) {
        if (inputs.size() == 1) {
            return List.of();
        }
        Set<Expression> common = new LinkedHashSet<>(branches.getFirst());
        branches.forEach(branch -> common.retainAll(new HashSet<>(branch)));
        common.removeIf(conjunct -> !Expressions.isSafeOnAnyRow(conjunct) && !isJoinEquality(conjunct, inputs));
        List<Expression> derived = new ArrayList<>(common);
        for (BitSet columns : inputs) {
            List<Expression> restrictions = branches.stream()
                    .map(branch -> Expressions.combineConjuncts(branch.stream()
                            .filter(conjunct -> !common.contains(conjunct)
                                    && readsOnly(conjunct, columns)
                                    && Expressions.isSafeOnAnyRow(conjunct))
                            .toList()))
                    .toList();
            if (!restrictions.contains(Expressions.TRUE)) {
                derived.add(new Expression.Or(restrictions));
            }
        }
        return derived;
    }

    /** Returns the conjuncts of each operand of nested ORs. */
    private static List<List<Expression>> splitBranches(Expression predicate) {
        return predicate instanceof Expression.Or or
                ? or.operands().stream()
                        .flatMap(operand -> splitBranches(operand).stream())
                        .toList()
                : List.of(Plans.mapAll(Expressions.splitConjuncts(predicate), ImpliedConjuncts::orderOperands));
    }

    /** Gives {@code a = b} and {@code b = a} one form. */
    private static Expression orderOperands(Expression conjunct) {
        if (conjunct instanceof Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
                && operator == ComparisonOperator.EQUAL) {
            int rightColumn = Expressions.getReferencedColumns(right).nextSetBit(0);
            if (rightColumn >= 0
                    && rightColumn < Expressions.getReferencedColumns(left).nextSetBit(0)) {
                return new Expression.Comparison(operator, /* left= */ right, /* right= */ left);
            }
        }
        return conjunct;
    }

    /** As in PostgreSQL, the keys of a join are computed for every row, even if that can fail. */
    private static boolean isJoinEquality(Expression conjunct, List<BitSet> inputs) {
        return conjunct instanceof Expression.Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL
                && !Expressions.isVolatile(conjunct)
                && !Expressions.containsSubquery(conjunct)
                && inputs.stream().noneMatch(columns -> readsOnly(conjunct, columns));
    }

    private static boolean readsOnly(Expression expression, BitSet columns) {
        return Expressions.getReferencedColumns(expression).stream().allMatch(columns::get);
    }

    /** Returns, for each relation that {@code plan} joins, the output columns that depend on it alone. */
    private static List<BitSet> listInputColumns(Plan plan) {
        return switch (plan) {
            case Plan.Join join -> {
                int leftWidth = join.left().types().size();
                yield Stream.concat(
                                listInputColumns(join.left()).stream(),
                                listInputColumns(join.right()).stream()
                                        .map(columns ->
                                                toBitSet(columns.stream().map(column -> column + leftWidth))))
                        .toList();
            }
            case Plan.Project(Plan input, List<Expression> outputs) ->
                listInputColumns(input).stream()
                        .map(columns -> toBitSet(
                                IntStream.range(0, outputs.size()).filter(i -> readsOnly(outputs.get(i), columns))))
                        .toList();
            default -> List.of(toBitSet(IntStream.range(0, plan.types().size())));
        };
    }

    private static BitSet toBitSet(IntStream columns) {
        return columns.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
