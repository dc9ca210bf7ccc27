package io.lockstep.sql.function;

import com.google.common.base.Strings;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.TextBuilder;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code to_char} for timestamps. */
final class DateTimeTemplates {
    /** The unsupported patterns are listed too, so that they are refused instead of copied to the output. */
    private static final String PATTERNS =
            "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|Y,YYY|Y{1,4}|IDDD|IY{1,3}|IW|ID|I"
                    + "|BC|AD|B\\.C\\.|A\\.D\\.|MONTH|MON|MM|DAY|DY|D{1,3}|WW?|CC|J|Q|RM|TZ[HM]?|OF|FX|TM";

    private static final Pattern TOKEN =
            Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\"?|\\\\\")|(FM|fm)?(Month|Mon|Day|Dy|" + PATTERNS + "|"
                    + PATTERNS.toLowerCase(Locale.ROOT) + ")(TH|th|SP)?");

    /** Also matches an FM that no pattern follows. The character after it, unless it starts a quotation, is literal. */
    private static final Pattern CORRECTED_TOKEN = Pattern.compile(TOKEN.pattern() + "|(?:FM|fm)([^\"\\\\]?)");

    private static final long UNITS_PER_TOKEN = 200;

    private DateTimeTemplates() {}

    static void define(FunctionDefinitions functions) {
        Pattern tokens = functions.getRevision() >= ScalarFunction.CORRECTED_REVISION ? CORRECTED_TOKEN : TOKEN;
        functions.addBinary(
                "to_char(timestamp, text): text",
                (Long timestamp, String template) -> formatTimestamp(timestamp, template, tokens));
        functions.addStable(
                "to_char(timestamptz, text): text",
                (values, context) -> formatTimestamp(
                        DateTimes.convertToLocal((Long) values[0], context.getTimeZone()), (String) values[1], tokens));
    }

    private static @Nullable String formatTimestamp(long timestamp, String template, Pattern tokens) {
        if (DateTimes.isInfinite(timestamp) || template.isEmpty()) {
            return null;
        }
        LocalDateTime time = DateTimes.toLocalDateTime(timestamp);
        WorkMeter.chargeWork(UNITS_PER_TOKEN * template.length());
        TextBuilder output = new TextBuilder();
        int copiedIndex = 0;
        for (Matcher token = tokens.matcher(new MeteredText(template, 1)); token.find(); copiedIndex = token.end()) {
            output.append(template, copiedIndex, token.start()).append(formatToken(time, token));
        }
        return output.append(template, copiedIndex, template.length()).build();
    }

    private static String formatToken(LocalDateTime time, Matcher token) {
        if (token.group(1) != null) {
            return token.group(1).replaceAll("\\\\(.)|\"", "$1");
        }
        return token.group(3) != null
                ? formatField(time, token.group(3) + Strings.nullToEmpty(token.group(4)), token.group(2) == null)
                : token.group(5);
    }

    private static String formatField(LocalDateTime time, String pattern, boolean isPadded) {
        int year = time.get(ChronoField.YEAR_OF_ERA);
        return switch (pattern.toUpperCase(Locale.ROOT)) {
            case "YYYY" -> formatNumber(year, 4, isPadded);
            case "YY" -> formatNumber(year % 100, 2, isPadded);
            case "IYYY" -> formatNumber(time.get(IsoFields.WEEK_BASED_YEAR), 4, isPadded);
            case "Q" -> formatNumber(time.get(IsoFields.QUARTER_OF_YEAR), 1, isPadded);
            case "MM" -> formatNumber(time.getMonthValue(), 2, isPadded);
            case "IW" -> formatNumber(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2, isPadded);
            case "DDD" -> formatNumber(time.getDayOfYear(), 3, isPadded);
            case "DD" -> formatNumber(time.getDayOfMonth(), 2, isPadded);
            case "D" -> formatNumber(time.getDayOfWeek().getValue() % 7 + 1, 1, isPadded);
            case "ID" -> formatNumber(time.getDayOfWeek().getValue(), 1, isPadded);
            case "HH24" -> formatNumber(time.getHour(), 2, isPadded);
            case "HH", "HH12" -> formatNumber(time.get(ChronoField.CLOCK_HOUR_OF_AMPM), 2, isPadded);
            case "MI" -> formatNumber(time.getMinute(), 2, isPadded);
            case "SS" -> formatNumber(time.getSecond(), 2, isPadded);
            case "MS" -> formatNumber(time.get(ChronoField.MILLI_OF_SECOND), 3, true);
            case "US" -> formatNumber(time.get(ChronoField.MICRO_OF_SECOND), 6, true);
            case "AM", "PM" -> formatName(time.getHour() < 12 ? "AM" : "PM", pattern, false);
            case "MONTH" -> formatName(time.getMonth().name(), pattern, isPadded);
            case "MON" -> formatName(time.getMonth().name().substring(0, 3), pattern, false);
            case "DAY" -> formatName(time.getDayOfWeek().name(), pattern, isPadded);
            case "DY" -> formatName(time.getDayOfWeek().name().substring(0, 3), pattern, false);
            default -> throw SqlException.unsupported("to_char pattern " + pattern);
        };
    }

    private static String formatNumber(int value, int width, boolean isPadded) {
        return Strings.padStart(Integer.toString(value), isPadded ? width : 0, '0');
    }

    /** Writes {@code upperCaseName} in the letter case of {@code pattern}. */
    private static String formatName(String upperCaseName, String pattern, boolean isPadded) {
        String name = Strings.padEnd(upperCaseName, isPadded ? "September".length() : 0, ' ');
        if (Character.isUpperCase(pattern.charAt(1))) {
            return name;
        }
        return Character.isUpperCase(pattern.charAt(0))
                ? TextFunctions.capitalizeWords(name)
                : name.toLowerCase(Locale.ROOT);
    }
}
