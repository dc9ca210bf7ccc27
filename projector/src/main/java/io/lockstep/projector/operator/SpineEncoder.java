package io.lockstep.projector.operator;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.RowCodec;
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
    private final Evaluator[] columns;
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
        columns = ExpressionCompiler.compileAll(layout.spine().expressions());
        keyColumns = layout.keys().stream().mapToInt(SortKey::column).toArray();
        otherColumns = IntStream.range(0, columns.length)
                .filter(column -> !Ints.contains(keyColumns, column))
                .toArray();
        keyEncoder = new SortKeyEncoder(layout.keys());
        spineRow = new Object[columns.length];
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = input.poll()) == PollResult.CHANGE) {
            SqlError keyError = evaluateColumns(keyColumns);
            if (keyError == null) {
                encodeRow();
                sink.accept(change);
            } else {
                context.emitError(keyError, input.weight());
            }
        }
        return result;
    }

    private void encodeRow() {
        SqlError error = evaluateColumns(otherColumns);
        change.reset(
                viewPartition.applyAsInt(spineRow),
                error == null ? ChangeFormat.SPINE_CHANNEL : ChangeFormat.ERROR_CHANNEL,
                input.weight());
        keyEncoder.write(change.key(), spineRow);
        if (error == null) {
            RowCodec.write(change.value(), spineRow);
        } else {
            change.value().writeBytes(ChangeFormat.ERROR_CODEC.encode(error));
        }
    }

    private @Nullable SqlError evaluateColumns(int[] columnIndexes) {
        try {
            for (int column : columnIndexes) {
                spineRow[column] = columns[column].evaluate(input.row(), EvaluationContext.EMPTY);
            }
            return null;
        } catch (SqlException e) {
            return e.error();
        }
    }
}
