package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import java.util.BitSet;
import java.util.List;

/** Infers uniqueness from primary keys, GROUP BY and DISTINCT. Two nulls count as equal values. */
final class UniqueKeys {
    private UniqueKeys() {}

    /** Returns whether no two rows of {@code plan} can have equal values for all of {@code expressions}. */
    static boolean isUnique(Plan plan, List<Expression> expressions) {
        return isUnique(plan, getPlainColumns(expressions));
    }

    private static boolean isUnique(Plan plan, BitSet columns) {
        return switch (plan) {
            case Plan.TableScan scan ->
                scan.table().hasPrimaryKey()
                        && columns.stream()
                                .mapToObj(scan.columns()::get)
                                .toList()
                                .containsAll(scan.table().primaryKey());
            case Plan.Filter filter -> isUnique(filter.input(), addConstantColumns(columns, filter.predicate()));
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

    private static boolean isUniqueGrouping(Plan.Aggregate aggregate, BitSet groupColumns) {
        return groupColumns.cardinality() == aggregate.groupKeys().size()
                || isUnique(
                        aggregate.input(),
                        groupColumns.stream()
                                .mapToObj(aggregate.groupKeys()::get)
                                .toList());
    }

    private static boolean isUniqueJoin(Plan.Join join, BitSet columns) {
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
