package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.storage.PackedRow;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Encodes the changes of a lookup for a sink. Its input never holds two rows for one key and partition. */
public final class LookupEncoder extends Operator {
    private final StepContext context;
    private final UpdatePairingOperator input;
    private final int keyCount;
    private final int columnCount;
    private final KeyEncoder keyEncoder;
    private final ToIntFunction<PackedRow> viewPartition;
    private final int channel;
    private final Consumer<EncodedChange> sink;
    private final EncodedChange change = new EncodedChange();

    /** The input rows start with the columns of the plan of {@code lookup}. */
    public LookupEncoder(
            StepContext context,
            Operator input,
            int lookupIndex,
            IndexLayout.Lookup lookup,
            ToIntFunction<PackedRow> viewPartition,
            Consumer<EncodedChange> sink) {
        this.context = context;
        this.input = new UpdatePairingOperator(context, input, false);
        this.sink = sink;
        this.keyCount = lookup.referenceColumns().size();
        this.columnCount = keyCount + lookup.valueColumnCount();
        this.keyEncoder = KeyEncoder.ofLeadingColumns(keyCount);
        this.viewPartition = viewPartition;
        this.channel = ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupIndex;
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = input.poll()) == PollResult.CHANGE) {
            PackedRow row = input.row();
            boolean isOverwritten = isOverwritten(row);
            // A key that is too long has an error row to retract. A key is less than four times as long as its fields.
            if ((!isOverwritten || row.length() > ChangeFormat.MAX_KEY_BYTES / 4) && !keyEncoder.hasNull(row)) {
                encodeChange(row, input.weight(), isOverwritten);
            }
        }
        change.trim();
        return result;
    }

    private void encodeChange(PackedRow row, long weight, boolean isOverwritten) {
        context.countValue("a row of the view", row.length());
        change.reset(viewPartition.applyAsInt(row), channel, weight);
        keyEncoder.writeKey(change.key(), row);
        if (change.key().size() > ChangeFormat.MAX_KEY_BYTES) {
            context.emitLongKeyError(weight);
        } else if (!isOverwritten) {
            checkState(Math.abs(weight) == 1, "a row of the lookup on channel %s has weight %s", channel, weight);
            if (weight > 0 && columnCount > keyCount) {
                int end = row.getFieldOffset(columnCount - 1) + row.getFieldLength(columnCount - 1);
                change.setValue(row.array(), row.getFieldOffset(keyCount), end - row.getFieldOffset(keyCount));
            }
            sink.accept(change);
        }
    }

    /** Returns whether {@code row} needs no deletion, because the next change inserts its key into the same partition. */
    private boolean isOverwritten(PackedRow row) {
        PackedRow replacement = input.findReplacement();
        if (replacement == null) {
            return false;
        }
        for (int column = 0; column < keyCount; column++) {
            if (!row.isFieldIdentical(column, replacement, column)) {
                return false;
            }
        }
        return viewPartition.applyAsInt(row) == viewPartition.applyAsInt(replacement);
    }
}
