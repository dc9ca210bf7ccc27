package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** Records how old the sampled cuts are when they pass one {@link WriteStage}. */
public final class CutAgeTimer {
    /** Bounds the work after a jump. */
    private static final int MAX_CUTS_PER_CALL = 256;

    private final Timer timer;
    private final EventLoop loop;
    private final ClusterView cluster;

    private long lastCutNumber;

    public CutAgeTimer(WriteStage stage, MeterRegistry registry, EventLoop loop, ClusterView cluster) {
        this.timer = stage.registerTimer(registry);
        this.loop = loop;
        this.cluster = cluster;
        this.lastCutNumber = cluster.latestCut().number();
    }

    /** Signals that all cuts up to {@code cutNumber} have passed. Each is recorded once, when this node knows it. */
    public void advanceTo(long cutNumber) {
        long knownNumber = Math.min(cutNumber, cluster.latestCut().number());
        lastCutNumber = Math.max(lastCutNumber, knownNumber - MAX_CUTS_PER_CALL);
        while (lastCutNumber < knownNumber) {
            Cut cut = WriteStage.isSampled(++lastCutNumber) ? cluster.findCut(lastCutNumber) : null;
            if (cut != null) {
                timer.record(loop.wallClockMicros() - cut.timeMicros(), MICROSECONDS);
            }
        }
    }
}
