package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.SortedElements;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;

/** Gives {@code delegate} one of each set of equal values, such as 1.0 and 1.00, and always one that is still present. */
final class DistinctAccumulator implements Accumulator {
    private final StepContext context;
    private final SortedMultiset values;
    private final Accumulator delegate;
    private final ByteWriter element = new ByteWriter();
    private final ByteWriter representative = new ByteWriter();

    DistinctAccumulator(StepContext context, SortedMultiset values, Accumulator delegate) {
        this.context = context;
        this.values = values;
        this.delegate = delegate;
    }

    /** The smallest of the equal elements represents them. */
    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        context.countValue("a DISTINCT argument with its sort key", 2L * (RowCodec.skipField(row, offset) - offset));
        SortedElements.encodeField(element, row, offset);
        values.select(group.key);
        if (weight > 0) {
            replaceRepresentative(group, 1);
            values.add(element, weight);
        } else if (values.add(element, weight) == 0) {
            replaceRepresentative(group, -1);
        }
        element.resetAndTrim();
        representative.resetAndTrim();
    }

    @Override
    public void requestState(ByteWriter groupKey, byte[] row, int offset, StateLoader loader) {
        SortedElements.encodeField(element, row, offset);
        values.requestElement(groupKey, element, loader);
        element.reset();
        delegate.requestState(groupKey, row, offset, loader);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        delegate.writeResult(group, output);
    }

    /** If {@link #element} precedes all stored equal elements, replaces their representative by it, or with -1 the reverse. */
    private void replaceRepresentative(Group group, int sign) {
        int keyLength = SortedElements.getRowOffset(element);
        if (values.seekCeiling(element.array(), keyLength)) {
            values.copyElement(representative);
        }
        if (representative.size() > keyLength
                && Arrays.equals(representative.array(), 0, keyLength, element.array(), 0, keyLength)) {
            if (Arrays.compareUnsigned(
                            representative.array(), 0, representative.size(), element.array(), 0, element.size())
                    <= 0) {
                return;
            }
            delegate.add(group, (sign > 0 ? representative : element).array(), keyLength, -1);
            delegate.add(group, (sign > 0 ? element : representative).array(), keyLength, 1);
        } else {
            delegate.add(group, element.array(), keyLength, sign);
        }
    }
}
