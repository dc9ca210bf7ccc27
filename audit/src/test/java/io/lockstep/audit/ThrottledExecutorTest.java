package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ThrottledExecutorTest {
    @Test
    void pausesForWorkThatOtherThreadsHaveDone() {
        Simulation simulation = new Simulation(1);
        ThrottledExecutor executor =
                new ThrottledExecutor(simulation.node(0).start().loop(0), () -> 0.1);
        AtomicBoolean hasRun = new AtomicBoolean();

        executor.chargeWork(MILLISECONDS.toNanos(10));
        executor.execute(() -> hasRun.set(true));

        simulation.runFor(Duration.ofMillis(80));
        assertThat(hasRun).isFalse();
        simulation.runFor(Duration.ofMillis(20));
        assertThat(hasRun).isTrue();
    }
}
