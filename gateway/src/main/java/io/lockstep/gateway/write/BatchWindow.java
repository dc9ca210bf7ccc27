package io.lockstep.gateway.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many batches one bulk write may have in flight. Beyond what keeps the shards busy, batches only queue there, and
 * the reference checks of every client queue behind them until they time out. So the window follows the latency.
 */
final class BatchWindow {
    static final int MAX_SIZE = 24;
    static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(400);

    private final int minSize;
    private int size;

    /**
     * Disjoint replica sets can each work on a batch without any queue, so their latency has another cause, such as new
     * connections or a distant zone, and a smaller window would only add those delays up.
     */
    BatchWindow(int disjointReplicaSetCount) {
        minSize = Math.clamp(disjointReplicaSetCount, 1, MAX_SIZE);
        size = Math.max(2, minSize);
    }

    int getSize() {
        return size;
    }

    /** Records the reply to a batch. The window can double or collapse within one round trip. */
    void recordLatency(long latencyNanos) {
        size = Math.clamp(latencyNanos <= TARGET_LATENCY_NANOS ? size + 1L : size - 1L, minSize, MAX_SIZE);
    }
}
