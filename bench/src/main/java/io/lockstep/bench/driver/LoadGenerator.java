package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.bench.data.Scale;
import io.lockstep.bench.report.Limits;
import io.lockstep.bench.report.Recording;
import io.lockstep.bench.report.Report;
import io.lockstep.client.DatabaseUrl;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client threads of one process. */
public final class LoadGenerator implements Closeable {
    /** The fractions of the saturated rate that the capacity search tries, in order. */
    private static final double[] SEARCH_FRACTIONS = {0.95, 0.88, 0.8, 0.72, 0.64, 0.56, 0.48, 0.4, 0.3, 0.2, 0.1};

    private static final int SEARCH_WARMUP_SECONDS = 2;
    private static final int SATURATION_SECONDS = 10;

    private final RunOptions options;
    private final @Nullable RouteTracker routes;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("client-", 0).daemon().factory());
    private final List<ClientThread> clients = new ArrayList<>();

    public LoadGenerator(DatabaseUrl url, Scale scale, RunOptions options)
            throws InterruptedException, ExecutionException, SQLException {
        options.validate();
        this.options = options;
        this.routes =
                options.routesRequests ? new RouteTracker(url, options.processIndex, options.routeRefreshMillis) : null;
        int firstIndex = options.processIndex * options.threadCount;
        for (Future<ClientThread> client : IntStream.range(firstIndex, firstIndex + options.threadCount)
                .mapToObj(index -> executor.submit(() -> new ClientThread(url, routes, scale, options, index)))
                .toList()) {
            clients.add(client.get());
        }
    }

    public Recording run() throws InterruptedException, ExecutionException {
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(options.startEpochSeconds)));
        return runAtRate(options.rate, options.warmupSeconds, options.durationSeconds);
    }

    /** Saturates the server, then lowers an open-loop rate until the limits hold. Returns the last run. */
    public Recording findCapacity(Limits limits) throws InterruptedException, ExecutionException {
        Recording recording = runAtRate(0, options.warmupSeconds, SATURATION_SECONDS);
        Report report = recording.toReport();
        double saturatedRate = report.readsPerSecond() + report.writesPerSecond();
        System.out.printf(Locale.ROOT, "saturated: %.0f reads/s%n", report.readsPerSecond());
        for (int step = 0; step < SEARCH_FRACTIONS.length && report.violationCount() == 0; step++) {
            recording =
                    runAtRate(saturatedRate * SEARCH_FRACTIONS[step], SEARCH_WARMUP_SECONDS, options.durationSeconds);
            report = recording.toReport();
            List<String> exceeded = limits.listExceeded(report);
            if (exceeded.isEmpty()) {
                break;
            }
            System.out.printf(
                    Locale.ROOT, "at %.0f reads/s: %s%n", report.readsPerSecond(), String.join("; ", exceeded));
        }
        return recording;
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        if (routes != null) {
            routes.close();
        }
        for (ClientThread client : clients) {
            client.close();
        }
    }

    private Recording runAtRate(double rate, int warmupSeconds, int durationSeconds)
            throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime() + SECONDS.toNanos(warmupSeconds);
        Recording total = new Recording(durationSeconds, options.windowSeconds);
        for (Future<Recording> part : clients.stream()
                .map(client -> executor.submit(() -> client.run(rate / clients.size(), startNanos, durationSeconds)))
                .toList()) {
            total.add(part.get().toReport());
        }
        return total;
    }
}
