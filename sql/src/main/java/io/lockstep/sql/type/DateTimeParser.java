package io.lockstep.sql.type;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the date and time spellings that PostgreSQL accepts with {@code DateStyle = 'ISO, MDY'}. */
final class DateTimeParser {
    private static final String MONTH =
            "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
                    + "|sep(?:tember|t)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";
    private static final ImmutableList<String> MONTH_PREFIXES =
            ImmutableList.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final String DATE_FIELD = "(\\d{1,7}|" + MONTH + ")";
    private static final Pattern WEEKDAY = Pattern.compile("(?:mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6}[ ,]+");
    private static final Pattern DATE =
            Pattern.compile(DATE_FIELD + "[-/., ]+" + DATE_FIELD + "[-/., ]+(\\d{1,7})(?![\\d:])");
    private static final Pattern COMPACT_DATE = Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)(?!\\d)");
    private static final Pattern TIME =
            Pattern.compile("[ t,]*(\\d{1,2}):(\\d{1,2})(?::(\\d{1,2})(\\.\\d*)?)?(?: *([ap])m\\b)?");
    private static final Pattern COMPACT_TIME =
            Pattern.compile("[ t]*(\\d\\d)(\\d\\d)(?:(\\d\\d)(\\.\\d*)?)?(?: *([ap])m\\b)?");
    private static final Pattern OFFSET = Pattern.compile(" *([+-])(\\d{1,2}?)(?::?(\\d\\d)(?::(\\d\\d))?)?(?![\\d:])");
    private static final Pattern ERA = Pattern.compile(" *(bc|ad)\\b");
    private static final Pattern ZONE_NAME = Pattern.compile(" *([a-z][\\w/+:-]*)");
    private static final ImmutableSet<String> RELATIVE_VALUES =
            ImmutableSet.of("now", "today", "tomorrow", "yesterday");
    static final int MAX_OFFSET_HOURS = 15;

    private final String input;
    private final TypeKind kind;
    private final Matcher matcher;
    private int position;
    private int year;
    private boolean hasTwoDigitYear;
    private int month;
    private int day;

    private DateTimeParser(String input, String normalized, TypeKind kind) {
        this.input = input;
        this.kind = kind;
        this.matcher = DATE.matcher(normalized);
    }

    /** Returns a value of {@code kind}: DATE, TIME, TIMESTAMP or TIMESTAMPTZ. */
    static long parse(String input, TypeKind kind, ZoneId sessionZone) {
        OptionalLong isoValue = kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ
                ? IsoTimestampParser.tryParse(input, kind, sessionZone)
                : OptionalLong.empty();
        if (isoValue.isPresent()) {
            return isoValue.getAsLong();
        }
        String text = input.strip().toLowerCase(Locale.ROOT);
        if (kind != TypeKind.TIME && (text.equals("infinity") || text.equals("-infinity") || text.equals("epoch"))) {
            long timestamp = text.equals("epoch")
                    ? DateTimes.fromUnixMicros(0)
                    : text.startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE;
            return kind == TypeKind.DATE ? DateTimes.convertTimestampToDate(timestamp) : timestamp;
        }
        if (RELATIVE_VALUES.contains(text)) {
            throw SqlException.unsupported("the date or time value '" + text + "'")
                    .withHint("Use now() or current_date.");
        }
        DateTimeParser parser = new DateTimeParser(input, text, kind);
        try {
            return parser.parseValue(sessionZone);
        } catch (DateTimeException _) {
            throw parser.createFieldError();
        }
    }

    private long parseValue(ZoneId sessionZone) {
        boolean hasDate = parseDate() || (consume(WEEKDAY) && parseDate());
        boolean hasTime = consume(TIME) || consume(COMPACT_TIME);
        if (!(kind == TypeKind.TIME ? hasTime : hasDate)) {
            throw createSyntaxError();
        }
        long timeMicros = hasTime ? readTime() : 0;
        parseEra();
        ZoneId zone = parseZone(sessionZone);
        parseEra();
        if (position != matcher.regionEnd()) {
            throw createSyntaxError();
        }
        if (kind == TypeKind.TIME) {
            return timeMicros;
        }
        if (kind == TypeKind.TIMESTAMPTZ) {
            return DateTimes.convertToInstant(
                    LocalDate.of(year, month, day).atStartOfDay().plus(timeMicros, ChronoUnit.MICROS), zone);
        }
        long date = DateTimes.fromLocalDate(LocalDate.of(year, month, day));
        if (kind == TypeKind.DATE) {
            return date;
        }
        return DateTimes.checkTimestamp(DateTimes.convertDateToTimestamp(date) + timeMicros);
    }

    private boolean parseDate() {
        if (!consume(DATE) && !consume(COMPACT_DATE)) {
            return false;
        }
        if (isMonthName(1) && isMonthName(2)) {
            throw createSyntaxError();
        }
        boolean isYearFirst = !isMonthName(1) && matcher.group(1).length() > 2;
        int yearGroup = isYearFirst ? 1 : 3;
        int monthGroup = isYearFirst || isMonthName(2) ? 2 : 1;
        year = readNumber(yearGroup);
        month = isMonthName(monthGroup)
                ? MONTH_PREFIXES.indexOf(matcher.group(monthGroup).substring(0, 3)) + 1
                : readNumber(monthGroup);
        day = readNumber(6 - yearGroup - monthGroup);
        hasTwoDigitYear = matcher.group(yearGroup).length() <= 2;
        if (hasTwoDigitYear) {
            year += year < 70 ? 2000 : 1900;
        }
        if (year == 0) {
            throw createFieldError();
        }
        return true;
    }

    private long readTime() {
        int hour = readNumber(1);
        String meridiem = matcher.group(5);
        if (readNumber(2) > 59 || readNumber(3) > 60 || (meridiem != null && hour > 12)) {
            throw createFieldError();
        }
        if (meridiem != null) {
            hour = hour % 12 + (meridiem.equals("p") ? 12 : 0);
        }
        long micros = (hour * 3600L + readNumber(2) * 60L + readNumber(3)) * DateTimes.MICROS_PER_SECOND;
        if (matcher.group(4) != null) {
            micros += (long) Math.rint(Double.parseDouble("0" + matcher.group(4)) * 1e6);
        }
        if (micros > DateTimes.MICROS_PER_DAY) {
            throw createFieldError();
        }
        return micros;
    }

    private void parseEra() {
        if (year > 0 && consume(ERA) && matcher.group(1).equals("bc")) {
            year = 1 - (hasTwoDigitYear ? year % 100 : year);
        }
    }

    private ZoneId parseZone(ZoneId sessionZone) {
        if (consume(OFFSET)) {
            if (readNumber(2) > MAX_OFFSET_HOURS || readNumber(3) > 59 || readNumber(4) > 59) {
                throw new SqlException(
                        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                        "time zone displacement out of range: \"" + input + "\"");
            }
            int seconds = readNumber(2) * 3600 + readNumber(3) * 60 + readNumber(4);
            return ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? -seconds : seconds);
        }
        if (!consume(ZONE_NAME)) {
            return sessionZone;
        }
        String name = matcher.group(1);
        if (name.chars().allMatch(Character::isLetter) && TimeZones.findAbbreviationHours(name) == null) {
            throw createSyntaxError();
        }
        return TimeZones.parse(name);
    }

    private boolean consume(Pattern pattern) {
        if (position == matcher.regionEnd()
                || !matcher.usePattern(pattern)
                        .region(position, matcher.regionEnd())
                        .lookingAt()) {
            return false;
        }
        position = matcher.end();
        return true;
    }

    private boolean isMonthName(int group) {
        return Character.isLetter(matcher.group(group).charAt(0));
    }

    private int readNumber(int group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private SqlException createSyntaxError() {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT,
                "invalid input syntax for type " + kind.displayName() + ": \"" + input + "\"");
    }

    private SqlException createFieldError() {
        return new SqlException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + input + "\"");
    }
}
