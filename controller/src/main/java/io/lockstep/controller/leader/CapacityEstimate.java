package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Searches for the share of its normal work that one node can carry. A node looks healthy once its work has left, so the share
 * falls while the node is overloaded, and rises in steps while it is not. Faults that show without load give it an upper limit.
 */
final class CapacityEstimate {
    private static final int STEP_PERCENT = 25;

    /** Shared machines often have bursts of milder stalls. A machine at half speed passes this limit within a second. */
    private static final int IMPAIRED_LIMIT_PERCENT = 45;

    /** How long a decrease needs to show in the event loop delay. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(2);

    /** The healthy time that each increase needs. It doubles whenever an increase has led to a relapse. */
    private static final long MIN_INCREASE_DELAY_NANOS = SECONDS.toNanos(8);

    /** The same after another increase, until the first relapse. It suffices for an overload to show. */
    private static final long FURTHER_INCREASE_DELAY_NANOS = SECONDS.toNanos(3);

    private static final long MAX_INCREASE_DELAY_NANOS = MINUTES.toNanos(4);

    /** After this healthy time at the full share, a new fault is no relapse. */
    private static final long RELAPSE_WINDOW_NANOS = MINUTES.toNanos(2);

    /** From best to worst. */
    enum Condition {
        HEALTHY,
        /** Neither a decrease nor an increase would help. */
        UNCLEAR,
        OVERLOADED,
        /** So overloaded that the last decrease cannot have been enough. */
        SEVERELY_OVERLOADED
    }

    private int percent;
    private long nanosSinceDecrease = SETTLE_NANOS;
    private long healthyNanos;
    private long increaseDelayNanos = MIN_INCREASE_DELAY_NANOS;
    private boolean wasLastChangeAnIncrease;
    private boolean isMachineImpaired;

    CapacityEstimate(int percent) {
        this.percent = percent;
    }

    /** Starts at zero. Each step then compiles code and fills caches for the next. */
    static CapacityEstimate forColdProcess() {
        CapacityEstimate estimate = new CapacityEstimate(0);
        estimate.wasLastChangeAnIncrease = true;
        return estimate;
    }

    /** Takes the node's condition over the last {@code elapsedNanos} and its current limit, and returns its share in percent. */
    int update(Condition condition, int limitPercent, long elapsedNanos) {
        nanosSinceDecrease += elapsedNanos;
        if (condition.compareTo(Condition.OVERLOADED) >= 0 || limitPercent < Math.min(100, percent + STEP_PERCENT)) {
            healthyNanos = 0;
        } else {
            // On noisy machines, every node is briefly unclear.
            healthyNanos = Math.max(0, healthyNanos + (condition == Condition.HEALTHY ? elapsedNanos : -elapsedNanos));
        }
        // Rounding to the nearest step keeps a share whose limit varies slightly, since an increase needs the whole
        // step.
        int roundedLimitPercent = (limitPercent + STEP_PERCENT / 2) / STEP_PERCENT * STEP_PERCENT;
        isMachineImpaired |= limitPercent < IMPAIRED_LIMIT_PERCENT
                || (percent == 0
                        && nanosSinceDecrease >= SETTLE_NANOS
                        && condition.compareTo(Condition.OVERLOADED) >= 0);
        if (roundedLimitPercent < percent) {
            decreaseTo(roundedLimitPercent);
        } else if (percent > 0 && needsDecrease(condition)) {
            // A relapse returns to the share that the node has just carried.
            decreaseTo(
                    wasLastChangeAnIncrease && percent < 100
                            ? percent - STEP_PERCENT
                            : percent / 2 / STEP_PERCENT * STEP_PERCENT);
        } else if (percent < 100 && healthyNanos >= getIncreaseDelayNanos()) {
            percent += STEP_PERCENT;
            healthyNanos = 0;
            wasLastChangeAnIncrease = true;
            isMachineImpaired = false;
        } else if (percent == 100 && healthyNanos >= RELAPSE_WINDOW_NANOS) {
            increaseDelayNanos = MIN_INCREASE_DELAY_NANOS;
            wasLastChangeAnIncrease = false;
        }
        return percent;
    }

    /**
     * Returns whether less work cannot have helped the node since its share last rose: its limit was low, or it was
     * still overloaded without a share.
     */
    boolean isMachineImpaired() {
        return isMachineImpaired;
    }

    private long getIncreaseDelayNanos() {
        return wasLastChangeAnIncrease && increaseDelayNanos == MIN_INCREASE_DELAY_NANOS
                ? FURTHER_INCREASE_DELAY_NANOS
                : increaseDelayNanos;
    }

    /** After a relapse the share is near the right one, so each further step waits for the effect of the last. */
    private boolean needsDecrease(Condition condition) {
        boolean hasSettled = nanosSinceDecrease >= SETTLE_NANOS;
        return condition == Condition.SEVERELY_OVERLOADED
                ? hasSettled
                        || (increaseDelayNanos == MIN_INCREASE_DELAY_NANOS && nanosSinceDecrease >= SETTLE_NANOS / 4)
                : hasSettled && condition == Condition.OVERLOADED;
    }

    private void decreaseTo(int newPercent) {
        if (wasLastChangeAnIncrease) {
            increaseDelayNanos = Math.min(2 * increaseDelayNanos, MAX_INCREASE_DELAY_NANOS);
        }
        wasLastChangeAnIncrease = false;
        nanosSinceDecrease = 0;
        percent = newPercent;
    }
}
