package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MinimumRoundIntervalTest {
    @Test
    void appliesOnlyWhileTheHostIsBusy() {
        RoundPacer pacer = new RoundPacer(0);
        pacer.tick(100);
        assertThat(pacer.intervalNanos()).isZero();
        pacer.setMinimumInterval(MILLISECONDS.toNanos(8));
        pacer.tick(200);
        assertThat(pacer.intervalNanos()).isEqualTo(MILLISECONDS.toNanos(8));
        pacer.tick(210);
        assertThat(pacer.intervalNanos()).isZero();
    }
}
