package io.lockstep.projector;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FeedHistoryTest {
    private static final long LARGE_DISK_BYTES = 100L << 30;

    private final FeedHistory history = new FeedHistory();

    @Test
    void keepsTheCutsOfTheRetentionUnlessTheDiskIsNearlyFull() {
        assertThat(history.advanceFirstNeededCut(10, 100, 0, LARGE_DISK_BYTES)).isZero();
        assertThat(history.advanceFirstNeededCut(20, 100, SECONDS.toNanos(100), LARGE_DISK_BYTES))
                .isZero();
        assertThat(history.advanceFirstNeededCut(30, 100, SECONDS.toNanos(101), LARGE_DISK_BYTES))
                .isEqualTo(10);
        assertThat(history.advanceFirstNeededCut(40, 100, SECONDS.toNanos(102), 1L << 30))
                .isEqualTo(40);
    }
}
