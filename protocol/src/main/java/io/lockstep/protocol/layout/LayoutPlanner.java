package io.lockstep.protocol.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.Factorisation.DeferredJoin;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns a {@link Factorisation} into an {@link IndexLayout} that stores only the columns that reads use. */
final class LayoutPlanner {
    /** Which expressions over the spine that can fail are stored, instead of being evaluated by reads. */
    enum FallibleExpressions {
        /** None, because the spine has rows that the view discards, or no key for an error. */
        STORE_NONE(Fallibility.CURRENT),
        /** Whole output columns. */
        STORE_WHOLE(Fallibility.CURRENT),
        /** The same, as for a dataflow that stores no layout. */
        STORE_WHOLE_AS_RELEASED(Fallibility.RELEASED),
        /** Also the operands of an output, as under feature version 1. */
        STORE_OPERANDS(Fallibility.RELEASED);

        private final Fallibility fallibility;

        FallibleExpressions(Fallibility fallibility) {
            this.fallibility = fallibility;
        }
    }

    private final Factorisation factorisation;
    private final FallibleExpressions fallibleExpressions;
    private final Fallibility fallibility;
    private final List<Expression> spineColumns = new ArrayList<>();

    /** The stored columns of each deferred join that is needed, by its index. */
    private final TreeMap<Integer, List<Expression>> valueColumns = new TreeMap<>();

    private LayoutPlanner(Factorisation factorisation, FallibleExpressions fallibleExpressions) {
        this.fallibleExpressions = fallibleExpressions;
        this.factorisation = factorisation;
        fallibility = fallibleExpressions.fallibility;
    }

    static IndexLayout planLayout(
            Plan query,
            List<SortKey> keys,
            boolean isFlat,
            int viewPartitionCount,
            FallibleExpressions fallibleExpressions) {
        Factorisation factorisation = isFlat
                ? Factorisation.ofFlat(query)
                : Factoriser.factorise(query, listKeyColumns(query, keys), fallibleExpressions.fallibility);
        return new LayoutPlanner(factorisation, fallibleExpressions).buildLayout(keys, viewPartitionCount);
    }

    static List<Expression> listKeyColumns(Plan query, List<SortKey> keys) {
        return keys.stream()
                .map(key -> Plans.getColumnReferences(query).get(key.column()))
                .toList();
    }

    private IndexLayout buildLayout(List<SortKey> keys, int viewPartitionCount) {
        List<SortKey> spineKeys = new ArrayList<>();
        for (SortKey key : keys) {
            spineKeys.add(key.withColumn(
                    addIfAbsent(spineColumns, factorisation.columns().get(key.column()))));
        }
        factorisation.columns().forEach(this::storeInputsOf);
        // In reverse, because a join may make an earlier one needed.
        for (int index = factorisation.joins().size() - 1; index >= 0; index--) {
            DeferredJoin join = factorisation.joins().get(index);
            if (join.isInner() || valueColumns.containsKey(index)) {
                valueColumns.putIfAbsent(index, new ArrayList<>());
                join.references().forEach(this::storeReference);
            }
        }
        List<IndexLayout.Lookup> lookups = new ArrayList<>();
        valueColumns.forEach((index, values) ->
                lookups.add(buildLookup(factorisation.joins().get(index), values, spineKeys, viewPartitionCount)));
        List<Expression> outputs =
                factorisation.columns().stream().map(this::toCombinedRow).toList();
        return new IndexLayout(
                addProjection(factorisation.spine(), spineColumns),
                List.copyOf(spineKeys),
                List.copyOf(lookups),
                outputs);
    }

    private IndexLayout.Lookup buildLookup(
            DeferredJoin join, List<Expression> values, List<SortKey> spineKeys, int viewPartitionCount) {
        List<Integer> references = join.references().stream()
                .map(reference -> ((Expression.Column) toCombinedRow(reference)).index())
                .toList();
        IndexLayout.Distribution distribution = IndexLayout.Distribution.REFERENCED;
        if (viewPartitionCount == 1 || isReferencedByAllPartitions(join)) {
            distribution = IndexLayout.Distribution.REPLICATED;
        } else if (!spineKeys.isEmpty()
                && references.contains(spineKeys.getFirst().column())) {
            distribution = IndexLayout.Distribution.CO_PARTITIONED;
        }
        Plan.Project plan = addProjection(
                join.plan(),
                Stream.concat(join.keys().stream(), values.stream()).toList());
        return new IndexLayout.Lookup(plan, references, join.isInner(), distribution);
    }

    private boolean isReferencedByAllPartitions(DeferredJoin join) {
        return join.references().isEmpty()
                || (join.references().getFirst() instanceof Expression.Column column
                        && !Factorisation.usesOnlySpine(column)
                        && isReferencedByAllPartitions(
                                factorisation.joins().get(Factorisation.getJoinIndex(column.index()))));
    }

    private void storeReference(Expression reference) {
        if (Factorisation.usesOnlySpine(reference)) {
            addIfAbsent(spineColumns, reference);
        } else {
            storeInputsOf(reference);
        }
    }

    private void storeInputsOf(Expression expression) {
        if (factorisation.canEvaluateOnSpine(expression, fallibility)
                && (fallibleExpressions != FallibleExpressions.STORE_NONE || !fallibility.canFail(expression))) {
            addIfAbsent(spineColumns, expression);
        } else if (expression instanceof Expression.Column column) {
            addIfAbsent(
                    valueColumns.computeIfAbsent(Factorisation.getJoinIndex(column.index()), _ -> new ArrayList<>()),
                    toSourceColumn(column));
        } else {
            storeOperandsOf(expression);
        }
    }

    /** Only the read knows whether it needs an operand, such as a branch of CASE, so it computes those that can fail. */
    private void storeOperandsOf(Expression expression) {
        for (Expression operand : Expressions.getChildren(expression)) {
            if (fallibleExpressions != FallibleExpressions.STORE_OPERANDS && fallibility.canFail(operand)) {
                storeOperandsOf(operand);
            } else if (!(operand instanceof Expression.Literal)) {
                storeInputsOf(operand);
            }
        }
    }

    private Expression toCombinedRow(Expression expression) {
        if (spineColumns.contains(expression)) {
            return new Expression.Column(spineColumns.indexOf(expression), expression.type());
        }
        if (expression instanceof Expression.Column column) {
            int joinIndex = Factorisation.getJoinIndex(column.index());
            int offset = spineColumns.size()
                    + valueColumns.headMap(joinIndex).values().stream()
                            .mapToInt(List::size)
                            .sum();
            return new Expression.Column(
                    offset + requireNonNull(valueColumns.get(joinIndex)).indexOf(toSourceColumn(column)),
                    column.type());
        }
        return Expressions.mapChildren(expression, this::toCombinedRow);
    }

    /** Merges a selection of columns into the projection below it, so that an error there keeps its index key. */
    private static Plan.Project addProjection(Plan input, List<Expression> expressions) {
        if (input instanceof Plan.Project project
                && expressions.stream().allMatch(Expression.Column.class::isInstance)) {
            return addProjection(
                    project.input(),
                    Lists.transform(
                            expressions, column -> Expressions.substituteColumns(column, project.expressions())));
        }
        return new Plan.Project(input, List.copyOf(expressions));
    }

    private static Expression toSourceColumn(Expression.Column column) {
        return Expressions.remapColumns(column, Factorisation::getSourceColumn);
    }

    private static int addIfAbsent(List<Expression> columns, Expression column) {
        if (!columns.contains(column)) {
            columns.add(column);
        }
        return columns.indexOf(column);
    }
}
