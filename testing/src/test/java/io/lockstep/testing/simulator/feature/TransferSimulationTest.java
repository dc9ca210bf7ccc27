package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.ScenarioRunner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the atomicity of transactions on several shards under seeded faults. */
class TransferSimulationTest {
    @Test
    void everyReadShowsWholeTransfersUnderFaults() {
        ScenarioRunner.runSeeds(
                24,
                List.of(TransferCheck.values()),
                seed -> new FeatureScenario(seed, /* hasSmallMemory= */ false).runBesideOthers(TransferWorkload::new));
    }
}
