package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.SortedElements;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;

/** {@code min} or {@code max}. It keeps every distinct value, since any of them may become the result. */
final class ExtremumAccumulator implements Accumulator {
    private final StepContext context;
    private final SortedMultiset values;
    private final boolean isMaximum;
    private final ByteWriter element = new ByteWriter();

    ExtremumAccumulator(StepContext context, SortedMultiset values, boolean isMaximum) {
        this.context = context;
        this.values = values;
        this.isMaximum = isMaximum;
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        context.countValue(
                "an argument of min or max with its sort key", 2L * (RowCodec.skipField(row, offset) - offset));
        SortedElements.encodeField(element, row, offset);
        values.select(group.key).add(element, weight);
        element.resetAndTrim();
    }

    @Override
    public void requestState(ByteWriter groupKey, byte[] row, int offset, StateLoader loader) {
        SortedElements.encodeField(element, row, offset);
        values.requestElement(groupKey, element, loader);
        element.reset();
        if (isMaximum) {
            values.requestLastLeaf(groupKey, loader);
        } else {
            values.requestFirstLeaves(groupKey, 1, loader);
        }
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        values.select(group.key);
        if (isMaximum ? values.seekLast() : values.seekFirst()) {
            values.copyElement(element);
            output.writeBytes(
                    element.array(), SortedElements.getRowOffset(element), SortedElements.getRowLength(element));
            element.resetAndTrim();
        } else {
            RowCodec.writeValue(output, null);
        }
    }
}
