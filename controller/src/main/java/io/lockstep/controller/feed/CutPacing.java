package io.lockstep.controller.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import org.jspecify.annotations.Nullable;

/**
 * The minimum interval between cuts. Each cut costs CPU on every node, and each session that waits for one loses the
 * interval, so it grows with the number of entries that share a cut. See journal/cut-interval.md.
 */
public final class CutPacing {
    private static final long NANOS_PER_ENTRY = MICROSECONDS.toNanos(500);

    private CutPacing() {}

    /** Returns the interval to wait after {@code cut}, which follows {@code previous} if that is known. */
    public static long computeIntervalNanos(ClusterMetadata metadata, @Nullable Cut previous, Cut cut) {
        long entryCount = 0;
        for (int shardId = 0; previous != null && shardId < cut.shardCount(); shardId++) {
            entryCount += cut.index(shardId) - previous.index(shardId);
        }
        int configuredMillis = metadata.settings().cutIntervalMillis();
        long maxNanos = configuredMillis == ClusterSettings.AUTOMATIC
                ? metadata.getDefaultCutIntervalNanos()
                : MILLISECONDS.toNanos(configuredMillis);
        return Math.min(entryCount * NANOS_PER_ENTRY, maxNanos);
    }
}
