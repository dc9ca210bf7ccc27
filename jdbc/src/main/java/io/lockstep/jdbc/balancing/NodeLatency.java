package io.lockstep.jdbc.balancing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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

    private volatile boolean isSlow;
    private double averageNanos;
    private long progressNanos;
    private int inFlightCount;

    /** Returns the {@code candidates} that are not much slower than the fastest, in their order. */
    public static <T> List<T> listResponsive(List<T> candidates, Function<T, NodeLatency> getLatency, long nowNanos) {
        List<NodeLatency> latencies = candidates.stream().map(getLatency).toList();
        // A minority could not carry the reads of the others.
        boolean avoidsSlowNodes =
                2 * latencies.stream().filter(latency -> latency.isSlow).count() <= latencies.size();
        double[] estimates = latencies.stream()
                .mapToDouble(latency -> Math.max(
                        latency.estimateNanos(nowNanos), avoidsSlowNodes && latency.isSlow ? SLOW_NODE_NANOS : 0.0))
                .toArray();
        double limitNanos = TOLERANCE_FACTOR * Arrays.stream(estimates).min().orElse(0) + TOLERANCE_NANOS;
        return IntStream.range(0, estimates.length)
                .filter(index -> estimates[index] <= limitNanos)
                .mapToObj(candidates::get)
                .toList();
    }

    public synchronized void recordStart(long nowNanos) {
        if (inFlightCount == 0) {
            averageNanos = estimateNanos(nowNanos);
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
    public void setSlow(boolean value) {
        isSlow = value;
    }

    /** A node with reads in flight is at least as slow as the time since its last response, which exposes a pause. */
    private synchronized double estimateNanos(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - progressNanos);
        return inFlightCount > 0
                ? Math.max(averageNanos, (double) elapsedNanos)
                : averageNanos * Math.exp(-elapsedNanos / DECAY_NANOS);
    }
}
