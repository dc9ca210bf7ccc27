package io.lockstep.replication.host;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import org.jspecify.annotations.Nullable;

/** Follows the first proposal of some rounds through {@link WriteStage#ROUND} and {@link WriteStage#COMMIT}. */
final class ProposalSampler {
    private final EventLoop loop;
    private final Timer roundTimer;
    private final Timer commitTimer;

    private long roundCount;
    private @Nullable ReplicatedGroup sampledGroup;
    private long sampledIndex;
    private long stageStartNanos;
    private boolean isSent;

    ProposalSampler(EventLoop loop, MeterRegistry registry) {
        this.loop = loop;
        this.roundTimer = WriteStage.ROUND.registerTimer(registry);
        this.commitTimer = WriteStage.COMMIT.registerTimer(registry);
    }

    void onProposed(ReplicatedGroup group, long index) {
        if (sampledGroup == null && WriteStage.isSampled(roundCount)) {
            sampledGroup = group;
            sampledIndex = index;
            stageStartNanos = loop.nowNanos();
            isSent = false;
        }
    }

    void onRoundStarted(long nowNanos) {
        roundCount++;
        if (sampledGroup != null && !isSent) {
            roundTimer.record(nowNanos - stageStartNanos, NANOSECONDS);
            stageStartNanos = nowNanos;
            isSent = true;
        }
    }

    void onPassFinished(long nowNanos) {
        if (sampledGroup == null || !sampledGroup.isLeader()) {
            sampledGroup = null;
        } else if (sampledGroup.commitIndex() >= sampledIndex) {
            commitTimer.record(nowNanos - stageStartNanos, NANOSECONDS);
            sampledGroup = null;
        }
    }
}
