package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.CheckCounts;

/** The conditions of {@link TransferWorkload}. */
enum TransferCheck implements CheckCounts.Check {
    TRANSFER_SCAN(800),
    TRANSFER_VIEW(5_000),
    TRANSFER_FEED(5_000),
    TRANSFER_BACKUP(700),
    TRANSFER_KEYED_READ(5_000),
    TRANSFER_REFERENCE(1_500),
    TRANSFER_COMMIT_POINT(5_000),
    TRANSFER_OUTCOME(6_000),
    INTERRUPTED_TRANSFER(120),
    TRANSFER_LOCKS(100);

    private final int minCount;

    TransferCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
