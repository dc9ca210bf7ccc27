package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/**
 * The cluster's {@code read_consistency}. Under {@code latest}, a commit is acknowledged only after a cut has covered it for
 * the staleness bound, and a read uses a cut that was the controller's latest within that bound. journal/design/fresh-reads.md has the proof.
 *
 * @param enablingCut the cut that switched to {@code latest}, while a write that was acknowledged earlier may be in no cut; otherwise 0
 * @param requestedBoundMillis the setting {@code staleness_bound_ms}, or {@link #AUTOMATIC_BOUND}
 * @param boundMillis at least the validity of every unexpired {@link ControllerMessage.ConfirmedCut}
 */
public record ReadFreshness(boolean readsLatest, long enablingCut, int requestedBoundMillis, int boundMillis) {
    public static final String CONSISTENCY_SETTING = "read_consistency";
    public static final String BOUND_SETTING = "staleness_bound_ms";
    public static final int AUTOMATIC_BOUND = -1;
    public static final int MAX_BOUND_MILLIS = 1000;
    public static final int CONFIRMATIONS_PER_BOUND = 3;
    public static final ReadFreshness SESSION = new ReadFreshness(false, 0, AUTOMATIC_BOUND, 0);

    /** Valid only for a cluster that has acknowledged no write yet. */
    public static final ReadFreshness INITIAL_LATEST = new ReadFreshness(true, 0, AUTOMATIC_BOUND, 0);

    /** Limits all nodes together to 10,000 requests per second. */
    private static final long CONFIRMATION_INTERVAL_NANOS_PER_NODE = MICROSECONDS.toNanos(100);

    public ReadFreshness {
        ClusterSettings.checkRange(BOUND_SETTING, requestedBoundMillis, AUTOMATIC_BOUND, MAX_BOUND_MILLIS);
    }

    /** Returns whether {@code text}, a value of {@code read_consistency}, is {@code latest}. */
    public static boolean parseConsistency(String text) {
        return switch (Ascii.toLowerCase(text)) {
            case "latest" -> true;
            case "session" -> false;
            default ->
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "%s must be 'latest' or 'session', but is \"%s\"".formatted(CONSISTENCY_SETTING, text));
        };
    }

    public static String formatConsistency(boolean isLatest) {
        return isLatest ? "latest" : "session";
    }

    /** Returns the shortest time between two {@link ControllerMessage.ConfirmCut} of one node. */
    public static long computeMinConfirmationIntervalNanos(int nodeCount) {
        return nodeCount * CONFIRMATION_INTERVAL_NANOS_PER_NODE;
    }

    /** Returns whether a commit must wait for a cut. After a switch to {@code session}, that lasts until the bound has expired. */
    public boolean delaysCommits() {
        return readsLatest || boundMillis > 0;
    }

    /** Returns whether the controller's latest cut covers every acknowledged write. */
    public boolean coversAcknowledgedWrites() {
        return readsLatest && enablingCut == 0;
    }

    /** Returns the bound with a tenth more, for clocks that run at different rates. */
    public long computeCommitWaitNanos() {
        return MILLISECONDS.toNanos(boundMillis) * 11 / 10;
    }

    public ReadFreshness withConsistency(boolean isLatest, long cutNumber) {
        return isLatest == readsLatest
                ? this
                : new ReadFreshness(isLatest, isLatest ? cutNumber : 0, requestedBoundMillis, boundMillis);
    }

    public ReadFreshness withEnablingCut(long cutNumber) {
        return new ReadFreshness(readsLatest, readsLatest ? cutNumber : 0, requestedBoundMillis, boundMillis);
    }

    public ReadFreshness withRequestedBound(int millis) {
        return new ReadFreshness(readsLatest, enablingCut, millis, boundMillis);
    }

    public ReadFreshness withBound(int millis) {
        return new ReadFreshness(readsLatest, enablingCut, requestedBoundMillis, millis);
    }
}
