package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for what real processes do. */
public final class Polling {
    private Polling() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!condition.call()) {
            assertThat(stopwatch.elapsed()).as(description).isLessThan(Duration.ofMinutes(2));
            Thread.sleep(200);
        }
    }
}
