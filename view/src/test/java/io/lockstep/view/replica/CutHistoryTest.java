package io.lockstep.view.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CutHistoryTest {
    @Test
    void toleratesMoreLagBetweenReplicasWithLongerCutIntervalsAndWhenAllOfThemLag() {
        CutHistory history = new CutHistory(0);
        for (long cut = 10; cut <= 1000; cut += 10) {
            history.onTick(cut, 0);
        }
        assertThat(history.findOldestCommonCut(998, MILLISECONDS.toNanos(5))).isEqualTo(990);
        assertThat(history.findOldestCommonCut(998, MILLISECONDS.toNanos(25))).isEqualTo(950);
        assertThat(history.findOldestCommonCut(798, MILLISECONDS.toNanos(25))).isEqualTo(750);
        assertThat(history.findOldestCommonCut(1, MILLISECONDS.toNanos(25))).isEqualTo(500);
    }
}
