package io.lockstep.sql.type;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves time zone names as PostgreSQL does. */
public final class TimeZones {
    private static final Pattern POSIX_OFFSET =
            Pattern.compile("(?:[a-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?");
    private static final ImmutableMap<String, String> REGION_IDS =
            Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), id -> id.toLowerCase(Locale.ROOT));

    private TimeZones() {}

    /** Parses the setting {@code TimeZone}, in which a name such as {@code CET} is a region with daylight saving time. */
    public static ZoneId parseSetting(String name) {
        String regionId = REGION_IDS.get(name.toLowerCase(Locale.ROOT));
        return regionId != null ? ZoneId.of(regionId).normalized() : parse(name);
    }

    /** Parses a region, a common abbreviation, or a POSIX offset such as {@code GMT+2}, which is west of UTC. */
    public static ZoneId parse(String name) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        Integer hours = findAbbreviationHours(lowerCase);
        if (hours != null) {
            return ZoneOffset.ofHours(hours);
        }
        String regionId = REGION_IDS.get(lowerCase);
        if (regionId != null) {
            return ZoneId.of(regionId).normalized();
        }
        Matcher posix = POSIX_OFFSET.matcher(lowerCase);
        if (posix.matches() && Integer.parseInt(posix.group(2)) < 16) {
            int seconds = Integer.parseInt(posix.group(2)) * 3600
                    + (posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3)) * 60);
            return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? seconds : -seconds);
        }
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }

    /** Returns a name from which {@link #parse} gets the rules of {@code zone}, or its id if there is none. */
    public static String formatName(ZoneId zone) {
        if (zone.normalized() instanceof ZoneOffset offset) {
            int seconds = offset.getTotalSeconds();
            return seconds == 0
                    ? "UTC"
                    : "UTC" + ZoneOffset.ofTotalSeconds(-seconds).getId();
        }
        // An id such as CET is also the abbreviation of a fixed offset.
        return Stream.concat(
                        Stream.of(zone.getId()), REGION_IDS.values().stream().sorted())
                .filter(id -> parse(id).getRules().equals(zone.getRules()))
                .findFirst()
                .orElse(zone.getId());
    }

    static @Nullable Integer findAbbreviationHours(String abbreviation) {
        return switch (abbreviation) {
            case "hst" -> -10;
            case "akst" -> -9;
            case "pst", "akdt" -> -8;
            case "mst", "pdt" -> -7;
            case "cst", "mdt" -> -6;
            case "est", "cdt" -> -5;
            case "edt" -> -4;
            case "z", "utc", "gmt", "zulu", "wet" -> 0;
            case "cet", "met", "bst" -> 1;
            case "cest", "mest", "eet" -> 2;
            case "eest" -> 3;
            case "jst", "kst" -> 9;
            case "aest" -> 10;
            case "aedt" -> 11;
            case "nzst" -> 12;
            case "nzdt" -> 13;
            default -> null;
        };
    }
}
