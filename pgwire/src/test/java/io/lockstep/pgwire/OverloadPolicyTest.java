package io.lockstep.pgwire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadPolicyTest {
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);

    private final OverloadPolicy policy = new OverloadPolicy(0);
    private long nowNanos;

    @Test
    void shortTurnsThatStarveRefusedPipelinesKeepAboutHalfOfTheLoop() {
        assertThat(runWindows(1000, 50_000, true)).isBetween(380, 520);
        assertThat(runWindows(1000, 50_000, false)).isEqualTo(1000);
    }

    @Test
    void fewShortTurnsAreNeverRefused() {
        int turnCount = OverloadPolicy.MIN_SHORT_TURNS_PER_WINDOW;

        assertThat(runWindows(turnCount, WINDOW_NANOS / turnCount, true)).isEqualTo(turnCount);
    }

    @Test
    void cheapShortTurnsAreNotRefused() {
        assertThat(runWindows(1000, 10_000, true)).isEqualTo(1000);
    }

    /** Pipelines get the time that the admitted short turns leave. Returns how many of those the last window had. */
    private int runWindows(int shortTurnCount, long shortTurnCostNanos, boolean arePipelinesLate) {
        int admittedCount = 0;
        for (int window = 0; window < 40; window++, nowNanos += WINDOW_NANOS) {
            admittedCount = 0;
            for (int i = 0; i < shortTurnCount; i++) {
                admittedCount += policy.shouldRefuse(true, false, nowNanos) ? 0 : 1;
            }
            boolean isRefused = policy.shouldRefuse(false, arePipelinesLate, nowNanos);
            policy.recordTurn(false, isRefused, WINDOW_NANOS - admittedCount * shortTurnCostNanos);
        }
        return admittedCount;
    }
}
