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
    private final RowEvaluation<Errors> evaluation;

    private record Errors(
            @Nullable SqlError keyError, @Nullable SqlError valueError) {
        static final Errors NONE = new Errors(null, null);
    }

    /** {@code input} produces the input of the spine's projection, and {@code viewPartition} takes a spine row. */
    public SpineEncoder(
            StepContext context,
            Operator input,
            IndexLayout layout,
            ToIntFunction<Object[]> viewPartition,
            Consumer<EncodedChange> sink) {
        this.sink = sink;
        this.evaluation = new RowEvaluation<>(context, this::computeSpineRow);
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
        while ((result = evaluation.isPending() ? PollResult.CHANGE : input.poll()) == PollResult.CHANGE) {
            Errors errors = evaluation.tryEvaluate(input.row());
            if (errors == null) {
                return PollResult.PENDING;
            }
            SqlError keyError = errors.keyError();
            if (keyError == null) {
                sendRow(errors.valueError());
            } else {
                context.emitError(keyError, input.weight());
            }
        }
        Arrays.fill(spineRow, null);
        change.trim();
        return result;
    }

    private Errors computeSpineRow(Object[] inputRow) {
        SqlError keyError = evaluateColumns(keyColumns, inputRow);
        SqlError valueError = keyError == null ? evaluateColumns(otherColumns, inputRow) : null;
        return keyError == null && valueError == null ? Errors.NONE : new Errors(keyError, valueError);
    }

    private void sendRow(@Nullable SqlError error) {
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

    private @Nullable SqlError evaluateColumns(int[] columnIndexes, Object[] inputRow) {
        try {
            columns.evaluateColumns(columnIndexes, inputRow, spineRow, context);
            return null;
        } catch (SqlException e) {
            return e.error();
        }
    }
}
