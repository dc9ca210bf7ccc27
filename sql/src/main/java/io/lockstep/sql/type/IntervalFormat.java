package io.lockstep.sql.type;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads intervals in PostgreSQL's and ISO 8601's notation, and writes them in {@code IntervalStyle = postgres}. */
final class IntervalFormat {
    private static final String NUMBER = "([+-]?(?:\\d{1,18}(?:\\.\\d*)?|\\.\\d+))";
    private static final Pattern TERM =
            Pattern.compile("[ ,@]*+(?:([+-]?)(\\d{1,10}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d*)?))?(?![\\d:.])|" + NUMBER
                    + "(?: *([a-z]+)|$|( )(?=[+-]?\\d+:)))");
    private static final Pattern ISO =
            Pattern.compile("p(?=.)(?:#y)?(?:#m)?(?:#w)?(?:#d)?(?:t(?:#h)?(?:#m)?(?:#s)?)?".replace("#", NUMBER));
    private static final ImmutableList<String> ISO_UNITS = ImmutableList.of("y", "mon", "w", "d", "h", "m", "s");
    private static final Interval ZERO = new Interval(0, 0, 0);

    private IntervalFormat() {}

    static Interval parse(String input) {
        String text = input.strip().toLowerCase(Locale.ROOT);
        Matcher iso = ISO.matcher(text);
        if (!iso.matches()) {
            return text.endsWith(" ago")
                    ? parseTerms(text.substring(0, text.length() - 4).strip(), input)
                            .negate()
                    : parseTerms(text, input);
        }
        Interval sum = ZERO;
        for (int i = 0; i < ISO_UNITS.size(); i++) {
            if (iso.group(i + 1) != null) {
                sum = sum.add(convertQuantity(iso.group(i + 1), ISO_UNITS.get(i), input));
            }
        }
        return sum;
    }

    private static Interval parseTerms(String text, String input) {
        Interval sum = ZERO;
        Matcher term = TERM.matcher(text);
        int position = 0;
        do {
            if (!term.region(position, text.length()).lookingAt()) {
                throw createSyntaxError(input);
            }
            if (term.group(5) == null) {
                sum = sum.add(convertClockTime(term));
            } else {
                String defaultUnit = term.group(7) == null ? "s" : "d";
                sum = sum.add(
                        convertQuantity(term.group(5), Objects.requireNonNullElse(term.group(6), defaultUnit), input));
            }
            position = term.end();
        } while (position < text.length());
        return sum;
    }

    private static Interval convertClockTime(Matcher term) {
        long micros = Long.parseLong(term.group(3)) * DateTimes.MICROS_PER_MINUTE
                + (term.group(4) == null ? 0 : Math.round(Double.parseDouble(term.group(4)) * 1e6));
        long hourMicros = LongMath.saturatedMultiply(Long.parseLong(term.group(2)), DateTimes.MICROS_PER_HOUR);
        Interval magnitude = new Interval(0, 0, hourMicros).add(new Interval(0, 0, micros));
        return term.group(1).equals("-") ? magnitude.negate() : magnitude;
    }

    private static Interval convertQuantity(String number, String unit, String input) {
        double quantity = Double.parseDouble(number);
        return switch (unit) {
            case "millennium", "millennia" -> convertYears(quantity * 1000);
            case "century", "centuries" -> convertYears(quantity * 100);
            case "decade", "decades" -> convertYears(quantity * 10);
            case "y", "yr", "yrs", "year", "years" -> convertYears(quantity);
            case "mon", "mons", "month", "months" -> Interval.fromFractions(quantity, 0, 0);
            case "w", "week", "weeks" -> Interval.fromFractions(0, quantity * 7, 0);
            case "d", "day", "days" -> Interval.fromFractions(0, quantity, 0);
            case "h", "hr", "hrs", "hour", "hours" ->
                Interval.fromFractions(0, 0, quantity * DateTimes.MICROS_PER_HOUR);
            case "m", "min", "mins", "minute", "minutes" ->
                Interval.fromFractions(0, 0, quantity * DateTimes.MICROS_PER_MINUTE);
            case "s", "sec", "secs", "second", "seconds" -> Interval.fromFractions(0, 0, quantity * 1e6);
            case "ms", "msec", "msecs", "millisecond", "milliseconds" -> Interval.fromFractions(0, 0, quantity * 1e3);
            case "us", "usec", "usecs", "microsecond", "microseconds" -> Interval.fromFractions(0, 0, quantity);
            default -> throw createSyntaxError(input);
        };
    }

    private static Interval convertYears(double years) {
        return Interval.fromFractions(Math.rint(years * 12), 0, 0);
    }

    static String format(Interval interval) {
        StringJoiner text = new StringJoiner(" ");
        long[] quantities = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        // A positive field that follows a negative one has an explicit sign.
        String positiveSign = "";
        for (int i = 0; i < units.length; i++) {
            if (quantities[i] != 0) {
                text.add((quantities[i] > 0 ? positiveSign : "")
                        + quantities[i]
                        + units[i]
                        + (quantities[i] == 1 ? "" : "s"));
                positiveSign = quantities[i] < 0 ? "+" : "";
            }
        }
        if (interval.micros() != 0 || text.length() == 0) {
            text.add((interval.micros() < 0 ? "-" : positiveSign)
                    + TextFormat.format(Math.abs(interval.micros()), SqlType.TIME, ZoneOffset.UTC));
        }
        return text.toString();
    }

    private static SqlException createSyntaxError(String input) {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"" + input + "\"");
    }
}
