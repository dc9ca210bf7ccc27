package io.lockstep.protocol.layout;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Builds a plan in which the projector computes a part of the combined row of a layout, by joining its lookups. */
final class LookupJoins {
    private final IndexLayout layout;

    /** For each column of the combined row, the expression over {@link #plan}, or a null literal if it is not joined. */
    private final List<Expression> combinedRow;

    /** For each joined inner lookup, whether it has a match. */
    private final List<Expression> matchConditions = new ArrayList<>();

    private Plan plan;

    /** The leading columns of {@code input} are the {@code spineColumns} of {@code layout}. */
    LookupJoins(IndexLayout layout, Plan input, List<Integer> spineColumns) {
        this.layout = layout;
        plan = input;
        combinedRow = new ArrayList<>(Collections.nCopies(
                layout.getLookupOffset(layout.lookups().size()), new Expression.Literal(null, SqlType.UNKNOWN)));
        for (int i = 0; i < spineColumns.size(); i++) {
            combinedRow.set(
                    spineColumns.get(i), new Expression.Column(i, input.types().get(i)));
        }
    }

    /**
     * Returns the ascending indexes of the lookups that {@code expressions} need. If one of those can fail, it includes
     * all inner lookups, because a row that the view discards must cause no error.
     */
    static List<Integer> listNeededLookups(IndexLayout layout, List<Expression> expressions) {
        BitSet columns = Expressions.addReferencedColumns(new BitSet(), expressions);
        boolean canFail = expressions.stream().anyMatch(Expressions::canFail);
        List<Integer> indexes = new ArrayList<>();
        for (int index = layout.lookups().size() - 1; index >= 0; index--) {
            IndexLayout.Lookup lookup = layout.lookups().get(index);
            if ((canFail && lookup.isInner())
                    || !columns.get(layout.getLookupOffset(index), layout.getLookupOffset(index + 1))
                            .isEmpty()) {
                indexes.addFirst(index);
                lookup.referenceColumns().forEach(columns::set);
            }
        }
        return indexes;
    }

    static boolean usesLookup(IndexLayout layout, Expression expression) {
        return Expressions.getReferencedColumns(expression).length() > layout.spineColumnCount();
    }

    /** Returns whether {@link #createNullSafeKey} accepts a column of {@code type}. */
    static boolean canGroupBy(SqlType type) {
        return type.hasUniqueRepresentation() && !type.isArray() && !type.is(TypeKind.JSONB);
    }

    /** Returns a join key under which null matches null. */
    static Expression createNullSafeKey(Expression column) {
        return new Expression.ArrayConstructor(List.of(column), column.type().arrayType());
    }

    /** Returns each distinct value of {@code columns} in {@code rows}, and then whether it occurs at least {@code minRowCount} times. */
    static Plan classifyGroups(Plan rows, List<Expression> columns, long minRowCount) {
        var count = new AggregateCall(
                AggregateFunction.COUNT, List.of(), false, Expressions.TRUE, List.of(), SqlType.BIGINT);
        Plan counts = new Plan.Aggregate(rows, columns, List.of(count));
        List<Expression> outputs = new ArrayList<>(Plans.getColumnReferences(counts));
        outputs.add(new Expression.Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                outputs.removeLast(),
                new Expression.Literal(minRowCount, SqlType.BIGINT)));
        return new Plan.Project(counts, outputs);
    }

    static Expression createCase(Expression condition, Expression result, Expression otherwise) {
        return new Expression.Case(List.of(condition), List.of(result), otherwise, result.type());
    }

    static Expression createNull(Expression typed) {
        return new Expression.Literal(null, typed.type());
    }

    Plan getPlan() {
        return plan;
    }

    /** Joins a lookup as a read does. */
    void joinLookup(int index) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        addJoin(
                index,
                lookup.isInner() ? Plan.JoinKind.INNER : Plan.JoinKind.LEFT,
                Lists.transform(lookup.referenceColumns(), combinedRow::get));
    }

    /** Joins a lookup that has a key to the rows that satisfy {@code condition}, and keeps all rows. */
    void joinLookupIf(int index, Expression condition) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        int keyColumn = plan.types().size();
        addJoin(
                index,
                Plan.JoinKind.LEFT,
                lookup.referenceColumns().stream()
                        .map(combinedRow::get)
                        .map(reference -> createCase(condition, reference, createNull(reference)))
                        .toList());
        if (lookup.isInner()) {
            matchConditions.add(new Expression.Not(
                    new Expression.IsNull(Plans.getColumnReferences(plan).get(keyColumn))));
        }
    }

    /** Returns whether all inner lookups of {@link #joinLookupIf} have a match. */
    Expression getMatchCondition() {
        return Expressions.combineConjuncts(matchConditions);
    }

    /** Rewrites an expression over the combined row to one over the plan. */
    Expression resolve(Expression expression) {
        return Expressions.substituteColumns(expression, combinedRow);
    }

    private void addJoin(int index, Plan.JoinKind kind, List<Expression> references) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        int firstValueColumn = plan.types().size() + references.size();
        plan = new Plan.Join(
                kind,
                plan,
                lookup.plan(),
                List.copyOf(references),
                List.copyOf(Plans.getColumnReferences(lookup.plan()).subList(0, references.size())),
                Expressions.TRUE);
        List<Expression> columns = Plans.getColumnReferences(plan);
        for (int i = 0; i < lookup.valueColumnCount(); i++) {
            combinedRow.set(layout.getLookupOffset(index) + i, columns.get(firstValueColumn + i));
        }
    }
}
