package io.lockstep.projector.operator;

import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.PackedRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input on unchanged. While a table is not wholly cached, it first collects some rows and loads the records of
 * their keys. Replicas differ in what they cache, so the input's error rows are delayed too, which keeps the order of the output.
 */
public final class ReadAheadOperator extends Operator {
    private static final int MAX_ROW_COUNT = 1024;
    private static final int MAX_BYTES = 64 << 10;

    /** A wider row ends the batch, and is not copied. */
    private static final int MAX_COPIED_ROW_BYTES = 8 << 10;

    private record DelayedError(int nextRowIndex, SqlError error, long weight) {}

    private final StepContext context;
    private final Operator input;
    private final KeyEncoder keyEncoder;
    private final StateLoader loader;
    private final ByteWriter rows = new ByteWriter();
    private final ByteWriter key = new ByteWriter();

    /** The start of each row, and then the end of the last. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private final LongArrayList weights = new LongArrayList();
    private final Queue<DelayedError> errors = new ArrayDeque<>();
    private final PackedRow row = new PackedRow();
    private int rowIndex;

    /** The result of the input that follows the collected rows. Null while there is no batch. */
    private @Nullable PollResult finalResult;

    /** {@code keyEncoder} computes the key of an input row in {@code table}. */
    public ReadAheadOperator(StepContext context, Operator input, KeyEncoder keyEncoder, StateTable table) {
        this.context = context;
        this.input = input;
        this.keyEncoder = keyEncoder;
        this.loader = context.createLoader(table);
    }

    @Override
    public PollResult poll() {
        if (finalResult == null) {
            if (!loader.isNeeded()) {
                return forwardResult(input.poll());
            }
            finalResult = collectRows();
            loader.startLoading();
        }
        if (loader.isLoading() || (rowIndex < weights.size() && context.shouldYield())) {
            return pause(PollResult.PENDING);
        }
        while (!errors.isEmpty() && errors.element().nextRowIndex() == rowIndex) {
            DelayedError delayed = errors.remove();
            context.emitError(delayed.error(), delayed.weight());
        }
        if (rowIndex < weights.size()) {
            int offset = offsets.getInt(rowIndex);
            row.wrapLazily(rows.array(), offset, offsets.getInt(rowIndex + 1) - offset);
            return emit(row, weights.getLong(rowIndex++));
        }
        return finishBatch(finalResult);
    }

    private PollResult finishBatch(PollResult result) {
        boolean hadRows = rowIndex > 0;
        finalResult = null;
        rowIndex = 0;
        weights.clear();
        offsets.size(1);
        rows.resetAndTrim();
        row.clear();
        // The input may have become available during the batch, and would not signal that again.
        return result == PollResult.PENDING && hadRows ? poll() : forwardResult(result);
    }

    private PollResult forwardResult(PollResult result) {
        return result == PollResult.CHANGE ? emit(input.row(), input.weight()) : pause(result);
    }

    private PollResult collectRows() {
        StepContext.ErrorSink previousSink =
                context.redirectErrors((error, weight) -> errors.add(new DelayedError(weights.size(), error, weight)));
        PollResult result;
        while ((result = input.poll()) == PollResult.CHANGE && canCopy(input.row())) {
            key.reset();
            keyEncoder.writeKey(key, input.row());
            loader.addKey(key.array(), 0, key.size());
            input.row().copyAllFields(rows);
            offsets.add(rows.size());
            weights.add(input.weight());
        }
        context.redirectErrors(previousSink);
        return result;
    }

    private boolean canCopy(PackedRow inputRow) {
        return weights.size() < MAX_ROW_COUNT && rows.size() < MAX_BYTES && inputRow.length() <= MAX_COPIED_ROW_BYTES;
    }
}
