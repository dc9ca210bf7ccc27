package io.lockstep.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Round-trips each type through both formats, and checks that damaged input fails only with a SQL error. */
class ValueFormatsTest {
    private static final String REPLACEMENTS = "0199-+.:,e \"\\{}[]xTZ";

    private final Random random = new Random(5);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bool | t
            int2 | -32768
            int4 | 2147483647
            int8 | -9223372036854775808
            oid | 4294967295
            numeric | -120000.000340
            numeric | 0.00
            float4 | 1.5e+10
            float8 | -1.2345e-300
            text | naïve
            bytea | \\x00ff10
            uuid | f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
            jsonb | {"b": [1.50, null], "aa": "\\u0001"}
            date | 0044-03-15 BC
            time | 23:59:59.999999
            timestamp | 294276-12-31 23:59:59
            timestamptz | 2024-02-29 12:00:00.25+00
            interval | -1 years -2 mons +3 days 04:05:06.5
            text[] | {a,"b c",NULL,"\\"",""}
            numeric[] | {1.5,NULL}
            """)
    void roundTripsValuesAndRejectsDamagedInputCleanly(String typeName, String text) {
        SqlType baseType = TypeNames.resolve(typeName.replace("[]", ""), List.of());
        SqlType type = typeName.endsWith("[]") ? baseType.arrayType() : baseType;
        byte[] binary = BinaryFormat.encode(TextFormat.parse(text, type, ZoneOffset.UTC), type);

        assertThat(TextFormat.format(BinaryFormat.decode(binary, type), type, ZoneOffset.UTC))
                .isEqualTo(text);
        for (int i = 0; i < 2000; i++) {
            String damagedText = damageText(text);
            byte[] damagedBytes = Arrays.copyOf(binary, Math.max(1, binary.length + random.nextInt(-1, 2)));
            damagedBytes[random.nextInt(damagedBytes.length)] = (byte) (random.nextInt() >> random.nextInt(32));
            assertRoundTripsIfAccepted(() -> TextFormat.parse(damagedText, type, ZoneOffset.UTC), type);
            assertRoundTripsIfAccepted(() -> BinaryFormat.decode(damagedBytes, type), type);
        }
    }

    private String damageText(String text) {
        int start = random.nextInt(text.length());
        String replacement = Character.toString(REPLACEMENTS.charAt(random.nextInt(REPLACEMENTS.length())))
                .repeat(random.nextBoolean() ? 1 : random.nextInt(20));
        return new StringBuilder(text)
                .replace(start, start + random.nextInt(3), replacement)
                .toString();
    }

    private static void assertRoundTripsIfAccepted(Supplier<Object> reader, SqlType type) {
        Object value;
        try {
            value = reader.get();
        } catch (SqlException e) {
            assertThat(e.sqlState()).matches("22...|0A000");
            return;
        }
        String text = TextFormat.format(value, type, ZoneOffset.UTC);
        assertThat(Values.compare(TextFormat.parse(text, type, ZoneOffset.UTC), value))
                .as(text)
                .isZero();
    }
}
