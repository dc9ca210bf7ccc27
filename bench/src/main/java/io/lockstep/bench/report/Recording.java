package io.lockstep.bench.report;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Collects outcomes by window. Times are offsets from the end of the warm-up, during which only violations count. */
public final class Recording {
    private static final int MAX_LISTED_VIOLATIONS = 20;
    private static final int SQL_STATE_LENGTH = 5;
    private static final int SIGNIFICANT_DIGITS = 2;

    private final int durationSeconds;
    private final int windowSeconds;
    private final List<Counts> windows;
    private final Map<String, String> errorExamples = new TreeMap<>();
    private final List<String> violations = new ArrayList<>();
    private long violationCount;

    public Recording(int durationSeconds, int windowSeconds) {
        this.durationSeconds = durationSeconds;
        this.windowSeconds = windowSeconds;
        this.windows = Stream.generate(Counts::new)
                .limit(Math.ceilDiv(durationSeconds, windowSeconds))
                .toList();
    }

    public void recordLatency(long offsetNanos, Measure measure, long latencyNanos) {
        if (offsetNanos >= 0) {
            findWindow(offsetNanos).getHistogram(measure).recordValue(NANOSECONDS.toMicros(latencyNanos));
        }
    }

    /** Records {@code error}, which starts with its SQLSTATE. */
    public void recordError(long offsetNanos, String error) {
        if (offsetNanos >= 0) {
            String sqlState = error.substring(0, SQL_STATE_LENGTH);
            findWindow(offsetNanos).errorCounts.merge(sqlState, 1L, Long::sum);
            errorExamples.putIfAbsent(sqlState, error);
        }
    }

    public void recordViolation(String description) {
        if (++violationCount <= MAX_LISTED_VIOLATIONS) {
            violations.add(description);
        }
    }

    /** Adds what another thread or process recorded at the same time. */
    public void add(Report report) {
        checkArgument(
                report.durationSeconds() == durationSeconds && report.windowSeconds() == windowSeconds,
                "the reports differ in --duration or --window");
        for (int i = 0; i < windows.size(); i++) {
            addWindow(i, report.windows().get(i));
        }
        errorExamples.putAll(report.errorExamples());
        violationCount += report.violationCount();
        report.violations().stream()
                .limit((long) MAX_LISTED_VIOLATIONS - violations.size())
                .forEach(violations::add);
    }

    public void addWindow(int index, Report.Window window) {
        windows.get(index).add(window);
    }

    public Report.Window summarizeWindow(int index) {
        return windows.get(index).summarize(Math.min(windowSeconds, durationSeconds - index * windowSeconds));
    }

    public Report toReport() {
        return toReport(windows.size());
    }

    /** Reports the first {@code windowCount} windows, and the violations of all. */
    public Report toReport(int windowCount) {
        List<Report.Window> summaries =
                IntStream.range(0, windowCount).mapToObj(this::summarizeWindow).toList();
        int reportedSeconds = Math.min(durationSeconds, windowCount * windowSeconds);
        Counts total = new Counts();
        summaries.forEach(total::add);
        return new Report(
                reportedSeconds,
                windowSeconds,
                total.summarize(reportedSeconds),
                summaries,
                errorExamples,
                violationCount,
                violations,
                /* readConsistency= */ null);
    }

    private Counts findWindow(long offsetNanos) {
        return windows.get((int) Math.min(NANOSECONDS.toSeconds(offsetNanos) / windowSeconds, windows.size() - 1L));
    }

    private static final class Counts {
        private final Map<Measure, Histogram> histograms = new EnumMap<>(Measure.class);
        private final Map<String, Long> errorCounts = new TreeMap<>();

        Histogram getHistogram(Measure measure) {
            return histograms.computeIfAbsent(measure, _ -> new Histogram(SIGNIFICANT_DIGITS));
        }

        void add(Report.Window window) {
            window.latencies()
                    .forEach((measure, latency) -> getHistogram(measure).add(latency.toHistogram()));
            window.errorCounts().forEach((sqlState, count) -> errorCounts.merge(sqlState, count, Long::sum));
        }

        Report.Window summarize(double seconds) {
            long readCount = countOperations(Measure::countsAsRead);
            return new Report.Window(
                    readCount / seconds,
                    countOperations(Measure.WRITE::equals) / seconds,
                    new TreeMap<>(Maps.transformValues(histograms, Latency::fromHistogram)),
                    errorCounts);
        }

        private long countOperations(Predicate<Measure> filter) {
            return Maps.filterKeys(histograms, filter::test).values().stream()
                    .mapToLong(Histogram::getTotalCount)
                    .sum();
        }
    }
}
