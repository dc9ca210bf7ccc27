package io.lockstep.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How overdue an expected message of a peer is. All roles share these timeouts, and differ only in their reactions. */
public enum PeerState {
    RESPONSIVE(0),
    /** It is worth asking another replica, where that costs little. */
    LATE(150),
    /** Work goes to other nodes. This exceeds three heartbeats of a node, and a collector pause of 400 ms. */
    SILENT(700),
    /** The cluster continues without the peer. */
    DOWN(3000);

    private final long minSilenceNanos;

    PeerState(long minSilenceMillis) {
        this.minSilenceNanos = MILLISECONDS.toNanos(minSilenceMillis);
    }

    /** Considers only the time. {@link PeerHealth#assessPeer} also uses what the transport knows. */
    public static PeerState ofSilence(long silenceNanos) {
        if (silenceNanos < SILENT.minSilenceNanos) {
            return silenceNanos < LATE.minSilenceNanos ? RESPONSIVE : LATE;
        }
        return silenceNanos < DOWN.minSilenceNanos ? SILENT : DOWN;
    }

    public long getMinSilenceNanos() {
        return minSilenceNanos;
    }

    public boolean isLate() {
        return this != RESPONSIVE;
    }

    public boolean isSilent() {
        return this == SILENT || this == DOWN;
    }
}
