package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.SortedElements;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives {@code delegate} one of each set of equal values, such as 1.0 and 1.00, and always one that is still present. */
record DistinctAccumulator(StepContext context, MultisetTable values, Accumulator delegate) implements Accumulator {
    @Override
    public void add(Group group, Object value, long weight) {
        context.countValue("a DISTINCT argument with its sort key", 2 * Values.estimateValueBytes(value));
        SortedMultiset groupValues = values.get(group.keyBytes());
        byte[] valueKey = KeyCodec.encodeValue(value);
        byte[] before = findRepresentative(groupValues, valueKey);
        groupValues.add(SortedElements.encode(valueKey, new Object[] {value}), weight);
        byte[] after = findRepresentative(groupValues, valueKey);
        if (Arrays.equals(before, after)) {
            return;
        }
        if (before != null) {
            delegate.add(group, SortedElements.decodeRow(before)[0], -1);
        }
        if (after != null) {
            delegate.add(group, SortedElements.decodeRow(after)[0], 1);
        }
    }

    @Override
    public @Nullable Object getResult(Group group) {
        return delegate.getResult(group);
    }

    private static byte @Nullable [] findRepresentative(SortedMultiset groupValues, byte[] valueKey) {
        SortedMultiset.Cursor cursor = groupValues.findCeiling(valueKey);
        byte[] element = cursor == null ? null : cursor.element();
        return element != null && Arrays.mismatch(element, valueKey) == valueKey.length ? element : null;
    }
}
