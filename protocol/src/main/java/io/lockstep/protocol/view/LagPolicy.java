package io.lockstep.protocol.view;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * What a read does if it needs a later cut of an index that is <em>far behind</em>: one that lags by more than the read's timeout, and by
 * more than {@link #MIN_FAR_LAG_NANOS}. Waiting would probably be in vain, and delays whatever else needs the connection.
 */
public enum LagPolicy {
    WAIT,
    /** Fails at once if another read of this node waits for the index, so that such reads cannot occupy a connection pool. */
    WAIT_ALONE,
    /** Fails at once, because other requests queue behind it. */
    REFUSE;

    /** Up to this lag, the other reads of a session follow the index, so that it need not wait. */
    public static final long MIN_FAR_LAG_NANOS = SECONDS.toNanos(5);
}
