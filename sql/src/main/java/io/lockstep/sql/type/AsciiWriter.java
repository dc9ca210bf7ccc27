package io.lockstep.sql.type;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes PostgreSQL's text format of fixed-size values without allocating. Each method writes at {@code offset}, needs
 * {@link #MAX_LENGTH} free bytes, and returns the end offset.
 */
public final class AsciiWriter {
    public static final int MAX_LENGTH = 48;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;
    private static final long EIGHT_DIGIT_LIMIT = 100_000_000;
    private static final int DAYS_PER_400_YEARS = 146_097;
    /** Days from 2000-01-01 to 2000-03-01, where a 400-year cycle with leap days at the end of the year starts. */
    private static final int MARCH_FIRST_DAY = 60;

    private static final int DAYS_PER_4_YEARS = 1461;

    /** Days from March 1 to the next January 1. */
    private static final int JANUARY_FIRST_DAY = 306;

    /** The month in the second byte and the day in the first, by days since March 1. */
    private static final int[] MONTHS_AND_DAYS = LocalDate.of(1999, 3, 1)
            .datesUntil(LocalDate.of(2000, 3, 1))
            .mapToInt(date -> (date.getMonthValue() << Byte.SIZE) | date.getDayOfMonth())
            .toArray();

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(19).toArray();
    private static final byte[] DIGIT_PAIRS = IntStream.range(100, 200)
            .mapToObj(pair -> Integer.toString(pair).substring(1))
            .collect(Collectors.joining())
            .getBytes(US_ASCII);

    private AsciiWriter() {}

    public static int writeLong(byte[] output, int offset, long value) {
        return value >= 0 && value < EIGHT_DIGIT_LIMIT
                ? writeNarrowLong(output, offset, value)
                : writeWideLong(output, offset, value);
    }

    private static int writeNarrowLong(byte[] output, int offset, long value) {
        long digits = spreadDigits(value);
        int leadingZeroBits = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) & -Byte.SIZE;
        LONGS.set(output, offset, (digits | ASCII_ZEROS) >>> leadingZeroBits);
        return offset + Long.BYTES - (leadingZeroBits >> 3);
    }

    /** Returns the eight decimal digits of {@code value}, one per byte from the lowest. Each step halves all lanes at once. */
    private static long spreadDigits(long value) {
        // The multiplications and shifts divide by 10,000, 100 and 10, exactly for the ranges involved.
        long high = (value * 109_951_163) >>> 40;
        long quads = (value << 32) - high * ((10_000L << 32) - 1);
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = (quads << 16) - hundreds * ((100 << 16) - 1);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return (pairs << 8) - tens * ((10 << 8) - 1);
    }

    /** Writes three two-digit values with {@code separator} between them. */
    private static int writeTriple(byte[] output, int offset, char separator, long first, long second, long third) {
        long pairs = first | (second << 24) | (third << 48);
        long tens = ((pairs * 103) >>> 10) & 0x000F_0000_0F00_000FL;
        LONGS.set(
                output,
                offset,
                tens | ((pairs - tens * 10) << 8) | 0x3030_0030_3000_3030L | (separator * 0x0000_0100_0001_0000L));
        return offset + Long.BYTES;
    }

    private static int writeWideLong(byte[] output, int offset, long value) {
        if (value < 0) {
            return writeNegativeLong(output, offset, value);
        }
        long high = value / EIGHT_DIGIT_LIMIT;
        int end = high < EIGHT_DIGIT_LIMIT
                ? writeNarrowLong(output, offset, high)
                : writeEightDigits(
                        output, writeNarrowLong(output, offset, high / EIGHT_DIGIT_LIMIT), high % EIGHT_DIGIT_LIMIT);
        return writeEightDigits(output, end, value - high * EIGHT_DIGIT_LIMIT);
    }

    private static int writeEightDigits(byte[] output, int offset, long value) {
        LONGS.set(output, offset, spreadDigits(value) | ASCII_ZEROS);
        return offset + Long.BYTES;
    }

    private static int writeNegativeLong(byte[] output, int offset, long value) {
        if (value == Long.MIN_VALUE) {
            return writeAscii(output, offset, "-9223372036854775808");
        }
        output[offset] = '-';
        return writeDigits(output, offset + 1, -value, countDigits(-value));
    }

    public static int writeDate(byte[] output, int offset, long days) {
        if (DateTimes.isInfiniteDate(days)) {
            return writeInfinity(output, offset, days);
        }
        return writeEra(output, writeCalendarDate(output, offset, days), days);
    }

    public static int writeTimestamp(byte[] output, int offset, long micros) {
        if (DateTimes.isInfinite(micros)) {
            return writeInfinity(output, offset, micros);
        }
        long days = Math.floorDiv(micros, DateTimes.MICROS_PER_DAY);
        return writeEra(output, writeDateAndTime(output, offset, micros, days), days);
    }

    /** Writes the instant {@code micros} in the zone that is {@code offsetSeconds} east of UTC. */
    public static int writeTimestampTz(byte[] output, int offset, long micros, int offsetSeconds) {
        if (DateTimes.isInfinite(micros)) {
            return writeInfinity(output, offset, micros);
        }
        long localMicros = micros + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        long days = Math.floorDiv(localMicros, DateTimes.MICROS_PER_DAY);
        int end = writeDateAndTime(output, offset, localMicros, days);
        int magnitude = Math.abs(offsetSeconds);
        end = writeField(output, end, offsetSeconds < 0 ? '-' : '+', magnitude / 3600);
        if (magnitude % 3600 != 0) {
            end = writeField(output, end, ':', magnitude / 60 % 60);
        }
        if (magnitude % 60 != 0) {
            end = writeField(output, end, ':', magnitude % 60);
        }
        return writeEra(output, end, days);
    }

    /** Writes non-negative {@code micros} as {@code HH:MM:SS[.ffffff]}; the hours may exceed 99. */
    public static int writeTime(byte[] output, int offset, long micros) {
        long seconds = micros / DateTimes.MICROS_PER_SECOND;
        long minutes = micros / (60 * DateTimes.MICROS_PER_SECOND);
        long hours = micros / (3600 * DateTimes.MICROS_PER_SECOND);
        int end = hours < 100 ? offset : writeLong(output, offset, hours / 100);
        end = writeTriple(
                output, end, ':', hours < 100 ? hours : hours % 100, minutes - hours * 60, seconds - minutes * 60);
        long fraction = micros - seconds * DateTimes.MICROS_PER_SECOND;
        if (fraction == 0) {
            return end;
        }
        // The point replaces the second of two leading zeros.
        long digits = spreadDigits(fraction);
        LONGS.set(output, end, ((digits | ASCII_ZEROS) >>> Byte.SIZE) - ('0' - '.'));
        return end + Long.BYTES - 1 - (Long.numberOfLeadingZeros(digits) >> 3);
    }

    private static int writeDateAndTime(byte[] output, int offset, long micros, long days) {
        int end = writeCalendarDate(output, offset, days);
        output[end] = ' ';
        return writeTime(output, end + 1, micros - days * DateTimes.MICROS_PER_DAY);
    }

    /** Counts years from March, so that a leap day is the last day of its year. */
    private static int writeCalendarDate(byte[] output, int offset, long days) {
        // Counting in quarter days makes a century and a year whole numbers of them.
        long quarterDays = 4 * (days - MARCH_FIRST_DAY) + 3;
        long centuries = Math.floorDiv(quarterDays, DAYS_PER_400_YEARS);
        int quarterDayOfCentury = (int) (quarterDays - centuries * DAYS_PER_400_YEARS) | 3;
        int yearOfCentury = quarterDayOfCentury / DAYS_PER_4_YEARS;
        int dayOfYear = (quarterDayOfCentury - yearOfCentury * DAYS_PER_4_YEARS) >> 2;
        int monthAndDay = MONTHS_AND_DAYS[dayOfYear];
        int year = 2000 + 100 * (int) centuries + yearOfCentury + ((JANUARY_FIRST_DAY - 1 - dayOfYear) >>> 31);
        int yearOfEra = year > 0 ? year : 1 - year;
        int end = yearOfEra < 10_000
                ? writePair(output, offset, yearOfEra / 100)
                : writeLong(output, offset, yearOfEra / 100);
        return writeTriple(output, end, '-', yearOfEra % 100, monthAndDay >> Byte.SIZE, monthAndDay & 0xFF);
    }

    private static int writeEra(byte[] output, int offset, long days) {
        return days < DateTimes.FIRST_COMMON_ERA_DAY ? writeAscii(output, offset, " BC") : offset;
    }

    private static int writeInfinity(byte[] output, int offset, long value) {
        return writeAscii(output, offset, value < 0 ? "-infinity" : "infinity");
    }

    private static int writeField(byte[] output, int offset, char separator, int twoDigitValue) {
        output[offset] = (byte) separator;
        return writePair(output, offset + 1, twoDigitValue);
    }

    private static int writePair(byte[] output, int offset, int twoDigitValue) {
        output[offset] = DIGIT_PAIRS[2 * twoDigitValue];
        output[offset + 1] = DIGIT_PAIRS[2 * twoDigitValue + 1];
        return offset + 2;
    }

    /** Writes {@code value} padded with zeros, and overwrites up to seven bytes after it. */
    private static int writeDigits(byte[] output, int offset, long value, int digitCount) {
        if (digitCount > Long.BYTES) {
            int end = writeDigits(output, offset, value / EIGHT_DIGIT_LIMIT, digitCount - Long.BYTES);
            return writeDigits(output, end, value % EIGHT_DIGIT_LIMIT, Long.BYTES);
        }
        LONGS.set(output, offset, (spreadDigits(value) | ASCII_ZEROS) >>> ((Long.BYTES - digitCount) * Byte.SIZE));
        return offset + digitCount;
    }

    private static int countDigits(long value) {
        // 1233 / 4096 approximates log10(2).
        int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(value | 1)) * 1233) >>> 12;
        return (value | 1) >= POWERS_OF_TEN[estimate] ? estimate + 1 : estimate;
    }

    private static int writeAscii(byte[] output, int offset, String text) {
        for (int i = 0; i < text.length(); i++) {
            output[offset + i] = (byte) text.charAt(i);
        }
        return offset + text.length();
    }
}
