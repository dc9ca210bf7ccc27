package io.lockstep.sql.packed;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/** A value that is already packed: the field of {@code constant} if there is one, else a parameter or a column. */
record FieldOperand(@Nullable PackedRow constant, boolean isParameter, int index) implements IntegerOperand {
    static @Nullable FieldOperand tryCompile(Expression expression) {
        return switch (removeIdentityCasts(expression)) {
            case Expression.Column(int index, SqlType _) -> new FieldOperand(null, false, index);
            case Expression.Parameter(int index, SqlType _) -> new FieldOperand(null, true, index);
            case Expression.Literal literal -> new FieldOperand(PackedRow.of(literal.value()), false, 0);
            default -> null;
        };
    }

    static Expression removeIdentityCasts(Expression expression) {
        return expression instanceof Expression.Cast cast
                        && CastRules.isIdentity(cast.operand().type(), cast.type())
                ? removeIdentityCasts(cast.operand())
                : expression;
    }

    PackedRow getRow(PackedContext context) {
        if (constant != null) {
            return constant;
        }
        return isParameter ? context.parameters() : context.row;
    }

    @Override
    public long evaluateLong(PackedContext context) {
        PackedRow row = getRow(context);
        int offset = row.getFieldOffset(index);
        context.isNull = RowCodec.isNull(row.array(), offset);
        return context.isNull ? 0 : RowCodec.readLong(row.array(), offset);
    }
}
