package io.lockstep.testing.faults.history;

/**
 * A transaction that increments the version of an account and adds an entry that references the account {@code targetId}.
 *
 * @param version the version that the transaction returned, or {@link #UNKNOWN}
 * @param shardId the shard in {@code lockstep.commit_position}, or {@link #UNKNOWN}
 * @param logIndex the index in {@code lockstep.commit_position}, or {@link #UNKNOWN}
 */
public record Write(
        Call call, Mode mode, long writeId, long accountId, long targetId, long version, int shardId, long logIndex)
        implements Operation {
    public static final int UNKNOWN = -1;

    /** How the transaction is sent. */
    public enum Mode {
        /** In one round trip. */
        PIPELINED,
        /** With one round trip per statement. */
        INTERACTIVE,
        /** Like {@link #INTERACTIVE}, but ending with {@code ROLLBACK}. */
        ROLLED_BACK,
        /** Like {@link #PIPELINED}, but the target does not exist. */
        MISSING_TARGET
    }

    public boolean wasAcknowledged() {
        return call.hasSucceeded() && mode != Mode.ROLLED_BACK;
    }
}
