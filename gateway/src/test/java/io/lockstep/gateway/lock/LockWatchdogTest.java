package io.lockstep.gateway.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedProcess;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockWatchdogTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.node(0).start();
    private boolean holdsLocks = true;
    private boolean hasContact = true;
    private int timeoutCount;

    @BeforeEach
    void holdLocksForAMinute() {
        new LockWatchdog(process.loop(0), () -> holdsLocks, () -> hasContact, () -> timeoutCount++).start();
        simulation.runFor(Duration.ofMinutes(1));
    }

    @Test
    void timesOutBeforeTheControllerReleasesTheLocks() {
        hasContact = false;
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(timeoutCount).isZero();

        simulation.runFor(Duration.ofSeconds(10));
        assertThat(timeoutCount).isOne();
    }

    @Test
    void timesOutAfterALongPause() {
        process.pause();
        simulation.runFor(Duration.ofSeconds(40));
        process.resume();
        simulation.runFor(Duration.ofMillis(10));

        assertThat(timeoutCount).isOne();
    }

    @Test
    void ignoresAnOutageOnceTheLocksAreReleased() {
        holdsLocks = false;
        hasContact = false;
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(timeoutCount).isZero();
    }
}
