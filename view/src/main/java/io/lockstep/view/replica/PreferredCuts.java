package io.lockstep.view.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.TimeoutQueue;

/**
 * The cuts at which this node serves reads whose token allows them. A read raises its session's token to its cut, so a cut
 * that other replicas have not applied would make the session's next read wait. Neither cut is ever a lower bound, and
 * no promise depends on them. See journal/design/stable-cut.md.
 */
public final class PreferredCuts {
    /** A local replica that trails the others by more no longer holds back their reads. */
    private static final long MIN_TOLERATED_LAG_NANOS = MILLISECONDS.toNanos(50);

    private static final int TOLERATED_CUT_INTERVALS = 10;

    /** A healthy node applies a cut within this time, unless the whole cluster lags. */
    private static final long MIN_STABLE_AGE_NANOS = MILLISECONDS.toNanos(40);

    private static final long MAX_STABLE_DELAY_NANOS = MILLISECONDS.toNanos(50);

    /** Receives the cuts after each change. */
    @FunctionalInterface
    public interface Listener {
        /**
         * Receives the newest cut that all up-to-date replicas of this node have, and an older one that those of the other
         * healthy nodes almost always have too.
         */
        void onCuts(long commonCut, long stableCut);
    }

    private final ClusterView cluster;
    private final Listener listener;
    private final DelayedCut oldestToleratedCut;
    private final DelayedCut stableCut;
    private long[] publishedCuts = {};

    public PreferredCuts(EventLoop loop, ClusterView cluster, Listener listener) {
        this.cluster = cluster;
        this.listener = listener;
        TimeoutQueue timeouts = new TimeoutQueue(loop);
        oldestToleratedCut = new DelayedCut(loop, timeouts, this::computeCuts);
        stableCut = new DelayedCut(loop, timeouts, this::computeCuts);
    }

    /** Takes the cut that each local replica has published. */
    public void setPublishedCuts(long[] cuts) {
        publishedCuts = cuts;
        long newestCut = 0;
        for (long cut : cuts) {
            newestCut = Math.max(newestCut, cut);
        }
        long intervalNanos = cluster.metadata().getDefaultCutIntervalNanos();
        oldestToleratedCut.assignCut(
                newestCut, Math.max(MIN_TOLERATED_LAG_NANOS, TOLERATED_CUT_INTERVALS * intervalNanos));
        computeCuts();
    }

    private void computeCuts() {
        long commonCut = Long.MAX_VALUE;
        for (long cut : publishedCuts) {
            if (cut >= oldestToleratedCut.getCut()) {
                commonCut = Math.min(commonCut, cut);
            }
        }
        if (commonCut != Long.MAX_VALUE) {
            stableCut.assignCut(commonCut, computeStableDelayNanos(commonCut));
            listener.onCuts(commonCut, Math.min(commonCut, stableCut.getCut()));
        }
    }

    /** The nodes differ by more when all of them lag, so a cut that took long to apply is held back for half as long again. */
    private long computeStableDelayNanos(long cut) {
        long ageNanos = MICROSECONDS.toNanos(Math.max(0, cluster.computeLagMicros(cut - 1)));
        return Math.min(Math.max(MIN_STABLE_AGE_NANOS - ageNanos, ageNanos / 2), MAX_STABLE_DELAY_NANOS);
    }
}
