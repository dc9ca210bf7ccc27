package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;

/**
 * {@code sum} of numerics. As in PostgreSQL, its scale is the largest among the values, so it decreases when those are
 * retracted. One scale is counted in the group itself, because most columns have only one.
 */
final class NumericSumAccumulator implements Accumulator {
    /** The work for a digit of the sum, in copied bytes. */
    private static final int COST_PER_DIGIT = 8;

    private final StepContext context;
    private final DecimalSum sum = new DecimalSum();
    private final int sumSlot;
    private final int inlineScaleSlot;
    private final int inlineCountSlot;
    private final int otherCountSlot;
    private final SortedMultiset otherScales;
    private final ByteWriter buffer = new ByteWriter();

    NumericSumAccumulator(StepContext context, GroupLayout layout, StageState state) {
        this.context = context;
        sumSlot = layout.reserveSum();
        inlineScaleSlot = layout.reserveCounter();
        inlineCountSlot = layout.reserveCounter();
        otherCountSlot = layout.reserveCounter();
        otherScales = new SortedMultiset(state);
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        int scale = DecimalSum.readScale(row, offset);
        if (hasNoValues(group)) {
            group.setCounter(inlineScaleSlot, scale);
            sum.setZero();
        } else {
            group.readSum(sumSlot, sum);
        }
        sum.addField(row, offset, weight);
        buffer.reset();
        sum.writeField(buffer);
        group.setSum(sumSlot, buffer);
        context.countBytes((long) COST_PER_DIGIT * buffer.size());
        if (scale == group.getCounter(inlineScaleSlot)) {
            group.addToCounter(inlineCountSlot, weight);
        } else {
            group.addToCounter(otherCountSlot, weight);
            buffer.reset();
            buffer.writeInt(scale);
            otherScales.select(group.key).add(buffer, weight);
        }
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        if (hasNoValues(group)) {
            RowCodec.writeValue(output, null);
        } else {
            group.readSum(sumSlot, sum);
            sum.writeField(output, findLargestScale(group));
        }
    }

    private int findLargestScale(Group group) {
        int scale = group.getCounter(inlineCountSlot) > 0 ? (int) group.getCounter(inlineScaleSlot) : 0;
        if (group.getCounter(otherCountSlot) == 0) {
            return scale;
        }
        checkState(otherScales.select(group.key).seekLast(), "a sum lacks the scales of its values");
        buffer.reset();
        otherScales.copyElement(buffer);
        return Math.max(scale, Ints.fromByteArray(buffer.array()));
    }

    private boolean hasNoValues(Group group) {
        return group.getCounter(inlineCountSlot) == 0 && group.getCounter(otherCountSlot) == 0;
    }
}
