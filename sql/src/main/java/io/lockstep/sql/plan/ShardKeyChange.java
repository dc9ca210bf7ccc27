package io.lockstep.sql.plan;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** The error for a write that would move a row to another shard key value within one shard transaction. */
public final class ShardKeyChange {
    public static final SqlError ERROR = new SqlException(
                    SqlState.INVALID_TRANSACTION_STATE, "this statement cannot change the shard key of a row")
            .withHint("To change a shard key, use UPDATE, with a lockstep.atomicity other than 'single_key'.")
            .error();

    private ShardKeyChange() {}
}
