package io.lockstep.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingPolicyTest {
    private final PacingPolicy policy = PacingPolicy.forCluster(12, 4);

    @Test
    void laneOfABusyClusterIsPacedAlthoughItHasFewEntries() {
        assertThat(policy.withClusterLoad(20_000).computeRoundIntervalNanos(2_500, 0.1))
                .isEqualTo(PacingPolicy.LOADED_ROUND_INTERVAL_NANOS);
    }

    @Test
    void quietClusterAndQuietLaneDoNotWait() {
        assertThat(policy.withClusterLoad(2_500).computeRoundIntervalNanos(2_500, 0.1))
                .isZero();
        assertThat(policy.withClusterLoad(20_000).computeRoundIntervalNanos(100, 0.1))
                .isZero();
    }
}
