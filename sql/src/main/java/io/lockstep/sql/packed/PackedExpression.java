package io.lockstep.sql.packed;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression without subqueries, compiled for packed rows. It is immutable, so threads may share it.
 *
 * <p>Fields are copied and compared as bytes, and integer arithmetic is unboxed. All other nodes are those of
 * {@link ExpressionCompiler}, and decode only the fields that they use. A copy does not charge the work meter, so the
 * caller must bound the size of its output.
 */
public final class PackedExpression {
    private static final Object[] UNUSED_ROW = new Object[0];

    private final @Nullable FieldOperand field;
    private final @Nullable IntegerOperand integer;
    private final Evaluator evaluator;

    private PackedExpression(Expression expression) {
        field = FieldOperand.tryCompile(expression);
        integer = IntegerOperand.tryCompile(expression);
        evaluator = ExpressionCompiler.compile(expression, PackedEvaluators::tryCompile);
    }

    public static PackedExpression compile(Expression expression) {
        return new PackedExpression(expression);
    }

    public static PackedExpression[] compileAll(List<? extends Expression> expressions) {
        return expressions.stream().map(PackedExpression::new).toArray(PackedExpression[]::new);
    }

    /** Returns the column whose bytes are the value, or -1 if the expression is anything else. */
    public int getColumnIndex() {
        return field != null && field.constant() == null && !field.isParameter() ? field.index() : -1;
    }

    public @Nullable Object evaluate(PackedRow row, PackedContext context) {
        context.row = row;
        return evaluator.evaluate(UNUSED_ROW, context);
    }

    /** Returns whether the value is true, as opposed to false or null. */
    public boolean test(PackedRow row, PackedContext context) {
        return evaluate(row, context) instanceof Boolean value && value;
    }

    /** Evaluates an integer, date or time. A null gives 0, and makes {@link #wasNull} true. */
    public long evaluateLong(PackedRow row, PackedContext context) {
        context.row = row;
        if (integer != null) {
            return integer.evaluateLong(context);
        }
        Object value = evaluator.evaluate(UNUSED_ROW, context);
        context.isNull = value == null;
        return value == null ? 0 : (Long) value;
    }

    /** Returns whether the {@link #evaluateLong} that has just returned gave a null. */
    public static boolean wasNull(PackedContext context) {
        return context.isNull;
    }

    /** Appends the value as a {@link RowCodec} field. */
    public void writeField(PackedRow row, PackedContext context, ByteWriter output) {
        context.row = row;
        if (field != null) {
            field.getRow(context).copyField(field.index(), output);
        } else if (integer == null) {
            RowCodec.writeValue(output, evaluateForEncoding(context));
        } else {
            long value = integer.evaluateLong(context);
            if (context.isNull) {
                RowCodec.writeValue(output, null);
            } else {
                RowCodec.writeLong(output, value);
            }
        }
    }

    /** Appends the value as part of an ascending {@link KeyCodec} key with nulls last. */
    public void writeKey(PackedRow row, PackedContext context, ByteWriter output) {
        writeKey(row, context, output, false, false);
    }

    public void writeKey(
            PackedRow row, PackedContext context, ByteWriter output, boolean descending, boolean nullsFirst) {
        context.row = row;
        if (field != null) {
            PackedRow source = field.getRow(context);
            KeyCodec.writeField(output, source.array(), source.getFieldOffset(field.index()), descending, nullsFirst);
        } else {
            KeyCodec.writeValue(output, evaluateForEncoding(context), descending, nullsFirst);
        }
    }

    private @Nullable Object evaluateForEncoding(PackedContext context) {
        Object value = evaluator.evaluate(UNUSED_ROW, context);
        ValueCosts.chargeValue(value, 1);
        return value;
    }
}
