package io.lockstep.projector.operator.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.StageState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} of numerics. As in PostgreSQL, its scale is the largest among the values, so it decreases when those are
 * retracted. One scale is counted in the group itself, because most columns have only one.
 */
final class NumericSumAccumulator implements Accumulator {
    private final int sumSlot;
    private final int inlineScaleSlot;
    private final int inlineCountSlot;
    private final int otherCountSlot;
    private final MultisetTable otherScales;

    NumericSumAccumulator(GroupLayout layout, StageState state) {
        sumSlot = layout.reserveValue();
        inlineScaleSlot = layout.reserveCounter();
        inlineCountSlot = layout.reserveCounter();
        otherCountSlot = layout.reserveCounter();
        otherScales = new MultisetTable(state);
    }

    @Override
    public void add(Group group, Object value, long weight) {
        long[] counters = group.counters;
        BigDecimal operand = (BigDecimal) value;
        int scale = Math.max(0, operand.scale());
        if (hasNoValues(group)) {
            counters[inlineScaleSlot] = scale;
            group.values[sumSlot] = BigDecimal.ZERO;
        }
        group.values[sumSlot] = ((BigDecimal) group.values[sumSlot]).add(operand.multiply(BigDecimal.valueOf(weight)));
        if (scale == counters[inlineScaleSlot]) {
            counters[inlineCountSlot] += weight;
        } else {
            counters[otherCountSlot] += weight;
            otherScales.get(group.keyBytes()).add(Ints.toByteArray(scale), weight);
        }
    }

    @Override
    public @Nullable Object getResult(Group group) {
        if (hasNoValues(group)) {
            return null;
        }
        int scale = group.counters[inlineCountSlot] > 0 ? (int) group.counters[inlineScaleSlot] : 0;
        if (group.counters[otherCountSlot] > 0) {
            byte[] largest =
                    requireNonNull(otherScales.get(group.keyBytes()).findLast()).element();
            scale = Math.max(scale, Ints.fromByteArray(largest));
        }
        return ((BigDecimal) group.values[sumSlot]).setScale(scale, RoundingMode.UNNECESSARY);
    }

    private boolean hasNoValues(Group group) {
        return group.counters[inlineCountSlot] == 0 && group.counters[otherCountSlot] == 0;
    }
}
