package io.lockstep.controller.leader;

import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterStatus;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;

/** Answers the read-only requests from the committed state and the latest heartbeats. */
final class StatusQueries {
    private final ControllerState committed;
    private final NodeTracker nodes;

    StatusQueries(ControllerState committed, NodeTracker nodes) {
        this.committed = committed;
        this.nodes = nodes;
    }

    Message fetchCuts(long firstNumber, int maxCount) {
        if (firstNumber > committed.cuts().latestCut().number()) {
            return new ControllerMessage.RetryLater("cut " + firstNumber);
        }
        List<Cut> cuts = committed.cuts().listCuts(firstNumber, Math.max(1, maxCount));
        return cuts.isEmpty()
                ? new ControllerMessage.Failed(
                        new SqlError(SqlState.SNAPSHOT_TOO_OLD, "cut " + firstNumber + " has expired"))
                : ControllerMessage.Cuts.encode(cuts);
    }

    Message fetchSequenceCallCounts(List<Integer> sequenceIds) {
        try {
            // Other sessions still list a sequence that an open transaction has dropped.
            Catalog catalog = committed.metadata().catalog();
            Catalog restored = catalog.revertProvisional(catalog.tableLocks());
            return new ControllerMessage.SequenceCallCounts(
                    sequenceIds.stream()
                            .map(id -> (catalog.findSequence(id) == null ? restored : catalog).getSequence(id))
                            .mapToLong(sequence -> getCounterValue(sequence.getCounterId()))
                            .toArray(),
                    getCounterValue(ControllerRecord.Counter.SEQUENCE_RESETS));
        } catch (SqlException e) {
            return new ControllerMessage.Failed(e.error());
        }
    }

    ClusterStatus fetchStatus() {
        List<ClusterStatus.Replica> replicas = new ArrayList<>();
        for (ClusterNode node : committed.metadata().nodes().values()) {
            if (node.isLive()) {
                nodes.listProgress(node.nodeId())
                        .forEach(progress -> replicas.add(describeReplica(node.nodeId(), progress)));
            }
        }
        List<AuditRecord> audits = committed.recordStore().list(ControllerRecord.Audit.class).stream()
                .map(ControllerRecord.Audit::key)
                .toList();
        return new ClusterStatus(replicas, audits);
    }

    private long getCounterValue(int counterId) {
        ControllerRecord.Counter counter = committed.recordStore().find(ControllerRecord.Counter.class, counterId);
        return counter == null ? 0 : counter.nextValue();
    }

    private ClusterStatus.Replica describeReplica(int nodeId, ReplicaProgress progress) {
        Cut applied = committed.cuts().findCut(progress.appliedCut());
        NodeStatus status = nodes.getStatusOf(nodeId, progress);
        // Without writes no further cut is made, while the replica may still be working on the last one.
        long lagMillis = progress.appliedCut() >= status.cutNumber()
                ? 0
                : committed.cuts().computeLagMillis(progress.appliedCut(), status.cutNumber()) + status.cutAgeMillis();
        long[] indexes = applied == null ? new long[0] : applied.indexes();
        return new ClusterStatus.Replica(nodeId, progress, indexes, lagMillis);
    }
}
