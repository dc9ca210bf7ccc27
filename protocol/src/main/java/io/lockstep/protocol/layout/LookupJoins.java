package io.lockstep.protocol.layout;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.Repeatability;
import io.lockstep.sql.plan.UniqueKeys;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Builds a plan in which the projector computes a part of the combined row of a layout, by joining its lookups. */
final class LookupJoins {
    private final IndexLayout layout;

    /** For each column of the combined row, the expression over {@link #plan}, or a null literal if it is not joined. */
    private final List<Expression> combinedRow;

    /** For each joined inner lookup, whether it has a match. */
    private final List<Expression> matchConditions = new ArrayList<>();

    private Plan plan;

    /** The leading columns of {@code input} are those of the spine of {@code layout}. */
    LookupJoins(IndexLayout layout, Plan input) {
        this.layout = layout;
        plan = input;
        combinedRow = new ArrayList<>(Collections.nCopies(
                layout.getLookupOffset(layout.lookups().size()), new Expression.Literal(null, SqlType.UNKNOWN)));
        Collections.copy(combinedRow, Plans.getColumnReferences(layout.spine()));
    }

    /**
     * Returns the ascending indexes of the lookups that {@code expressions} need. If one of those can fail, it includes
     * all inner lookups, because a row that the view discards must cause no error.
     */
    static List<Integer> listNeededLookups(IndexLayout layout, List<Expression> expressions) {
        BitSet columns = Expressions.addReferencedColumns(new BitSet(), expressions);
        boolean canFail = expressions.stream().anyMatch(Fallibility.CURRENT::canFail);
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

    /** Returns whether one row of the lookup {@code index} can match several rows of the spine. */
    static boolean canFanOut(IndexLayout layout, int index) {
        List<Integer> references = layout.lookups().get(index).referenceColumns();
        return !isReferencedBySpine(layout, index) || !isUnique(layout, references);
    }

    static boolean isReferencedBySpine(IndexLayout layout, int index) {
        List<Integer> references = layout.lookups().get(index).referenceColumns();
        return !references.isEmpty() && references.getFirst() < layout.spineColumnCount();
    }

    static boolean isUnique(IndexLayout layout, List<Integer> spineColumns) {
        return new UniqueKeys()
                .isUnique(
                        layout.spine(), Lists.transform(spineColumns, Plans.getColumnReferences(layout.spine())::get));
    }

    /** Returns whether equal values of {@code type} are identical, and can be part of a stored key. */
    static boolean canGroupBy(SqlType type) {
        return Repeatability.hasOneSpelling(type) && !type.isArray() && !type.is(TypeKind.JSONB);
    }

    static Plan appendColumn(Plan input, Expression column) {
        return new Plan.Project(
                input,
                Stream.concat(Plans.getColumnReferences(input).stream(), Stream.of(column))
                        .toList());
    }

    static Expression createTag(int tag) {
        return new Expression.Literal((long) tag, SqlType.INTEGER);
    }

    /** Compares the last column of {@code taggedRows} with {@code tag}. */
    static Expression compareTag(Plan taggedRows, ComparisonOperator operator, int tag) {
        return new Expression.Comparison(
                operator, Plans.getColumnReferences(taggedRows).getLast(), createTag(tag));
    }

    /** Returns a conjunction that evaluates each of {@code conditions} only if the earlier ones hold. */
    static Expression combineInOrder(List<Expression> conditions) {
        return conditions.reversed().stream()
                .filter(condition -> !condition.equals(Expressions.TRUE))
                .reduce((later, earlier) -> createCase(earlier, later, Expressions.FALSE))
                .orElse(Expressions.TRUE);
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
                lookup.plan(),
                Lists.transform(lookup.referenceColumns(), combinedRow::get));
    }

    /** Joins a lookup to the rows that satisfy {@code condition}, and keeps all rows. The join stores only the former. */
    void joinLookupIf(int index, Expression condition) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        int keyColumn = plan.types().size();
        List<Expression> references = Lists.transform(lookup.referenceColumns(), combinedRow::get);
        Plan right = lookup.plan();
        if (references.isEmpty()) {
            references = List.of(Expressions.TRUE);
            right = new Plan.Project(
                    right,
                    Stream.concat(references.stream(), Plans.getColumnReferences(right).stream())
                            .toList());
        }
        addJoin(
                index,
                Plan.JoinKind.LEFT,
                right,
                Lists.transform(references, reference -> createCase(condition, reference, createNull(reference))));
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

    private void addJoin(int index, Plan.JoinKind kind, Plan right, List<Expression> references) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        int firstValueColumn = plan.types().size() + references.size();
        plan = new Plan.Join(
                kind,
                plan,
                right,
                List.copyOf(references),
                List.copyOf(Plans.getColumnReferences(right).subList(0, references.size())),
                Expressions.TRUE);
        List<Expression> columns = Plans.getColumnReferences(plan);
        for (int i = 0; i < lookup.valueColumnCount(); i++) {
            combinedRow.set(layout.getLookupOffset(index) + i, columns.get(firstValueColumn + i));
        }
    }
}
