package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.lockstep.runtime.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    @Test
    void recognizesOnlyTheEndOfAPrefix() {
        for (long value : new long[] {-1, 7, 255, 65_535}) {
            byte[] prefix = KeyCodec.encodeValue(value);

            assertThat(KeyCodec.isPrefixEnd(prefix, KeyCodec.prefixEnd(prefix))).isTrue();
            assertThat(KeyCodec.isPrefixEnd(prefix, KeyCodec.prefixEnd(KeyCodec.encodeValue(value + 1))))
                    .isFalse();
            assertThat(KeyCodec.isPrefixEnd(prefix, prefix)).isFalse();
        }
    }

    @Test
    void skipsExactlyOneValueOfEachType() {
        List<Object> values = Arrays.asList(
                null,
                true,
                0L,
                -300L,
                Long.MAX_VALUE,
                1.5,
                BigDecimal.ZERO,
                new BigDecimal("-0.25"),
                new BigDecimal("1e255"),
                new UUID(0, 0),
                "a\0b",
                List.of(2L, "", List.of()));
        for (Object value : values) {
            for (boolean descending : List.of(false, true)) {
                var key = new ByteWriter();
                KeyCodec.writeValue(key, value, descending, true);
                int end = key.size();
                KeyCodec.writeValue(key, "next");

                assertThat(KeyCodec.skipValue(key.array(), 0, key.size(), descending))
                        .as("%s", value)
                        .isEqualTo(end);
                assertThat(KeyCodec.skipValue(key.array(), 0, end - 1, descending))
                        .isGreaterThan(end - 1);
            }
        }
    }

    @Test
    void preservesOrderOfEachType() {
        assertStrictlyOrdered(Long.MIN_VALUE, -65_537L, -257L, -256L, -2L, -1L, 0L, 1L, 255L, 256L, Long.MAX_VALUE);
        assertStrictlyOrdered(
                Double.NEGATIVE_INFINITY, -1.5, 0.0, Double.MIN_VALUE, Double.POSITIVE_INFINITY, Double.NaN);
        assertStrictlyOrdered(Stream.of("-100", "-10.5", "-10", "-0.01", "0", "0.009", "0.01", "10", "10.5", "100")
                .map(BigDecimal::new)
                .toArray());
        assertStrictlyOrdered("", "a", "ab", "b", "é");
        assertStrictlyOrdered(
                new byte[0], new byte[] {0}, new byte[] {0, 0}, new byte[] {1}, new byte[] {2}, new byte[] {-1});
        assertStrictlyOrdered(new UUID(0, -1), new UUID(1, 0), new UUID(-1, 0));
        assertStrictlyOrdered(List.of(), List.of(1L), List.of(1L, 0L), Arrays.asList(1L, null), List.of(2L));
        assertStrictlyOrdered(false, true);
    }

    @Test
    void encodesEqualValuesEqually() {
        assertThat(KeyCodec.encodeValue(new BigDecimal("100.00")))
                .isEqualTo(KeyCodec.encodeValue(new BigDecimal("1E+2")));
        assertThat(KeyCodec.encodeValue(-0.0)).isEqualTo(KeyCodec.encodeValue(0.0));
    }

    @Test
    void computesPrefixEndPastTrailingMaximumBytes() {
        assertThat(KeyCodec.prefixEnd(new byte[] {7, -1, -1})).containsExactly(8);
    }

    @Test
    void spreadsConsecutiveIntegersOverShards() {
        int[] keyCounts = new int[64];
        for (long value = 0; value < 64_000; value++) {
            keyCounts[KeyCodec.partitionOfValue(value, keyCounts.length)]++;
        }
        assertThat(Arrays.stream(keyCounts)).allMatch(count -> count > 850 && count < 1150);
    }

    /** The suffixes contradict the expected order, which detects a key that is a prefix of another. */
    private static void assertStrictlyOrdered(Object... values) {
        for (int index = 1; index < values.length; index++) {
            Object lower = values[index - 1];
            Object higher = values[index];
            assertThat(encode(lower, false, false, 0xFF)).isLessThan(encode(higher, false, false, 0));
            assertThat(encode(higher, true, false, 0xFF)).isLessThan(encode(lower, true, false, 0));
            assertThat(encode(null, true, true, 0xFF)).isLessThan(encode(higher, true, true, 0));
            assertThat(encode(lower, true, false, 0xFF)).isLessThan(encode(null, true, false, 0));
        }
    }

    private static ByteKey encode(Object value, boolean descending, boolean nullsFirst, int suffix) {
        ByteWriter output = new ByteWriter();
        KeyCodec.writeValue(output, value, descending, nullsFirst);
        output.writeByte(suffix);
        return new ByteKey(output.toByteArray());
    }

    @Test
    void packsShortIntegerKeysIntoOneLong() {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            for (long value : new long[] {(1L << bit) - 1, 1L << bit, -(1L << bit), ~(1L << bit)}) {
                byte[] key = KeyCodec.encodeValue(value);
                assertThat(KeyCodec.packLong(value))
                        .isEqualTo(key.length > Long.BYTES ? 0 : Longs.fromByteArray(Arrays.copyOf(key, Long.BYTES)));
            }
        }
    }

    @Test
    void hashesAsFarmHashFingerprint() {
        byte[] bytes = new byte[1000];
        Random random = new Random(1);
        for (int length = 0; length < bytes.length; length++) {
            random.nextBytes(bytes);
            assertThat(KeyCodec.hash(bytes, 1, length))
                    .isEqualTo(Hashing.farmHashFingerprint64()
                            .hashBytes(bytes, 1, length)
                            .asLong());
        }
    }
}
