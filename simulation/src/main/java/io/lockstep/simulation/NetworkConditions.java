package io.lockstep.simulation;

import java.time.Duration;

/**
 * The faults of every link between two nodes.
 *
 * @param maxDelay the longest one-way delay of a message that keeps its order
 * @param maxReorderDelay the longest delay of a reordered message or a duplicate
 */
public record NetworkConditions(
        Duration maxDelay,
        double lossProbability,
        double duplicateProbability,
        double reorderProbability,
        Duration maxReorderDelay) {
    public static final NetworkConditions HEALTHY =
            new NetworkConditions(Duration.ofNanos(300_000), 0, 0, 0, Duration.ZERO);
}
