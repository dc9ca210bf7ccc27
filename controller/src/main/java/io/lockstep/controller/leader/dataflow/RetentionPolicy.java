package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Advances the retained cut to the oldest cut from which any replica may still resume. */
public final class RetentionPolicy {
    private static final int SAMPLE_INTERVAL_SECONDS = 5;

    private final Deque<Long> sampledCutNumbers = new ArrayDeque<>();
    private final UncommittedState uncommitted;
    private final CutChain committedCuts;
    private final NodeTracker nodes;
    private long nextSampleNanos;
    private long activeRetainedCut;

    public RetentionPolicy(UncommittedState uncommitted, CutChain committedCuts, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.committedCuts = committedCuts;
        this.nodes = nodes;
        this.nextSampleNanos = uncommitted.loop().nowNanos();
    }

    /** Returns the oldest cut that the consumers of the dataflows that are not being built need. */
    public long getActiveRetainedCut() {
        return activeRetainedCut;
    }

    public void advanceRetainedCut() {
        if (uncommitted.loop().nowNanos() < nextSampleNanos) {
            return;
        }
        nextSampleNanos = uncommitted.loop().nowNanos() + SECONDS.toNanos(SAMPLE_INTERVAL_SECONDS);
        sampledCutNumbers.add(committedCuts.latestCut().number());
        ClusterMetadata metadata = uncommitted.metadata().current();
        int retainedSampleCount = Math.ceilDiv(metadata.settings().historyRetentionSeconds(), SAMPLE_INTERVAL_SECONDS);
        long number = 0;
        while (sampledCutNumbers.size() > retainedSampleCount) {
            number = sampledCutNumbers.removeFirst();
        }
        long buildCut = Long.MAX_VALUE;
        for (Dataflow dataflow : metadata.dataflows().values()) {
            if (dataflow.definition().restoreTarget() != null) {
                // The restored replicas continue their own stream from there.
                number = Math.min(number, dataflow.definition().startCut().number());
            }
            long projectorCut = findOldestCheckpoint(dataflow, Role.PROJECTOR);
            // Without any projector the view replicas cannot advance, however long the rebuilds fail.
            if (projectorCut != Long.MAX_VALUE) {
                long neededCut = Math.min(projectorCut, findOldestCheckpoint(dataflow, Role.VIEW));
                if (dataflow.state() == Dataflow.State.BUILDING) {
                    buildCut = Math.min(buildCut, neededCut);
                } else {
                    number = Math.min(number, neededCut);
                }
            }
        }
        activeRetainedCut = number;
        number = Math.min(number, buildCut);
        Cut cut = number > metadata.retainedCut().number() ? committedCuts.findCut(number) : null;
        if (cut != null) {
            uncommitted.metadata().setRetainedCut(cut);
        }
    }

    /** A replica without a known checkpoint needs the start cut. Dead replicas need nothing, nor do failed ones unless they are copying. */
    private long findOldestCheckpoint(Dataflow dataflow, Role role) {
        long oldest = Long.MAX_VALUE;
        List<List<Integer>> nodeIds = dataflow.getNodeIds(role);
        for (int partition = 0; partition < nodeIds.size(); partition++) {
            for (int nodeId : nodeIds.get(partition)) {
                ClusterNode node = uncommitted.metadata().findNode(nodeId);
                ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), role, partition);
                if (node != null
                        && node.liveness() != ClusterNode.Liveness.DEAD
                        && (progress == null
                                || progress.failure() == null
                                || progress.checkpointCut() != ReplicaProgress.NO_CUT
                                || ReplicaFailures.isSlowStep(progress.failure()))) {
                    oldest = Math.min(oldest, progress == null ? ReplicaProgress.NO_CUT : progress.checkpointCut());
                }
            }
        }
        return Math.max(oldest, dataflow.definition().startCut().number());
    }
}
