package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expressions that compute one packed row from another. Each run of adjacent input columns is one copy, and a sole run is not copied. */
public final class Projection {
    /** Evaluates {@code expression}, or without one copies the input columns from {@code fromColumn} to before {@code toColumn}. */
    private record Part(@Nullable PackedExpression expression, int fromColumn, int toColumn) {}

    private final Part[] parts;

    private Projection(List<Part> parts) {
        this.parts = parts.toArray(Part[]::new);
    }

    public static Projection compile(List<Expression> expressions) {
        List<Part> parts = new ArrayList<>();
        for (PackedExpression expression : PackedExpression.compileAll(expressions)) {
            int column = expression.getColumnIndex();
            if (column < 0) {
                parts.add(new Part(expression, -1, -1));
            } else {
                boolean extendsRun = !parts.isEmpty() && parts.getLast().toColumn() == column;
                parts.add(new Part(null, extendsRun ? parts.removeLast().fromColumn() : column, column + 1));
            }
        }
        return new Projection(parts);
    }

    PackedRow computeRow(PackedRow input, PackedContext evaluation, RowBuffer output, StepContext context) {
        if (parts.length == 1 && parts[0].expression() == null) {
            int lastColumn = parts[0].toColumn() - 1;
            int end = input.getFieldOffset(lastColumn) + input.getFieldLength(lastColumn);
            int start = input.getFieldOffset(parts[0].fromColumn());
            return output.row().wrapLazily(input.array(), start, end - start);
        }
        ByteWriter fields = output.startRow();
        for (Part part : parts) {
            PackedExpression expression = part.expression();
            if (expression == null) {
                input.copyFields(part.fromColumn(), part.toColumn(), fields);
            } else {
                try {
                    expression.writeField(input, evaluation, fields);
                } catch (WorkInterruption interruption) {
                    // The earlier fields may be wide, and the next attempt may wait for memory.
                    output.clear();
                    throw interruption;
                }
            }
            if (fields.size() >= LargeArrays.MIN_BYTES) {
                context.checkValueSize("a computed row", fields.size());
            }
        }
        return output.finishRow();
    }
}
