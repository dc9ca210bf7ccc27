package io.lockstep.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The latency and error limits within which a throughput counts. */
public final class Limits {
    private static final double PAGE_TAIL_LIMIT_MILLIS = 50;
    private static final double MAX_ERROR_FRACTION = 0.0001;

    private static final double MAX_LOCAL_ROUND_TRIP_MILLIS = 1;
    private static final int ALLOWED_ROUND_TRIPS = 8;
    private static final double ALLOWED_CUT_INTERVALS_MILLIS = 2 * 6;

    /** What a slow network adds to each latency limit. */
    private final double allowanceMillis;

    public Limits(double roundTripMillis) {
        allowanceMillis = roundTripMillis < MAX_LOCAL_ROUND_TRIP_MILLIS
                ? 0
                : ALLOWED_ROUND_TRIPS * roundTripMillis + ALLOWED_CUT_INTERVALS_MILLIS;
    }

    public List<String> listExceeded(Report report) {
        List<String> exceeded = new ArrayList<>();
        report.total().latencies().forEach((measure, latency) -> {
            double worstWindowMillis = report.windows().stream()
                    .map(window -> window.latencies().get(measure))
                    .filter(Objects::nonNull)
                    .mapToDouble(Latency::p99Millis)
                    .max()
                    .orElse(0);
            if (latency.p99Millis() > measure.p99LimitMillis + allowanceMillis) {
                exceeded.add(describeLatency(measure + " p99", latency.p99Millis()));
            } else if (measure.isPage && latency.p999Millis() > PAGE_TAIL_LIMIT_MILLIS + allowanceMillis) {
                exceeded.add(describeLatency(measure + " p99.9", latency.p999Millis()));
            } else if (measure.isPage && worstWindowMillis > PAGE_TAIL_LIMIT_MILLIS + allowanceMillis) {
                exceeded.add(describeLatency(measure + " p99 in one window", worstWindowMillis));
            }
        });
        double operationCount = (report.readsPerSecond() + report.writesPerSecond()) * report.durationSeconds();
        if (report.total().countErrors() > MAX_ERROR_FRACTION * operationCount) {
            exceeded.add(report.total().countErrors() + " errors");
        }
        return exceeded;
    }

    private static String describeLatency(String name, double millis) {
        return String.format(Locale.ROOT, "%s %.1f ms", name, millis);
    }
}
