package io.lockstep.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures how long a peer has not sent an expected message. It counts its owner's ticks, so a pause of this process does
 * not count against the peer. Neither does the time in which the peer {@linkplain PeerHealth#isReceivingSlowly makes progress}.
 */
public final class SilenceTimer {
    public static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    private static final long MAX_GRACE_TICKS = PeerHealth.MAX_GRACE_NANOS / TICK_NANOS;

    private final PeerHealth health;
    private long silentTicks;
    private int graceTicks;

    public SilenceTimer(PeerHealth health) {
        this.health = health;
    }

    /** Call it every {@link #TICK_NANOS}. Returns whether the tick counted as silence of {@code nodeId}. */
    public boolean tick(int nodeId) {
        if (graceTicks < MAX_GRACE_TICKS && health.isReceivingSlowly(nodeId)) {
            graceTicks++;
            return false;
        }
        silentTicks++;
        return true;
    }

    public void recordMessage() {
        silentTicks = 0;
        graceTicks = 0;
    }

    public PeerState getState() {
        return PeerState.ofSilence(silentTicks * TICK_NANOS);
    }

    public long getSilentTicks() {
        return silentTicks;
    }

    /** Returns the ticks since the last message, including those in which the peer made progress. */
    public long getElapsedTicks() {
        return silentTicks + graceTicks;
    }
}
