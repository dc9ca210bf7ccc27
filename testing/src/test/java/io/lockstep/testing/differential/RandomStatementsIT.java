package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares random statements with PostgreSQL. docs/testing.md describes the comparison and its system properties. */
class RandomStatementsIT {
    private static final Logger LOG = LoggerFactory.getLogger(RandomStatementsIT.class);

    /** Six consecutive seeds cover each combination of client and atomicity. */
    private static final int SEED_COUNT = Integer.getInteger("statements.seeds", 12);

    private static final long FIRST_SEED = Long.getLong("statements.firstSeed", 1);
    private static final long TUNING_SEED = Long.getLong("statements.tuningSeed", 1);
    private static final int TRANSACTION_COUNT = Integer.getInteger("statements.transactions", 300);
    private static final int THREAD_COUNT = Integer.getInteger("statements.threads", 12);
    private static final int MAX_FAILURE_COUNT = Integer.getInteger("statements.maxFailures", 5);

    @Test
    void statementsEqualPostgresWithDefaultBatchSizes() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards", "4")) {
            runSeeds(cluster, TuningConfig.DEFAULT, FIRST_SEED + 1_000_000);
        }
    }

    @Test
    void statementsEqualPostgresWithSmallBatchSizes() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                "--shards",
                "4",
                "--view-partitions",
                "3",
                "--view-replicas",
                "1",
                "--tuning-seed",
                Long.toString(TUNING_SEED))) {
            runSeeds(cluster, TuningConfig.fromSeed(TUNING_SEED), FIRST_SEED);
        }
    }

    private static void runSeeds(TestCluster cluster, TuningConfig tuning, long firstSeed) throws Exception {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        ComparisonCounts counts = new ComparisonCounts();
        try (TestPostgres postgres = TestPostgres.start();
                Connection connection = postgres.connect();
                ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            DatabasePair.executeOn(connection, ReferenceDatabase.TRIGGER_FUNCTION);
            var environment = new StatementEnvironment(cluster, postgres, tuning, THREAD_COUNT > 1, counts);
            List<Callable<@Nullable Void>> tasks = LongStream.range(firstSeed, firstSeed + SEED_COUNT)
                    .<Callable<@Nullable Void>>mapToObj(seed -> () -> {
                        if (failures.size() < MAX_FAILURE_COUNT) {
                            runSeed(environment, seed).ifPresent(failures::add);
                        }
                        return null;
                    })
                    .toList();
            for (Future<?> task : executor.invokeAll(tasks)) {
                task.get();
            }
        }
        LOG.info("Seeds {} to {} with {}:\n{}", firstSeed, firstSeed + SEED_COUNT - 1, tuning, counts);
        assertThat(failures).as("scripts of the failed seeds").isEmpty();
        counts.assertCoverage(SEED_COUNT * TRANSACTION_COUNT / 600);
    }

    /** Returns the report of a failure, which it also writes to {@code target/differential}. */
    private static Optional<String> runSeed(StatementEnvironment environment, long seed)
            throws IOException, SQLException {
        try (StatementRun run = new StatementRun(environment, seed)) {
            try {
                run.runTransactions(TRANSACTION_COUNT);
                return Optional.empty();
            } catch (SQLException | RuntimeException | AssertionError e) {
                String report = run.formatReplayScript() + "/* " + e + " */\n";
                Files.writeString(
                        Files.createDirectories(Path.of("target", "differential"))
                                .resolve("statements-" + seed + ".sql"),
                        report);
                LOG.error("Seed {} failed", seed, e);
                return Optional.of(report);
            }
        }
    }
}
