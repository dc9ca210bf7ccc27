package io.lockstep.sql;

import org.jspecify.annotations.Nullable;

/**
 * The fields of a PostgreSQL ErrorResponse.
 *
 * @param position the 1-based character index in the statement text, or 0 if there is none
 */
public record SqlError(
        String sqlState,
        String message,
        @Nullable String detail,
        @Nullable String hint,
        int position,
        @Nullable String context,
        @Nullable String table,
        @Nullable String column,
        @Nullable String constraint) {
    public SqlError(String sqlState, String message) {
        this(sqlState, message, null, null);
    }

    public SqlError(String sqlState, String message, @Nullable String detail, @Nullable String hint) {
        this(sqlState, message, detail, hint, 0, null, null, null, null);
    }

    public SqlError withDetail(@Nullable String value) {
        return new SqlError(sqlState, message, value, hint, position, context, table, column, constraint);
    }

    public SqlError withHint(String value) {
        return new SqlError(sqlState, message, detail, value, position, context, table, column, constraint);
    }

    public SqlError withPosition(int value) {
        return new SqlError(sqlState, message, detail, hint, value, context, table, column, constraint);
    }

    public SqlError withContext(String value) {
        return new SqlError(sqlState, message, detail, hint, position, value, table, column, constraint);
    }

    public SqlError withTable(String value) {
        return new SqlError(sqlState, message, detail, hint, position, context, value, column, constraint);
    }

    public SqlError withColumn(String value) {
        return new SqlError(sqlState, message, detail, hint, position, context, table, value, constraint);
    }

    public SqlError withConstraint(String value) {
        return new SqlError(sqlState, message, detail, hint, position, context, table, column, value);
    }
}
