package io.lockstep.testing.differential;

import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A value in a statement, which is sent either as a literal or as a parameter.
 *
 * @param isTyped false if the server infers the type from the context
 */
record Parameter(ValueType type, @Nullable String text, boolean isTyped) {
    static String quoteLiteral(@Nullable String text) {
        return text == null ? "NULL" : "'" + text.replace("'", "''") + "'";
    }

    String toLiteral() {
        if (!isTyped) {
            return quoteLiteral(text);
        }
        return text != null && (type == ValueType.INTEGER || type == ValueType.NUMERIC)
                ? text
                : quoteLiteral(text) + "::" + type.getWidestType();
    }

    /** Returns the placeholder, with a cast if {@link #bind} does not declare the type. */
    String toPlaceholder() {
        return isTyped && getJdbcType() == JDBCType.OTHER ? "?::" + type.getWidestType() : "?";
    }

    /** Returns the type that {@link #bind} declares, as {@code PREPARE} names it. */
    String getDeclaredType() {
        return switch (getJdbcType()) {
            case OTHER -> "unknown";
            case VARCHAR -> "varchar";
            default -> type.getWidestType();
        };
    }

    void bind(PreparedStatement statement, int index) throws SQLException {
        statement.setObject(index, text, getJdbcType().getVendorTypeNumber());
    }

    private JDBCType getJdbcType() {
        if (!isTyped) {
            return JDBCType.OTHER;
        }
        return switch (type) {
            case INTEGER -> JDBCType.BIGINT;
            case NUMERIC -> JDBCType.NUMERIC;
            case FLOAT8 -> JDBCType.DOUBLE;
            case REAL -> JDBCType.REAL;
            case TEXT -> JDBCType.VARCHAR;
            case BOOLEAN -> JDBCType.BOOLEAN;
            default -> JDBCType.OTHER;
        };
    }
}
