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

    /** More reports per cut lower the delay of a commit, at the price of messages to the controller. */
    private static final int MIN_REPORTS_PER_CUT = 3;

    /** A position that is reported earlier than this before the next cut arrives is superseded before it is used. */
    private static final long REPORT_WINDOW_NANOS = MILLISECONDS.toNanos(32);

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

    /** Returns the time until a node reports its positions again. {@code isCutNew} marks the first report after a cut. */
    static long computeReportDelayNanos(long intervalNanos, boolean isCutNew) {
        long delayNanos = Math.min(intervalNanos, REPORT_WINDOW_NANOS) / MIN_REPORTS_PER_CUT;
        return isCutNew ? Math.max(delayNanos, intervalNanos - REPORT_WINDOW_NANOS) : delayNanos;
    }
}
