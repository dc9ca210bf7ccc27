package io.lockstep.sql.plan;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.type.ValueCosts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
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
    private static final Codec<ScanFragment> CODEC = Codec.of(ScanFragment.class);
    private static final int DECODED_SIZE_FACTOR = 3;

    /** What a page returns for the rows that pass the filter. */
    public sealed interface Reduction {}

    /** The first {@code rowLimit} rows, with nulls for the columns that are not in {@code columns}. */
    public record FirstRows(List<Integer> columns, long rowLimit) implements Reduction {}

    /** The {@code rowLimit} rows that come first in {@code order}. */
    public record TopRows(List<SortKey> order, long rowLimit) implements Reduction {}

    /** One row for each group: its keys, then the aggregates, none of which has DISTINCT or ORDER BY. */
    public record Groups(List<Expression> keys, List<AggregateCall> aggregates) implements Reduction {}

    /** The {@code outputs} of every row, which are distinct columns and hashes of columns, and so need no decoding. */
    public record Projection(List<Expression> outputs) implements Reduction {
        public static boolean acceptsOutputs(List<Expression> outputs) {
            return Set.copyOf(outputs).size() == outputs.size()
                    && outputs.stream()
                            .allMatch(output -> output instanceof Expression.Column
                                    || (output instanceof Expression.HashSum sum && sum.hashesOnlyColumns()));
        }
    }

    public static ScanFragment create(Table table, Expression filter, Reduction reduction, PortableContext context) {
        BitSet columns = Expressions.getReferencedColumns(filter);
        if (reduction instanceof TopRows top) {
            top.order().forEach(key -> columns.set(key.column()));
        } else if (reduction instanceof Groups groups) {
            Plans.getExpressions(new Plan.Aggregate(Plans.SINGLE_ROW, groups.keys(), groups.aggregates()))
                    .forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        }
        List<Expression> outputs = reduction instanceof Projection projection ? projection.outputs() : List.of();
        Object[] missingValues = table.columns().stream()
                .limit(Expressions.addReferencedColumns((BitSet) columns.clone(), outputs)
                        .length())
                .map(TableColumn::missingValue)
                .toArray();
        return new ScanFragment(missingValues, columns.stream().boxed().toList(), filter, reduction, context);
    }

    /** Decodes the result of {@link #encode}, and charges the work meter for it. */
    public static ScanFragment decode(byte[] encoded) {
        ValueCosts.chargeValue(encoded, DECODED_SIZE_FACTOR);
        return CODEC.decode(encoded);
    }

    /** Encodes this fragment once for all its requests, without the parameters that it does not use. */
    public byte[] encode() {
        List<Expression> expressions = new ArrayList<>(List.of(filter));
        if (reduction instanceof Groups groups) {
            expressions.addAll(
                    Plans.getExpressions(new Plan.Aggregate(Plans.SINGLE_ROW, groups.keys(), groups.aggregates())));
        }
        Object[] usedParameters = new Object[context.parameters().length];
        expressions.forEach(expression -> Expressions.forEachNode(expression, node -> {
            if (node instanceof Expression.Parameter parameter) {
                usedParameters[parameter.index()] = context.getParameter(parameter.index());
            } else if (node instanceof Expression.Literal literal) {
                ValueCosts.chargeValue(literal.value(), 1);
            }
        }));
        ValueCosts.chargeRow(usedParameters);
        return CODEC.encode(new ScanFragment(
                missingValues,
                decodedColumns,
                filter,
                reduction,
                new PortableContext(usedParameters, context.transactionTimestamp(), context.timeZoneId())));
    }
}
