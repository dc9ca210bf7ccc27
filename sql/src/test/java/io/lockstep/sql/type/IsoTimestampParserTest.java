package io.lockstep.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IsoTimestampParserTest {
    private static final ZoneId SESSION_ZONE = ZoneId.of("America/New_York");
    private static final List<String> SUFFIXES =
            List.of("", "Z", "+00", "-08", "+05:30", "-00:30", ".", ".5", ".000001-03", ".9999996", "+16");

    @Test
    void agreesWithGeneralParserOnWhatItAccepts() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int i = 0; i < 50_000; i++) {
            String text = drawText(random);
            TypeKind kind = random.nextBoolean() ? TypeKind.TIMESTAMP : TypeKind.TIMESTAMPTZ;
            OptionalLong parsed = IsoTimestampParser.tryParse(text, kind, SESSION_ZONE);
            if (parsed.isPresent()) {
                acceptedCount++;
                // The leading space selects the general parser.
                assertThat(parsed).as(text).hasValue(DateTimeParser.parse(" " + text, kind, SESSION_ZONE));
            }
        }
        assertThat(acceptedCount).isBetween(10_000, 40_000);
    }

    /** Some fields are out of range, and some characters are wrong. */
    private static String drawText(Random random) {
        var text = new StringBuilder(String.format(
                Locale.ROOT,
                "%04d-%02d-%02d%c%02d:%02d:%02d%s",
                random.nextInt(2500),
                random.nextInt(14),
                random.nextInt(33),
                random.nextBoolean() ? ' ' : 'T',
                random.nextInt(26),
                random.nextInt(62),
                random.nextInt(62),
                SUFFIXES.get(random.nextInt(SUFFIXES.size()))));
        if (random.nextInt(4) == 0) {
            text.setCharAt(random.nextInt(text.length()), "09-+:. TZx".charAt(random.nextInt(10)));
        }
        return text.toString();
    }
}
