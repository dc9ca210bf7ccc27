package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.ScenarioRunner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks global unique indexes and the removal of referenced rows under seeded faults. */
class ConstraintSimulationTest {
    @Test
    void noCutHasAnOrphanOrADuplicateUnderFaults() {
        ScenarioRunner.runSeeds(
                24,
                List.of(ConstraintCheck.values()),
                seed -> new FeatureScenario(seed, /* hasSmallMemory= */ false)
                        .runBesideOthers(ConstraintWorkload::new));
    }
}
