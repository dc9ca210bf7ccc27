package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Encodes the changes of a lookup for a sink. Its input never holds two rows for one key and partition. */
public final class LookupEncoder extends UpdatePairingOperator {
    private final StepContext context;
    private final int keyCount;
    private final int columnCount;
    private final ToIntFunction<Object[]> viewPartition;
    private final int channel;
    private final Consumer<EncodedChange> sink;
    private final EncodedChange change = new EncodedChange();

    /** The input rows start with the columns of the plan of {@code lookup}. */
    public LookupEncoder(
            StepContext context,
            Operator input,
            int lookupIndex,
            IndexLayout.Lookup lookup,
            ToIntFunction<Object[]> viewPartition,
            Consumer<EncodedChange> sink) {
        super(input, false);
        this.context = context;
        this.sink = sink;
        this.keyCount = lookup.referenceColumns().size();
        this.columnCount = keyCount + lookup.valueColumnCount();
        this.viewPartition = viewPartition;
        this.channel = ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupIndex;
    }

    @Override
    void onUpdate(Object[] before, Object[] after) {
        boolean isReplaced = Arrays.equals(
                        before,
                        0,
                        keyCount,
                        after,
                        0,
                        keyCount,
                        (first, second) -> Objects.deepEquals(first, second) ? 0 : 1)
                && viewPartition.applyAsInt(before) == viewPartition.applyAsInt(after);
        if (!isReplaced || (encodeKey(before, -1) && hasLongKey())) {
            onChange(before, -1);
        }
        onChange(after, 1);
    }

    @Override
    void onChange(Object[] row, long weight) {
        context.countValue("a row of the view", Values.estimateRowBytes(row));
        if (encodeKey(row, weight)) {
            if (hasLongKey()) {
                context.emitLongKeyError(weight);
            } else {
                sendRow(row, weight);
            }
        }
        change.trim();
    }

    /** Starts {@link #change}, and returns false if the key has a null. */
    private boolean encodeKey(Object[] row, long weight) {
        change.reset(viewPartition.applyAsInt(row), channel, weight);
        for (int column = 0; column < keyCount; column++) {
            if (row[column] == null) {
                return false;
            }
            KeyCodec.writeValue(change.key(), row[column]);
        }
        return true;
    }

    private boolean hasLongKey() {
        return change.key().size() > ChangeFormat.MAX_KEY_BYTES;
    }

    private void sendRow(Object[] row, long weight) {
        checkState(Math.abs(weight) == 1, "a row of the lookup on channel %s has weight %s", channel, weight);
        for (int column = keyCount; weight > 0 && column < columnCount; column++) {
            RowCodec.writeValue(change.value(), row[column]);
        }
        sink.accept(change);
    }
}
