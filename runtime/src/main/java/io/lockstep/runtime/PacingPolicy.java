package io.lockstep.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Every deliberate delay between a write's proposal and its cut. A replication round, a position report and a cut each
 * cost the same however few entries they carry, so they are spaced out as the load grows. A lightly loaded cluster never
 * waits. See journal/design/write-rounds.md and journal/design/cut-interval.md.
 *
 * @param minRoundIntervalNanos applies to every busy node. Those of a large cluster have few entries each, and their
 *     rounds would otherwise carry one entry.
 * @param cutIntervalNanos the interval between cuts under load
 */
public record PacingPolicy(long minRoundIntervalNanos, long cutIntervalNanos) {
    public static final long LOADED_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(3);

    /** Fewer entries rarely share a round. */
    private static final long MIN_PACED_ENTRIES_PER_SECOND = 500;

    /** More than one client that writes in a loop produces. */
    private static final long HIGH_ENTRIES_PER_SECOND = 3000;

    private static final long SATURATED_ENTRIES_PER_SECOND = 9000;

    // A saturated loop gets about 75% of a core that it shares with fsyncs, compaction and the collector.
    private static final double MIN_PACED_UTILIZATION = 0.5;
    private static final double SATURATED_UTILIZATION = 0.75;

    /** Further rounds in flight only add packets to a network whose queues may be what delays the commits. */
    private static final int MAX_ROUNDS_PER_COMMIT = 4;

    public static final long MAX_PACED_COMMIT_NANOS = MILLISECONDS.toNanos(48);

    /** So few nodes exchange few messages per cut, and make one in every round. */
    private static final int MINIMAL_CLUSTER_NODE_COUNT = 3;

    private static final long SMALL_CLUSTER_CUT_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
    private static final long LARGE_CLUSTER_CUT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
    private static final long CUT_INTERVAL_NANOS_PER_NODE = MICROSECONDS.toNanos(250);
    private static final long CUT_INTERVAL_NANOS_PER_ENTRY = MICROSECONDS.toNanos(500);

    /** For each cut a projector sends to every partition, and to both replicas of each if its sibling is down. */
    private static final long CUT_INTERVAL_NANOS_PER_PROJECTOR_PARTITION = MILLISECONDS.toNanos(2);

    /** A log entry of this size has dozens of rows. */
    public static final int MIN_BULK_ENTRY_BYTES = 4096;

    private static final int BULK_CUTS_PER_VIEW_LAG = 4;
    private static final long MAX_BULK_CUT_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** More reports per cut lower the delay of a commit, at the price of messages to the controller. */
    private static final int MIN_REPORTS_PER_CUT = 3;

    /** A position that is reported earlier than this before the next cut arrives is superseded before it is used. */
    private static final long REPORT_WINDOW_NANOS = MILLISECONDS.toNanos(32);

    public static PacingPolicy forCluster(int nodeCount, int projectorPartitionCount) {
        if (nodeCount <= MINIMAL_CLUSTER_NODE_COUNT) {
            return new PacingPolicy(0, LOADED_ROUND_INTERVAL_NANOS);
        }
        long byNodeCount = Math.max(nodeCount * CUT_INTERVAL_NANOS_PER_NODE, SMALL_CLUSTER_CUT_INTERVAL_NANOS);
        long maxCutIntervalNanos = Math.max(
                LARGE_CLUSTER_CUT_INTERVAL_NANOS, projectorPartitionCount * CUT_INTERVAL_NANOS_PER_PROJECTOR_PARTITION);
        return new PacingPolicy(
                (Math.min(byNodeCount, LARGE_CLUSTER_CUT_INTERVAL_NANOS) - SMALL_CLUSTER_CUT_INTERVAL_NANOS) * 2 / 5,
                Math.min(byNodeCount, maxCutIntervalNanos));
    }

    public PacingPolicy withCutInterval(long intervalNanos) {
        return new PacingPolicy(minRoundIntervalNanos, intervalNanos);
    }

    /** Paces each lane as if it had all entries of the cluster, since spreading them over more lanes makes no round cheaper. */
    public PacingPolicy withClusterLoad(double entriesPerSecond) {
        double load = computeFraction(entriesPerSecond, HIGH_ENTRIES_PER_SECOND, SATURATED_ENTRIES_PER_SECOND);
        return new PacingPolicy(
                Math.max(minRoundIntervalNanos, Math.round(load * LOADED_ROUND_INTERVAL_NANOS)), cutIntervalNanos);
    }

    /** Returns the interval for a log whose event loop uses the share {@code utilization} of a core. */
    public long computeRoundIntervalNanos(long entriesPerSecond, double utilization) {
        if (entriesPerSecond <= MIN_PACED_ENTRIES_PER_SECOND) {
            return 0;
        }
        double load = Math.max(
                computeFraction((double) entriesPerSecond, HIGH_ENTRIES_PER_SECOND, SATURATED_ENTRIES_PER_SECOND),
                computeFraction(utilization, MIN_PACED_UTILIZATION, SATURATED_UTILIZATION));
        return Math.max(minRoundIntervalNanos, Math.round(load * LOADED_ROUND_INTERVAL_NANOS));
    }

    /** Lengthens {@code intervalNanos} while a commit takes {@code commitNanos}, unless rounds are not paced or the cluster is minimal. */
    public long stretchRoundInterval(long intervalNanos, long commitNanos) {
        return intervalNanos == 0 || cutIntervalNanos <= LOADED_ROUND_INTERVAL_NANOS
                ? intervalNanos
                : Math.max(intervalNanos, Math.min(commitNanos, MAX_PACED_COMMIT_NANOS) / MAX_ROUNDS_PER_COMMIT);
    }

    /** Returns the interval after a cut that added {@code entryCount} entries. */
    public long computeCutIntervalNanos(long entryCount) {
        return Math.min(entryCount * CUT_INTERVAL_NANOS_PER_ENTRY, cutIntervalNanos);
    }

    /** Returns how many consecutive bulk entries end a log, after an entry of {@code entryBytes} has followed {@code previousCount}. */
    public static long countBulkEntries(long previousCount, int entryBytes) {
        return entryBytes >= MIN_BULK_ENTRY_BYTES ? previousCount + 1 : 0;
    }

    /**
     * Returns the interval before a cut that would add only entries of {@link #MIN_BULK_ENTRY_BYTES} or more. While views lag,
     * such rows become readable hardly later, and a larger cut costs the views much less per row. See
     * journal/design/bulk-cuts.md.
     */
    public static long computeBulkCutIntervalNanos(long viewLagNanos) {
        return Math.min(viewLagNanos / BULK_CUTS_PER_VIEW_LAG, MAX_BULK_CUT_INTERVAL_NANOS);
    }

    /**
     * Returns the time until a node reports its positions again. While cuts are as frequent as rounds it is 0, so
     * that a report shares the packet of the round's responses.
     *
     * @param entryCount the entries that the latest cut added
     * @param isCutNew whether this is the first report after that cut
     */
    public long computeReportDelayNanos(long entryCount, boolean isCutNew) {
        if (cutIntervalNanos <= LOADED_ROUND_INTERVAL_NANOS) {
            return 0;
        }
        long intervalNanos = computeCutIntervalNanos(entryCount);
        long delayNanos = Math.min(intervalNanos, REPORT_WINDOW_NANOS) / MIN_REPORTS_PER_CUT;
        return isCutNew ? Math.max(delayNanos, intervalNanos - REPORT_WINDOW_NANOS) : delayNanos;
    }

    private static double computeFraction(double value, double low, double high) {
        return Math.clamp((value - low) / (high - low), 0.0, 1.0);
    }
}
