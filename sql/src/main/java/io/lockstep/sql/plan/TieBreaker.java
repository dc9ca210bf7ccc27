package io.lockstep.sql.plan;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the rows that a plan selects or numbers independent of the order in which the shards reply. */
public final class TieBreaker {
    private TieBreaker() {}

    /** Returns {@code plan} with a total order for each limit and {@code row_number} over stored rows. */
    public static Plan breakTies(Plan plan) {
        return switch (Plans.mapInputs(plan, TieBreaker::breakTies)) {
            case Plan.Limit limit
            when !Plans.getScans(limit).isEmpty() -> Plans.mapInputs(limit, TieBreaker::sortTotally);
            case Plan.Window window
            when window.function() == Plan.RankFunction.ROW_NUMBER
                    && !Plans.getScans(window).isEmpty() ->
                window.order().isEmpty() && window.partitionColumns().isEmpty()
                        ? Plans.mapInputs(window, TieBreaker::sortTotally)
                        : new Plan.Window(
                                window.input(),
                                window.function(),
                                window.partitionColumns(),
                                completeOrder(window.order(), window.input()));
            case Plan other -> other;
        };
    }

    /** Returns {@code keys}, followed by the other columns of {@code rows}. */
    static List<SortKey> completeOrder(List<SortKey> keys, Plan rows) {
        List<SortKey> allKeys = new ArrayList<>(keys);
        for (int column : Plans.getOrdinals(rows.types().size())) {
            if (keys.stream().noneMatch(key -> key.column() == column)) {
                allKeys.add(SortKey.ascending(column));
            }
        }
        return allKeys;
    }

    /** Returns {@code aggregate} with the arguments of each call that depends on the order as its last sort keys. */
    static Plan completeOrders(Plan.Aggregate aggregate) {
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(aggregate.input()));
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.aggregates()) {
            if (call.dependsOnOrder() && call.order().isEmpty() && isSorted(aggregate.input())) {
                throw SqlException.unsupported(
                                call.function().getSqlName() + " over a sorted subquery in a materialized view")
                        .withHint("Put the ORDER BY inside the aggregate's parentheses.");
            }
            List<SortKey> order = new ArrayList<>(call.order());
            for (Expression argument : call.dependsOnOrder() ? call.arguments() : List.<Expression>of()) {
                order.add(SortKey.ascending(columns.size()));
                columns.add(
                        call.filter().equals(Expressions.TRUE)
                                ? argument
                                : new Expression.Case(
                                        List.of(call.filter()),
                                        List.of(argument),
                                        new Expression.Literal(null, argument.type()),
                                        argument.type()));
            }
            calls.add(new AggregateCall(
                    call.function(), call.arguments(), call.isDistinct(), call.filter(), order, call.type()));
        }
        return new Plan.Aggregate(new Plan.Project(aggregate.input(), columns), aggregate.groupKeys(), calls);
    }

    /** Returns whether the query has given {@code rows} an order. */
    static boolean isSorted(Plan rows) {
        return completeExistingSort(rows) != null;
    }

    private static Plan sortTotally(Plan rows) {
        Plan sorted = completeExistingSort(rows);
        return sorted != null ? sorted : new Plan.Sort(rows, completeOrder(List.of(), rows));
    }

    private static @Nullable Plan completeExistingSort(Plan rows) {
        if (rows instanceof Plan.Sort sort) {
            return new Plan.Sort(sort.input(), completeOrder(sort.keys(), sort));
        }
        boolean keepsOrder = rows instanceof Plan.Project
                || rows instanceof Plan.Filter
                || rows instanceof Plan.Limit
                || rows instanceof Plan.Unnest
                || rows instanceof Plan.Materialize;
        Plan input = keepsOrder ? completeExistingSort(Plans.getInputs(rows).getFirst()) : null;
        return input == null ? null : Plans.mapInputs(rows, _ -> input);
    }
}
