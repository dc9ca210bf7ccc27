package io.lockstep.audit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RowPacerTest {
    private final Simulation simulation = new Simulation(1);
    private final RowPacer pacer = new RowPacer(simulation.node(0).start().loop(0));
    private long rowCount;

    @Test
    void concurrentJobsShareTheRate() {
        pacer.setRate(100_000);
        processRows(10);
        processRows(5000);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(rowCount).isBetween(980_000L, 1_020_000L);
    }

    @Test
    void higherRateShortensARunningPause() {
        processRows(3_000_000);
        pacer.setRate(3_000_000);

        simulation.runFor(Duration.ofMillis(1100));

        assertThat(rowCount).isEqualTo(6_000_000);
    }

    private void processRows(int rowsPerStep) {
        rowCount += rowsPerStep;
        pacer.continueAfter(rowsPerStep, () -> processRows(rowsPerStep));
    }
}
