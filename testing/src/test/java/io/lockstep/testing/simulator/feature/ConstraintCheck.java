package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.CheckCounts;

/** The conditions of {@link ConstraintWorkload}. */
enum ConstraintCheck implements CheckCounts.Check {
    NO_ORPHAN(500),
    NO_ORPHAN_IN_VIEW(500),
    NO_DUPLICATE(500),
    EXACT_ENTRIES(500),
    REMOVED_PARENT(500),
    REFUSED_WRITE(500),
    BUILT_INDEX(20),
    CONSTRAINT_LOCKS(20);

    private final int minCount;

    ConstraintCheck(int minCount) {
        this.minCount = minCount;
    }

    @Override
    public int getMinCount() {
        return minCount;
    }
}
