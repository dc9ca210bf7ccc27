package io.lockstep.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ParameterBatchTest {
    @Test
    void halvesKeepTheRowsOfEachKeyTogetherAndInOrder() {
        assertThat(splitSixRows(3)).containsExactly(new byte[] {1, 0, 1, 3}, new byte[] {1, 1, 1, 2, 1, 4, 1, 5});
    }

    @Test
    void halvesOfOneKeyHaveEqualRowCounts() {
        assertThat(splitSixRows(1)).containsExactly(new byte[] {1, 0, 1, 1, 1, 2}, new byte[] {1, 3, 1, 4, 1, 5});
    }

    private static List<byte[]> splitSixRows(long keyCount) {
        ParameterBatch batch = new ParameterBatch();
        for (byte row = 0; row < 6; row++) {
            batch.add(KeyCodec.encodeValue(row % keyCount), new byte[] {row}, 0, 1);
        }
        return batch.splitInHalves().stream().map(ParameterBatch::toPackedRows).toList();
    }

    @Test
    void shardKeysAreDistinctAndAscending() {
        Random random = new Random(1);
        List<Supplier<Object>> generators = List.of(
                random::nextLong,
                () -> random.nextLong(-300, 300),
                () -> "customer-" + random.nextInt(500),
                () -> "é".repeat(random.nextInt(8)) + random.nextInt(20));
        for (Supplier<Object> generator : generators) {
            ParameterBatch batch = new ParameterBatch();
            Set<byte[]> expected = new TreeSet<>(Arrays::compareUnsigned);
            for (int row = 0; row < 1000; row++) {
                byte[] key = KeyCodec.encodeValue(generator.get());
                batch.add(key, new byte[1], 0, 1);
                expected.add(key);
            }

            assertThat(batch.listShardKeys()).containsExactlyElementsOf(expected);
        }
    }
}
