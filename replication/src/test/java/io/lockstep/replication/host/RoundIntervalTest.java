package io.lockstep.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.raft.RaftTiming;
import io.lockstep.runtime.PacingPolicy;
import org.junit.jupiter.api.Test;

class RoundIntervalTest {
    private final LoadMeter load = new LoadMeter();
    private PacingPolicy policy = PacingPolicy.forCluster(3, 1);
    private long entryCount;
    private long cpuNanos;

    @Test
    void growsWithTheEntryRate() {
        assertThat(runTicks(2_000, 0.2)).isZero();
        assertThat(runTicks(7_000, 0.2)).isEqualTo(MILLISECONDS.toNanos(2));
        assertThat(runTicks(100_000, 0.2)).isEqualTo(PacingPolicy.LOADED_ROUND_INTERVAL_NANOS);
    }

    @Test
    void followsTheUtilizationOfTheLoop() {
        assertThat(runTicks(2_000, 0.6)).isStrictlyBetween(0L, PacingPolicy.LOADED_ROUND_INTERVAL_NANOS);
        assertThat(runTicks(2_000, 0.9)).isEqualTo(PacingPolicy.LOADED_ROUND_INTERVAL_NANOS);
        assertThat(runTicks(2_000, 0.2)).isZero();
    }

    @Test
    void rareEntriesNeverWait() {
        policy = PacingPolicy.forCluster(100, 1);

        assertThat(runTicks(400, 1)).isZero();
        assertThat(runTicks(600, 0)).isEqualTo(MILLISECONDS.toNanos(8));
    }

    private long runTicks(long entriesPerSecond, double utilization) {
        long intervalNanos = 0;
        for (int tick = 0; tick < 20; tick++) {
            entryCount += entriesPerSecond / 10;
            cpuNanos += (long) (utilization * RaftTiming.TICK_NANOS);
            load.recordTick(entryCount, cpuNanos);
            intervalNanos = policy.computeRoundIntervalNanos(load.entriesPerSecond(), load.utilization());
        }
        return intervalNanos;
    }
}
