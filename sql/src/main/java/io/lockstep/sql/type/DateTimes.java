package io.lockstep.sql.type;

import com.google.common.math.LongMath;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;

/** Converts date and timestamp values, which count from 2000-01-01, to and from {@code java.time}. */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    /** Days from 1970-01-01 to 2000-01-01. */
    private static final long EPOCH_DAY = 10_957;

    /** Seconds from 1970-01-01 to 2000-01-01. */
    public static final long EPOCH_SECOND = EPOCH_DAY * 86_400;

    static final long FIRST_COMMON_ERA_DAY = -730_119;

    // PostgreSQL's ranges: from 4714-11-24 BC, to 5874897 for dates and 294276 for timestamps.
    private static final long MIN_DAY = -2_451_545;
    private static final long DATE_END_DAY = 2_145_031_949;
    private static final long TIMESTAMP_END_DAY = 106_751_983;

    /** The first timestamp beyond the range. A column of lower precision holds it if the last second is rounded up. */
    static final long TIMESTAMP_END_MICROS = TIMESTAMP_END_DAY * MICROS_PER_DAY;

    private DateTimes() {}

    public static long fromUnixMicros(long unixMicros) {
        return unixMicros - EPOCH_SECOND * MICROS_PER_SECOND;
    }

    public static boolean isInfinite(long timestamp) {
        return timestamp == Long.MAX_VALUE || timestamp == Long.MIN_VALUE;
    }

    public static boolean isInfiniteDate(long date) {
        return date == Integer.MAX_VALUE || date == Integer.MIN_VALUE;
    }

    public static long fromLocalDate(LocalDate date) {
        return checkDate(date.toEpochDay() - EPOCH_DAY);
    }

    public static LocalDateTime toLocalDateTime(long timestamp) {
        int nanos = (int) Math.floorMod(timestamp, MICROS_PER_SECOND) * 1000;
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(timestamp, MICROS_PER_SECOND) + EPOCH_SECOND, nanos, ZoneOffset.UTC);
    }

    public static long fromLocalDateTime(LocalDateTime dateTime) {
        return convertDateToTimestamp(fromLocalDate(dateTime.toLocalDate()))
                + dateTime.toLocalTime().toNanoOfDay() / 1000;
    }

    public static long convertDateToTimestamp(long date) {
        if (isInfiniteDate(date)) {
            return date < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        if (date >= TIMESTAMP_END_DAY) {
            throw createRangeError("timestamp");
        }
        return date * MICROS_PER_DAY;
    }

    public static long convertTimestampToDate(long timestamp) {
        if (isInfinite(timestamp)) {
            return timestamp < 0 ? Integer.MIN_VALUE : Integer.MAX_VALUE;
        }
        return Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    /** Returns the seconds by which {@code zone} is east of UTC at {@code instant}. */
    public static int getOffsetSeconds(long instant, ZoneId zone) {
        if (zone instanceof ZoneOffset fixed) {
            return fixed.getTotalSeconds();
        }
        return zone.getRules()
                .getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND) + EPOCH_SECOND))
                .getTotalSeconds();
    }

    /** Converts a timestamptz to the timestamp that clocks in {@code zone} show. */
    public static long convertToLocal(long instant, ZoneId zone) {
        return isInfinite(instant)
                ? instant
                : checkTimestamp(instant + getOffsetSeconds(instant, zone) * MICROS_PER_SECOND);
    }

    /** Converts a timestamp in {@code zone} to a timestamptz. A skipped or repeated time takes the smaller offset. */
    public static long convertToInstant(long timestamp, ZoneId zone) {
        return isInfinite(timestamp) ? timestamp : convertToInstant(toLocalDateTime(timestamp), zone);
    }

    /** Only the result must be in range: {@code localTime} can be beyond it by the offset of {@code zone}. */
    static long convertToInstant(LocalDateTime localTime, ZoneId zone) {
        long seconds = localTime.atZone(zone).withLaterOffsetAtOverlap().toEpochSecond() - EPOCH_SECOND;
        return checkTimestamp(LongMath.saturatedAdd(
                LongMath.saturatedMultiply(seconds, MICROS_PER_SECOND), localTime.get(ChronoField.MICRO_OF_SECOND)));
    }

    public static long checkDate(long date) {
        if (date < MIN_DAY || date >= DATE_END_DAY) {
            throw createRangeError("date");
        }
        return date;
    }

    public static long checkTimestamp(long timestamp) {
        if (timestamp < MIN_DAY * MICROS_PER_DAY || timestamp >= TIMESTAMP_END_MICROS) {
            throw createRangeError("timestamp");
        }
        return timestamp;
    }

    /** Rounds half away from zero to {@code precision} fractional digits of a second. */
    static long roundMicros(long micros, int precision) {
        if (isInfinite(micros)) {
            return micros;
        }
        long unit = LongMath.pow(10, 6 - precision);
        return (Math.abs(micros) + unit / 2) / unit * unit * Long.signum(micros);
    }

    public static SqlException createRangeError(String typeName) {
        return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
    }
}
