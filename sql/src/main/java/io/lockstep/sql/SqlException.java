package io.lockstep.sql;

/** An error that is reported to the SQL client. It is an expected outcome, so it records no stack trace. */
@SuppressWarnings("serial") // Never serialized: messages carry the SqlError.
public final class SqlException extends RuntimeException {
    private final SqlError error;

    public SqlException(SqlError error) {
        super(error.message(), null, false, false);
        this.error = error;
    }

    public SqlException(String sqlState, String message) {
        this(new SqlError(sqlState, message));
    }

    /** Returns the 0A000 error "{@code construct} is not supported". */
    public static SqlException unsupported(String construct) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
    }

    public SqlError error() {
        return error;
    }

    public String sqlState() {
        return error.sqlState();
    }

    public SqlException withDetail(String detail) {
        return new SqlException(error.withDetail(detail));
    }

    public SqlException withHint(String hint) {
        return new SqlException(error.withHint(hint));
    }

    public SqlException withPosition(int position) {
        return new SqlException(error.withPosition(position));
    }
}
