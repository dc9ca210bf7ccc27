package io.lockstep.replication.raft;

import com.google.common.collect.Comparators;

/** Combines the health of one replica's log and state store, and remembers their recent faults. */
final class DiskHealthTracker {
    /** Longer than the pauses with which a busy state store limits a bulk load. */
    private static final int APPLY_STALL_TICKS = 100;

    /** A disk may recover only because its node has stopped leading, so the leadership must not return at once. */
    private static final int COOLDOWN_TICKS = 600;

    private DiskHealth currentHealth = DiskHealth.MODERATE;
    private long applyStallTicks;
    private int remainingCooldownTicks;

    void tick(DiskHealth logHealth, boolean canApply) {
        applyStallTicks = canApply ? 0 : applyStallTicks + 1;
        currentHealth = applyStallTicks > APPLY_STALL_TICKS ? Comparators.max(logHealth, DiskHealth.SLOW) : logHealth;
        remainingCooldownTicks = currentHealth.isWorseThan(DiskHealth.MODERATE)
                ? COOLDOWN_TICKS
                : Math.max(0, remainingCooldownTicks - 1);
    }

    DiskHealth getCurrentHealth() {
        return currentHealth;
    }

    /** Returns the health that a follower reports to its leader. */
    DiskHealth getReportedHealth() {
        return remainingCooldownTicks > 0 ? Comparators.max(currentHealth, DiskHealth.SLOW) : currentHealth;
    }
}
