package io.lockstep.sql.packed;

import com.google.common.primitives.Ints;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.type.Numerics;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.FieldHashes;
import io.lockstep.storage.PackedRow;
import org.jspecify.annotations.Nullable;

/** An expression that is evaluated to a {@code long} without boxing. */
@FunctionalInterface
interface IntegerOperand {
    /** Returns the value, and sets {@link PackedContext#isNull}. A null gives 0. */
    long evaluateLong(PackedContext context);

    /** Returns null unless {@code expression} consists of integer fields, operators and casts. */
    static @Nullable IntegerOperand tryCompile(Expression expression) {
        SqlType type = expression.type();
        if (!type.isInteger() && type.category() != 'D') {
            return null;
        }
        return switch (FieldOperand.removeIdentityCasts(expression)) {
            case Expression.Call call -> tryCompileCall(call);
            case Expression.HashSum sum when sum.hashesOnlyColumns() -> compileHashSum(sum);
            case Expression.Cast cast
            when type.isInteger() && cast.operand().type().isInteger() -> {
                IntegerOperand operand = tryCompile(cast.operand());
                TypeKind kind = cast.type().kind();
                yield operand == null ? null : context -> Numerics.checkRange(operand.evaluateLong(context), kind);
            }
            default -> FieldOperand.tryCompile(expression);
        };
    }

    private static IntegerOperand compileHashSum(Expression.HashSum node) {
        int[] columns = node.values().stream()
                .mapToInt(value -> ((Expression.Column) value).index())
                .toArray();
        int[] positions = Ints.toArray(node.positions());
        return context -> {
            PackedRow row = context.row;
            ValueCosts.chargeEncodedRow(row.length());
            long sum = 0;
            for (int i = 0; i < columns.length; i++) {
                sum += FieldHashes.hashField(positions[i], row.array(), row.getFieldOffset(columns[i]));
            }
            context.isNull = false;
            return sum;
        };
    }

    private static @Nullable IntegerOperand tryCompileCall(Expression.Call call) {
        if (!(FunctionRegistry.getBySignature(call.function()).body() instanceof ScalarFunction.IntegerBinary body)) {
            return null;
        }
        IntegerOperand left = tryCompile(call.arguments().getFirst());
        IntegerOperand right = tryCompile(call.arguments().getLast());
        if (left == null || right == null) {
            return null;
        }
        return context -> {
            long leftValue = left.evaluateLong(context);
            boolean isLeftNull = context.isNull;
            long rightValue = right.evaluateLong(context);
            context.isNull |= isLeftNull;
            return context.isNull ? 0 : body.applyAsLong(leftValue, rightValue);
        };
    }
}
