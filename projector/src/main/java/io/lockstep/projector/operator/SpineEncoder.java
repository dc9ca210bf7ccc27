package io.lockstep.projector.operator;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the spine columns and passes them to a sink. If only a non-key column fails, the error row
 * keeps the index key, so that reads of other keys succeed.
 */
public final class SpineEncoder extends Operator {
    private final StepContext context;
    private final Operator input;
    private final Projection columns;
    private final int[] keyColumns;
    private final int[] otherColumns;
    private final SortKeyEncoder keyEncoder;
    private final ToIntFunction<Object[]> viewPartition;
    private final Object[] spineRow;
    private final Consumer<EncodedChange> sink;
    private final EncodedChange change = new EncodedChange();

    /** {@code input} produces the input of the spine's projection, and {@code viewPartition} takes a spine row. */
    public SpineEncoder(
            StepContext context,
            Operator input,
            IndexLayout layout,
            ToIntFunction<Object[]> viewPartition,
            Consumer<EncodedChange> sink) {
        this.sink = sink;
        this.context = context;
        this.input = input;
        this.viewPartition = viewPartition;
        columns = Projection.compile(layout.spine().expressions());
        keyColumns = layout.keys().stream().mapToInt(SortKey::column).toArray();
        otherColumns = IntStream.range(0, layout.spineColumnCount())
                .filter(column -> !Ints.contains(keyColumns, column))
                .toArray();
        keyEncoder = new SortKeyEncoder(layout.keys());
        spineRow = new Object[layout.spineColumnCount()];
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = input.poll()) == PollResult.CHANGE) {
            SqlError keyError = evaluateColumns(keyColumns);
            if (keyError == null) {
                sendRow();
            } else {
                context.emitError(keyError, input.weight());
            }
        }
        Arrays.fill(spineRow, null);
        change.trim();
        return result;
    }

    private void sendRow() {
        SqlError error = evaluateColumns(otherColumns);
        context.countValue("a row of the view", Values.estimateRowBytes(spineRow));
        change.reset(
                viewPartition.applyAsInt(spineRow),
                error == null ? ChangeFormat.SPINE_CHANNEL : ChangeFormat.ERROR_CHANNEL,
                input.weight());
        keyEncoder.write(change.key(), spineRow);
        if (change.key().size() > ChangeFormat.MAX_KEY_BYTES) {
            context.emitLongKeyError(input.weight());
            return;
        }
        if (error == null) {
            RowCodec.write(change.value(), spineRow);
        } else {
            change.value().writeBytes(ChangeFormat.ERROR_CODEC.encode(error));
        }
        sink.accept(change);
    }

    private @Nullable SqlError evaluateColumns(int[] columnIndexes) {
        try {
            columns.evaluateColumns(columnIndexes, input.row(), spineRow, context);
            return null;
        } catch (SqlException e) {
            return e.error();
        }
    }
}
