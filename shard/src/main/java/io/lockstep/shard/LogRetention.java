package io.lockstep.shard;

import io.lockstep.shard.state.AppliedState;
import java.util.ArrayDeque;

/** Decides from which index on a replica keeps its log. */
final class LogRetention {
    /** The log is kept for this many ticks, so that a recent cut can be scanned without having been pinned. */
    private static final int RETAINED_TICK_COUNT = 60;

    /** A reader that starts at or after {@code appliedIndex} needs no entry before {@code firstNeededIndex}. */
    private record Sample(long appliedIndex, long firstNeededIndex) {}

    private final ArrayDeque<Sample> recentSamples = new ArrayDeque<>();

    /** The older samples that the retained cut has not reached. */
    private final ArrayDeque<Sample> uncoveredSamples = new ArrayDeque<>();

    private long retentionIndex = 1;

    /** Is called once per tick. A later cut can commit any prepare entry that is open at {@code retainedCutIndex}. */
    long advanceRetentionIndex(AppliedState state, long retainedCutIndex) {
        recentSamples.addLast(new Sample(
                state.appliedIndex(),
                state.prepares().isEmpty()
                        ? state.appliedIndex() + 1
                        : state.prepares().listEntries().getFirst().index()));
        if (recentSamples.size() > RETAINED_TICK_COUNT) {
            Sample sample = recentSamples.removeFirst();
            if (!sample.equals(uncoveredSamples.peekLast())) {
                uncoveredSamples.addLast(sample);
            }
        }
        while (!uncoveredSamples.isEmpty() && uncoveredSamples.getFirst().appliedIndex() <= retainedCutIndex) {
            retentionIndex = uncoveredSamples.removeFirst().firstNeededIndex();
        }
        return retentionIndex;
    }
}
