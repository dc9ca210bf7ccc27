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
        int index = countCutsBelow(pinnedCuts, fromCut);
        return index < pinnedCuts.length && pinnedCuts[index] < toCut;
    }

    long getOldestCut() {
        return pinnedCuts.length == 0 ? horizon : pinnedCuts[0];
    }

    /** Moves the horizon forward. A pin on a cut that is no longer retained has no effect. */
    public Retention advanceTo(long newHorizon, long[] sortedPins) {
        long target = Math.max(horizon, newHorizon);
        int pinCount = countCutsBelow(sortedPins, target);
        // Every replica calls this at every tick, with up to thousands of pins that rarely change.
        if (Arrays.equals(sortedPins, 0, pinCount, pinnedCuts, 0, pinnedCuts.length)) {
            return new Retention(target, pinnedCuts);
        }
        long[] retainedCuts = new long[pinCount];
        int retainedCount = 0;
        int previousIndex = 0;
        for (int index = 0; index < pinCount; index++) {
            long cut = sortedPins[index];
            while (previousIndex < pinnedCuts.length && pinnedCuts[previousIndex] < cut) {
                previousIndex++;
            }
            if (cut >= horizon || (previousIndex < pinnedCuts.length && pinnedCuts[previousIndex] == cut)) {
                retainedCuts[retainedCount++] = cut;
            }
        }
        return new Retention(target, Arrays.copyOf(retainedCuts, retainedCount));
    }

    /** {@code sortedCuts} must not contain duplicates. */
    private static int countCutsBelow(long[] sortedCuts, long cut) {
        int index = Arrays.binarySearch(sortedCuts, cut);
        return index >= 0 ? index : -index - 1;
    }
}
