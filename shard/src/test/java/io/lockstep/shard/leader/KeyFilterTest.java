package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    private static final int KEY_COUNT = 100_000;

    private final KeyFilter filter = new KeyFilter(2 * KEY_COUNT);

    @Test
    void containsTheKeysOfAllThreadsAndFewOthers() {
        streamHashes(0).parallel().forEach(filter::add);

        assertThat(streamHashes(0).allMatch(filter::mightContain)).isTrue();
        assertThat(streamHashes(1).filter(filter::mightContain).count()).isLessThan(KEY_COUNT / 100);
    }

    @Test
    void onlyDistinctKeysFillIt() {
        IntStream.range(0, 5).flatMap(_ -> streamHashes(0)).forEach(filter::add);
        assertThat(filter.isFull()).isFalse();

        IntStream.range(0, 5).flatMap(KeyFilterTest::streamHashes).forEach(filter::add);
        assertThat(filter.isFull()).isTrue();
    }

    private static IntStream streamHashes(int group) {
        return IntStream.range(group * KEY_COUNT, (group + 1) * KEY_COUNT).map(HashCommon::murmurHash3);
    }
}
