package io.lockstep.sql;

import com.google.common.base.Ascii;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.runtime.memory.MemoryPool;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error that is reported to the SQL client. It is an expected outcome, so it records no stack trace. */
@SuppressWarnings("serial") // Never serialized: messages carry the SqlError.
public final class SqlException extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(SqlException.class);

    /** Messages quote the offending value, which may have millions of characters. */
    private static final int MAX_MESSAGE_LENGTH = 16 << 10;

    private final SqlError error;

    public SqlException(SqlError error) {
        super(error.message(), null, false, false);
        this.error = error;
    }

    public SqlException(String sqlState, String message) {
        this(new SqlError(sqlState, abbreviate(message)));
    }

    /** Returns the 0A000 error "{@code construct} is not supported". */
    public static SqlException unsupported(String construct) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
    }

    /** Returns the 53200 error for {@code byteCount} bytes that do not fit in {@code pool}. */
    public static SqlException outOfMemory(MemoryPool pool, long byteCount, String purpose) {
        return new SqlException(convertFailure(new MemoryLimitException(pool, byteCount, purpose), purpose));
    }

    public static SqlError convertFailure(Throwable failure) {
        return convertFailure(failure, "internal error");
    }

    /** Returns the error to report for {@code failure}. An unexpected one is logged, and gets {@code messagePrefix}. */
    public static SqlError convertFailure(Throwable failure, String messagePrefix) {
        if (failure instanceof SqlException e) {
            return e.error();
        }
        if (failure instanceof MemoryLimitException) {
            return new SqlError(SqlState.OUT_OF_MEMORY, String.valueOf(failure.getMessage()));
        }
        if (failure instanceof CancellationException) {
            return new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        }
        if (failure instanceof StackOverflowError) {
            return new SqlError(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        LOG.error("A statement failed unexpectedly", failure);
        return new SqlError(SqlState.INTERNAL_ERROR, messagePrefix + ": " + failure);
    }

    private static String abbreviate(String text) {
        return Ascii.truncate(text, MAX_MESSAGE_LENGTH, "...");
    }

    public static SqlException createSecondSubqueryRowError() {
        return new SqlException(
                SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
    }

    public SqlError error() {
        return error;
    }

    public String sqlState() {
        return error.sqlState();
    }

    public SqlException withDetail(String detail) {
        return new SqlException(error.withDetail(abbreviate(detail)));
    }

    public SqlException withHint(String hint) {
        return new SqlException(error.withHint(hint));
    }

    public SqlException withPosition(int position) {
        return new SqlException(error.withPosition(position));
    }
}
