package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.ScenarioRunner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the SQL features beyond single-key writes and view reads under seeded faults. */
class FeatureSimulationTest {
    @Test
    void featuresMatchTheirModelsUnderFaults() {
        ScenarioRunner.runSeeds(
                60,
                List.of(FeatureCheck.values()),
                seed -> new FeatureScenario(seed, /* hasSmallMemory= */ false).run());
    }

    @Test
    void featuresMatchTheirModelsWithSmallMemory() {
        ScenarioRunner.runSeeds(30, List.of(), seed -> new FeatureScenario(seed, /* hasSmallMemory= */ true).run());
    }
}
