package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.SortedElements;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import org.jspecify.annotations.Nullable;

/** {@code min} or {@code max}. It keeps every distinct value, since any of them may become the result. */
record ExtremumAccumulator(StepContext context, MultisetTable values, boolean isMaximum) implements Accumulator {
    @Override
    public void add(Group group, Object value, long weight) {
        context.countValue("an argument of min or max with its sort key", 2 * Values.estimateValueBytes(value));
        values.get(group.keyBytes())
                .add(SortedElements.encode(KeyCodec.encodeValue(value), new Object[] {value}), weight);
    }

    @Override
    public @Nullable Object getResult(Group group) {
        SortedMultiset groupValues = values.get(group.keyBytes());
        SortedMultiset.Cursor extremum = isMaximum ? groupValues.findLast() : groupValues.findFirst();
        return extremum == null ? null : SortedElements.decodeRow(extremum.element())[0];
    }
}
