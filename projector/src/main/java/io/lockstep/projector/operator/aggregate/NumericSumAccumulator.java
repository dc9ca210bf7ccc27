package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;

/**
 * {@code sum} of numerics. As in PostgreSQL, its scale is the largest among the values, so it decreases when those are
 * retracted. One scale is counted in the group itself, because most columns have only one.
 */
final class NumericSumAccumulator implements Accumulator {
    private final int sumSlot;
    private final int inlineScaleSlot;
    private final int inlineCountSlot;
    private final int otherCountSlot;
    private final SortedMultiset otherScales;
    private final ByteWriter scaleElement = new ByteWriter();

    NumericSumAccumulator(GroupLayout layout, StageState state) {
        sumSlot = layout.reserveSum();
        inlineScaleSlot = layout.reserveCounter();
        inlineCountSlot = layout.reserveCounter();
        otherCountSlot = layout.reserveCounter();
        otherScales = new SortedMultiset(state);
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        long[] counters = group.counters;
        int scale = DecimalSum.readScale(row, offset);
        if (hasNoValues(group)) {
            counters[inlineScaleSlot] = scale;
            group.sums[sumSlot].setZero();
        }
        group.sums[sumSlot].addField(row, offset, weight);
        if (scale == counters[inlineScaleSlot]) {
            counters[inlineCountSlot] += weight;
        } else {
            counters[otherCountSlot] += weight;
            scaleElement.reset();
            scaleElement.writeInt(scale);
            otherScales.select(group.key).add(scaleElement, weight);
        }
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        if (hasNoValues(group)) {
            RowCodec.writeValue(output, null);
        } else {
 group.sums[sumSlot].writeField(output, findLargestScale(group));
 }
    }

    private int findLargestScale(Group group) {
        int scale = group.counters[inlineCountSlot] > 0 ? (int) group.counters[inlineScaleSlot] : 0;
        if (group.counters[otherCountSlot] == 0) {
            return scale;
        }
        checkState(otherScales.select(group.key).seekLast(), "a sum lacks the scales of its values");
        scaleElement.reset();
        otherScales.copyElement(scaleElement);
        return Math.max(scale, Ints.fromByteArray(scaleElement.array()));
    }

    private boolean hasNoValues(Group group) {
        return group.counters[inlineCountSlot] == 0 && group.counters[otherCountSlot] == 0;
    }
}
