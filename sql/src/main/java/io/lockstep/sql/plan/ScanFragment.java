package io.lockstep.sql.plan;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.PortableContext;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query that a shard runs on each page of a table scan. Columns are the table's ordinals.
 *
 * @param missingValues for each column up to the last referenced one, its value in rows that are older than the column
 * @param decodedColumns the columns that {@code filter} and {@code reduction} evaluate
 */
public record ScanFragment(
        @Nullable Object[] missingValues,
        List<Integer> decodedColumns,
        Expression filter,
        Reduction reduction,
        PortableContext context) {

    /** What a page returns for the rows that pass the filter. */
    public sealed interface Reduction {}

    /** The first {@code rowLimit} rows, with nulls for the columns that are not in {@code columns}. */
    public record FirstRows(List<Integer> columns, long rowLimit) implements Reduction {}

    /** The {@code rowLimit} rows that come first in {@code order}. */
    public record TopRows(List<SortKey> order, long rowLimit) implements Reduction {}

    /** One row for each group: its keys, then the aggregates, none of which has DISTINCT or ORDER BY. */
    public record Groups(List<Expression> keys, List<AggregateCall> aggregates) implements Reduction {}

    public static ScanFragment create(Table table, Expression filter, Reduction reduction, PortableContext context) {
        BitSet columns = Expressions.getReferencedColumns(filter);
        if (reduction instanceof TopRows top) {
            top.order().forEach(key -> columns.set(key.column()));
        } else if (reduction instanceof Groups groups) {
            Plans.getExpressions(new Plan.Aggregate(Plans.SINGLE_ROW, groups.keys(), groups.aggregates()))
                    .forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        }
        Object[] missingValues = table.columns().stream()
                .limit(columns.length())
                .map(TableColumn::missingValue)
                .toArray();
        return new ScanFragment(missingValues, columns.stream().boxed().toList(), filter, reduction, context);
    }
}
