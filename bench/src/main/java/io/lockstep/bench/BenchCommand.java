package io.lockstep.bench;

import io.lockstep.bench.data.Loader;
import io.lockstep.bench.data.Scale;
import io.lockstep.bench.data.Servers;
import io.lockstep.bench.driver.LoadGenerator;
import io.lockstep.bench.driver.RunOptions;
import io.lockstep.bench.report.Limits;
import io.lockstep.bench.report.Recording;
import io.lockstep.bench.report.Report;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.client.UrlOption;
import io.lockstep.client.ViewVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code lockstep bench} commands. They use only the PostgreSQL protocol, so they also measure PostgreSQL. */
@Command(name = "bench", description = "Run the Nestmarket benchmark against Lockstep or PostgreSQL.")
public final class BenchCommand {
    static final class LoadOptions {
        @Option(names = "--customers", paramLabel = "N", description = "Each brings 50 orders and 5 reviews.")
        long customerCount = 200_000;

        @Option(names = "--products", paramLabel = "N", description = "Default: 3 for every 4 customers.")
        @Nullable
        Long productCount;

        @Option(names = "--best-seller-orders", paramLabel = "N", description = "Further orders, all of product 1.")
        long bestSellerOrderCount = 3_000_000;

        @Option(names = "--seed", paramLabel = "N", description = "Selects the data.")
        long seed = 1;

        @Option(names = "--connections", paramLabel = "N", description = "Parallel COPY streams.")
        int connectionCount = 6;

        @Option(
                names = "--views-last",
                description = "Build the views after the load instead of maintaining them during it.")
        boolean buildsViewsLast;

        @Option(
                names = "--process-count",
                paramLabel = "N",
                description = "Processes that share the load. Give them the same data options.")
        int processCount = 1;

        @Option(
                names = "--process-index",
                paramLabel = "N",
                description = "Which of them this is, from 0. The load is complete when process 0 ends.")
        int processIndex;
    }

    static final class OutputOption {
        @Option(
                names = "--output",
                paramLabel = "FILE",
                description = "Write a JSON report, and an HTML plot beside it.")
        @Nullable
        Path file;

        @Option(
                names = "--round-trip-ms",
                paramLabel = "MS",
                description = "Of the network. From 1 ms on, each latency limit grows by 8 round trips and 12 ms.")
        double roundTripMillis;

        Limits createLimits(@Nullable String readConsistency) {
            return new Limits(roundTripMillis, readConsistency);
        }
    }

    @Command(name = "load", description = "Create the schema and load generated data.")
    void load(@Mixin UrlOption url, @Mixin LoadOptions options) throws Exception {
        new Loader(
                        Servers.discoverHosts(url.parseUrl()),
                        options.connectionCount,
                        createScale(options.customerCount, options.productCount),
                        options.bestSellerOrderCount,
                        options.seed)
                .load(options.buildsViewsLast, new Loader.Share(options.processIndex, options.processCount));
    }

    @Command(
            name = "run",
            description = "Send checked traffic, then verify the views. Exits with 1 after a wrong answer.")
    int run(
            @Mixin UrlOption urlOption,
            @Mixin RunOptions options,
            @Mixin OutputOption output,
            @Option(names = "--customers", paramLabel = "N", description = "As loaded. Default: count them.") @Nullable
                    Long customerCount,
            @Option(
                            names = "--products",
                            paramLabel = "N",
                            description = "As loaded. Default: 3 for every 4 of --customers, or else count them.")
                    @Nullable
                    Long productCount,
            @Option(
                            names = "--find-capacity",
                            description = "Search for the highest rate at which the limits hold for --duration.")
                    boolean findsCapacity,
            @Option(names = "--skip-verify", description = "Do not verify the views; one process of a run is enough.")
                    boolean skipsVerify)
            throws Exception {
        DatabaseUrl url = Servers.discoverHosts(urlOption.parseUrl());
        Scale scale = customerCount != null ? createScale(customerCount, productCount) : queryScale(url, productCount);
        String readConsistency = Servers.queryReadConsistency(url);
        int exitCode;
        try (LoadGenerator generator = new LoadGenerator(url, scale, options)) {
            exitCode = publishReport(
                    (findsCapacity
                                    ? generator.findCapacity(output.createLimits(readConsistency))
                                    : generator.run().toReport())
                            .withReadConsistency(readConsistency),
                    output);
        }
        return skipsVerify ? exitCode : Math.max(exitCode, verifyFinalState(url));
    }

    @Command(name = "merge", description = "Combine the JSON reports of processes that ran at the same time.")
    int merge(@Mixin OutputOption output, @Parameters(arity = "1..*", paramLabel = "REPORT") List<Path> files)
            throws IOException {
        Report first = Report.read(files.getFirst());
        Recording total = new Recording(first.durationSeconds(), first.windowSeconds());
        for (Path file : files) {
            total.add(Report.read(file));
        }
        return publishReport(total.toReport().withReadConsistency(first.readConsistency()), output);
    }

    private static Scale createScale(long customerCount, @Nullable Long productCount) {
        return productCount == null ? new Scale(customerCount) : new Scale(customerCount, productCount);
    }

    private static Scale queryScale(DatabaseUrl url, @Nullable Long productCount) throws SQLException {
        try (Connection connection = url.connect()) {
            String productQuery = "SELECT count(*) FROM products WHERE product_id <= " + Scale.MAX_PRODUCT_COUNT;
            return new Scale(
                    Servers.queryLong(connection, "SELECT count(*) FROM customers"),
                    productCount != null ? productCount : Servers.queryLong(connection, productQuery));
        }
    }

    private static int verifyFinalState(DatabaseUrl url) throws SQLException {
        try (Connection connection = url.connect()) {
            System.out.println("final size: " + Servers.queryLong(connection, "SELECT sum(order_count) FROM customers")
                    + " orders");
            return Servers.isLockstep(connection) ? ViewVerifier.verifyViews(url, List.of()) : 0;
        }
    }

    private static int publishReport(Report report, OutputOption output) throws IOException {
        report.print();
        List<String> exceeded = output.createLimits(report.readConsistency()).listExceeded(report);
        System.out.println(exceeded.isEmpty() ? "limits: held" : "limits exceeded: " + String.join("; ", exceeded));
        if (output.file != null) {
            report.write(output.file);
        }
        return report.violationCount() == 0 ? 0 : 1;
    }
}
