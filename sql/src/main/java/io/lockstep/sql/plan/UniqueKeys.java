package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Infers uniqueness from primary keys, GROUP BY and DISTINCT [ON]. Two nulls count as equal values. */
public final class UniqueKeys {
    /** A join may test its input twice, so a chain of joins takes exponential time without these results. */
    private final IdentityHashMap<Plan, Map<BitSet, Boolean>> resultsByPlan = new IdentityHashMap<>();

    /** Returns whether no two rows of {@code plan} can have equal values for all of {@code expressions}. */
    public boolean isUnique(Plan plan, List<Expression> expressions) {
        return isUnique(plan, getPlainColumns(expressions));
    }

    private boolean isUnique(Plan plan, BitSet columns) {
        return resultsByPlan
                .computeIfAbsent(plan, _ -> new HashMap<>())
                .computeIfAbsent(columns, _ -> isUniqueNode(plan, columns));
    }

    private boolean isUniqueNode(Plan plan, BitSet columns) {
        return switch (plan) {
            case Plan.TableScan scan ->
                scan.table().hasPrimaryKey()
                        && columns.stream()
                                .mapToObj(scan.columns()::get)
                                .toList()
                                .containsAll(scan.table().primaryKey());
            case Plan.Filter filter when selectsOneRowPerValue(filter, columns) -> true;
            case Plan.Filter filter -> isUnique(filter.input(), addConstantColumns(columns, filter.predicate()));
            case Plan.Window window ->
                isUnique(window.input(), columns.get(0, window.input().types().size()));
            case Plan.Project project ->
                isUnique(
                        project.input(),
                        columns.stream().mapToObj(project.expressions()::get).toList());
            case Plan.Aggregate aggregate ->
                isUniqueGrouping(aggregate, columns.get(0, aggregate.groupKeys().size()));
            case Plan.Distinct distinct ->
                columns.cardinality() == plan.types().size() || isUnique(distinct.input(), columns);
            case Plan.Sort sort -> isUnique(sort.input(), columns);
            case Plan.Limit limit -> isUnique(limit.input(), columns);
            case Plan.Join join -> isUniqueJoin(join, columns);
            default -> false;
        };
    }

    private static boolean selectsOneRowPerValue(Plan.Filter filter, BitSet columns) {
        return filter.input() instanceof Plan.Window window
                && window.function() == Plan.RankFunction.ROW_NUMBER
                && RankLimits.findMaxRank(filter) <= 1
                && window.partitionColumns().stream().allMatch(columns::get);
    }

    private boolean isUniqueGrouping(Plan.Aggregate aggregate, BitSet groupColumns) {
        return groupColumns.cardinality() == aggregate.groupKeys().size()
                || isUnique(
                        aggregate.input(),
                        groupColumns.stream()
                                .mapToObj(aggregate.groupKeys()::get)
                                .toList());
    }

    private boolean isUniqueJoin(Plan.Join join, BitSet columns) {
        int leftWidth = join.left().types().size();
        boolean isLeftKeyPreserved = join.kind() != Plan.JoinKind.FULL
                && isUnique(join.right(), join.rightKeys())
                && isUnique(join.left(), columns.get(0, leftWidth));
        return isLeftKeyPreserved
                || (join.kind() == Plan.JoinKind.INNER
                        && isUnique(
                                join.right(),
                                columns.get(leftWidth, join.types().size()))
                        && isUnique(join.left(), join.leftKeys()));
    }

    private static BitSet addConstantColumns(BitSet columns, Expression predicate) {
        BitSet extended = (BitSet) columns.clone();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            if (conjunct
                            instanceof
                            Expression.Comparison(
                                    ComparisonOperator operator,
                                    Expression.Column column,
                                    Expression.Literal _)
                    && operator == ComparisonOperator.EQUAL) {
                extended.set(column.index());
            }
        }
        return extended;
    }

    private static BitSet getPlainColumns(List<Expression> expressions) {
        BitSet columns = new BitSet();
        for (Expression expression : expressions) {
            if (expression instanceof Expression.Column column) {
                columns.set(column.index());
            }
        }
        return columns;
    }
}
