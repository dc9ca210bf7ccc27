package io.lockstep.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Runs a scenario on many seeds and reports the failures, grouped by cause. The system properties {@code seeds} (one
 * seed, or {@code FIRST-LAST}) and {@code seedThreads} override the test's defaults. With {@code stopAtFailure=TEXT}, no
 * further seed starts after a failure whose description contains the text.
 */
public final class SeedRunner {
    private static final int MAX_LISTED_SEEDS = 8;
    private static final int MAX_SIGNATURE_LENGTH = 60;

    private SeedRunner() {}

    public static void runSeeds(int defaultSeedCount, LongConsumer scenario) {
        List<String> range = Splitter.on('-').splitToList(System.getProperty("seeds", "1-" + defaultSeedCount));
        long firstSeed = Long.parseLong(range.getFirst());
        long lastSeed = Long.parseLong(range.getLast());
        NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        String stopText = System.getProperty("stopAtFailure");
        AtomicBoolean isStopped = new AtomicBoolean();
        AtomicLong seedCount = new AtomicLong();
        try (ExecutorService executor = Executors.newFixedThreadPool(Integer.getInteger("seedThreads", 2))) {
            LongStream.rangeClosed(firstSeed, lastSeed)
                    .forEach(seed -> executor.execute(() -> {
                        if (isStopped.get()) {
                            return;
                        }
                        seedCount.incrementAndGet();
                        Thread.currentThread().setName("seed-" + seed);
                        try {
                            scenario.accept(seed);
                        } catch (Throwable failure) {
                            failures.put(seed, failure);
                            if (stopText != null
                                    && Throwables.getRootCause(failure)
                                            .toString()
                                            .contains(stopText)) {
                                isStopped.set(true);
                            }
                        }
                    }));
        }
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    describeFailures(failures, seedCount.get()),
                    failures.firstEntry().getValue());
        }
    }

    private static String describeFailures(Map<Long, Throwable> failures, long seedCount) {
        Map<String, List<Long>> seedsBySignature = new LinkedHashMap<>();
        failures.forEach((seed, failure) -> seedsBySignature
                .computeIfAbsent(computeSignature(failure), _ -> new ArrayList<>())
                .add(seed));
        StringBuilder text =
                new StringBuilder(failures.size() + " of " + seedCount + " seeds failed; replay one with -Dseeds=SEED");
        for (List<Long> seeds : seedsBySignature.values()) {
            Throwable cause = Throwables.getRootCause(requireNonNull(failures.get(seeds.getFirst())));
            text.append("%n%d seeds %s: %s".formatted(seeds.size(), Iterables.limit(seeds, MAX_LISTED_SEEDS), cause));
        }
        return text.toString();
    }

    private static String computeSignature(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        String message = String.valueOf(cause.getMessage()).replaceAll("[0-9]+", "N");
        return cause.getClass() + message.substring(0, Math.min(message.length(), MAX_SIGNATURE_LENGTH));
    }
}
