package io.lockstep.replication.host;

import io.lockstep.runtime.Address;
import java.util.HashSet;
import java.util.Set;

/**
 * Divides replication under load into rounds. {@code PacingPolicy} chooses how far apart they are.
 *
 * <p>Peers keep their rounds aligned by a logical clock: a node that receives entries of a later round starts that
 * round at once. Each node sends its proposals, waits for those of its peers, and syncs all of them together, so an
 * entry waits for a round only at its leader. journal/design/write-rounds.md has the measurements.
 */
final class GroupCommitScheduler {

    /** Limits both the wait for a slow peer and the extra fsyncs that its entries then cause. */
    private static final int MAX_SYNCS_PER_ROUND = 3;

    /** The peers that sent entries in the previous round and have not in this one. */
    private final Set<Address> awaitedPeers = new HashSet<>();

    private final Set<Address> activePeers = new HashSet<>();

    private long intervalNanos;
    private long round;
    private long roundStartNanos;
    private long syncDeadlineNanos;
    private boolean peerStartedRound;
    private boolean syncPending;

    GroupCommitScheduler(long nowNanos) {
        roundStartNanos = nowNanos;
        syncDeadlineNanos = nowNanos;
    }

    void setInterval(long nanos) {
        intervalNanos = nanos;
    }

    long round() {
        return round;
    }

    long intervalNanos() {
        return intervalNanos;
    }

    long computeRoundDelayNanos(long nowNanos) {
        return peerStartedRound ? 0 : Math.clamp(roundStartNanos + intervalNanos - nowNanos, 0, intervalNanos);
    }

    /** Call it when the round's delay has expired and there is something to send or sync. */
    void startRound(long nowNanos) {
        if (!peerStartedRound) {
            // An unpaced node would otherwise make its peers follow every one of its proposals.
            round += intervalNanos > 0 ? 1 : 0;
            resetRound(nowNanos);
        }
        peerStartedRound = false;
    }

    void recordEntries(Address peer, long peerRound, long nowNanos) {
        if (peerRound > round && nowNanos - roundStartNanos >= intervalNanos / 2) {
            peerStartedRound = true;
            resetRound(nowNanos);
        }
        round = Math.max(round, peerRound);
        syncPending = true;
        activePeers.add(peer);
        if (awaitedPeers.remove(peer) && awaitedPeers.isEmpty()) {
            syncDeadlineNanos = nowNanos;
        }
    }

    /** Returns whether entries were sent or received since the last fsync started. */
    boolean isSyncPending() {
        return syncPending;
    }

    long computeSyncDelayNanos(long nowNanos) {
        return Math.clamp(syncDeadlineNanos - nowNanos, 0, intervalNanos / MAX_SYNCS_PER_ROUND);
    }

    void recordSync(long nowNanos) {
        syncPending = false;
        syncDeadlineNanos = nowNanos + intervalNanos / MAX_SYNCS_PER_ROUND;
    }

    private void resetRound(long nowNanos) {
        roundStartNanos = nowNanos;
        awaitedPeers.clear();
        awaitedPeers.addAll(activePeers);
        activePeers.clear();
        syncPending = true;
        syncDeadlineNanos = nowNanos + (awaitedPeers.isEmpty() ? 0 : intervalNanos / MAX_SYNCS_PER_ROUND);
    }
}
