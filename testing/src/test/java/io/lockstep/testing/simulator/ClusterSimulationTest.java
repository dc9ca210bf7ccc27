package io.lockstep.testing.simulator;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the production {@code Node} class under seeded faults. docs/testing.md shows how to run many seeds. */
class ClusterSimulationTest {
    @Test
    void promisesHoldUnderFaults() {
        ScenarioRunner.runSeeds(40, List.of(PromiseCheck.values()), seed -> new ClusterScenario(seed).run());
    }
}
