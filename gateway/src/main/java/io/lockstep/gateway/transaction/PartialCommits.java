package io.lockstep.gateway.transaction;

import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import org.jspecify.annotations.Nullable;

/** Reports the failure of a statement after some of its rows have committed. */
public final class PartialCommits {
    /** Tells this 08007 from that of a write that may still commit. The JDBC driver matches the text. */
    private static final String FINAL_OUTCOME_HINT = "Nothing else has committed, or will commit.";

    /**
     * The SQLSTATE classes that blame the statement or its data. Clients retry on other codes, assuming that nothing was written.
     */
    private static final ImmutableSet<String> STATEMENT_ERROR_CLASSES =
            ImmutableSet.of("0A", "21", "22", "23", "25", "26", "2B", "34", "3B", "3F", "42", "54");

    private static final String COMMITTED_PART_PREFIX = " (already committed: ";

    private PartialCommits() {}

    /** Returns the earlier of two errors, unless the later one reports an unknown outcome, or alone reports a commit. */
    public static SqlError chooseError(@Nullable SqlError earlier, SqlError later) {
        if (earlier == null || later.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)) {
            return later;
        }
        return reportsPossibleCommit(later) && !reportsPossibleCommit(earlier) ? later : earlier;
    }

    private static boolean reportsPossibleCommit(SqlError error) {
        return error.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
                || error.message().contains(COMMITTED_PART_PREFIX);
    }

    static boolean blamesStatement(SqlError error) {
        return STATEMENT_ERROR_CLASSES.contains(error.sqlState().substring(0, 2));
    }

    /** Returns whether a client may take {@code error} to mean that nothing was written. */
    private static boolean invitesRetry(SqlError error) {
        return !blamesStatement(error)
                && !error.sqlState().equals(SqlState.QUERY_CANCELED)
                && !error.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    }

    /** Returns {@code error} extended by the statement that {@code committedPart} stays committed. */
    public static SqlError describe(SqlError error, String committedPart) {
        boolean isMisleading = invitesRetry(error);
        return new SqlError(
                isMisleading ? SqlState.TRANSACTION_RESOLUTION_UNKNOWN : error.sqlState(),
                error.message() + COMMITTED_PART_PREFIX + committedPart + ")",
                error.detail(),
                isMisleading ? FINAL_OUTCOME_HINT : error.hint(),
                error.position(),
                error.context(),
                error.table(),
                error.column(),
                error.constraint());
    }
}
