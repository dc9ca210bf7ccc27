package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.concurrent.Executor;

/**
 * The share of an event loop that detailed audits may use. It times a task's round trip to the loop of the shards, so it
 * shrinks when either loop is slow, whether from its own work or because the node's cores are all busy.
 */
final class AdaptiveCpuShare {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
    private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(6);
    private static final double MIN_SHARE = 0.04;
    private static final double DECREASE_FACTOR = 0.7;
    private static final double INCREASE_STEP = 0.03;

    private final EventLoop loop;
    private final Executor shardLoop;
    private double share = 1;
    private long lastProbeNanos;
    private boolean isProbing;

    AdaptiveCpuShare(EventLoop loop, Executor shardLoop) {
        this.loop = loop;
        this.shardLoop = shardLoop;
        this.lastProbeNanos = loop.nowNanos();
    }

    /** Returns a value in (0, 1]. It probes only while this method is being called. */
    double getShare() {
        if (!isProbing && loop.nowNanos() - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
            isProbing = true;
            lastProbeNanos = loop.nowNanos();
            shardLoop.execute(() -> loop.execute(this::finishProbe));
        }
        return share;
    }

    private void finishProbe() {
        isProbing = false;
        boolean isDelayed = loop.nowNanos() - lastProbeNanos > TARGET_DELAY_NANOS;
        share = Math.clamp(isDelayed ? share * DECREASE_FACTOR : share + INCREASE_STEP, MIN_SHARE, 1);
    }
}
