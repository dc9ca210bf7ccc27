package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.bench.data.Scale;
import io.lockstep.bench.driver.Request.Outcome;
import io.lockstep.bench.report.Measure;
import io.lockstep.bench.report.Recording;
import io.lockstep.bench.report.Report;
import io.lockstep.bench.workload.Operation;
import io.lockstep.bench.workload.OperationMix;
import io.lockstep.bench.workload.ReadBack;
import io.lockstep.bench.workload.Write;
import io.lockstep.client.DatabaseUrl;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates one thread's share of the load, follows writes with reads on other nodes, and records the outcomes. */
final class ClientThread implements Closeable {
    private static final int WRITES_PER_TOKEN_READ = 10;
    private static final int TOKEN_READ_DEPTH = 64;
    private static final int MAX_TOKEN_CONNECTIONS = 6;
    private static final long REPRICING_INTERVAL_NANOS = MINUTES.toNanos(1);
    private static final long FIRST_REPRICING_NANOS = SECONDS.toNanos(3);
    private static final long VISIBILITY_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final long TIMEOUT_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final RunOptions options;
    private final RandomGenerator random;
    private final OperationMix mix;
    private final ClientContext context;
    private final RequestPool readers;
    private final RequestPool wholeHistoryReaders;
    private final RequestPool writers;
    private final @Nullable RequestPool routedTokenReaders;
    private final List<SessionPool> tokenReaders = new ArrayList<>();
    private final Queue<Request> polls = new ArrayDeque<>();
    private final @Nullable Prober prober;
    private final boolean repricesBestSeller;
    private Recording recording = new Recording(1, 1);
    private long measurementStartNanos;
    private long nextRepricingNanos;
    private long nextProbeNanos = System.nanoTime();
    private long nextPollNanos = System.nanoTime();
    private long nextReadBatchNanos = System.nanoTime();
    private long nextTimeoutCheckNanos = System.nanoTime();
    private long pendingCount;
    private volatile long endNanos;

    ClientThread(DatabaseUrl url, @Nullable RouteTracker tracker, Scale scale, RunOptions options, int clientIndex)
            throws IOException {
        this.options = options;
        this.random = new SplittableRandom(options.seed * OperationMix.MAX_CLIENT_COUNT + clientIndex);
        this.mix = new OperationMix(scale, random, clientIndex, options.hasUniformKeys);
        this.context = new ClientContext(
                url,
                Selector.open(),
                new ConcurrentLinkedQueue<>(),
                violation -> recording.recordViolation(violation),
                null);
        // Token reads replace the token of their connection, so they are not part of the shared session.
        ClientContext shared = options.sharesToken ? context.withSharedSession() : context;
        int readerCount = Math.ceilDiv(options.readConnectionCount, options.threadCount);
        int writerCount = Math.ceilDiv(options.writeConnectionCount, options.threadCount);
        if (tracker != null) {
            this.readers = new HotKeyPool(
                    tracker,
                    new RoutedPool(shared, tracker, Routes::viewHosts, clientIndex, readerCount, options.depth),
                    new RoutedPool(shared, tracker, Routes::hotKeyHosts, clientIndex, readerCount, options.depth));
            // All pages of a partition may share one pipeline, which a result of any length would block.
            this.wholeHistoryReaders =
                    new RoutedPool(shared, tracker, Routes::viewHosts, clientIndex, 1, options.depth);
            this.writers = new RoutedPool(shared, tracker, Routes::shardHosts, clientIndex, writerCount, 1);
            this.routedTokenReaders =
                    new RoutedPool(context, tracker, Routes::viewHosts, clientIndex, 1, TOKEN_READ_DEPTH);
        } else {
            this.readers = new SessionPool(shared, clientIndex * readerCount, readerCount, options.depth);
            this.wholeHistoryReaders = readers;
            this.writers = new SessionPool(shared, clientIndex * writerCount, writerCount, 1);
            this.routedTokenReaders = null;
            int tokenReaderCount = Math.min(url.hosts().size(), MAX_TOKEN_CONNECTIONS);
            for (int i = 0; i < tokenReaderCount; i++) {
                tokenReaders.add(new SessionPool(context, clientIndex * tokenReaderCount + i, 1, TOKEN_READ_DEPTH));
            }
        }
        this.prober = options.sendsProbes && clientIndex % options.threadCount == 0
                ? new Prober(context, this::onProbed)
                : null;
        this.repricesBestSeller = clientIndex == 0 && Double.isFinite(options.readsPerWrite);
    }

    /** Sends {@code rate} operations per second, or as many as possible if it is 0, and measures from a given time. */
    Recording run(double rate, long startNanos, int durationSeconds) {
        try {
            return sendOperations(rate, startNanos, durationSeconds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends the current run early. Thread-safe. */
    void stopRun() {
        endNanos = System.nanoTime();
    }

    /** Returns what the current run has recorded in a window so far. Never completes if the run has ended. Thread-safe. */
    CompletableFuture<Report.Window> summarizeWindow(int index) {
        return CompletableFuture.supplyAsync(() -> recording.summarizeWindow(index), context.tasks()::add);
    }

    private Recording sendOperations(double rate, long startNanos, int durationSeconds) throws IOException {
        recording = new Recording(durationSeconds, options.windowSeconds);
        measurementStartNanos = startNanos;
        nextRepricingNanos = startNanos + FIRST_REPRICING_NANOS;
        endNanos = startNanos + SECONDS.toNanos(durationSeconds);
        long nextArrivalNanos = System.nanoTime();
        for (long now = nextArrivalNanos; now < endNanos; now = System.nanoTime()) {
            if (rate == 0) {
                saturate(now);
            }
            while (rate > 0 && nextArrivalNanos <= now) {
                submitNext(nextArrivalNanos);
                double currentRate = rate * options.getRateFactor(nextArrivalNanos - startNanos);
                nextArrivalNanos += (long) (random.nextExponential() * 1e9 / currentRate);
            }
            if (repricesBestSeller && now >= nextRepricingNanos) {
                nextRepricingNanos += REPRICING_INTERVAL_NANOS;
                submit(
                        writers,
                        mix.repriceBestSeller(),
                        now,
                        outcome -> onWritten(outcome, Measure.BEST_SELLER_TOKEN_READ));
            }
            exchange(now);
        }
        while (pendingCount > 0 && System.nanoTime() < endNanos + 2 * SessionPool.TIMEOUT_NANOS) {
            exchange(System.nanoTime());
        }
        for (long i = 0; i < pendingCount; i++) {
            recording.recordError(endNanos - 1 - startNanos, SessionPool.TIMEOUT);
        }
        return recording;
    }

    @Override
    public void close() throws IOException {
        try (Selector selector = context.selector()) {
            for (SelectionKey key : selector.keys()) {
                key.channel().close();
            }
        }
    }

    /** Submits until reads or writes have no free connection, which keeps their ratio. */
    private void saturate(long now) {
        readers.dispatch(now);
        writers.dispatch(now);
        while (!readers.hasBacklog() && !writers.hasBacklog()) {
            for (int i = 0; i < 4 * options.depth; i++) {
                submitNext(now);
            }
            readers.dispatch(now);
            writers.dispatch(now);
        }
    }

    private void exchange(long now) throws IOException {
        context.runTasks();
        if (now >= nextPollNanos) {
            nextPollNanos = now + POLL_INTERVAL_NANOS;
            polls.forEach(readers::submit);
            polls.clear();
        }
        if (now >= nextReadBatchNanos) {
            nextReadBatchNanos = now + MILLISECONDS.toNanos(options.readBatchMillis);
            readers.dispatch(now);
            wholeHistoryReaders.dispatch(now);
        }
        if (now >= nextTimeoutCheckNanos) {
            nextTimeoutCheckNanos = now + TIMEOUT_CHECK_INTERVAL_NANOS;
            List.copyOf(context.selector().keys()).forEach(key -> ((ClientSession) key.attachment()).failIfSilent(now));
        }
        if (prober != null) {
            prober.sendIfDue(now);
        }
        writers.dispatch(now);
        tokenReaders.forEach(pool -> pool.dispatch(now));
        if (routedTokenReaders != null) {
            routedTokenReaders.dispatch(now);
        }
        context.selector().select(key -> ((ClientSession) key.attachment()).receive(), 1);
    }

    private void submitNext(long scheduledNanos) {
        if (random.nextDouble() < 1 / (1 + options.readsPerWrite)) {
            Measure readBack = random.nextInt(WRITES_PER_TOKEN_READ) == 0 ? Measure.TOKEN_READ : null;
            Write write = random.nextDouble() < options.hotWriteFraction ? mix.repriceBestSeller() : mix.drawWrite();
            submit(writers, write, scheduledNanos, outcome -> onWritten(outcome, readBack));
        } else if (random.nextDouble() < options.hotReadFraction) {
            submit(readers, mix.readBestSeller(), scheduledNanos, this::onRead);
        } else {
            Operation read = options.onlyPage == null ? mix.drawRead() : mix.drawRead(options.onlyPage);
            submit(
                    read.measure() == Measure.WHOLE_HISTORY ? wholeHistoryReaders : readers,
                    read,
                    scheduledNanos,
                    this::onRead);
        }
    }

    private void submit(RequestPool pool, Operation operation, long scheduledNanos, Consumer<Outcome> callback) {
        pendingCount++;
        pool.submit(new Request(operation, scheduledNanos, callback));
    }

    private void onWritten(Outcome outcome, @Nullable Measure readBack) {
        if (outcome.hasError(SessionPool.SHUTDOWN)) {
            writers.submit(outcome.request());
            return;
        }
        long now = recordOutcome(outcome);
        Write write = (Write) outcome.request().operation();
        if (outcome.error() != null) {
            return;
        }
        if (readBack != null) {
            submit(
                    selectTokenReader(outcome.hostIndex()),
                    write.createReadBack(readBack, outcome.token()),
                    now,
                    this::onRead);
        } else if (now >= nextProbeNanos) {
            nextProbeNanos = now + VISIBILITY_PROBE_INTERVAL_NANOS;
            submit(readers, write.createReadBack(Measure.VISIBILITY, null), now, this::onRead);
        }
    }

    private void onRead(Outcome outcome) {
        Request request = outcome.request();
        if (outcome.hasError(SessionPool.CONNECTION_FAILURE) || outcome.hasError(SessionPool.SHUTDOWN)) {
            // As an application would, repeat the read on another node. Its latency includes both attempts.
            (request.operation() instanceof ReadBack ? selectTokenReader(outcome.hostIndex()) : readers)
                    .submit(request);
        } else if (outcome.error() == null && request.operation() instanceof ReadBack read && read.needsPolling()) {
            polls.add(request);
        } else {
            recordOutcome(outcome);
        }
    }

    private void onProbed(long scheduledNanos) {
        recording.recordLatency(
                scheduledNanos - measurementStartNanos, Measure.PROBE, System.nanoTime() - scheduledNanos);
    }

    private RequestPool selectTokenReader(int avoidedHostIndex) {
        if (routedTokenReaders != null) {
            return routedTokenReaders;
        }
        Collections.rotate(tokenReaders, 1);
        return tokenReaders.stream()
                .filter(pool -> pool.isConnectedElsewhere(avoidedHostIndex))
                .findFirst()
                .orElse(tokenReaders.getFirst());
    }

    /** Returns the time of completion. */
    private long recordOutcome(Outcome outcome) {
        long now = System.nanoTime();
        Request request = outcome.request();
        long offsetNanos = request.scheduledNanos() - measurementStartNanos;
        pendingCount--;
        if (outcome.error() == null) {
            recording.recordLatency(offsetNanos, request.operation().measure(), now - request.scheduledNanos());
        } else {
            recording.recordError(offsetNanos, outcome.error());
        }
        return now;
    }
}
