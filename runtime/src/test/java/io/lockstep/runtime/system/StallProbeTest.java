package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.os.StealTime;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallProbeTest {
    private static final long DURATION_NANOS = SECONDS.toNanos(100);

    @Test
    void earlyAndSlightlyLateWakeUpsAreNoStall() {
        StallProbe probe = new StallProbe(() -> new StealTime(0, 0));
        long nowNanos = 0;
        for (int i = 0; i < 1000; i++) {
            nowNanos += probe.recordWakeUp(nowNanos) + (i % 2 == 0 ? -1000 : 900_000);
        }

        assertThat(probe.getStalledNanos()).isZero();
    }

    @Test
    void estimatesTheShareOfLongAndOfShortStalls() {
        assertThat(measureHalfSpeedShare(MILLISECONDS.toNanos(50))).isBetween(0.45, 0.55);
        assertThat(measureHalfSpeedShare(MILLISECONDS.toNanos(5))).isBetween(0.37, 0.5);
    }

    @Test
    void stealTimeCountsAlthoughNoWakeUpIsLate() {
        AtomicLong readCount = new AtomicLong();
        StallProbe probe = new StallProbe(() -> {
            long count = readCount.incrementAndGet();
            return StealTime.parseLine("cpu  %d 0 7 %d 0 0 0 %d 5 0".formatted(30 * count, 10 * count, 60 * count));
        });
        for (long nowNanos = 0; nowNanos <= DURATION_NANOS; ) {
            nowNanos += probe.recordWakeUp(nowNanos);
        }

        assertThat(probe.getStalledNanos()).isEqualTo(DURATION_NANOS * 6 / 10);
    }

    /** Running and stalled periods alternate, and both have exponentially distributed lengths. */
    private static double measureHalfSpeedShare(long meanNanos) {
        SplittableRandom random = new SplittableRandom(1);
        StallProbe probe = new StallProbe(() -> new StealTime(0, 0));
        long stallStartNanos = 0;
        long stallEndNanos = 0;
        for (long nowNanos = 0; nowNanos < DURATION_NANOS; ) {
            nowNanos += probe.recordWakeUp(nowNanos);
            while (stallEndNanos < nowNanos) {
                stallStartNanos = stallEndNanos + Math.round(random.nextExponential() * meanNanos);
                stallEndNanos = stallStartNanos + Math.round(random.nextExponential() * meanNanos);
            }
            nowNanos = nowNanos >= stallStartNanos ? stallEndNanos : nowNanos;
        }
        return (double) probe.getStalledNanos() / DURATION_NANOS;
    }
}
