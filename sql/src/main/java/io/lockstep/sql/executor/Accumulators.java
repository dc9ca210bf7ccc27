package io.lockstep.sql.executor;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.ArithmeticOperators;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.JsonbLimits;
import io.lockstep.sql.type.Numerics;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batch implementations of the aggregate functions. */
final class Accumulators {
    private Accumulators() {}

    static Accumulator create(AggregateFunction function, SqlType resultType, TieBreaking tieBreaking) {
        return switch (function) {
            case COUNT -> new Count();
            case SUM, AVG -> new Sum(function == AggregateFunction.AVG, resultType.kind());
            case MIN, BOOL_AND -> new Extreme(ComparisonOperator.LESS, tieBreaking);
            case MAX, BOOL_OR -> new Extreme(ComparisonOperator.GREATER, tieBreaking);
            case STRING_AGG -> new Concatenation();
            case ARRAY_AGG, JSONB_AGG -> new ElementList(function == AggregateFunction.JSONB_AGG);
        };
    }

    private static final class Count implements Accumulator {
        private long count;

        @Override
        public long addArguments(Object[] row, int column) {
            count += row[column] == null ? 0 : 1;
            return 0;
        }

        @Override
        public Object getResult() {
            return count;
        }
    }

    private static final class Extreme implements Accumulator {
        private final ComparisonOperator replacementCondition;
        private final TieBreaking tieBreaking;
        private @Nullable Object extreme;
        private long maxValueBytes;

        Extreme(ComparisonOperator replacementCondition, TieBreaking tieBreaking) {
            this.tieBreaking = tieBreaking;
            this.replacementCondition = replacementCondition;
        }

        @Override
        public long addArguments(Object[] row, int column) {
            if (row[column] != null
                    && (extreme == null || replacementCondition.matches(compareValues(row[column], extreme)))) {
                extreme = row[column];
                if (!ValueCosts.isSmall(extreme)) {
                    long previousBytes = maxValueBytes;
                    maxValueBytes = Math.max(previousBytes, Values.estimateValueBytes(extreme));
                    return maxValueBytes - previousBytes;
                }
            }
            return 0;
        }

        @Override
        public @Nullable Object getResult() {
            return extreme;
        }

        private int compareValues(Object left, Object right) {
            int order = Values.compare(left, right);
            return order != 0 ? order : tieBreaking.compareEqualValues(left, right);
        }
    }

    private static final class Sum implements Accumulator {
        private final boolean isAverage;
        private final TypeKind resultKind;
        private long count;
        /** Integers are added here, and moved to {@code total} before an overflow. */
        private long integerTotal;

        private @Nullable Object total;
        private boolean isLarge;

        Sum(boolean isAverage, TypeKind resultKind) {
            this.isAverage = isAverage;
            this.resultKind = resultKind;
        }

        @Override
        public long addArguments(Object[] row, int column) {
            Object value = row[column];
            if (value instanceof Long integer) {
                long sum = integerTotal + integer;
                boolean overflows = ((integerTotal ^ sum) & (integer ^ sum)) < 0;
                if (overflows) {
                    addToTotal(BigDecimal.valueOf(integerTotal));
                }
                integerTotal = overflows ? integer : sum;
            } else if (value != null) {
                addToTotal(value);
            }
            count += value == null ? 0 : 1;
            if (isLarge || !(value instanceof BigDecimal) || ValueCosts.isSmall(value)) {
                return 0;
            }
            isLarge = true;
            return Numerics.MAX_INTEGER_DIGITS / 2;
        }

        private void addToTotal(Object value) {
            total = switch (total) {
                case null -> value;
                case BigDecimal sum -> sum.add((BigDecimal) value);
                case Double sum -> {
                    double exact = sum + (Double) value;
                    yield ArithmeticOperators.checkFloatRange(
                            resultKind == TypeKind.REAL ? (float) exact : exact,
                            sum.isInfinite() || ((Double) value).isInfinite(),
                            true);
                }
                default ->
                    Interval.fromValue(total).add(Interval.fromValue(value)).toValue();
            };
        }

        @Override
        public @Nullable Object getResult() {
            if (count == 0) {
                return null;
            }
            if (total instanceof Double sum) {
                return isAverage ? sum / count : sum;
            }
            if (total instanceof List<?> sum) {
                return isAverage
                        ? Interval.fromValue(sum).divide((double) count).toValue()
                        : sum;
            }
            ValueCosts.chargeValue(total, 0);
            BigDecimal sum = BigDecimal.valueOf(integerTotal).add(total == null ? BigDecimal.ZERO : (BigDecimal) total);
            if (resultKind != TypeKind.BIGINT) {
                return isAverage ? Numerics.divide(sum, BigDecimal.valueOf(count)) : Numerics.normalize(sum);
            }
            if (sum.toBigInteger().bitLength() >= Long.SIZE) {
                throw Numerics.createRangeError(resultKind);
            }
            return sum.longValue();
        }
    }

    private static final class Concatenation implements Accumulator {
        private @Nullable StringBuilder text;

        @Override
        public long addArguments(Object[] row, int column) {
            if (!(row[column] instanceof String value)) {
                return 0;
            }
            String addition = text != null && row[column + 1] instanceof String separator ? separator + value : value;
            text = text == null ? new StringBuilder(addition) : text.append(addition);
            return 2L * addition.length();
        }

        @Override
        public @Nullable Object getResult() {
            if (text == null) {
                return null;
            }
            WorkMeter.chargeMemory(2L * text.length());
            return text.toString();
        }
    }

    private static final class ElementList implements Accumulator {
        private final boolean isJson;
        private final List<@Nullable Object> elements = new ArrayList<>();

        ElementList(boolean isJson) {
            this.isJson = isJson;
        }

        @Override
        public long addArguments(Object[] row, int column) {
            elements.add(row[column]);
            return Values.estimateValueBytes(row[column]);
        }

        @Override
        public @Nullable Object getResult() {
            if (elements.isEmpty()) {
                return null;
            }
            return isJson ? JsonbLimits.checkDepth(Jsonb.formatArray(elements)) : elements;
        }
    }
}
