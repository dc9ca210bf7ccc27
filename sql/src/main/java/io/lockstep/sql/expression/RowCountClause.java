package io.lockstep.sql.expression;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** A clause that bounds the rows of a query. As in PostgreSQL, a null value means that the clause is absent. */
public enum RowCountClause {
    LIMIT(Long.MAX_VALUE, SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE),
    OFFSET(0, SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);

    private static final Object[] NO_ROW = {};

    private final long defaultRowCount;
    private final String sqlState;

    RowCountClause(long defaultRowCount, String sqlState) {
        this.defaultRowCount = defaultRowCount;
        this.sqlState = sqlState;
    }

    public long evaluate(@Nullable Expression expression, EvaluationContext context) {
        return expression == null ? defaultRowCount : evaluate(ExpressionCompiler.compile(expression), context);
    }

    public long evaluate(@Nullable Evaluator evaluator, EvaluationContext context) {
        return evaluator == null ? defaultRowCount : toRowCount(evaluator.evaluate(NO_ROW, context));
    }

    /** Returns the row count that {@code value} denotes, and throws if it is negative. */
    public long toRowCount(@Nullable Object value) {
        long rowCount = value instanceof Long count ? count : defaultRowCount;
        if (rowCount < 0) {
            throw new SqlException(sqlState, this + " must not be negative");
        }
        return rowCount;
    }
}
