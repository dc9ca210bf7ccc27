package io.lockstep.gateway.settings;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.Immutable;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and normalizes the values of configuration parameters. */
final class SettingValues {
    private static final Pattern DURATION =
            Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{1,9})?)\\s*(us|ms|s|min|h|d)?\\s*");
    private static final ImmutableMap<String, TimeUnit> DURATION_UNITS = ImmutableMap.of(
            "d",
            TimeUnit.DAYS,
            "h",
            TimeUnit.HOURS,
            "min",
            TimeUnit.MINUTES,
            "s",
            TimeUnit.SECONDS,
            "ms",
            TimeUnit.MILLISECONDS,
            "us",
            TimeUnit.MICROSECONDS);
    private static final Pattern PATH_ELEMENT =
            Pattern.compile("\\s*(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"]+))\\s*(?:,|$)");
    private static final Pattern HOURS_EAST = Pattern.compile("[+-]?(0?\\d|1[0-5])");

    /** Returns the canonical spelling of a value, or null if it is invalid. */
    @Immutable
    interface Normalizer {
        @Nullable
        String normalize(String value);
    }

    private SettingValues() {}

    static Normalizer oneOf(String... choices) {
        ImmutableList<String> validValues = ImmutableList.copyOf(choices);
        return value -> validValues.contains(Ascii.toLowerCase(value)) ? Ascii.toLowerCase(value) : null;
    }

    /** Accepts the spellings of the only value that is implemented. */
    static Normalizer only(String supportedValue, String spellingsRegex) {
        return value -> {
            if (!Ascii.toLowerCase(value).matches(spellingsRegex)) {
                throw SqlException.unsupported("parameter value \"" + value + "\"")
                        .withHint("The only supported value is \"" + supportedValue + "\".");
            }
            return supportedValue;
        };
    }

    static @Nullable String normalizeBoolean(String value) {
        return switch (Ascii.toLowerCase(value)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default -> null;
        };
    }

    static String normalizeEncoding(String value) {
        return switch (Ascii.toLowerCase(value).replaceAll("[^a-z0-9]", "")) {
            case "utf8", "unicode" -> "UTF8";
            case "sqlascii" -> "SQL_ASCII"; // Asks for no conversion.
            default ->
                throw SqlException.unsupported("client_encoding \"" + value + "\"")
                        .withHint("Use UTF8.");
        };
    }

    static @Nullable String normalizeSearchPath(String value) {
        return parseSearchPath(value) == null ? null : value;
    }

    /** Returns the comma-separated names, which may be quoted, or null if the syntax is invalid. */
    static @Nullable List<String> parseSearchPath(String value) {
        List<String> names = new ArrayList<>();
        Matcher element = PATH_ELEMENT.matcher(value);
        for (int start = 0; start < value.stripTrailing().length(); start = element.end()) {
            if (!element.region(start, value.length()).lookingAt()) {
                return null;
            }
            names.add(
                    element.group(1) != null
                            ? element.group(1).replace("\"\"", "\"")
                            : Ascii.toLowerCase(element.group(2)));
        }
        return List.copyOf(names);
    }

    static @Nullable String normalizeDuration(String value) {
        long millis = parseMillis(value);
        if (millis < 0 || millis > Integer.MAX_VALUE) {
            return null;
        }
        for (Map.Entry<String, TimeUnit> unit : DURATION_UNITS.entrySet()) {
            long unitMillis = unit.getValue().toMillis(1);
            if (millis > 0 && millis % unitMillis == 0) {
                return millis / unitMillis + unit.getKey();
            }
        }
        return "0";
    }

    /** Returns a duration such as {@code 1.5s} in milliseconds, the default unit, or -1 if it is malformed. */
    static long parseMillis(String value) {
        Matcher matcher = DURATION.matcher(value);
        if (!matcher.matches()) {
            return -1;
        }
        TimeUnit unit = requireNonNull(DURATION_UNITS.get(Objects.requireNonNullElse(matcher.group(2), "ms")));
        return Math.round(Double.parseDouble(matcher.group(1)) * unit.toMicros(1) / 1000);
    }

    static String normalizeTimeZone(String value) {
        ZoneId zone = parseTimeZone(value);
        return zone instanceof ZoneOffset ? value : zone.getId();
    }

    static ZoneId parseTimeZone(String value) {
        return HOURS_EAST.matcher(value).matches()
                ? ZoneOffset.ofHours(Integer.parseInt(value))
                : TimeZones.parseSetting(value);
    }
}
