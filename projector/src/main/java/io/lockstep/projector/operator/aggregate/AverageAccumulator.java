package io.lockstep.projector.operator.aggregate;

import io.lockstep.sql.type.Numerics;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** {@code avg}, as an exact numeric sum divided by a count. */
record AverageAccumulator(Accumulator sum, CountAccumulator count) implements Accumulator {
    @Override
    public void add(Group group, Object value, long weight) {
        sum.add(group, value, weight);
        count.add(group, value, weight);
    }

    @Override
    public @Nullable Object getResult(Group group) {
        return sum.getResult(group) instanceof BigDecimal total
                ? Numerics.divide(total, BigDecimal.valueOf(count.getResult(group)))
                : null;
    }
}
