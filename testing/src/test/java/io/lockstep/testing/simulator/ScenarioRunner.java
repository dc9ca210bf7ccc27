package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.simulation.SeedRunner;
import io.lockstep.testing.simulator.CheckCounts.Check;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/** Runs a scenario on many seeds, replays some of them, and requires enough evaluations of each check. */
public final class ScenarioRunner {
    private static final int REPLAYED_SEED_INTERVAL = 20;

    public record Result(long traceHash, CheckCounts checks) {}

    private ScenarioRunner() {}

    public static void runSeeds(int defaultSeedCount, List<? extends Check> checks, LongFunction<Result> scenario) {
        CheckCounts total = new CheckCounts();
        AtomicInteger seedCount = new AtomicInteger();
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(defaultSeedCount, seed -> {
                Result result = scenario.apply(seed);
                if (seed % REPLAYED_SEED_INTERVAL == 0) {
                    checkState(result.equals(scenario.apply(seed)), "determinism: a second run of the seed differs");
                }
                total.counts().addAll(result.checks().counts());
                seedCount.incrementAndGet();
            });
        } finally {
            System.out.printf("Checks in %s passed seeds:%n", seedCount);
            checks.forEach(check ->
                    System.out.printf("  %-28s %d%n", check, total.counts().count(check)));
        }
        // Fewer seeds are the replay of a failure, and need not run every workload.
        if (seedCount.get() >= defaultSeedCount) {
            total.checkMinCounts(checks, seedCount.get());
        }
    }
}
