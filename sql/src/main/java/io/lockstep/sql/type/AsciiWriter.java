package io.lockstep.sql.type;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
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

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(19).toArray();
    private static final byte[] DIGIT_PAIRS = IntStream.range(100, 200)
            .mapToObj(pair -> Integer.toString(pair).substring(1))
            .collect(Collectors.joining())
            .getBytes(US_ASCII);

    private AsciiWriter() {}

    public static int writeLong(byte[] output, int offset, long value) {
        if (value < 0 || value >= EIGHT_DIGIT_LIMIT) {
            return writeWideLong(output, offset, value);
        }
        long digits = spreadDigits(value);
        int leadingZeroBits = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) & -Byte.SIZE;
        LONGS.set(output, offset, (digits | ASCII_ZEROS) >>> leadingZeroBits);
        return offset + Long.BYTES - (leadingZeroBits >> 3);
    }

    /** Returns the eight decimal digits of {@code value}, one per byte from the lowest. Each step halves all lanes at once. */
    private static long spreadDigits(long value) {
        // The multiplications and shifts divide by 10,000, 100 and 10, exactly for the ranges involved.
        long high = (value * 109_951_163) >>> 40;
        long quads = high | ((value - high * 10_000) << 32);
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((quads - hundreds * 100) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - tens * 10) << 8);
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
        if (value >= 0) {
            return writeDigits(output, offset, value, countDigits(value));
        }
        if (value == Long.MIN_VALUE) {
            return writeAscii(output, offset, "-9223372036854775808");
        }
        output[offset] = '-';
        return writeDigits(output, offset + 1, -value, countDigits(-value));
    }

    /** Writes {@code unscaled / 10^scale}. It needs {@code scale} more free bytes. */
    public static int writeDecimal(byte[] output, int offset, long unscaled, int scale) {
        if (scale == 0) {
            return writeLong(output, offset, unscaled);
        }
        if (unscaled == Long.MIN_VALUE || scale < 0 || scale >= POWERS_OF_TEN.length) {
            return writeAscii(
                    output, offset, BigDecimal.valueOf(unscaled, scale).toPlainString());
        }
        int end = offset;
        if (unscaled < 0) {
            output[end++] = '-';
        }
        long magnitude = Math.abs(unscaled);
        end = writeLong(output, end, magnitude / POWERS_OF_TEN[scale]);
        output[end] = '.';
        return writeDigits(output, end + 1, magnitude % POWERS_OF_TEN[scale], scale);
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
        long hours = seconds / 3600;
        int secondOfHour = (int) (seconds - hours * 3600);
        int end = hours < 100 ? offset : writeLong(output, offset, hours / 100);
        end = writeTriple(output, end, ':', hours % 100, secondOfHour / 60, secondOfHour % 60);
        long fraction = micros - seconds * DateTimes.MICROS_PER_SECOND;
        if (fraction != 0) {
            output[end] = '.';
            end = writeDigits(output, end + 1, fraction, 6);
            while (output[end - 1] == '0') {
                end--;
            }
        }
        return end;
    }

    private static int writeDateAndTime(byte[] output, int offset, long micros, long days) {
        int end = writeCalendarDate(output, offset, days);
        output[end] = ' ';
        return writeTime(output, end + 1, micros - days * DateTimes.MICROS_PER_DAY);
    }

    /** Counts years from March, so that a leap day is the last day of its year. */
    private static int writeCalendarDate(byte[] output, int offset, long days) {
        int shiftedDays = (int) days - MARCH_FIRST_DAY;
        int dayOfCycle = Math.floorMod(shiftedDays, DAYS_PER_400_YEARS);
        int yearOfCycle = (dayOfCycle - dayOfCycle / 1460 + dayOfCycle / 36_524 - dayOfCycle / 146_096) / 365;
        int dayOfYear = dayOfCycle - (365 * yearOfCycle + yearOfCycle / 4 - yearOfCycle / 100);
        int monthFromMarch = (5 * dayOfYear + 2) / 153;
        int year = 2000 + 400 * Math.floorDiv(shiftedDays, DAYS_PER_400_YEARS) + yearOfCycle + monthFromMarch / 10;
        int yearOfEra = year > 0 ? year : 1 - year;
        int end = writeDigits(output, offset, yearOfEra / 100, yearOfEra < 10_000 ? 2 : countDigits(yearOfEra / 100));
        return writeTriple(
                output,
                end,
                '-',
                yearOfEra % 100,
                (monthFromMarch + 2) % 12 + 1L,
                dayOfYear - (153 * monthFromMarch + 2) / 5 + 1L);
    }

    private static int writeEra(byte[] output, int offset, long days) {
        return days < DateTimes.FIRST_COMMON_ERA_DAY ? writeAscii(output, offset, " BC") : offset;
    }

    private static int writeInfinity(byte[] output, int offset, long value) {
        return writeAscii(output, offset, value < 0 ? "-infinity" : "infinity");
    }

    private static int writeField(byte[] output, int offset, char separator, int twoDigitValue) {
        output[offset] = (byte) separator;
        output[offset + 1] = DIGIT_PAIRS[2 * twoDigitValue];
        output[offset + 2] = DIGIT_PAIRS[2 * twoDigitValue + 1];
        return offset + 3;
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
