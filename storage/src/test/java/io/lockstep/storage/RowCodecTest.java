package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RowCodecTest {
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
