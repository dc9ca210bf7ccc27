package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.JsonbLimits;
import io.lockstep.sql.type.Numerics;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Computes the aggregates of a small group from all of its members. The audit checks it with the batch executor's own code. */
final class SmallAggregates {
    /** {@code weight} equal rows of {@link io.lockstep.protocol.layout.Aggregation#inputs}. */
    record Member(@Nullable Object[] inputs, long weight) {
        @Nullable
        Object getValue(Expression column) {
            return inputs[((Expression.Column) column).index()];
        }
    }

    private SmallAggregates() {}

    static @Nullable Object compute(AggregateCall call, List<Member> members) {
        List<Member> rows = selectMembers(call, members);
        if (call.function() == AggregateFunction.COUNT) {
            return countRows(rows);
        }
        if (rows.isEmpty()) {
            return null;
        }
        Expression argument = call.arguments().getFirst();
        Comparator<Member> order = Comparator.comparing(row -> row.getValue(argument), Values::compare);
        return switch (call.function()) {
            case COUNT -> throw new AssertionError();
            case SUM ->
                call.type().is(TypeKind.BIGINT)
                        ? (Object) computeSum(rows, argument).longValueExact()
                        : Numerics.normalize(computeSum(rows, argument));
            case AVG -> Numerics.divide(computeSum(rows, argument), BigDecimal.valueOf(countRows(rows)));
            case MIN, BOOL_AND -> Collections.min(rows, order).getValue(argument);
            case MAX, BOOL_OR -> Collections.max(rows, order).getValue(argument);
            case STRING_AGG -> joinText(rows, argument, call.arguments().getLast());
            case ARRAY_AGG -> listValues(rows, argument);
            case JSONB_AGG -> JsonbLimits.checkDepth(Jsonb.formatArray(listValues(rows, argument)));
        };
    }

    /** Returns the members that {@code call} takes, in its order. */
    private static List<Member> selectMembers(AggregateCall call, List<Member> members) {
        boolean takesNulls = call.arguments().isEmpty()
                || call.function() == AggregateFunction.ARRAY_AGG
                || call.function() == AggregateFunction.JSONB_AGG;
        boolean isFiltered = call.filter() instanceof Expression.Column;
        List<Member> rows = new ArrayList<>(members.size());
        for (Member member : members) {
            if ((!isFiltered || (member.getValue(call.filter()) instanceof Boolean isTaken && isTaken))
                    && (takesNulls || member.getValue(call.arguments().getFirst()) != null)) {
                rows.add(member);
            }
        }
        if (call.isDistinct()) {
            var distinctRows = new TreeSet<Member>(createOrder(Lists.transform(
                    call.arguments(), argument -> SortKey.ascending(((Expression.Column) argument).index()))));
            rows.forEach(row -> distinctRows.add(new Member(row.inputs, 1)));
            rows = new ArrayList<>(distinctRows);
        }
        if (!call.order().isEmpty()) {
            rows.sort(createOrder(call.order()));
        }
        return rows;
    }

    private static Comparator<Member> createOrder(List<SortKey> keys) {
        return keys.stream()
                .map(key -> {
                    Comparator<Object> order = Values::compare;
                    order = key.descending() ? order.reversed() : order;
                    return Comparator.comparing(
                            (Member row) -> row.inputs[key.column()],
                            key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
                })
                .reduce(Comparator::thenComparing)
                .orElseThrow();
    }

    private static long countRows(List<Member> rows) {
        return rows.stream().mapToLong(Member::weight).sum();
    }

    private static BigDecimal computeSum(List<Member> rows, Expression argument) {
        BigDecimal sum = BigDecimal.ZERO;
        for (Member row : rows) {
            Object value = requireNonNull(row.getValue(argument));
            ValueCosts.chargeValue(value, 0);
            BigDecimal term = value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
            sum = sum.add(term.multiply(BigDecimal.valueOf(row.weight)));
        }
        return sum;
    }

    private static String joinText(List<Member> rows, Expression argument, Expression separator) {
        List<@Nullable Object> separators = listValues(rows, separator);
        List<@Nullable Object> values = listValues(rows, argument);
        var text = new StringBuilder();
        for (int i = 0; i < values.size(); i++) {
            text.append(i == 0 ? "" : Objects.requireNonNullElse(separators.get(i), ""))
                    .append(values.get(i));
        }
        return text.toString();
    }

    private static List<@Nullable Object> listValues(List<Member> rows, Expression argument) {
        List<@Nullable Object> values = new ArrayList<>();
        rows.forEach(row -> values.addAll(Collections.nCopies(Math.toIntExact(row.weight), row.getValue(argument))));
        return values;
    }
}
