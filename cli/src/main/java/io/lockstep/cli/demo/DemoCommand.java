package io.lockstep.cli.demo;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lockstep.bench.data.Loader;
import io.lockstep.bench.data.Scale;
import io.lockstep.bench.driver.LoadGenerator;
import io.lockstep.bench.driver.RunOptions;
import io.lockstep.bench.report.Report;
import io.lockstep.cli.cluster.LocalCluster;
import io.lockstep.cli.cluster.LocalNode;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.client.ViewVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows the main job end to end on a local cluster, and checks every step. */
@Command(
        name = "demo",
        description =
                "Start a local cluster, load Nestmarket, run checked traffic, reprice the best seller, kill a node and verify the views.")
public final class DemoCommand implements Callable<Integer> {
    private static final int BEST_SELLER_ORDERS_PER_CUSTOMER = 15;
    private static final int OPERATIONS_PER_SECOND_AND_CORE = 500;
    private static final int LOAD_CONNECTION_COUNT = 3;
    private static final Duration KILL_DELAY = Duration.ofSeconds(3);

    @Option(names = "--keep-running", description = "Leave the cluster up afterward.")
    boolean keepsRunning;

    @Option(names = "--port", paramLabel = "PORT", description = "The first of 9 ports.")
    int port = LocalCluster.DEFAULT_PORT;

    @Option(
            names = "--customers",
            paramLabel = "N",
            description = "The size; 200000 gives the best seller 3 million orders.")
    long customerCount = 5000;

    @Override
    public Integer call() throws Exception {
        Scale scale = new Scale(customerCount);
        Path directory = Files.createTempDirectory("lockstep-demo");
        LocalCluster cluster = LocalCluster.configure(directory, Map.of("port", Integer.toString(port)));
        Thread interruptHandler = new Thread(() -> cluster.nodes().forEach(DemoCommand::killNode));
        Runtime.getRuntime().addShutdownHook(interruptHandler);

        printStep("Starting 3 node processes, with 64 shards x 3 replicas, in " + directory);
        cluster.start();
        boolean hasPassed = runSteps(cluster, scale);
        printStep(hasPassed ? "Every check held" : "A CHECK FAILED; the node logs are in " + directory);

        if (keepsRunning) {
            Runtime.getRuntime().removeShutdownHook(interruptHandler);
            System.out.printf("SQL:     . %s && psql%n", cluster.environmentFile());
            System.out.printf(
                    "Console: http://127.0.0.1:%d (user lockstep, password in %s)%n",
                    cluster.nodes().getFirst().httpPort(), directory.resolve("password"));
            System.out.printf("Stop:    bin/lockstep cluster stop --data-dir %s%n", directory);
        } else {
            cluster.stop();
            if (hasPassed) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        return hasPassed ? 0 : 1;
    }

    private boolean runSteps(LocalCluster cluster, Scale scale) throws Exception {
        DatabaseUrl url = DatabaseUrl.parse(cluster.readMultiHostUrl());
        printStep("Loading Nestmarket, with its six views maintained");
        new Loader(
                        url,
                        LOAD_CONNECTION_COUNT,
                        scale,
                        customerCount * BEST_SELLER_ORDERS_PER_CUSTOMER,
                        System.nanoTime())
                .load(false, Loader.Share.ALL);

        printStep("Serving pages under concurrent writes, and checking every answer");
        Report steady = runTraffic(url, scale, 8);

        printStep("Repricing the best seller on node 0, and reading with its token on node 1");
        boolean isRepriced = RepricingCheck.run(url);

        printStep("Killing node 2 under the same traffic; only the writes on its connections may fail");
        CompletableFuture.delayedExecutor(KILL_DELAY.toSeconds(), SECONDS)
                .execute(() -> killNode(cluster.nodes().getLast()));
        Report faulty = runTraffic(url, scale, 0);

        printStep("Restarting it, and comparing every view replica with the tables");
        cluster.start();
        boolean isVerified = ViewVerifier.verifyViews(url, List.of()) == 0;

        boolean hasRecovered = faulty.windows().getLast().writesPerSecond() > 0;
        return isRepriced
                && isVerified
                && hasRecovered
                && steady.total().countErrors() + steady.violationCount() + faulty.violationCount() == 0;
    }

    private static Report runTraffic(DatabaseUrl url, Scale scale, int warmupSeconds) throws Exception {
        // The rate is low, because the nodes and the client share the machine with whatever else runs on it.
        long rate = Math.min(
                scale.customerCount(),
                (long) OPERATIONS_PER_SECOND_AND_CORE * Runtime.getRuntime().availableProcessors());
        RunOptions options = RunOptions.parse(
                "--rate=" + rate,
                "--warmup=" + warmupSeconds,
                "--duration=10",
                "--window=2",
                "--threads=2",
                "--connections=12",
                "--write-connections=72");
        try (LoadGenerator generator = new LoadGenerator(url, scale, options)) {
            Report report = generator.run().toReport();
            report.print();
            return report;
        }
    }

    private static void killNode(LocalNode node) {
        node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
    }

    private static void printStep(String title) {
        System.out.printf("%n== %s%n", title);
    }
}
