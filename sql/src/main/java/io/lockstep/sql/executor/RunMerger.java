package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs in which each key record is followed by its row. It holds one key per run, and reads a row only
 * when that row is next.
 */
final class RunMerger {
    private final PriorityQueue<Head> heads =
            new PriorityQueue<>((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
    private final ArrayDeque<SpillRun> runsWithoutHead;

    private record Head(byte[] key, SpillRun run) {}

    RunMerger(List<SpillRun> runs) {
        runsWithoutHead = new ArrayDeque<>(runs);
    }

    /** Returns the smallest remaining key, or null at the end. May suspend. */
    byte @Nullable [] peekKey() {
        while (!runsWithoutHead.isEmpty()) {
            byte[] key = runsWithoutHead.getFirst().readRecord();
            SpillRun run = runsWithoutHead.removeFirst();
            if (key != null) {
                heads.add(new Head(key, run));
            }
        }
        return heads.isEmpty() ? null : heads.element().key();
    }

    /** Removes and returns the row of the key that {@link #peekKey} returned. May suspend. */
    byte[] takeRow() {
        byte[] row = requireNonNull(heads.element().run().readRecord());
        runsWithoutHead.add(heads.remove().run());
        return row;
    }
}
