package io.lockstep.testing.faults.history;

/**
 * The envelope of one operation. Times are microseconds since the epoch, from the recorder's monotonic clock.
 *
 * @param sessionId equal for the sequential operations that carried one token
 * @param hostIndex the index in the URL of the node that received the operation
 * @param sqlState {@link #SUCCESS}, or the SQLSTATE of the error
 */
public record Call(long sessionId, int hostIndex, long startMicros, long endMicros, String sqlState, String message) {
    public static final String SUCCESS = "00000";

    public boolean hasSucceeded() {
        return sqlState.equals(SUCCESS);
    }

    /** Returns whether the error is {@code 08007} or a lost connection. */
    public boolean hasUnknownOutcome() {
        return sqlState.startsWith("08");
    }
}
