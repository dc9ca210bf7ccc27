package io.lockstep.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.TimeZones;
import io.lockstep.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class DateTimeFields {
    private static final ImmutableSet<String> TIME_UNITS =
            ImmutableSet.of("hour", "minute", "second", "millisecond", "microsecond");

    private DateTimeFields() {}

    static void define(FunctionDefinitions functions) {
        for (TypeKind kind :
                List.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL)) {
            Volatility volatility = kind == TypeKind.TIMESTAMPTZ ? Volatility.STABLE : Volatility.IMMUTABLE;
            String parameters = "(text, " + kind.catalogName() + "): ";
            functions.addStrict(
                    "extract" + parameters + "numeric",
                    volatility,
                    (values, context) -> extractField(values, kind, context));
            if (kind != TypeKind.DATE) {
                functions.addStrict(
                        "date_part" + parameters + "float8",
                        volatility,
                        (values, context) -> extractField(values, kind, context).doubleValue());
            }
        }
        functions.addBinary(
                "date_part(text, date): float8",
                (String unit, Long date) -> extractFromTimestamp(
                                normalizeUnit(unit), DateTimes.convertDateToTimestamp(date))
                        .doubleValue());
        functions.addBinary(
                "date_trunc(text, timestamp): timestamp",
                (String unit, Long timestamp) -> truncateInstant(normalizeUnit(unit), timestamp, ZoneOffset.UTC));
        functions.addStable(
                "date_trunc(text, timestamptz): timestamptz",
                (values, context) ->
                        truncateInstant(normalizeUnit((String) values[0]), (Long) values[1], context.getTimeZone()));
        functions.addImmutable(
                "date_trunc(text, timestamptz, text): timestamptz",
                values -> truncateInstant(
                        normalizeUnit((String) values[0]), (Long) values[1], TimeZones.parse((String) values[2])));
    }

    private static String normalizeUnit(String unit) {
        String singular = CharMatcher.is('s').trimTrailingFrom(unit.toLowerCase(Locale.ROOT));
        return switch (singular) {
            case "y", "yr" -> "year";
            case "mon" -> "month";
            case "w" -> "week";
            case "d" -> "day";
            case "h", "hr" -> "hour";
            case "min" -> "minute";
            case "sec" -> "second";
            default -> singular;
        };
    }

    private static BigDecimal extractField(Object[] arguments, TypeKind kind, EvaluationContext context) {
        String unit = normalizeUnit((String) arguments[0]);
        if (!(arguments[1] instanceof Long value)) {
            return extractFromInterval(unit, Interval.fromValue(arguments[1]));
        }
        if (kind == TypeKind.DATE && TIME_UNITS.contains(unit)) {
            throw SqlException.unsupported("unit \"" + unit + "\" for type date");
        }
        return switch (kind) {
            case DATE ->
                extractFromTimestamp(unit, DateTimes.convertDateToTimestamp(value))
                        .setScale(0, RoundingMode.UNNECESSARY);
            case TIME -> extractFromTime(unit, value);
            case TIMESTAMP -> extractFromTimestamp(unit, value);
            default ->
                switch (unit) {
                    case "timezone" -> BigDecimal.valueOf(DateTimes.getOffsetSeconds(value, context.getTimeZone()));
                    case "epoch" -> extractFromTimestamp(unit, value);
                    default -> extractFromTimestamp(unit, DateTimes.convertToLocal(value, context.getTimeZone()));
                };
        };
    }

    private static BigDecimal extractFromTimestamp(String unit, long timestamp) {
        if (DateTimes.isInfinite(timestamp)) {
            throw SqlException.unsupported("extracting a field from an infinite timestamp");
        }
        if (unit.equals("epoch")) {
            return BigDecimal.valueOf(timestamp, 6).add(BigDecimal.valueOf(DateTimes.EPOCH_SECOND));
        }
        if (TIME_UNITS.contains(unit)) {
            return extractFromTime(unit, Math.floorMod(timestamp, DateTimes.MICROS_PER_DAY));
        }
        LocalDate date = DateTimes.toLocalDateTime(timestamp).toLocalDate();
        long value = switch (unit) {
            case "day" -> date.getDayOfMonth();
            case "dow" -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date.getDayOfWeek().getValue();
            case "doy" -> date.getDayOfYear();
            case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "month" -> date.getMonthValue();
            case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
            case "year" -> skipZero(date.getYear());
            case "isoyear" -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case "decade" -> Math.floorDiv(date.getYear(), 10);
            case "century" -> skipZero(Math.ceilDiv(date.getYear(), 100));
            case "millennium" -> skipZero(Math.ceilDiv(date.getYear(), 1000));
            default -> throw createUnitError(unit);
        };
        return BigDecimal.valueOf(value);
    }

    /** Years, centuries and millennia go from -1 to 1. */
    private static int skipZero(int ordinal) {
        return ordinal > 0 ? ordinal : ordinal - 1;
    }

    private static BigDecimal extractFromTime(String unit, long micros) {
        return switch (unit) {
            case "epoch" -> BigDecimal.valueOf(micros, 6);
            case "hour" -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR);
            case "minute" -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60);
            case "second" -> BigDecimal.valueOf(micros % DateTimes.MICROS_PER_MINUTE, 6);
            case "millisecond" -> BigDecimal.valueOf(micros % DateTimes.MICROS_PER_MINUTE, 3);
            case "microsecond" -> BigDecimal.valueOf(micros % DateTimes.MICROS_PER_MINUTE);
            default -> throw createUnitError(unit);
        };
    }

    private static BigDecimal extractFromInterval(String unit, Interval interval) {
        long years = interval.months() / 12;
        return switch (unit) {
            case "year" -> BigDecimal.valueOf(years);
            case "month" -> BigDecimal.valueOf(interval.months() % 12);
            case "day" -> BigDecimal.valueOf(interval.days());
            // Here a year has 365.25 days, which is 126 hours more than 12 months of 30 days.
            case "epoch" ->
                BigDecimal.valueOf(interval.getTotalMicros(), 6).add(BigDecimal.valueOf(years * 126 * 3600));
            default -> extractFromTime(unit, interval.micros());
        };
    }

    private static long truncateInstant(String unit, long instant, ZoneId zone) {
        if (DateTimes.isInfinite(instant)) {
            return instant;
        }
        long local = DateTimes.convertToLocal(instant, zone);
        return switch (unit) {
            case "microsecond" -> instant;
            case "millisecond" -> instant - Math.floorMod(local, 1000);
            case "second" -> instant - Math.floorMod(local, DateTimes.MICROS_PER_SECOND);
            case "minute" -> instant - Math.floorMod(local, DateTimes.MICROS_PER_MINUTE);
            case "hour" -> instant - Math.floorMod(local, DateTimes.MICROS_PER_HOUR);
            default ->
                DateTimes.convertToInstant(
                        DateTimes.fromLocalDateTime(truncateDate(
                                        unit, DateTimes.toLocalDateTime(local).toLocalDate())
                                .atStartOfDay()),
                        zone);
        };
    }

    private static LocalDate truncateDate(String unit, LocalDate date) {
        int year = date.getYear();
        return switch (unit) {
            case "day" -> date;
            case "week" -> date.with(DayOfWeek.MONDAY);
            case "month" -> date.withDayOfMonth(1);
            case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case "year" -> date.withDayOfYear(1);
            case "decade" -> LocalDate.ofYearDay(year - Math.floorMod(year, 10), 1);
            case "century" -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 100), 1);
            case "millennium" -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 1000), 1);
            default -> throw createUnitError(unit);
        };
    }

    private static SqlException createUnitError(String unit) {
        return List.of("julian", "timezone_hour", "timezone_minute", "quarter").contains(unit)
                ? SqlException.unsupported("unit \"" + unit + "\" for this type")
                : new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unit \"" + unit + "\" not recognized");
    }
}
