package io.lockstep.view.table;

import java.util.Arrays;

/**
 * The cuts whose versions a replica still has.
 *
 * @param horizon every cut from this one is retained
 * @param pinnedCuts the retained cuts below {@code horizon}, ascending
 */
public record Retention(long horizon, long[] pinnedCuts) {
    public static Retention from(long horizon) {
        return new Retention(horizon, new long[0]);
    }

    public boolean contains(long cut) {
        return intersects(cut, cut + 1);
    }

    /** Returns whether a cut in {@code [fromCut, toCut)} is retained. */
    boolean intersects(long fromCut, long toCut) {
        if (toCut > horizon) {
            return fromCut < toCut;
        }
        for (long pinnedCut : pinnedCuts) {
            if (pinnedCut >= fromCut) {
                return pinnedCut < toCut;
            }
        }
        return false;
    }

    long getOldestCut() {
        return pinnedCuts.length == 0 ? horizon : pinnedCuts[0];
    }

    /** Moves the horizon forward. A pin on a cut that is no longer retained has no effect. */
    public Retention advanceTo(long newHorizon, long[] sortedPins) {
        long target = Math.max(horizon, newHorizon);
        return new Retention(
                target,
                Arrays.stream(sortedPins)
                        .filter(cut -> cut < target && contains(cut))
                        .toArray());
    }
}
