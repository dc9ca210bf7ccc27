package io.lockstep.sql.type;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.OptionalLong;

/**
 * Parses {@code YYYY-MM-DD HH:MM:SS[.ffffff][Z|+HH[:MM]]}, which is what programs write, at a tenth of the cost of
 * {@link DateTimeParser}. It leaves every other spelling, and every error, to that class.
 */
final class IsoTimestampParser {
    private static final int MAX_FRACTION_DIGITS = 6;

    private final String text;
    private int position;
    private boolean isValid = true;

    private IsoTimestampParser(String text) {
        this.text = text;
    }

    /** Returns a value of {@code kind}, which is TIMESTAMP or TIMESTAMPTZ. */
    static OptionalLong tryParse(String text, TypeKind kind, ZoneId sessionZone) {
        var parser = new IsoTimestampParser(text);
        long timestamp = parser.readDate() + parser.readTime() + parser.readFraction();
        ZoneId zone = parser.readZone(sessionZone);
        if (!parser.isValid || parser.position != text.length()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(kind == TypeKind.TIMESTAMP ? timestamp : DateTimes.convertToInstant(timestamp, zone));
    }

    private long readDate() {
        int year = readNumber(4, 1, 9999);
        isValid &= consume('-');
        int month = readNumber(2, 1, 12);
        isValid &= consume('-');
        int day = readNumber(2, 1, YearMonth.of(year, month).lengthOfMonth());
        isValid &= consume(' ') || consume('T');
        return DateTimes.convertDateToTimestamp(DateTimes.fromLocalDate(LocalDate.of(year, month, day)));
    }

    private long readTime() {
        long seconds = readNumber(2, 0, 23);
        for (int field = 0; field < 2; field++) {
            isValid &= consume(':');
            seconds = seconds * 60 + readNumber(2, 0, 59);
        }
        return seconds * DateTimes.MICROS_PER_SECOND;
    }

    private long readFraction() {
        long micros = 0;
        if (consume('.')) {
            for (int i = 0; i < MAX_FRACTION_DIGITS; i++) {
                micros = micros * 10 + (isAtDigit() ? readNumber(1, 0, 9) : 0);
            }
        }
        return micros;
    }

    private ZoneId readZone(ZoneId sessionZone) {
        int sign = consume('+') ? 1 : consume('-') ? -1 : 0;
        if (sign == 0) {
            return consume('Z') ? ZoneOffset.UTC : sessionZone;
        }
        int hours = readNumber(2, 0, DateTimeParser.MAX_OFFSET_HOURS);
        return ZoneOffset.ofHoursMinutes(sign * hours, consume(':') ? sign * readNumber(2, 0, 59) : 0);
    }

    /** Returns {@code min}, and marks the text invalid, unless {@code digitCount} digits within the bounds follow. */
    private int readNumber(int digitCount, int min, int max) {
        int end = position + digitCount;
        int value = 0;
        while (position < end && isAtDigit()) {
            value = value * 10 + text.charAt(position++) - '0';
        }
        isValid &= position == end && value >= min && value <= max;
        return isValid ? value : min;
    }

    private boolean isAtDigit() {
        return position < text.length() && text.charAt(position) >= '0' && text.charAt(position) <= '9';
    }

    private boolean consume(char expected) {
        boolean isPresent = position < text.length() && text.charAt(position) == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }
}
