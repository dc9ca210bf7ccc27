package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.EvictingQueue;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.ReadFreshness;
import java.util.Collections;
import java.util.Queue;

/**
 * Chooses the automatic staleness bound: the lowest at which reads rarely wait for the controller or for their views. See
 * journal/design/fresh-reads.md.
 */
final class StalenessBoundPolicy {
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

    /** The bound falls only after this many windows, because every node processes each change. */
    private static final int RETAINED_WINDOW_COUNT = 4;

    // A bound delays each write by more than it speeds up a read, so it is used only while reads dominate.
    private static final int MIN_READS_PER_WINDOW = 250;
    private static final int MIN_READS_PER_WRITE = 3;

    // The views take longer to apply a cut as the writes increase, up to about three cut intervals.
    private static final int WRITES_PER_WINDOW_AND_CUT_INTERVAL = 1250;
    private static final int LOADED_CUT_INTERVAL_COUNT = 4;

    private static final int ROUND_TRIPS_PER_BOUND = 2;
    private static final int MAX_CUT_INTERVAL_COUNT = 8;

    private final UncommittedState uncommitted;
    private final Queue<Integer> recentBoundsMillis = EvictingQueue.create(RETAINED_WINDOW_COUNT);
    private long windowStartNanos;
    private long windowStartEntryCount;
    private long readCount;
    private long requestCount;
    private long roundTripSumNanos;

    StalenessBoundPolicy(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
        recentBoundsMillis.add(uncommitted.metadata().getFreshness().boundMillis());
        startWindow();
    }

    int getBoundMillis() {
        return Collections.max(recentBoundsMillis);
    }

    void recordRequest(ControllerMessage.ConfirmCut request) {
        readCount += request.readCount();
        requestCount++;
        roundTripSumNanos += request.roundTripNanos();
    }

    /** Must run periodically. */
    void update() {
        if (uncommitted.loop().nowNanos() - windowStartNanos >= WINDOW_NANOS) {
            recentBoundsMillis.add(computeBoundMillis(uncommitted.latestCut().countEntries() - windowStartEntryCount));
            startWindow();
        }
    }

    private int computeBoundMillis(long writeCount) {
        if (readCount < Math.max(MIN_READS_PER_WINDOW, MIN_READS_PER_WRITE * writeCount)) {
            return 0;
        }
        ClusterMetadata metadata = uncommitted.metadata().current();
        long intervalNanos = metadata.getDefaultCutIntervalNanos();
        long countForViews =
                Math.clamp(Math.ceilDiv(writeCount, WRITES_PER_WINDOW_AND_CUT_INTERVAL), 1, LOADED_CUT_INTERVAL_COUNT);
        long countForNetwork = Math.min(
                Math.ceilDiv(ROUND_TRIPS_PER_BOUND * roundTripSumNanos / requestCount, intervalNanos),
                MAX_CUT_INTERVAL_COUNT);
        long boundNanos = Math.max(
                Math.max(countForViews, countForNetwork) * intervalNanos,
                ReadFreshness.CONFIRMATIONS_PER_BOUND
                        * ReadFreshness.computeMinConfirmationIntervalNanos(
                                metadata.nodes().size()));
        return Math.clamp(NANOSECONDS.toMillis(boundNanos), 1, ReadFreshness.MAX_BOUND_MILLIS);
    }

    private void startWindow() {
        windowStartNanos = uncommitted.loop().nowNanos();
        windowStartEntryCount = uncommitted.latestCut().countEntries();
        readCount = 0;
        requestCount = 0;
        roundTripSumNanos = 0;
    }
}
