package io.lockstep.sql.type;

import com.google.common.math.LongMath;
import java.util.List;

/** The fields of an interval. In a row it is the list of {@link #toValue}, which sorts by total duration. */
public record Interval(long months, long days, long micros) {
    private static final int DAYS_PER_MONTH = 30;

    public Interval {
        if (months != (int) months || days != (int) days) {
            throw DateTimes.createRangeError("interval");
        }
    }

    public static Interval fromValue(Object value) {
        List<?> fields = (List<?>) value;
        long months = (Long) fields.get(1);
        long days = (Long) fields.get(2);
        return new Interval(
                months, days, (Long) fields.getFirst() - (months * DAYS_PER_MONTH + days) * DateTimes.MICROS_PER_DAY);
    }

    /** Carries fractional months into days and fractional days into microseconds. */
    public static Interval fromFractions(double months, double days, double micros) {
        if (!(Math.abs(months) + Math.abs(days) + Math.abs(micros) < 0x1p62)) {
            throw DateTimes.createRangeError("interval");
        }
        double carriedDays = Math.rint(months % 1 * DAYS_PER_MONTH * 1e6) / 1e6;
        long carriedMicros = Math.round((days % 1 + carriedDays % 1) * DateTimes.MICROS_PER_DAY);
        return new Interval(
                (long) months,
                (long) days + (long) carriedDays + carriedMicros / DateTimes.MICROS_PER_DAY,
                (long) Math.rint(micros) + carriedMicros % DateTimes.MICROS_PER_DAY);
    }

    public List<Object> toValue() {
        return List.of(getTotalMicros(), months, days);
    }

    /** Returns the duration with 30-day months and 24-hour days. */
    public long getTotalMicros() {
        try {
            return Math.addExact(Math.multiplyExact(months * DAYS_PER_MONTH + days, DateTimes.MICROS_PER_DAY), micros);
        } catch (ArithmeticException _) {
            throw DateTimes.createRangeError("interval");
        }
    }

    public Interval add(Interval other) {
        long sum = LongMath.saturatedAdd(micros, other.micros);
        if (DateTimes.isInfinite(sum)) {
            throw DateTimes.createRangeError("interval");
        }
        return new Interval(months + other.months, days + other.days, sum);
    }

    public Interval divide(double divisor) {
        if (divisor == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return fromFractions(months / divisor, days / divisor, micros / divisor);
    }

    public Interval negate() {
        return new Interval(-months, -days, -micros);
    }

    public Interval multiply(double factor) {
        return fromFractions(months * factor, days * factor, micros * factor);
    }
}
