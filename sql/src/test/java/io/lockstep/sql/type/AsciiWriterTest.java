package io.lockstep.sql.type;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the allocation-free writers with the JDK's formatting. */
class AsciiWriterTest {
    private static final int OFFSET = 3;

    private final byte[] buffer = new byte[OFFSET + 2 * AsciiWriter.MAX_LENGTH];
    private final Random random = new Random(11);

    @Test
    void writesIntegersAroundEveryPowerOfTen() {
        LongStream nearPowers = LongStream.iterate(1, power -> power * 10)
                .limit(19)
                .flatMap(power -> LongStream.of(power - 1, power, -power, 1 - power, random.nextLong(power)));
        LongStream.concat(nearPowers, LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
                .forEach(value -> assertThat(readText(AsciiWriter.writeLong(buffer, OFFSET, value)))
                        .isEqualTo(Long.toString(value)));
    }

    @Test
    void writesEveryDateOfTwoLeapCycles() {
        for (long days = -150_000; days < 150_000; days++) {
            assertThat(readText(AsciiWriter.writeDate(buffer, OFFSET, days)))
                    .isEqualTo(LocalDate.of(2000, 1, 1).plusDays(days).toString());
        }
    }

    @Test
    void writesTimestampsThatParseBackInAnyZone() {
        for (int i = 0; i < 20_000; i++) {
            long micros = random.nextLong(-200_000_000_000_000_000L, 9_000_000_000_000_000_000L) >> random.nextInt(20);
            String text = readText(AsciiWriter.writeTimestampTz(buffer, OFFSET, micros, random.nextInt(-48, 48) * 900));

            assertThat(TextFormat.parse(text, SqlType.TIMESTAMPTZ, ZoneOffset.UTC))
                    .as(text)
                    .isEqualTo(micros);
        }
    }

    @Test
    void omitsTheTrailingZerosOfAFraction() {
        for (long fraction : new long[] {1, 10, 100, 1000, 10_000, 100_000, 102_030, 999_999}) {
            assertThat(readText(AsciiWriter.writeTime(buffer, OFFSET, fraction)))
                    .isEqualTo("00:00:0"
                            + BigDecimal.valueOf(fraction, 6)
                                    .stripTrailingZeros()
                                    .toPlainString());
        }
    }

    private String readText(int endOffset) {
        return new String(buffer, OFFSET, endOffset - OFFSET, US_ASCII);
    }
}
