package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CoveredKeySetTest {
    @Test
    void containsExactlyTheAddedKeys() {
        var keys = new CoveredKeySet(64 << 20);
        Set<List<Object>> expected = new HashSet<>();
        Random random = new Random(1);
        for (int step = 0; step < 100_000; step++) {
            long number = random.nextInt(-3000, 3000);
            List<Object> values = List.of(number, number << 20, "key " + number, new UUID(1, number));
            Object value = values.get(random.nextInt(values.size()));
            long revision = random.nextInt(2);
            ByteSlice key = createKey(revision, value);

            assertThat(keys.contains(key)).isEqualTo(expected.contains(List.of(revision, value)));
            if (random.nextInt(4) == 0) {
                keys.add(key);
                expected.add(List.of(revision, value));
            }
        }
    }

    @Test
    void millionDenseIntegersFitInAMegabyte() {
        var keys = new CoveredKeySet(1 << 20);
        LongStream.range(0, 1_000_000).forEach(id -> keys.add(createKey(1, id)));

        assertThat(keys.getEvictionCount()).isZero();
        assertThat(LongStream.range(0, 1_000_000).allMatch(id -> keys.contains(createKey(1, id))))
                .isTrue();
    }

    private static ByteSlice createKey(long revision, Object value) {
        byte[] storageKey = StorageKeys.forRow(KeyCodec.partitionOfValue(value, 64), 7, KeyCodec.encodeValue(value));
        return new ByteSlice().wrap(Bytes.concat(Longs.toByteArray(revision), storageKey));
    }
}
