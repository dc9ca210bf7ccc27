package io.lockstep.testing.simulator;

/** The conditions that {@link ClusterScenario} checks. */
enum PromiseCheck implements CheckCounts.Check {
    P1(4_500),
    P2(6_000),
    P3(3_000),
    P4(6_000),
    P5(2_500),
    P6(200_000),
    P7(1_000),
    REFUSED_WRITE(100),
    KEYED_TABLE_READ(600),
    REFERENCE_CHECK(2_500),
    CONTINUOUS_AUDIT(1_000);

    private final int minCount;

    PromiseCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
