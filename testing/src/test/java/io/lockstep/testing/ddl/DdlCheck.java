package io.lockstep.testing.ddl;

import io.lockstep.testing.simulator.CheckCounts;

/** The conditions that {@link DdlHistory} checks. */
public enum DdlCheck implements CheckCounts.Check {
    COMMITTED_DDL(1500),
    ROLLED_BACK_DDL(2600),
    INTERRUPTED_DDL(350),
    WRITE_OUTCOME(3900),
    DEPENDENCY(750),
    CONSTRAINT(2300),
    READ(75_000),
    SNAPSHOT(9000),
    BACKUP(49_000),
    FEED(4000);

    private final int minCount;

    DdlCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
