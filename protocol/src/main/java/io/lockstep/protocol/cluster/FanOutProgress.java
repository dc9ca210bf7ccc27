package io.lockstep.protocol.cluster;

/**
 * What a replica reports about the large steps of its dataflow, and what it awaits from the controller.
 *
 * @param largeCut the cut of its running or last large step, or {@link ReplicaProgress#NO_CUT}
 * @param joinedRowCount the matches that the joins of a projector have visited in that step
 * @param expectedRowCount an estimate of the final {@code joinedRowCount}
 * @param byteCount the changes of that step which a projector has produced for the view, or a view replica has taken
 * @param deferredCut the cut that a projector cannot complete until a span of {@link MergedCuts} contains it, or
 *     {@link ReplicaProgress#NO_CUT}
 * @param needsConsumedCut whether a projector retains so much output that it needs {@link ViewBacklog#consumedCuts}
 */
public record FanOutProgress(
        long largeCut,
        long joinedRowCount,
        long expectedRowCount,
        long byteCount,
        long deferredCut,
        boolean needsConsumedCut) {
    public static final FanOutProgress NONE = ofViewReplica(ReplicaProgress.NO_CUT, 0);

    public static FanOutProgress ofViewReplica(long largeCut, long byteCount) {
        return new FanOutProgress(largeCut, 0, 0, byteCount, ReplicaProgress.NO_CUT, false);
    }

    public FanOutProgress withRequests(long newDeferredCut, boolean newNeedsConsumedCut) {
        return new FanOutProgress(
                largeCut, joinedRowCount, expectedRowCount, byteCount, newDeferredCut, newNeedsConsumedCut);
    }

    /** Combines the reports of two stages or partitions. It keeps the later large step, and the earlier deferred cut. */
    public FanOutProgress combine(FanOutProgress other) {
        long cut = Math.max(largeCut, other.largeCut);
        FanOutProgress first = largeCut == cut ? this : NONE;
        FanOutProgress second = other.largeCut == cut ? other : NONE;
        boolean areBothWaiting = deferredCut != ReplicaProgress.NO_CUT && other.deferredCut != ReplicaProgress.NO_CUT;
        return new FanOutProgress(
                cut,
                first.joinedRowCount + second.joinedRowCount,
                first.expectedRowCount + second.expectedRowCount,
                first.byteCount + second.byteCount,
                areBothWaiting ? Math.min(deferredCut, other.deferredCut) : Math.max(deferredCut, other.deferredCut),
                needsConsumedCut || other.needsConsumedCut);
    }
}
