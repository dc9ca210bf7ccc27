package io.lockstep.sql.packed;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The evaluators that read packed fields. They take their row from the context, which is a {@link PackedContext}. */
final class PackedEvaluators {
    private static final int MAX_UNMETERED_BYTES = 1024;
    private static final int COMPARED_BYTES_PER_UNIT = 8;

    private PackedEvaluators() {}

    /** Returns null for a node whose ordinary evaluator needs no packed field. */
    static @Nullable Evaluator tryCompile(Expression node) {
        return switch (node) {
            case Expression.Column(int index, SqlType _) ->
                (_, context) -> PackedContext.decodeMetered(((PackedContext) context).row, index);
            case Expression.IsNull(Expression operand) -> {
                FieldOperand field = FieldOperand.tryCompile(operand);
                yield field == null
                        ? null
                        : (_, context) -> field.getRow((PackedContext) context).isNull(field.index());
            }
            case Expression.Comparison comparison ->
                isOrderedBytewise(comparison.left().type())
                        ? tryCompareBytes(comparison)
                        : tryCompareIntegers(comparison);
            default -> null;
        };
    }

    private static boolean isOrderedBytewise(SqlType type) {
        return type.isString() || type.is(TypeKind.BYTEA) || type.is(TypeKind.UUID);
    }

    private static @Nullable Evaluator tryCompareIntegers(Expression.Comparison comparison) {
        ComparisonOperator operator = comparison.operator();
        IntegerOperand left = IntegerOperand.tryCompile(comparison.left());
        IntegerOperand right = IntegerOperand.tryCompile(comparison.right());
        if (left == null || right == null) {
            return null;
        }
        return (_, evaluationContext) -> {
            PackedContext context = (PackedContext) evaluationContext;
            long leftValue = left.evaluateLong(context);
            boolean isLeftNull = context.isNull;
            long rightValue = right.evaluateLong(context);
            return isLeftNull || context.isNull ? null : (Object) operator.matches(Long.compare(leftValue, rightValue));
        };
    }

    private static @Nullable Evaluator tryCompareBytes(Expression.Comparison comparison) {
        ComparisonOperator operator = comparison.operator();
        FieldOperand left = FieldOperand.tryCompile(comparison.left());
        FieldOperand right = FieldOperand.tryCompile(comparison.right());
        if (left == null || right == null) {
            return null;
        }
        return (_, context) -> {
            PackedRow leftRow = left.getRow((PackedContext) context);
            PackedRow rightRow = right.getRow((PackedContext) context);
            if (leftRow.isNull(left.index()) || rightRow.isNull(right.index())) {
                return null;
            }
            return operator.matches(comparePayloads(
                    leftRow.array(),
                    leftRow.getFieldOffset(left.index()),
                    rightRow.array(),
                    rightRow.getFieldOffset(right.index())));
        };
    }

    private static int comparePayloads(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        int leftEnd = RowCodec.skipField(left, leftOffset);
        int rightEnd = RowCodec.skipField(right, rightOffset);
        int commonLength = Math.min(leftEnd - leftOffset, rightEnd - rightOffset);
        if (commonLength > MAX_UNMETERED_BYTES) {
            WorkMeter.chargeWork(commonLength / COMPARED_BYTES_PER_UNIT);
        }
        return Arrays.compareUnsigned(
                left,
                RowCodec.payloadOffset(left, leftOffset),
                leftEnd,
                right,
                RowCodec.payloadOffset(right, rightOffset),
                rightEnd);
    }
}
