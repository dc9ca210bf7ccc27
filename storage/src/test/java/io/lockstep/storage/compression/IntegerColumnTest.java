package io.lockstep.storage.compression;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IntegerColumnTest {
    private final Random random = new Random(1);

    @Test
    void restoresValuesOfEveryWidthAndForm() {
        for (int round = 0; round < 20_000; round++) {
            int shift = random.nextInt(Long.SIZE);
            long divisor = random.nextBoolean() ? 1 : random.nextLong() >> random.nextInt(Long.SIZE);
            long[] candidates =
                    random.longs(random.nextInt(1, 80)).map(v -> v >> shift).toArray();
            boolean isCumulative = random.nextBoolean();
            long[] values = new long[random.nextInt(1, 70)];
            long base = random.nextBoolean() ? 0 : random.nextLong();
            for (int i = 0; i < values.length; i++) {
                values[i] = base + divisor * candidates[random.nextInt(candidates.length)];
                base = isCumulative ? values[i] : base;
            }
            encodeAndCheck(values);
        }
    }

    @Test
    void restoresExtremeValues() {
        encodeAndCheck(Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, Long.MAX_VALUE, Long.MIN_VALUE);
        encodeAndCheck(Long.MIN_VALUE, 0);
        encodeAndCheck(Long.MAX_VALUE - 2, 1);
    }

    @Test
    void choosesTheSmallestForm() {
        long base = 1L << 50;
        long[] twoValues = {random.nextLong(base), random.nextLong(base)};

        assertThat(encodeAndCheck(LongStream.generate(() -> base).limit(800).toArray()))
                .isLessThan(12);
        assertThat(encodeAndCheck(LongStream.range(base, base + 800).toArray())).isLessThan(20);
        assertThat(encodeAndCheck(
                        random.longs(800, 0, 256).map(v -> base + v * 1_000_000).toArray()))
                .isBetween(800, 820);
        assertThat(encodeAndCheck(
                        random.ints(800, 0, 2).mapToLong(i -> twoValues[i]).toArray()))
                .isBetween(100, 140);
    }

    /** Returns the size of the encoding. */
    private static int encodeAndCheck(long... values) {
        var output = new ByteWriter(0);
        IntegerColumn.writeValues(values, values.length, output);
        var input = new ByteReader(output.toByteArray());
        assertThat(IntegerColumn.readValues(input, values.length)).isEqualTo(values);
        assertThat(input.hasRemaining()).isFalse();
        return output.size();
    }
}
