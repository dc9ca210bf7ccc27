package io.lockstep.sql.plan;

import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One function of a {@link Plan.WindowCalls} node.
 *
 * @param aggregate set if {@code function} is {@link Function#AGGREGATE}
 * @param argumentColumns of the node's input. For an aggregate, its filter and then its arguments
 */
public record WindowCall(
        Function function,
        @Nullable AggregateFunction aggregate,
        List<Integer> argumentColumns,
        WindowFrame frame,
        SqlType type) {
    /** Each but the last has its SQL name in upper case. */
    public enum Function {
        ROW_NUMBER,
        RANK,
        DENSE_RANK,
        PERCENT_RANK,
        CUME_DIST,
        NTILE,
        LAG,
        LEAD,
        FIRST_VALUE,
        LAST_VALUE,
        NTH_VALUE,
        AGGREGATE
    }

    public String getSqlName() {
        return aggregate != null ? aggregate.getSqlName() : function.name().toLowerCase(Locale.ROOT);
    }

    /** Returns the input columns that it reads. */
    IntStream streamColumns() {
        return IntStream.concat(
                        argumentColumns.stream().mapToInt(Integer::intValue),
                        IntStream.of(frame.start().column(), frame.end().column(), frame.rangeColumn()))
                .filter(column -> column >= 0);
    }

    public WindowCall remapColumns(IntUnaryOperator mapper) {
        return new WindowCall(
                function,
                aggregate,
                Plans.mapAll(argumentColumns, mapper::applyAsInt),
                frame.remapColumns(mapper),
                type);
    }
}
