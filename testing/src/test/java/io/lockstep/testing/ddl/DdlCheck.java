package io.lockstep.testing.ddl;

import io.lockstep.testing.simulator.CheckCounts;

/** The conditions that {@link DdlHistory} checks. */
public enum DdlCheck implements CheckCounts.Check {
    COMMITTED_DDL(1),
    ROLLED_BACK_DDL(1),
    INTERRUPTED_DDL(1),
    WRITE_OUTCOME(1),
    DEPENDENCY(1),
    CONSTRAINT(1),
    READ(1),
    SNAPSHOT(1),
    BACKUP(1),
    FEED(1);

    private final int minCount;

    DdlCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
