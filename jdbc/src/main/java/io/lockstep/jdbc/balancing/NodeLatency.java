package io.lockstep.jdbc.balancing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Estimates how long one node takes to answer a read. Thread-safe. See journal/design/replica-choice.md. */
public final class NodeLatency {
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    /** An avoided node yields no samples, so its estimate decays until it is tried again. */
    private static final double DECAY_NANOS = MILLISECONDS.toNanos(500);

    private static final int TOLERANCE_FACTOR = 2;
    private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(2);

    /** A node that the cluster reports as slow gets reads only once the others need about half of this time. */
    private static final long SLOW_NODE_NANOS = MILLISECONDS.toNanos(100);

    private boolean isSlow;
    private double averageNanos;
    private long progressNanos;
    private int inFlightCount;

    /** Returns the {@code candidates} that are not much slower than the fastest, in their order. */
    public static <T> List<T> listResponsive(List<T> candidates, ToDoubleFunction<T> estimator) {
        double[] estimates = candidates.stream().mapToDouble(estimator).toArray();
        double limitNanos = TOLERANCE_FACTOR * Arrays.stream(estimates).min().orElse(0) + TOLERANCE_NANOS;
        return IntStream.range(0, estimates.length)
                .filter(index -> estimates[index] <= limitNanos)
                .mapToObj(candidates::get)
                .toList();
    }

    public synchronized void recordStart(long nowNanos) {
        if (inFlightCount == 0) {
            averageNanos = getMeasuredNanos(nowNanos);
            progressNanos = nowNanos;
        }
        inFlightCount++;
    }

    public synchronized void recordEnd(long startNanos, long nowNanos) {
        inFlightCount--;
        progressNanos = nowNanos;
        averageNanos += (nowNanos - startNanos - averageNanos) / SMOOTHING_SAMPLE_COUNT;
    }

    /** Takes the column {@code slow} of {@code lockstep.nodes}. */
    public synchronized void setSlow(boolean value) {
        isSlow = value;
    }

    public synchronized double estimateNanos(long nowNanos) {
        return Math.max(getMeasuredNanos(nowNanos), isSlow ? SLOW_NODE_NANOS : 0.0);
    }

    /** A node with reads in flight is at least as slow as the time since its last response, which exposes a pause. */
    private double getMeasuredNanos(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - progressNanos);
        return inFlightCount > 0
                ? Math.max(averageNanos, (double) elapsedNanos)
                : averageNanos * Math.exp(-elapsedNanos / DECAY_NANOS);
    }
}
