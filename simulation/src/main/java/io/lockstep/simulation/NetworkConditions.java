package io.lockstep.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;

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

    /** Returns random rates of every fault, with reordering over as much as several election timeouts. */
    public static NetworkConditions drawFaulty(RandomGenerator random) {
        return new NetworkConditions(
                Duration.ofMillis(random.nextInt(1, 30)),
                random.nextDouble(0.15),
                random.nextDouble(0.1),
                random.nextDouble(0.1),
                Duration.ofMillis(1L << random.nextInt(13)));
    }
}
