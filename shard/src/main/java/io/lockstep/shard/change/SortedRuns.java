package io.lockstep.shard.change;

import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.runtime.work.WorkMeter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The key order of a {@link ChangeBuffer}, computed only when a scan needs it. Runs cover consecutive ranges of positions,
 * and each has at most half the size of its predecessor. They are immutable, so any thread may add runs for the others.
 */
final class SortedRuns {

    /** The newest change of each key among those after the previous run and before {@code endPosition}, in key order. */
    record Run(long[] positions, long endPosition) {}

    private volatile List<Run> runs = List.of();

    /** Returns runs that cover exactly the changes before {@code endPosition}, oldest first. Charges the work meter. */
    List<Run> sortUpTo(ChangePage[] pages, long endPosition) {
        List<Run> usable = listRunsUpTo(endPosition);
        if (getEndPosition(usable) == endPosition) {
            return usable;
        }
        WorkMeter meter = WorkMeter.getCurrent();
        LongArrayList positions = new LongArrayList();
        ChangeIterator changes = new ChangeIterator();
        for (changes.start(pages, getEndPosition(usable), endPosition); changes.advance(); ) {
            meter.addUnits(ChangeBuffer.SORT_UNITS_PER_CHANGE);
            positions.add(changes.getPosition());
            BackgroundScheduler.yieldIfDue(positions.size());
        }
        List<Run> extended = new ArrayList<>(usable);
        while (!extended.isEmpty() && extended.getLast().positions().length < 2 * positions.size()) {
            long[] older = extended.removeLast().positions();
            meter.addUnits((long) ChangeBuffer.SORT_UNITS_PER_CHANGE * older.length);
            positions.addElements(0, older);
        }

        extended.add(
                new Run(new ChangeSorter().sortNewest(pages, positions.elements(), positions.size()), endPosition));
        if (endPosition > getEndPosition(runs)) {
            runs = extended;
        }
        return extended;
    }

    /** Returns an independent copy without the runs that extend beyond {@code endPosition}. */
    SortedRuns copyUpTo(long endPosition) {
        SortedRuns copy = new SortedRuns();
        copy.runs = List.copyOf(listRunsUpTo(endPosition));
        return copy;
    }

    boolean extendsBeyond(long position) {
        return getEndPosition(runs) > position;
    }

    private List<Run> listRunsUpTo(long endPosition) {
        List<Run> usable = runs;
        while (getEndPosition(usable) > endPosition) {
            usable = usable.subList(0, usable.size() - 1);
        }
        return usable;
    }

    private static long getEndPosition(List<Run> runs) {
        return runs.isEmpty() ? 0 : runs.getLast().endPosition();
    }
}
