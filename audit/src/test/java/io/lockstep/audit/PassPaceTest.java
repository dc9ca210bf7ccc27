package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.audit.worker.RowPacer;
import org.junit.jupiter.api.Test;

class PassPaceTest {
    private static final long TARGET_SECONDS = 3600;
    private static final long TARGET_NANOS = SECONDS.toNanos(TARGET_SECONDS);

    /** About what each of 48 nodes does for 2 billion orders. */
    private static final long LARGE_ROW_COUNT = 750_000_000;

    private final PassPace pace = new PassPace();
    private long nowNanos;
    private long maxRate;

    @Test
    void smallPassStaysNearTheLowestRate() {
        runPass(300_000);

        assertThat(maxRate).isLessThan(RowPacer.MIN_ROWS_PER_SECOND * 11 / 10);
    }

    @Test
    void firstLargePassFinishesWithinTheTarget() {
        assertThat(runPass(LARGE_ROW_COUNT)).isLessThan(TARGET_SECONDS);
    }

    @Test
    void laterPassesSpreadTheirWorkEvenly() {
        runPass(LARGE_ROW_COUNT);

        for (int pass = 0; pass < 5; pass++) {
            assertThat(runPass(LARGE_ROW_COUNT)).isBetween(TARGET_SECONDS / 2, TARGET_SECONDS);
            assertThat(maxRate).isLessThan(2 * LARGE_ROW_COUNT / TARGET_SECONDS);
        }
    }

    @Test
    void passOverTenTimesTheDataEndsBeforeTheAlert() {
        runPass(LARGE_ROW_COUNT / 10);

        assertThat(runPass(LARGE_ROW_COUNT)).isLessThan(TARGET_SECONDS * 3 / 2);
    }

    @Test
    void slowsDownAgainAfterTheDataHasShrunk() {
        runPass(LARGE_ROW_COUNT);
        runPass(300_000);
        runPass(300_000);

        assertThat(maxRate).isLessThan(RowPacer.MIN_ROWS_PER_SECOND * 11 / 10);
    }

    /** Returns the seconds that the pass takes. */
    private long runPass(long rowCount) {
        pace.startPass(nowNanos, TARGET_NANOS);
        maxRate = 0;
        long elapsedSeconds = 0;
        for (long remainingCount = rowCount; remainingCount > 0; elapsedSeconds++) {
            long rate = pace.updateRate(nowNanos, TARGET_NANOS);
            maxRate = Math.max(maxRate, rate);
            remainingCount -= rate;
            nowNanos += SECONDS.toNanos(1);
        }
        pace.finishPass(nowNanos, TARGET_NANOS);
        return elapsedSeconds;
    }
}
