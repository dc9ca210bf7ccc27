package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.storage.ByteSlice;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteCacheTest {
    private final ByteCache cache = new ByteCache(256 << 10);

    @Test
    void returnsTheLastValueOrNothing() {
        SplittableRandom random = new SplittableRandom(1);
        byte[][] expected = new byte[3000][];
        int hitCount = 0;
        for (int step = 0; step < 100_000; step++) {
            int id = random.nextInt(expected.length);
            // Equal hashes make the cache compare keys.
            int hash = HashCommon.mix(id / 2);
            if (random.nextBoolean()) {
                byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 30_000 : 100)];
                random.nextBytes(value);
                expected[id] = random.nextInt(5) == 0 ? null : value;
                cache.put(hash, createKey(id), expected[id] == null ? null : new ByteSlice().wrap(value));
            } else if (cache.get(hash, createKey(id)) != null) {
                hitCount++;
                assertThat(cache.get(hash, createKey(id)).toByteArray()).isEqualTo(expected[id]);
            }
        }
        assertThat(hitCount).isGreaterThan(5000);
    }

    @Test
    void evictsOnlyTheUnusedKey() {
        for (int id = 0; id < 100_000; id++) {
            cache.addKey(HashCommon.mix(id), createKey(id));
            assertThat(cache.get(HashCommon.mix(0), createKey(0))).isNotNull();
        }
        assertThat(cache.get(HashCommon.mix(1), createKey(1))).isNull();
    }

    private static ByteSlice createKey(int id) {
        return new ByteSlice().wrap(Ints.toByteArray(id));
    }
}
