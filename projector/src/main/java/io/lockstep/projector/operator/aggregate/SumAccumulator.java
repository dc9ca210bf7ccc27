package io.lockstep.projector.operator.aggregate;

import java.math.BigDecimal;

/** A sum, from which an average can be computed. */
interface SumAccumulator extends Accumulator {
    /** Returns the sum of a group that has a value. */
    BigDecimal getSum(Group group);
}
