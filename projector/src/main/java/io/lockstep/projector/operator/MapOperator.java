package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/** Filters or projects each row. A row whose expression fails becomes an error row of the same weight. */
public final class MapOperator extends Operator {
    private static final PackedRow REJECTED = new PackedRow();

    private final StepContext context;
    private final Operator input;
    private final RowBuffer output;
    private final RowEvaluation<PackedRow> evaluation;

    private MapOperator(
            StepContext context,
            Operator input,
            RowBuffer output,
            BiFunction<PackedRow, PackedContext, PackedRow> mapper) {
        this.context = context;
        this.input = input;
        this.output = output;
        this.evaluation = new RowEvaluation<>(context, mapper);
    }

    public static Operator createFilter(StepContext context, Operator input, PackedExpression predicate) {
        return new MapOperator(
                context,
                input,
                new RowBuffer(context),
                (row, evaluation) -> predicate.test(row, evaluation) ? row : REJECTED);
    }

    public static Operator createProjection(StepContext context, Operator input, Projection projection) {
        RowBuffer output = new RowBuffer(context);
        return new MapOperator(
                context, input, output, (row, evaluation) -> projection.computeRow(row, evaluation, output, context));
    }

    /** Returns an operator that replaces each row by its {@code columns} and then its {@code partition}. */
    public static Operator createPartitionAppender(
            StepContext context, Operator input, int[] columns, ToIntFunction<PackedRow> partition) {
        RowBuffer output = new RowBuffer(context);
        return new MapOperator(context, input, output, (row, _) -> {
            ByteWriter fields = output.startRow();
            for (int column : columns) {
                row.copyField(column, fields);
            }
            RowCodec.writeLong(fields, partition.applyAsInt(row));
            return output.finishRow();
        });
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = evaluation.isPending() ? PollResult.CHANGE : input.poll()) == PollResult.CHANGE) {
            try {
                PackedRow row = evaluation.tryEvaluate(input.row());
                if (row == null) {
                    return pause(PollResult.PENDING);
                }
                if (!row.equals(REJECTED)) {
                    return emit(row, input.weight());
                }
            } catch (SqlException e) {
                context.emitError(e.error(), input.weight());
            }
        }
        output.clear();
        return pause(result);
    }
}
