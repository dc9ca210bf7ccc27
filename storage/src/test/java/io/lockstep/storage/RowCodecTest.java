package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RowCodecTest {
    @Test
    void longDecimalsKeepTheirValuePrecisionAndEncoding() {
        String digits = "1234567890".repeat(30);
        for (String text :
                List.of(digits, "-" + digits + ".50", "0.000" + digits, "0." + "0".repeat(300), digits + "e5")) {
            BigDecimal value = new BigDecimal(text);
            byte[] encoded = RowCodec.encode(new Object[] {value});
            BigDecimal formatted = Decimals.preformat(value);
            assertThat(formatted).isEqualTo(value);
            assertThat(formatted.precision()).isEqualTo(value.precision());
            assertThat(RowCodec.encode(new Object[] {formatted})).isEqualTo(encoded);
            assertThat(KeyCodec.encodeValue(RowCodec.decode(encoded)[0])).isEqualTo(KeyCodec.encodeValue(value));
        }
    }

    @Test
    void roundTripsEveryType() {
        Object[] row = {
            null,
            true,
            false,
            -0.0,
            new BigDecimal("-12.500"),
            "",
            "x".repeat(95),
            "é".repeat(48),
            "y".repeat(20_000),
            new UUID(-1, 2),
            new byte[] {0, -1},
            Arrays.asList(1L, null, "a")
        };
        assertThat(RowCodec.decode(RowCodec.encode(row))).isEqualTo(row);
    }

    @Test
    void roundTripsIntegersAtEveryWidthBoundary() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            long power = 1L << shift;
            Object[] row = {power - 1, power, -power, -power - 1};
            assertThat(RowCodec.decode(RowCodec.encode(row))).isEqualTo(row);
        }
    }

    @Test
    void decodesOnlyNeededColumns() {
        byte[] encoded = RowCodec.encode(new Object[] {"skipped", 300L, "unvisited"});
        Object[] row = new Object[3];
        assertThat(RowCodec.decodeInto(encoded, 0, encoded.length, new boolean[] {false, true}, row))
                .isEqualTo(2);
        assertThat(row).containsExactly(null, 300L, null);
    }

    @Test
    void packsShortAndLongRows() {
        ByteWriter output = new ByteWriter();
        Object[] longRow = {"x".repeat(200)};
        PackedRows.append(output, longRow);
        PackedRows.append(output, new Object[0]);
        assertThat(PackedRows.decode(output.toByteArray())).containsExactly(longRow, new Object[0]);
    }
}
