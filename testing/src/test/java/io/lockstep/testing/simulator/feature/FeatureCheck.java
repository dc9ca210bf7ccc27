package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.CheckCounts;

/** The conditions that the workloads check. */
enum FeatureCheck implements CheckCounts.Check {
    TRANSACTION_OUTCOME(800),
    MULTI_KEY_OUTCOME(900),
    INTERRUPTED_COMMIT(75),
    SAVEPOINT(700),
    LOCKED_READ(600),
    BULK_WRITE(700),
    FAILED_BULK_WRITE(70),
    KEY_MOVE(2_500),
    UNIQUE_INDEX(2_000),
    INDEX_READ(5_000),
    SCHEMA_CHANGE(900),
    FAILED_SCHEMA_CHANGE(350),
    INTERRUPTED_SCHEMA_CHANGE(70),
    CONSTRAINT_BEFORE_WRITE(90),
    WRITE_BEFORE_CONSTRAINT(140),
    REFILL(1_200),
    SEQUENCE(12_000),
    ADVISORY_LOCK(350),
    ADVISORY_LOCK_RELEASE(15),
    SCAN(1_200),
    PIPELINED_READ(500),
    CURSOR(400),
    CHANGE_FEED(10_000),
    RESUMED_CHANGE_FEED(2_000),
    TOP_K_VIEW(240),
    WIDE_VIEW(450),
    BACKUP(2_000),
    SESSION_STATE(500),
    CANCEL(80),
    SYSTEM_VIEW(300);

    private final int minCount;

    FeatureCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
