package io.lockstep.bench.driver;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.lockstep.bench.report.Measure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The load that one process generates. */
public final class RunOptions {
    private static final int MAX_DEPTH = 256;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Operations per second, in an open loop; 0 saturates the server in a closed loop.")
    double rate;

    @Option(
            names = "--rate-steps",
            paramLabel = "FACTOR",
            split = ",",
            description =
                    "Divide the measured time into equal steps, at these multiples of --rate. The warm-up uses the first.")
    double[] rateFactors = {1};

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time.")
    int durationSeconds = 60;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "The time before it, which is checked but not measured.")
    int warmupSeconds = 20;

    @Option(names = "--window", paramLabel = "SECONDS", description = "The length of a reporting window.")
    int windowSeconds = 10;

    @Option(names = "--reads-per-write", paramLabel = "N", description = "The mix; Infinity sends no writes.")
    double readsPerWrite = 2000.0 / 150;

    @Option(
            names = "--only-page",
            paramLabel = "PAGE",
            description = "Read only product_page, order_history or seller_dashboard.")
    @Nullable
    Measure onlyPage;

    @Option(
            names = "--hot-reads",
            paramLabel = "FRACTION",
            description = "An extra share of reads for the best seller's page.")
    double hotReadFraction;

    @Option(
            names = "--hot-writes",
            paramLabel = "FRACTION",
            description = "An extra share of writes that reprice the best seller.")
    double hotWriteFraction;

    @Option(names = "--threads", paramLabel = "N", description = "Client threads.")
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    @Option(names = "--connections", paramLabel = "N", description = "Read-only connections.")
    int readConnectionCount = 48;

    @Option(names = "--depth", paramLabel = "N", description = "Reads in flight on each.")
    int depth = 16;

    @Option(
            names = "--read-batch-ms",
            paramLabel = "MS",
            description =
                    "In an open loop, collect reads for this long so that they share packets. Their latency includes the delay.")
    int readBatchMillis;

    @Option(
            names = "--write-connections",
            paramLabel = "N",
            description = "Connections with one write transaction in flight.")
    int writeConnectionCount = 384;

    @Option(
            names = "--route",
            description = "Send each read to a replica of its view partition and each write to its shard's leader.")
    boolean routesRequests;

    @Option(
            names = "--route-refresh-ms",
            paramLabel = "MS",
            description =
                    "With --route, fetch the leaders and replicas this often. A busy JDBC driver does every 500 ms.")
    int routeRefreshMillis = 5000;

    @Option(names = "--uniform-keys", description = "Draw customers and products uniformly instead of by Zipf's law.")
    boolean hasUniformKeys;

    @Option(
            names = "--shared-token",
            description = "Let the connections of each thread share one token, as those of the JDBC driver do.")
    boolean sharesToken;

    @Option(names = "--probe", description = "Also time SELECT 1, on a connection of its own to each host.")
    boolean sendsProbes;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the keys and values.")
    long seed = 1;

    @Option(
            names = "--process-index",
            paramLabel = "N",
            description = "Distinguishes the processes of one run, which must have equal --threads.")
    int processIndex;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "When the warm-up starts, so that the windows of several processes align.")
    long startEpochSeconds;

    /** Returns the options that {@code lockstep bench run} would parse from {@code arguments}. */
    public static RunOptions parse(String... arguments) {
        return picocli.CommandLine.populateCommand(new RunOptions(), arguments);
    }

    /** Returns the multiple of the rate that applies {@code offsetNanos} after the warm-up. */
    double getRateFactor(long offsetNanos) {
        long stepIndex = offsetNanos * rateFactors.length / SECONDS.toNanos(durationSeconds);
        return rateFactors[Math.clamp(stepIndex, 0, rateFactors.length - 1)];
    }

    void validate() {
        checkArgument(Doubles.min(rateFactors) > 0, "--rate-steps must be positive");
        checkArgument(
                rate >= 0 && readsPerWrite >= 0 && warmupSeconds >= 0 && processIndex >= 0,
                "--rate, --reads-per-write, --warmup and --process-index must not be negative");
        checkArgument(
                Ints.min(durationSeconds, windowSeconds, threadCount, readConnectionCount, writeConnectionCount) > 0,
                "--duration, --window, --threads, --connections and --write-connections must be positive");
        checkArgument(routeRefreshMillis > 0, "--route-refresh-ms must be positive, not %s", routeRefreshMillis);
        checkArgument(depth > 0 && depth <= MAX_DEPTH, "--depth must be between 1 and %s, not %s", MAX_DEPTH, depth);
    }
}
