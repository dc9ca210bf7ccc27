package io.lockstep.sql.function;

import com.google.common.math.LongMath;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.TimeZones;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Date and time arithmetic, constructors and time zone conversion. */
final class DateTimeFunctions {
    private static final int UNITS_PER_SERIES_ELEMENT = 200;
    private static final int BYTES_PER_SERIES_ELEMENT = 32;
    private static final int MAX_SERIES_LENGTH = 1_000_000;

    private DateTimeFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary(
                "lockstep.interval_microseconds(interval): int8",
                value -> Interval.fromValue(value).getTotalMicros());
        functions.addStable(
                "now current_timestamp transaction_timestamp(): timestamptz",
                (_, context) -> context.getTransactionTimestamp());
        functions.addStable("localtimestamp(): timestamp", (_, context) -> getLocalTimestamp(context));
        functions.addStable(
                "localtime(): time",
                (_, context) -> Math.floorMod(getLocalTimestamp(context), DateTimes.MICROS_PER_DAY));
        functions.addStable(
                "current_date(): date", (_, context) -> DateTimes.convertTimestampToDate(getLocalTimestamp(context)));
        functions.addBinary(
                "timezone(text, timestamptz): timestamp",
                (String zone, Long instant) -> DateTimes.convertToLocal(instant, TimeZones.parse(zone)));
        functions.addBinary(
                "timezone(text, timestamp): timestamptz",
                (String zone, Long timestamp) -> DateTimes.convertToInstant(timestamp, TimeZones.parse(zone)));
        functions.addUnary("to_timestamp(float8): timestamptz", DateTimeFunctions::convertUnixSeconds);
        functions.addImmutable("make_date(int4, int4, int4): date", DateTimeFunctions::createDate);
        defineDateArithmetic(functions);
        defineTimestampArithmetic(functions, "timestamp", Volatility.IMMUTABLE, _ -> ZoneOffset.UTC);
        defineTimestampArithmetic(functions, "timestamptz", Volatility.STABLE, EvaluationContext::getTimeZone);
        defineIntervalArithmetic(functions);
    }

    private static void defineDateArithmetic(FunctionDefinitions functions) {
        functions.addUnary("isfinite(date): bool", (Long date) -> !DateTimes.isInfiniteDate(date));
        functions.addBinary("+(date, int4): date", (Long date, Long days) -> addDays(date, days));
        functions.addBinary("+(int4, date): date", (Long days, Long date) -> addDays(date, days));
        functions.addBinary("-(date, int4): date", (Long date, Long days) -> addDays(date, -days));
        functions.addBinary(
                "-(date, date): int4",
                (Long left, Long right) -> DateTimes.checkDate(left) - DateTimes.checkDate(right));
        functions.addBinary(
                "+(date, time): timestamp", (Long date, Long time) -> addToDate(date, new Interval(0, 0, time)));
        functions.addBinary(
                "+(date, interval): timestamp",
                (Long date, Object interval) -> addToDate(date, Interval.fromValue(interval)));
        functions.addBinary(
                "+(interval, date): timestamp",
                (Object interval, Long date) -> addToDate(date, Interval.fromValue(interval)));
        functions.addBinary(
                "-(date, interval): timestamp",
                (Long date, Object interval) ->
                        addToDate(date, Interval.fromValue(interval).negate()));
        functions.addBinary(
                "-(time, time): interval", (Long left, Long right) -> new Interval(0, 0, left - right).toValue());
        functions.addBinary(
                "+(time, interval): time",
                (Long time, Object interval) ->
                        Math.floorMod(time + Interval.fromValue(interval).micros(), DateTimes.MICROS_PER_DAY));
        functions.addBinary(
                "-(time, interval): time",
                (Long time, Object interval) ->
                        Math.floorMod(time - Interval.fromValue(interval).micros(), DateTimes.MICROS_PER_DAY));
    }

    private static void defineTimestampArithmetic(
            FunctionDefinitions functions,
            String type,
            Volatility volatility,
            Function<EvaluationContext, ZoneId> zone) {
        functions.addUnary(
                "isfinite(T): bool".replace("T", type), (Long timestamp) -> !DateTimes.isInfinite(timestamp));
        functions.addStrict(
                "generate_series(T, T, interval): T[]".replace("T", type),
                volatility,
                (values, context) -> generateSeries(
                        (Long) values[0], (Long) values[1], Interval.fromValue(values[2]), zone.apply(context)));
        functions.addBinary("-(T, T): interval".replace("T", type), DateTimeFunctions::subtractTimestamps);
        functions.addStrict(
                "+(T, interval): T".replace("T", type),
                volatility,
                (values, context) -> addInterval((Long) values[0], Interval.fromValue(values[1]), zone.apply(context)));
        functions.addStrict(
                "+(interval, T): T".replace("T", type),
                volatility,
                (values, context) -> addInterval((Long) values[1], Interval.fromValue(values[0]), zone.apply(context)));
        functions.addStrict(
                "-(T, interval): T".replace("T", type),
                volatility,
                (values, context) -> addInterval(
                        (Long) values[0], Interval.fromValue(values[1]).negate(), zone.apply(context)));
    }

    private static void defineIntervalArithmetic(FunctionDefinitions functions) {
        functions.addUnary(
                "-(interval): interval",
                value -> Interval.fromValue(value).negate().toValue());
        functions.addBinary(
                "+(interval, interval): interval",
                (left, right) ->
                        Interval.fromValue(left).add(Interval.fromValue(right)).toValue());
        functions.addBinary(
                "-(interval, interval): interval",
                (left, right) -> Interval.fromValue(left)
                        .add(Interval.fromValue(right).negate())
                        .toValue());
        functions.addBinary(
                "*(interval, float8): interval",
                (Object value, Double factor) ->
                        Interval.fromValue(value).multiply(factor).toValue());
        functions.addBinary(
                "*(float8, interval): interval",
                (Double factor, Object value) ->
                        Interval.fromValue(value).multiply(factor).toValue());
        functions.addBinary(
                "/(interval, float8): interval",
                (Object value, Double divisor) ->
                        Interval.fromValue(value).divide(divisor).toValue());
    }

    private static long getLocalTimestamp(EvaluationContext context) {
        return DateTimes.convertToLocal(context.getTransactionTimestamp(), context.getTimeZone());
    }

    private static long addToDate(long date, Interval interval) {
        return addInterval(DateTimes.convertDateToTimestamp(date), interval, ZoneOffset.UTC);
    }

    private static long addDays(long date, long days) {
        return DateTimes.isInfiniteDate(date) ? date : DateTimes.checkDate(date + days);
    }

    /** Adds months and then days on the calendar of {@code zone}, and then the elapsed time. */
    private static long addInterval(long instant, Interval interval, ZoneId zone) {
        if (DateTimes.isInfinite(instant)) {
            return instant;
        }
        long shifted = addCalendarUnits(
                addCalendarUnits(instant, interval.months(), ChronoUnit.MONTHS, zone),
                interval.days(),
                ChronoUnit.DAYS,
                zone);
        return DateTimes.checkTimestamp(LongMath.saturatedAdd(shifted, interval.micros()));
    }

    private static long addCalendarUnits(long instant, long amount, ChronoUnit unit, ZoneId zone) {
        if (amount == 0) {
            return instant;
        }
        LocalDateTime local = DateTimes.toLocalDateTime(DateTimes.convertToLocal(instant, zone));
        return DateTimes.convertToInstant(DateTimes.fromLocalDateTime(local.plus(amount, unit)), zone);
    }

    private static List<Long> generateSeries(long first, long last, Interval step, ZoneId zone) {
        int direction = Long.signum(step.getTotalMicros());
        if (direction == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        List<Long> series = new ArrayList<>();
        for (long value = first; Long.compare(value, last) != direction; value = addInterval(value, step, zone)) {
            if (series.size() == MAX_SERIES_LENGTH) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "generate_series is limited to " + MAX_SERIES_LENGTH + " timestamps");
            }
            WorkMeter.chargeWork(UNITS_PER_SERIES_ELEMENT);
            WorkMeter.chargeMemory(BYTES_PER_SERIES_ELEMENT);
            series.add(value);
        }
        return series;
    }

    private static Object subtractTimestamps(Long left, Long right) {
        long micros = LongMath.saturatedSubtract(DateTimes.checkTimestamp(left), DateTimes.checkTimestamp(right));
        if (DateTimes.isInfinite(micros)) {
            throw DateTimes.createRangeError("interval");
        }
        return new Interval(0, micros / DateTimes.MICROS_PER_DAY, micros % DateTimes.MICROS_PER_DAY).toValue();
    }

    private static long convertUnixSeconds(Double seconds) {
        if (seconds.isNaN()) {
            throw DateTimes.createRangeError("timestamp");
        }
        long micros = (long) Math.rint((seconds - DateTimes.EPOCH_SECOND) * DateTimes.MICROS_PER_SECOND);
        return seconds.isInfinite() ? micros : DateTimes.checkTimestamp(micros);
    }

    private static long createDate(Object[] fields) {
        int year = ((Long) fields[0]).intValue();
        if (year == 0) {
            throw DateTimes.createRangeError("date field value");
        }
        try {
            return DateTimes.fromLocalDate(LocalDate.of(
                    year < 0 ? year + 1 : year, ((Long) fields[1]).intValue(), ((Long) fields[2]).intValue()));
        } catch (DateTimeException _) {
            throw DateTimes.createRangeError("date field value");
        }
    }
}
