package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    @Test
    void keepsEveryKeyAcrossLayersAndRejectsMostOthers() {
        SplittableRandom random = new SplittableRandom(1);
        int[] hashes = random.ints(100_000).toArray();
        KeyFilter filter = new KeyFilter(0);
        KeyFilter scanned = new KeyFilter(20_000);
        Arrays.stream(hashes, 0, 20_000).forEach(scanned::add);
        filter.addAll(scanned);
        Arrays.stream(hashes, 20_000, hashes.length).forEach(filter::add);
        assertThat(Arrays.stream(hashes).allMatch(filter::mightContain)).isTrue();
        assertThat(random.ints(100_000).filter(filter::mightContain).count()).isLessThan(3000);
    }
}
