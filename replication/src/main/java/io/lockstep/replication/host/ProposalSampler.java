package io.lockstep.replication.host;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.PacingPolicy;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import org.jspecify.annotations.Nullable;

/** Follows the first proposal of some rounds through {@link WriteStage#ROUND} and {@link WriteStage#COMMIT}. */
final class ProposalSampler {
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    private final EventLoop loop;
    private final Timer roundTimer;
    private final Timer commitTimer;

    private long roundCount;
    private @Nullable ReplicatedGroup sampledGroup;
    private long sampledIndex;
    private long stageStartNanos;
    private boolean isSent;
    private long meanCommitNanos;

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
            long commitNanos = nowNanos - stageStartNanos;
            commitTimer.record(commitNanos, NANOSECONDS);
            // The bound keeps one long stall from dominating the mean.
            meanCommitNanos += (Math.min(commitNanos, PacingPolicy.MAX_PACED_COMMIT_NANOS) - meanCommitNanos)
                    / SMOOTHING_SAMPLE_COUNT;
            sampledGroup = null;
        }
    }

    /** Returns the recent mean of {@link WriteStage#COMMIT}. */
    long getMeanCommitNanos() {
        return meanCommitNanos;
    }
}
