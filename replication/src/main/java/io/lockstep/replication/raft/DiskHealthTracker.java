package io.lockstep.replication.raft;

import com.google.common.collect.Comparators;

/** Combines the health of one replica's log and state store, and remembers their recent faults. */
final class DiskHealthTracker {
    /** Longer than the pauses with which a busy state store limits a bulk load. */
    private static final int APPLY_STALL_TICKS = 100;

    /** A disk may recover only because its node has stopped leading, so the leadership must not return at once. */
    private static final int MIN_COOLDOWN_TICKS = 50;

    private static final int MAX_COOLDOWN_TICKS = 600;

    /** Each tick of a fault lengthens the cooldown by this many ticks, and this many healthy ones shorten the next by one. */
    private static final int COOLDOWN_RATIO = 10;

    private DiskHealth currentHealth = DiskHealth.MODERATE;
    private long applyStallTicks;
    private long logStallTicks;
    private long faultFreeTicks = Long.MAX_VALUE / 2;
    private long cooldownTicks;

    void tick(DiskHealth logHealth, boolean canApply) {
        applyStallTicks = canApply ? 0 : applyStallTicks + 1;
        logStallTicks = logHealth == DiskHealth.STALLED ? logStallTicks + 1 : 0;
        currentHealth = applyStallTicks > APPLY_STALL_TICKS ? Comparators.max(logHealth, DiskHealth.SLOW) : logHealth;
        if (!currentHealth.isWorseThan(DiskHealth.MODERATE)) {
            faultFreeTicks++;
            return;
        }
        // A relapse doubles what remains of the previous cooldown.
        long nextTicks = faultFreeTicks == 0
                ? cooldownTicks + COOLDOWN_RATIO
                : 2 * (cooldownTicks - faultFreeTicks / COOLDOWN_RATIO);
        cooldownTicks = Math.clamp(nextTicks, MIN_COOLDOWN_TICKS, MAX_COOLDOWN_TICKS);
        faultFreeTicks = 0;
    }

    /** Returns for how long the log has been {@link DiskHealth#STALLED}. */
    long getLogStallTicks() {
        return logStallTicks;
    }

    DiskHealth getCurrentHealth() {
        return currentHealth;
    }

    boolean hasRecentFault() {
        return faultFreeTicks < cooldownTicks;
    }

    /** Like {@link #getCurrentHealth}, and counts a disk that has only just recovered as slow. */
    DiskHealth getRecentHealth() {
        return currentHealth.includeRecentFault(hasRecentFault());
    }
}
