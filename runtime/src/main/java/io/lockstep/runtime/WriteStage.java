package io.lockstep.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Where a write spends its time between its proposal and the views. Both ends of each stage are on one node, so
 * no stage compares the clocks of two.
 */
public enum WriteStage {
    /** From the first proposal of a round to the start of that round. */
    ROUND,
    /** From the start of a round until the leader applies its first entry. */
    COMMIT,
    /** From a commit until the cut that covers it arrives on the same node. */
    REPORT,
    /** From the making of a cut until it arrives on the node that made it. */
    CUT,
    /** From the arrival of a cut until a stage of a dataflow has all its input, and starts on it. */
    INPUT,
    /** From the arrival of a cut until a stage of a dataflow has computed its changes. */
    OUTPUT,
    /** From the arrival of a cut until a view replica of this node publishes it. */
    APPLY;

    private static final int SAMPLING_INTERVAL = 8;

    /** Returns whether the round or cut {@code number} is measured. */
    public static boolean isSampled(long number) {
        return number % SAMPLING_INTERVAL == 0;
    }

    public Timer registerTimer(MeterRegistry registry) {
        return registerTimer(registry, "");
    }

    /** {@code suffix} distinguishes the occurrences of a stage that a write passes several times. */
    public Timer registerTimer(MeterRegistry registry, String suffix) {
        return Timer.builder("lockstep.write.stage")
                .tag("stage", name().toLowerCase(Locale.ROOT) + suffix)
                .serviceLevelObjectives(IntStream.of(1, 2, 4, 8, 16, 32, 64, 128, 256, 1024)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
