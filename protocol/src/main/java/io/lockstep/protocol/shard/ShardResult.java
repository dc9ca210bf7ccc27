package io.lockstep.protocol.shard;

import io.lockstep.protocol.cluster.LockId;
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
 * @param blockers null unless the request is still queued for its locks; then the transactions that hold them
 * @param changeBytes the size of the changes of a transaction that stays open after a successful request; otherwise 0
 */
public record ShardResult(
        int shardId,
        long index,
        boolean committed,
        List<StatementResult> statements,
        @Nullable SqlError error,
        @Nullable List<LockId> blockers,
        long changeBytes) {
    public static final SqlError TRANSACTION_LOST = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was rolled back because its shard changed leader or lost contact with the node of its session");

    public static final SqlError LOCK_TIMEOUT =
            new SqlError(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");

    /** The statement did not run. Wait for the newer catalog, plan again and retry. */
    public static final SqlError STALE_PLAN =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the statement was planned before a concurrent schema change");

    /** The transaction keeps its locks, but cannot commit. */
    public static final SqlError SCHEMA_CHANGED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "a table that the transaction used was altered concurrently");

    /** See {@link ConstraintPlan.CheckMoves}. The gateway undoes the statement and scans again. */
    public static final SqlError ROW_MOVED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "a row has changed its shard key since the statement's scan");

    private static final SqlError LOCK_NOT_GRANTED =
            new SqlError(SqlState.QUERY_CANCELED, "the statement stopped waiting for its lock");

    public ShardResult(
            int shardId, long index, boolean committed, List<StatementResult> statements, @Nullable SqlError error) {
        this(shardId, index, committed, statements, error, null, 0);
    }

    /** Nothing has run. The transaction keeps its position in the queue if the client repeats the request at once. */
    public static ShardResult ofLockWait(int shardId, List<LockId> blockers) {
        return new ShardResult(shardId, 0, false, List.of(), LOCK_NOT_GRANTED, blockers, 0);
    }

    public static ShardResult ofError(int shardId, SqlError error) {
        return new ShardResult(shardId, 0, false, List.of(), error);
    }

    public boolean isStalePlan() {
        return STALE_PLAN.equals(error);
    }
}
