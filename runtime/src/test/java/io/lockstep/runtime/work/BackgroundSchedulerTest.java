package io.lockstep.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class BackgroundSchedulerTest {
    private static final long SLICE_NANOS = 250_000;

    private long nowNanos;
    private long loopCpuNanos;
    private final BackgroundScheduler scheduler = new BackgroundScheduler(1, () -> loopCpuNanos, 0);

    @Test
    void adaptsShareToLoadOfLoop() {
        assertThat(measureShare(false)).isCloseTo(0.95, within(0.01));
        assertThat(measureShare(true)).isCloseTo(0.1, within(0.01));
        assertThat(measureShare(false)).isCloseTo(0.95, within(0.01));
    }

    @Test
    void slicesAreLongOnlyWhileLoopIsIdle() {
        measureShare(false);
        assertThat(scheduler.getSliceNanos()).isGreaterThan(SLICE_NANOS);
        measureShare(true);
        assertThat(scheduler.getSliceNanos()).isEqualTo(SLICE_NANOS);
    }

    /** Runs one background thread on the core of one loop, in virtual time. */
    private double measureShare(boolean isLoopBusy) {
        long startNanos = nowNanos;
        int sliceCount = 20_000;
        for (int index = 0; index < sliceCount; index++) {
            nowNanos += SLICE_NANOS;
            long delayNanos = scheduler.chargeSlice(SLICE_NANOS, nowNanos);
            nowNanos += delayNanos;
            loopCpuNanos += isLoopBusy ? delayNanos : 0;
        }
        return (double) sliceCount * SLICE_NANOS / (nowNanos - startNanos);
    }
}
