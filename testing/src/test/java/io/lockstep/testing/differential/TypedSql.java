package io.lockstep.testing.differential;

import java.util.List;
import java.util.stream.Collectors;

/** The text of a column name or an expression, and its type. */
record TypedSql(String sql, ValueType type) {
    static String joinSql(List<TypedSql> expressions) {
        return expressions.stream().map(TypedSql::sql).collect(Collectors.joining(", "));
    }

    /** Fixes the scale of a numeric where SQL may return any of several equal values, such as 1.0 and 1.00. */
    TypedSql normalizeScale() {
        return type == ValueType.NUMERIC ? new TypedSql("round(" + sql + ", 2)", type) : this;
    }
}
