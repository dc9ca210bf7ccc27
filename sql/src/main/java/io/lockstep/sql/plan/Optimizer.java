package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.List;

/** The rule-based rewrites of a plan. There are no statistics, so joins keep their written order unless that makes a cross product. */
public final class Optimizer {
    private Optimizer() {}

    /** Returns an equivalent plan with filters pushed down, join keys extracted and unused columns pruned. */
    public static Plan optimize(Plan plan) {
        return optimizeSubqueries(simplify(ColumnPruner.prune(FilterPushdown.push(plan, List.of()))));
    }

    /** Like {@link #optimize}, but removes the {@link Plan.Materialize} nodes, so no filter may move afterwards. */
    static Plan optimizeDataflow(Plan plan) {
        return optimizeSubqueries(
                simplify(ColumnPruner.prune(removeMaterialization(FilterPushdown.push(plan, List.of())))));
    }

    private static Plan removeMaterialization(Plan plan) {
        return plan instanceof Plan.Materialize node
                ? removeMaterialization(node.input())
                : Plans.mapInputs(plan, Optimizer::removeMaterialization);
    }

    /** Like {@link #optimize}, with the rewrites that would change the layout of a stored view's state. */
    public static Plan optimizeQuery(Plan plan) {
        return optimize(ImpliedConjuncts.addTo(plan));
    }

    /** Removes the unused columns from {@code plan} and its subqueries, and keeps its form for a later optimization. */
    public static Plan pruneColumns(Plan plan) {
        return Plans.rewrite(
                ColumnPruner.prune(plan),
                node -> Plans.mapExpressions(
                        node,
                        root -> Expressions.rewrite(
                                root,
                                expression -> expression instanceof Expression.Subquery subquery
                                        ? subquery.withPlan(ColumnPruner.prune(subquery.plan()))
                                        : expression)));
    }

    /** Optimizes the plan of each subquery in {@code expression}. */
    public static Expression optimizeSubqueries(Expression expression) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Subquery subquery
                        ? subquery.withPlan(optimize(subquery.plan()))
                        : node);
    }

    private static Plan optimizeSubqueries(Plan plan) {
        return Plans.mapExpressions(
                Plans.mapInputs(plan, Optimizer::optimizeSubqueries), Optimizer::optimizeSubqueries);
    }

    /**
     * Optimizes the definition of a view. A view is unordered, so a sort remains only below a limit, and there it is
     * made total: every index of the view and every view above it must select the same rows among ties. The same holds for {@code row_number} and for ordered aggregates.
     */
    public static Plan optimizeView(Plan plan) {
        Plan optimized = optimize(SubqueryDecorrelator.decorrelate(plan));
        return optimize(normalizeSorts(InheritedOrder.addSorts(optimized)));
    }

    private static Plan normalizeSorts(Plan plan) {
        if (plan instanceof Plan.Sort sort) {
            return normalizeSorts(sort.input());
        }
        if (plan instanceof Plan.Window window && window.function() == Plan.RankFunction.ROW_NUMBER) {
            return new Plan.Window(
                    normalizeSorts(window.input()),
                    window.function(),
                    window.partitionColumns(),
                    TieBreaker.completeOrder(window.order(), window.input()));
        }
        if (plan instanceof Plan.Aggregate aggregate
                && aggregate.aggregates().stream().anyMatch(AggregateCall::dependsOnOrder)) {
            return Plans.mapInputs(TieBreaker.completeOrders(aggregate), Optimizer::normalizeSorts);
        }
        if (!(plan instanceof Plan.Limit limit)) {
            return Plans.mapInputs(plan, Optimizer::normalizeSorts);
        }
        List<SortKey> keys =
                TieBreaker.completeOrder(limit.input() instanceof Plan.Sort sort ? sort.keys() : List.of(), limit);
        return new Plan.Limit(new Plan.Sort(normalizeSorts(limit.input()), keys), limit.count(), limit.offset());
    }

    /** Merges projections, removes those that change nothing, and moves them above limits. */
    private static Plan simplify(Plan plan) {
        Plan node = Plans.mapInputs(plan, Optimizer::simplify);
        if (node instanceof Plan.Limit limit
                && limit.input() instanceof Plan.Project project
                && (limit.offset() == null || !hasSideEffects(project))) {
            return new Plan.Project(
                    simplify(new Plan.Limit(project.input(), limit.count(), limit.offset())), project.expressions());
        }
        if (node instanceof Plan.Project outer
                && outer.input() instanceof Plan.Project inner
                && canInline(outer.expressions(), inner.expressions())) {
            node = new Plan.Project(
                    inner.input(),
                    Plans.mapAll(
                            outer.expressions(),
                            expression -> Expressions.substituteColumns(expression, inner.expressions())));
        }
        return node instanceof Plan.Project project
                        && project.expressions().equals(Plans.getColumnReferences(project.input()))
                ? project.input()
                : node;
    }

    /** PostgreSQL also makes such calls for the rows that OFFSET skips. */
    private static boolean hasSideEffects(Plan.Project project) {
        return project.expressions().stream()
                .anyMatch(output -> Expressions.anyMatch(output, Expressions::isSideEffectCall));
    }

    /** Returns whether substituting {@code definitions} into {@code users} evaluates no computation twice. */
    private static boolean canInline(List<Expression> users, List<Expression> definitions) {
        if (definitions.stream().anyMatch(Expressions::callsVolatileFunction)) {
            return false; // Their side effects would be reordered or omitted.
        }
        int[] useCounts = new int[definitions.size()];
        return users.stream()
                .noneMatch(user -> Expressions.anyMatch(
                        user,
                        node -> node instanceof Expression.Column column
                                && ++useCounts[column.index()] > 1
                                && !(definitions.get(column.index()) instanceof Expression.Column)));
    }
}
