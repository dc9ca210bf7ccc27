package io.lockstep.protocol.shard;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a request.
 *
 * @param index the committed position that the request wrote or observed, for the token, also after an error; or 0
 * @param committed whether the entry at {@code index} is this transaction's
 * @param statements the results of the statements that succeeded, so its size is the index of a failed one
 */
public record ShardResult(
        int shardId,
        long index,
        boolean committed,
        List<StatementResult> statements,
        @Nullable SqlError error) {
    /** The statement did not run. Wait for the newer catalog, plan again and retry. */
    public static final SqlError STALE_PLAN =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the statement was planned before a concurrent schema change");

    /** The transaction has been rolled back. */
    public static final SqlError SCHEMA_CHANGED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "a table that the transaction used was altered concurrently");

    public static ShardResult ofError(int shardId, SqlError error) {
        return new ShardResult(shardId, 0, false, List.of(), error);
    }

    public boolean isStalePlan() {
        return STALE_PLAN.equals(error);
    }
}
