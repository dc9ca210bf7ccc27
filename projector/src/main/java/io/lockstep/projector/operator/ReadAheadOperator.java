package io.lockstep.projector.operator;

import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.PackedRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input on unchanged. While some tables are not wholly cached, it first collects some rows and loads the records that
 * they need. Replicas differ in what they cache, so the input's error rows are delayed too, which keeps the order of the output.
 */
public final class ReadAheadOperator extends Operator {
    private static final int MAX_ROW_COUNT = 1024;
    private static final int MAX_BYTES = 64 << 10;

    /** A wider row ends the batch, and is not copied. */
    private static final int MAX_COPIED_ROW_BYTES = 8 << 10;

    /** Each round loads one more level of a multiset. */
    private static final int MAX_ROUND_COUNT = 5;

    /** Adds the keys that the processing of a row needs to a loader, and changes no state. */
    public interface KeyRequester {
        void requestKeys(PackedRow row, StateLoader loader);
    }

    private record DelayedError(int nextRowIndex, SqlError error, long weight) {}

    private final StepContext context;
    private final Operator input;
    private final KeyRequester requester;
    private final StateLoader loader;
    private final ByteWriter rows = new ByteWriter();

    /** The start of each row, and then the end of the last. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private final LongArrayList weights = new LongArrayList();
    private final Queue<DelayedError> errors = new ArrayDeque<>();
    private final PackedRow row = new PackedRow();
    private int rowIndex;
    private int remainingRoundCount;

    /** The result of the input that follows the collected rows. Null while there is no batch. */
    private @Nullable PollResult finalResult;

    public ReadAheadOperator(StepContext context, Operator input, List<StateTable> tables, KeyRequester requester) {
        this.context = context;
        this.input = input;
        this.requester = requester;
        this.loader = context.createLoader(tables);
    }

    @Override
    public PollResult poll() {
        if (finalResult == null) {
            if (!loader.isNeeded()) {
                return forwardResult(input.poll());
            }
            finalResult = collectRows();
            remainingRoundCount = MAX_ROUND_COUNT;
        }
        if (remainingRoundCount > 0 && !loader.isLoading()) {
            requestKeys();
        }
        if (loader.isLoading() || (rowIndex < weights.size() && context.shouldYield())) {
            return pause(PollResult.PENDING);
        }
        while (!errors.isEmpty() && errors.element().nextRowIndex() == rowIndex) {
            DelayedError delayed = errors.remove();
            context.emitError(delayed.error(), delayed.weight());
        }
        if (rowIndex < weights.size()) {
            return emit(wrapRow(rowIndex), weights.getLong(rowIndex++));
        }
        return finishBatch(finalResult);
    }

    private void requestKeys() {
        for (int index = 0; index < weights.size(); index++) {
            requester.requestKeys(wrapRow(index), loader);
        }
        loader.startLoading();
        remainingRoundCount = loader.isLoading() ? remainingRoundCount - 1 : 0;
    }

    private PackedRow wrapRow(int index) {
        int offset = offsets.getInt(index);
        return row.wrapLazily(rows.array(), offset, offsets.getInt(index + 1) - offset);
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
