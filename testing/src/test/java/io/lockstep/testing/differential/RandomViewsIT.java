package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares random views with PostgreSQL. {@code -Ddifferential.seeds=N} sets the number of seeds per test and
 * {@code -Ddifferential.firstSeed=S} the first. A failing seed leaves its script in {@code target/differential}.
 */
class RandomViewsIT {
    private static final Logger LOG = LoggerFactory.getLogger(RandomViewsIT.class);
    private static final int SEED_COUNT = Integer.getInteger("differential.seeds", 2);
    private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 1);
    private static final int CLUSTER_SIZE = 3;

    @ParameterizedTest(name = "{0} projector partitions, {1} view partitions")
    @CsvSource({"1, 1, 0", "2, 3, 100000", "3, 2, 200000"})
    void viewsEqualPostgres(int projectorPartitions, int viewPartitions, long seedOffset) throws Exception {
        try (TestCluster cluster = startCluster(projectorPartitions, viewPartitions)) {
            if (projectorPartitions > 1) {
                // Groups of three rows are then large, so that the small tables cross every threshold.
                cluster.execute("ALTER SYSTEM SET fan_out_budget_rows = 768");
            }
            runSeeds(
                    cluster,
                    FIRST_SEED + seedOffset,
                    SEED_COUNT,
                    TextWidth.NARROW,
                    (databases, choices) -> databases.moveSessionTo(choices.drawInt(0, CLUSTER_SIZE - 1)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void viewsEqualPostgresAcrossCrashes(TextWidth textWidth) throws Exception {
        try (TestCluster cluster = startCluster(2, 2)) {
            runSeeds(cluster, FIRST_SEED + 300000, Math.max(2, SEED_COUNT / 16), textWidth, (databases, choices) -> {
                if (choices.drawBoolean(0.25)) {
                    for (int nodeId : choices.drawSubset(List.of(0, 1, 2), CLUSTER_SIZE)) {
                        cluster.killNode(nodeId);
                    }
                    cluster.startStoppedNodes();
                }
                databases.moveSessionTo(choices.drawInt(0, CLUSTER_SIZE - 1));
            });
        }
    }

    private static TestCluster startCluster(int projectorPartitions, int viewPartitions) throws IOException {
        return TestCluster.start(
                "--shards",
                "6",
                "--projector-partitions",
                Integer.toString(projectorPartitions),
                "--view-partitions",
                Integer.toString(viewPartitions));
    }

    private static void runSeeds(
            TestCluster cluster, long firstSeed, int seedCount, TextWidth textWidth, DifferentialRun.StepHook hook)
            throws IOException, SQLException {
        List<Long> failedSeeds = new ArrayList<>();
        int nonEmptyViewCount = 0;
        try (TestPostgres postgres = TestPostgres.start()) {
            for (long seed = firstSeed; seed < firstSeed + seedCount && failedSeeds.size() < 5; seed++) {
                DatabasePair databases = new DatabasePair(cluster, postgres, 0);
                try (databases) {
                    nonEmptyViewCount += new DifferentialRun(databases, seed, textWidth).run(hook);
                } catch (SQLException | AssertionError e) {
                    failedSeeds.add(seed);
                    Path directory = Files.createDirectories(Path.of("target", "differential"));
                    Files.writeString(directory.resolve(seed + ".sql"), databases.getHistory() + "/* " + e + " */\n");
                    LOG.error("Seed {} failed: {}", seed, e.getMessage());
                }
            }
        }
        int viewCount = seedCount * DifferentialRun.VIEW_COUNT;
        assertThat(failedSeeds).as("failed seeds").isEmpty();
        assertThat(nonEmptyViewCount).as("views that had rows").isGreaterThan(viewCount / 2);
        LOG.info(
                "{} views from seed {} equal PostgreSQL's; {} of them had rows",
                viewCount,
                firstSeed,
                nonEmptyViewCount);
    }
}
