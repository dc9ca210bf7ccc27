package io.lockstep.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Where a write spends its time between its proposal and the views. The stages that start or end when the controller
 * makes a cut compare wall clocks, so they include the offset from the controller's clock.
 */
public enum WriteStage {
    /** From the first proposal of a round to the start of that round. */
    ROUND,
    /** From the start of a round until the leader applies its first entry. */
    COMMIT,
    /** From a commit until the controller makes the cut that covers it. */
    REPORT,
    /** From the making of a cut until this node has it. */
    CUT,
    /** From the making of a cut until a projector of this node has computed a view's changes. */
    PROJECTION,
    /** From the making of a cut until a view replica of this node publishes it. */
    APPLY;

    private static final int SAMPLING_INTERVAL = 8;

    /** Returns whether the round or cut {@code number} is measured. */
    public static boolean isSampled(long number) {
        return number % SAMPLING_INTERVAL == 0;
    }

    public Timer registerTimer(MeterRegistry registry) {
        return Timer.builder("lockstep.write.stage")
                .tag("stage", name().toLowerCase(Locale.ROOT))
                .serviceLevelObjectives(IntStream.of(1, 2, 4, 8, 16, 32, 64, 256, 1024)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
