package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan that reads one relation, in the normal form filter, sort, offset, limit, project. All column references are
 * ordinals of the stored relation, not of {@code scan}'s output.
 */
public record ScanQuery(
        Plan.Scan scan,
        Expression filter,
        List<SortKey> order,
        @Nullable Expression limit,
        @Nullable Expression offset,
        List<Expression> outputs) {
    /** Projections that each use a computed column twice would otherwise grow an expression exponentially. */
    private static final int MAX_REPEATED_NODE_COUNT = 1000;

    /** Returns {@code plan} in normal form, or null if it has none. A bare scan always has one; subqueries never do. */
    public static @Nullable ScanQuery match(Plan plan) {
        if (plan instanceof Plan.Scan scan) {
            List<Expression> outputs = Plans.mapAll(
                    Plans.getColumnReferences(scan), column -> Expressions.remapColumns(column, scan.columns()::get));
            return new ScanQuery(scan, Expressions.TRUE, List.of(), null, null, outputs);
        }
        List<Plan> inputs = Plans.getInputs(plan);
        if (inputs.size() != 1 || !Plans.getExpressions(plan).stream().allMatch(ScanQuery::isPortable)) {
            return null;
        }
        ScanQuery input = match(inputs.getFirst());
        return input == null ? null : input.absorb(plan);
    }

    /** Returns whether a shard or view replica can evaluate {@code expression}. */
    public static boolean isPortable(Expression expression) {
        return !Expressions.containsSubquery(expression) && !Expressions.usesSession(expression);
    }

    /** Returns whether two evaluations of the filter or of an output may differ for one row. */
    public boolean isVolatile() {
        return Expressions.isVolatile(filter) || outputs.stream().anyMatch(Expressions::isVolatile);
    }

    /** Returns how to read this query from rows stored in the order {@code keys}. */
    public AccessPath getAccessPath(List<SortKey> keys) {
        return AccessPath.analyze(keys, filter, order);
    }

    private @Nullable ScanQuery absorb(Plan parent) {
        boolean isLimited = limit != null || offset != null;
        // Substituting a volatile output would evaluate it more than once.
        boolean isSubstitutable = outputs.stream().noneMatch(Expressions::isVolatile) && !repeatsLargeOutputs(parent);
        return switch (parent) {
            case Plan.Project node
            when isSubstitutable ->
                new ScanQuery(scan, filter, order, limit, offset, Plans.mapAll(node.expressions(), this::substitute));
            case Plan.Filter node
            when isSubstitutable && !isLimited -> {
                List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter));
                Expression predicate = substitute(node.predicate());
                // The optimizer kept these filters apart, and AND would evaluate the second if the first is null.
                if (!conjuncts.isEmpty() && Expressions.isDeterministic(predicate) && Expressions.canFail(predicate)) {
                    yield null;
                }
                conjuncts.add(predicate);
                yield new ScanQuery(scan, Expressions.combineConjuncts(conjuncts), order, null, null, outputs);
            }
            case Plan.Sort node when !isLimited -> absorbSort(node.keys());
            case Plan.Limit node
            when !isLimited -> new ScanQuery(scan, filter, order, node.count(), node.offset(), outputs);
            default -> null;
        };
    }

    private boolean repeatsLargeOutputs(Plan parent) {
        int[] useCounts = new int[outputs.size()];
        for (Expression expression : Plans.getExpressions(parent)) {
            Expressions.forEachNode(expression, node -> {
                if (node instanceof Expression.Column column) {
                    useCounts[column.index()]++;
                }
            });
        }
        long repeatedNodeCount = 0;
        for (int i = 0; i < useCounts.length; i++) {
            if (useCounts[i] > 1) {
                repeatedNodeCount +=
                        (useCounts[i] - 1L) * (Plans.countNodes(outputs.get(i), MAX_REPEATED_NODE_COUNT + 1) - 1);
            }
        }
        return repeatedNodeCount > MAX_REPEATED_NODE_COUNT;
    }

    private @Nullable ScanQuery absorbSort(List<SortKey> keys) {
        List<SortKey> newOrder = new ArrayList<>();
        for (SortKey key : keys) {
            if (!(outputs.get(key.column()) instanceof Expression.Column column)) {
                return null;
            }
            newOrder.add(key.withColumn(column.index()));
        }
        return new ScanQuery(scan, filter, newOrder, null, null, outputs);
    }

    private Expression substitute(Expression expression) {
        return Expressions.substituteColumns(expression, outputs);
    }
}
