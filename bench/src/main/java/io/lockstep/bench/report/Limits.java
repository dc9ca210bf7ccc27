package io.lockstep.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latency and error limits within which a throughput counts. */
public final class Limits {
    private static final double PAGE_TAIL_LIMIT_MILLIS = 50;
    private static final double MAX_ERROR_FRACTION = 0.0001;

    private static final double MAX_LOCAL_ROUND_TRIP_MILLIS = 1;
    private static final int ALLOWED_ROUND_TRIPS = 8;
    private static final double ALLOWED_CUT_INTERVALS_MILLIS = 2 * 6;

    /** Under {@code latest}, a write's latency includes its visibility, and this replaces the limits of writes and token reads. */
    private static final double VISIBLE_WRITE_LIMIT_MILLIS = 50;

    private final boolean readsLatest;

    /** What a slow network adds to each latency limit. */
    private final double allowanceMillis;

    public Limits(double roundTripMillis, @Nullable String readConsistency) {
        readsLatest = "latest".equals(readConsistency);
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
            if (latency.p99Millis() > getLimitMillis(measure) + allowanceMillis) {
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

    private double getLimitMillis(Measure measure) {
        return switch (measure) {
            case WRITE -> readsLatest ? VISIBLE_WRITE_LIMIT_MILLIS : measure.p99LimitMillis;
            case TOKEN_READ, BEST_SELLER_TOKEN_READ -> readsLatest ? Double.POSITIVE_INFINITY : measure.p99LimitMillis;
            default -> measure.p99LimitMillis;
        };
    }

    private static String describeLatency(String name, double millis) {
        return String.format(Locale.ROOT, "%s %.1f ms", name, millis);
    }
}
