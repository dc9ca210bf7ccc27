package io.lockstep.gateway.transaction;

import com.google.common.collect.ImmutableSet;
import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports the failure of an operation that commits in several parts. */
public final class PartialCommits {
    /** These codes promise that nothing was written, and clients retry on them. */
    private static final ImmutableSet<String> NOTHING_WRITTEN = ImmutableSet.of(
            SqlState.SERIALIZATION_FAILURE,
            SqlState.DEADLOCK_DETECTED,
            SqlState.INSUFFICIENT_RESOURCES,
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.LOCK_NOT_AVAILABLE);

    private PartialCommits() {}

    /** Returns the earlier of two errors, unless the later one reports an unknown outcome. */
    public static SqlError chooseError(@Nullable SqlError earlier, SqlError later) {
        return earlier == null || later.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN) ? later : earlier;
    }

    /** Runs {@code step}, whose failure then states that {@code committedPart} stays committed. */
    static LoopFuture<Void> runAfter(String committedPart, Supplier<LoopFuture<Void>> step) {
        return Futures.call(step).exceptionally(failure -> {
            throw new SqlException(describe(Futures.toSqlError(failure), committedPart));
        });
    }

    /** Returns {@code error} extended by the statement that {@code committedPart} stays committed. */
    public static SqlError describe(SqlError error, String committedPart) {
        boolean isMisleading = NOTHING_WRITTEN.contains(error.sqlState());
        return new SqlError(
                isMisleading ? SqlState.TRANSACTION_RESOLUTION_UNKNOWN : error.sqlState(),
                error.message() + " (already committed: " + committedPart + ")",
                error.detail(),
                isMisleading ? null : error.hint(),
                error.position(),
                error.context(),
                error.table(),
                error.column(),
                error.constraint());
    }
}
