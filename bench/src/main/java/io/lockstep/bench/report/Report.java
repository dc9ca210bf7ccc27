package io.lockstep.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.webjars.WebJarVersionLocator;

/**
 * The result of a run, as it is stored in JSON.
 *
 * @param errorExamples one message for each SQLSTATE
 * @param violations the first wrong answers; one voids the run
 * @param readConsistency that of the benchmark's sessions, or null for PostgreSQL
 */
public record Report(
        int durationSeconds,
        int windowSeconds,
        Window total,
        List<Window> windows,
        Map<String, String> errorExamples,
        long violationCount,
        List<String> violations,
        @Nullable String readConsistency) {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /**
     * The operations that were scheduled in one interval.
     *
     * @param errorCounts by SQLSTATE
     */
    public record Window(
            double readsPerSecond,
            double writesPerSecond,
            Map<Measure, Latency> latencies,
            Map<String, Long> errorCounts) {
        public long countErrors() {
            return errorCounts.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    public static Report read(Path file) throws IOException {
        return JSON.readValue(file.toFile(), Report.class);
    }

    public Report withReadConsistency(@Nullable String value) {
        return new Report(
                durationSeconds, windowSeconds, total, windows, errorExamples, violationCount, violations, value);
    }

    public double readsPerSecond() {
        return total.readsPerSecond();
    }

    public double writesPerSecond() {
        return total.writesPerSecond();
    }

    /** Writes {@code file}, and beside it a self-contained HTML page that plots the windows. */
    public void write(Path file) throws IOException {
        JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
        String library = requireNonNull(new WebJarVersionLocator().fullPath("uplot", "dist/"));
        String page = readResource("report.html")
                .replace("/*STYLE*/", readResource(library + "uPlot.min.css"))
                .replace("/*LIBRARY*/", readResource(library + "uPlot.iife.min.js"))
                .replace("\"REPORT\"", JSON.writeValueAsString(this).replace("<", "\\u003c"));
        Files.writeString(file.resolveSibling(MoreFiles.getNameWithoutExtension(file) + ".html"), page);
    }

    public void print() {
        if (readConsistency != null) {
            System.out.println("read_consistency: " + readConsistency);
        }
        System.out.printf(
                Locale.ROOT, "%-24s %12s %9s %9s %9s %9s%n", "latency in ms", "count", "p50", "p99", "p99.9", "max");
        total.latencies()
                .forEach((measure, latency) -> System.out.printf(
                        Locale.ROOT,
                        "%-24s %,12d %9.2f %9.2f %9.2f %9.2f%n",
                        measure,
                        latency.count(),
                        latency.p50Millis(),
                        latency.p99Millis(),
                        latency.p999Millis(),
                        latency.maxMillis()));
        total.errorCounts()
                .forEach((sqlState, count) ->
                        System.out.println(count + " errors such as: " + errorExamples.get(sqlState)));
        violations.forEach(violation -> System.out.println("VIOLATION: " + violation));
        System.out.printf(
                Locale.ROOT,
                "%.0f reads/s, %.0f writes/s for %d s, %d errors, %d violations%n",
                readsPerSecond(),
                writesPerSecond(),
                durationSeconds,
                total.countErrors(),
                violationCount);
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(name), UTF_8);
    }
}
