package io.lockstep.protocol.cluster;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;

/** Records how long after their arrival on this node the sampled cuts pass one {@link WriteStage}. */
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

    /** Signals that all cuts up to {@code cutNumber} have passed. One that has not arrived yet has the age 0. */
    public void advanceTo(long cutNumber) {
        long latestNumber = cluster.latestCut().number();
        lastCutNumber = Math.max(lastCutNumber, cutNumber - MAX_CUTS_PER_CALL);
        while (lastCutNumber < cutNumber) {
            if (++lastCutNumber <= latestNumber) {
                cluster.cutArrivals().recordAge(timer, lastCutNumber, loop);
            } else if (WriteStage.isSampled(lastCutNumber)) {
                timer.record(Duration.ZERO);
            }
        }
    }
}
