package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.ddl.DdlCheck;
import io.lockstep.testing.simulator.ScenarioRunner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs concurrent transactions with DDL under seeded faults. */
class DdlHistorySimulationTest {
    @Test
    void transactionsWithDdlAreAtomicAndIsolatedUnderFaults() {
        ScenarioRunner.runSeeds(40, List.of(DdlCheck.values()), seed -> new DdlHistoryScenario(seed).run());
    }
}
