package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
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
import java.util.concurrent.CompletableFuture;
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

    /** The search checks a window this long after its end, so that it includes the late responses. */
    private static final int RESPONSE_DELAY_SECONDS = 1;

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

    /** Saturates the server, then lowers an open-loop rate until the limits hold for the whole duration. Reports the last run. */
    public Report findCapacity(Limits limits) throws InterruptedException, ExecutionException {
        Report report = runAtRate(0, options.warmupSeconds, SATURATION_SECONDS).toReport();
        double saturatedRate = report.readsPerSecond() + report.writesPerSecond();
        System.out.printf(Locale.ROOT, "saturated: %.0f reads/s%n", report.readsPerSecond());
        for (int step = 0; step < SEARCH_FRACTIONS.length && report.violationCount() == 0; step++) {
            report = runWithinLimits(saturatedRate * SEARCH_FRACTIONS[step], limits);
            List<String> exceeded = limits.listExceeded(report);
            if (exceeded.isEmpty() && report.durationSeconds() == options.durationSeconds) {
                break;
            }
            System.out.printf(
                    Locale.ROOT,
                    "at %.0f reads/s, after %d s: %s%n",
                    report.readsPerSecond(),
                    report.durationSeconds(),
                    String.join("; ", exceeded));
        }
        return report;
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
        return startRun(rate, System.nanoTime() + SECONDS.toNanos(warmupSeconds), durationSeconds)
                .get();
    }

    /** Stops as soon as the windows so far exceed a limit together, and then reports only those. */
    private Report runWithinLimits(double rate, Limits limits) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime() + SECONDS.toNanos(SEARCH_WARMUP_SECONDS);
        CompletableFuture<Recording> run = startRun(rate, startNanos, options.durationSeconds);
        Recording finishedWindows = new Recording(options.durationSeconds, options.windowSeconds);
        for (int index = 0; index + 1 < Math.ceilDiv(options.durationSeconds, options.windowSeconds); index++) {
            long checkSeconds = (index + 1L) * options.windowSeconds + RESPONSE_DELAY_SECONDS;
            NANOSECONDS.sleep(startNanos + SECONDS.toNanos(checkSeconds) - System.nanoTime());
            for (ClientThread client : clients) {
                if (!(CompletableFuture.anyOf(client.summarizeWindow(index), run)
                                .get()
                        instanceof Report.Window window)) {
                    return run.get().toReport();
                }
                finishedWindows.addWindow(index, window);
            }
            if (!limits.listExceeded(finishedWindows.toReport(index + 1)).isEmpty()) {
                clients.forEach(ClientThread::stopRun);
                return run.get().toReport(index + 1);
            }
        }
        return run.get().toReport();
    }

    private CompletableFuture<Recording> startRun(double rate, long startNanos, int durationSeconds) {
        CompletableFuture<Recording> run =
                CompletableFuture.completedFuture(new Recording(durationSeconds, options.windowSeconds));
        for (ClientThread client : clients) {
            run = run.thenCombine(
                    CompletableFuture.supplyAsync(
                            () -> client.run(rate / clients.size(), startNanos, durationSeconds), executor),
                    (total, part) -> {
                        total.add(part.toReport());
                        return total;
                    });
        }
        return run;
    }
}
