package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.controller.state.LedgerRecord;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterStatus;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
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

    ClusterStatus fetchStatus() {
        List<ClusterStatus.Replica> replicas = new ArrayList<>();
        for (ClusterNode node : committed.metadata().nodes().values()) {
            NodeStatus status = nodes.findStatus(node.nodeId());
            if (node.isLive() && status != null) {
                status.replicas().forEach(progress -> replicas.add(describeReplica(status, progress)));
            }
        }
        List<AuditRecord> audits = committed.ledger().list(LedgerRecord.Audit.class).stream()
                .map(LedgerRecord.Audit::key)
                .toList();
        return new ClusterStatus(replicas, audits);
    }

    /** Returns the lowest median lag of the active dataflows, so neither one slow view nor one slow node raises it. */
    long computeCommonLagMillis() {
        return committed.metadata().dataflows().values().stream()
                .filter(dataflow -> dataflow.state() == Dataflow.State.ACTIVE)
                .mapToLong(this::computeMedianLagMillis)
                .min()
                .orElse(0);
    }

    private long computeMedianLagMillis(Dataflow dataflow) {
        record Sample(NodeStatus status, ReplicaProgress progress) {}
        List<Sample> samples = new ArrayList<>();
        for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
            for (int nodeId : dataflow.viewNodeIds().get(partition)) {
                ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.VIEW, partition);
                if (progress != null && nodes.isLive(nodeId)) {
                    samples.add(new Sample(requireNonNull(nodes.findStatus(nodeId)), progress));
                }
            }
        }
        if (samples.isEmpty()) {
            return 0;
        }
        samples.sort(Comparator.comparingLong(
                sample -> sample.status().cutNumber() - sample.progress().appliedCut()));
        Sample median = samples.get((samples.size() - 1) / 2);
        return describeReplica(median.status(), median.progress()).lagMillis();
    }

    private ClusterStatus.Replica describeReplica(NodeStatus status, ReplicaProgress progress) {
        Cut applied = committed.cuts().findCut(progress.appliedCut());
        Cut firstUnapplied = committed.cuts().findCut(progress.appliedCut() + 1);
        Cut known = committed.cuts().findCut(status.cutNumber());
        long lagMicros = applied == null || firstUnapplied == null || known == null
                ? 0
                : Math.max(0, known.timeMicros() - firstUnapplied.timeMicros());
        long[] indexes = applied == null ? new long[0] : applied.indexes();
        return new ClusterStatus.Replica(status.nodeId(), progress, indexes, MICROSECONDS.toMillis(lagMicros));
    }
}
