package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Encodes the changes of a lookup as {@link ViewChanges}. Its input never holds two rows for one key and partition. */
public final class LookupEncoder extends UpdatePairingOperator {
    private final int keyCount;
    private final int columnCount;
    private final ToIntFunction<Object[]> viewPartition;
    private final int channel;
    private final ByteWriter buffer = new ByteWriter();

    /** The input rows start with the columns of the plan of {@code lookup}. */
    public LookupEncoder(
            Operator input, int lookupIndex, IndexLayout.Lookup lookup, ToIntFunction<Object[]> viewPartition) {
        super(input, false);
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
        if (!isReplaced) {
            onChange(before, -1);
        }
        onChange(after, 1);
    }

    @Override
    void onChange(Object[] row, long weight) {
        buffer.reset();
        for (int column = 0; column < keyCount; column++) {
            if (row[column] == null) {
                return;
            }
            KeyCodec.writeValue(buffer, row[column]);
        }
        byte[] key = buffer.toByteArray();
        checkState(Math.abs(weight) == 1, "a row of the lookup on channel %s has weight %s", channel, weight);
        enqueue(
                ViewChanges.create(
                        viewPartition.applyAsInt(row),
                        channel,
                        key,
                        weight > 0 ? encodeValue(row) : ViewChanges.NO_VALUE),
                weight);
    }

    private byte[] encodeValue(Object[] row) {
        buffer.reset();
        for (int column = keyCount; column < columnCount; column++) {
            RowCodec.writeValue(buffer, row[column]);
        }
        return buffer.toByteArray();
    }
}
