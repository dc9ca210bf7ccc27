package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;

/** Keeps values whose bytes do not decide their equality or order out of keys, which are compared as bytes. */
final class KeyTypes {
    private KeyTypes() {}

    /** Throws 0A000 unless equal values of each of {@code types} have equal keys. */
    static void requireCanonical(List<SqlType> types, String construct) {
        for (SqlType type : types) {
            if (!type.hasCanonicalValues()) {
                throw SqlException.unsupported("type " + type + " in " + construct)
                        .withHint("Use a scalar instead, such as extract(epoch FROM value) or value ->> 'field'.");
            }
        }
    }

    /** Returns an expression whose keys are in the order of {@code value}, and equal where it is. */
    static Expression toSortValue(ExpressionFactory factory, Expression value, String construct) {
        if (value.type().is(TypeKind.INTERVAL) && !Expressions.isVolatile(value)) {
            return factory.createCall("lockstep.interval_microseconds", List.of(value));
        }
        requireCanonical(List.of(value.type()), construct);
        return value;
    }
}
