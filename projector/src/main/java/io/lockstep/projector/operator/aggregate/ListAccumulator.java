package io.lockstep.projector.operator.aggregate;

import com.google.common.base.Joiner;
import io.lockstep.projector.operator.SortedElements;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code array_agg} or {@code string_agg}. Its argument is an array of the call's arguments and then its sort keys. It
 * stores all of them in order, and builds the whole result again when the group changes.
 */
final class ListAccumulator implements Accumulator {
    /** The heap of a decoded value besides its bytes. */
    private static final int VALUE_OVERHEAD_BYTES = 32;

    /** The result reads every element. The rest of a longer list is read when it is needed. */
    private static final int REQUESTED_LEAF_COUNT = 16;

    private final StepContext context;
    private final SortedMultiset elements;
    private final AggregateCall call;
    private final ByteWriter element = new ByteWriter();

    ListAccumulator(StepContext context, SortedMultiset elements, AggregateCall call) {
        this.context = context;
        this.elements = elements;
        this.call = call;
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        context.countValue(
                "an argument of an ordered aggregate with its sort key",
                2L * (RowCodec.skipField(row, offset) - offset));
        int argumentsOffset = RowCodec.payloadOffset(row, offset);
        int keysOffset =
                RowCodec.skipFields(row, argumentsOffset, call.arguments().size());
        int keyOffset = keysOffset;
        for (SortKey key : call.order()) {
            KeyCodec.writeField(element, row, keyOffset, key.descending(), key.nullsFirst());
            keyOffset = RowCodec.skipField(row, keyOffset);
        }
        SortedElements.appendRow(element, row, argumentsOffset, keysOffset - argumentsOffset);
        elements.select(group.key).add(element, weight);
        element.resetAndTrim();
    }

    @Override
    public void requestState(ByteWriter groupKey, byte[] row, int offset, StateLoader loader) {
        elements.requestFirstLeaves(groupKey, REQUESTED_LEAF_COUNT, loader);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        boolean joinsText = call.function() == AggregateFunction.STRING_AGG;
        List<@Nullable Object> values = new ArrayList<>();
        long byteCount = 0;
        for (boolean isFound = elements.select(group.key).seekFirst(); isFound; isFound = elements.seekNext()) {
            elements.copyElement(element);
            int length = SortedElements.getRowLength(element);
            @Nullable
            Object[] arguments = RowCodec.decode(element.array(), SortedElements.getRowOffset(element), length);
            element.resetAndTrim();
            if (joinsText && arguments[0] == null) {
                continue;
            }
            byteCount += (length + VALUE_OVERHEAD_BYTES) * Math.min(elements.getWeight(), Integer.MAX_VALUE);
            context.checkValueSize("the result of an ordered aggregate", byteCount);
            for (long copy = 0; copy < elements.getWeight(); copy++) {
                if (joinsText && !values.isEmpty() && arguments[1] != null) {
                    values.add(arguments[1]);
                }
                values.add(arguments[0]);
            }
        }
        RowCodec.writeValue(
                output, values.isEmpty() ? null : joinsText ? Joiner.on("").join(values) : values);
    }
}
