package io.lockstep.protocol.shard;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.stream.Stream;

/**
 * The beginnings of a leader's messages for a transaction that is too large as a whole. Only they distinguish it from one
 * with an oversized key or row, so they must stay the same between releases.
 */
public final class TransactionLimits {
    public static final String SIZE_SUBJECT = "transaction";
    public static final String RESULT_SUBJECT = "result under one shard key value";
    public static final String MEMORY_PREFIX = "the transaction needs more than ";
    public static final String TIME_PREFIX = "the expressions of a statement under one shard key value took more than ";

    public static final String SIZE_HINT =
            "Divide the transaction, or run a bulk statement as a transaction of its own after SET lockstep.atomicity = 'per_key'.";

    private TransactionLimits() {}

    /** Returns whether the writes that got {@code error} may succeed in several smaller transactions. */
    public static boolean isExceeded(SqlError error) {
        return (error.sqlState().equals(SqlState.PROGRAM_LIMIT_EXCEEDED)
                        || error.sqlState().equals(SqlState.OUT_OF_MEMORY))
                && Stream.of(SIZE_SUBJECT, RESULT_SUBJECT, MEMORY_PREFIX, TIME_PREFIX)
                        .anyMatch(error.message()::startsWith);
    }
}
