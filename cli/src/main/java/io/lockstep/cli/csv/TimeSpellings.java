package io.lockstep.cli.csv;

import static io.lockstep.cli.csv.AmbiguousValueException.checkUnambiguous;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the spellings of a time that files commonly have, but to which PostgreSQL's syntax gives another meaning. */
final class TimeSpellings {
    static final String OPTIONAL_WEEKDAY = "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,\\s]*)?+";

    private static final Pattern HYPHEN_AFTER_DATE =
            Pattern.compile("(" + OPTIONAL_WEEKDAY + "(?>\\d{8}|\\w++[-/., ]++\\w++[-/., ]++\\d++))\\s*+-\\s*+(\\d.*)");
    private static final Pattern WESTERN_OFFSET = Pattern.compile("(?:0\\d|1[0-2]):?[03]0");
    private static final Pattern CLOCK_TIME = Pattern.compile("\\d{1,2}:|\\d{4}");
    private static final Pattern DECIMAL_COMMA = Pattern.compile("(:\\d{1,2}),(?=\\d)");
    private static final Pattern NAMED_OFFSET = Pattern.compile("(?i)(?<=[\\d\\s])([a-z]{3,5}) ?([+-]\\d[\\d:]{0,4})$");

    private TimeSpellings() {}

    /** PostgreSQL reads the time of {@code 31.01.2024-10:30} as an offset. */
    static String separateTimeFromDate(String text) {
        Matcher parts = HYPHEN_AFTER_DATE.matcher(text);
        if (!parts.matches()) {
            return text;
        }
        // XML Schema does write a date with an offset as 2024-01-31-05:00. A hyphen that follows a space may be a sign.
        boolean mayBeOffset = (text.indexOf('-') == "yyyy".length() || text.startsWith(" -", parts.start(2) - 2))
                && WESTERN_OFFSET.matcher(parts.group(2)).matches();
        checkUnambiguous(
                !mayBeOffset && CLOCK_TIME.matcher(parts.group(2)).lookingAt(),
                text,
                "write a space before a time, or a time before an offset");
        return parts.group(1) + " " + parts.group(2);
    }

    /** In an interval, PostgreSQL reads the fraction of {@code 0:01:02,345} as further seconds. */
    static String normalizeFraction(String text) {
        return text.indexOf(',') < 0 ? text : DECIMAL_COMMA.matcher(text).replaceFirst("$1.");
    }

    /** PostgreSQL gives {@code GMT+1} the sign of POSIX, which is west of Greenwich. */
    static String normalizeOffset(String text) {
        Matcher offset = NAMED_OFFSET.matcher(text);
        if (!offset.find()) {
            return text;
        }
        if (offset.group(1).matches("(?i)gmt|utc")) {
            return offset.replaceFirst("$2");
        }
        // Without a time, the match is the end of a date such as 31 Jan-24.
        checkUnambiguous(text.indexOf(':') < 0, text, "write the offset without the name of the time zone");
        return text;
    }
}
