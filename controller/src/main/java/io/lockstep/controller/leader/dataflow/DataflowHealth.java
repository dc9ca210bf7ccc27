package io.lockstep.controller.leader.dataflow;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Interprets the progress that the replicas of a dataflow report. */
public final class DataflowHealth {
    static final List<Role> ROLES = List.of(Role.PROJECTOR, Role.VIEW);

    /** A replica within this many cuts of its node's latest cut delays reads by about 100 ms at most. */
    static final int CAUGHT_UP_LAG_CUTS = 20;

    /** The lag that is accepted when waiting has not brought a replica closer. */
    static final int TOLERATED_LAG_CUTS = 200;

    /** Scanning this many rows again takes about as long as the wait for a checkpoint. */
    private static final long MIN_LARGE_SCAN_ROW_COUNT = 5_000_000;

    private final MetadataEditor metadata;
    private final NodeTracker nodes;

    /** By index id, the limit that a rebuild exceeded while the active dataflow had failed. */
    private final Map<Integer, SqlError> rebuildFailures = new HashMap<>();

    public DataflowHealth(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    /** The replicas of one partition. A live one that has not reported yet is counted only in {@code liveCount}. */
    record Partition(int downCount, int liveCount, int initializedCount, int caughtUpCount, List<SqlError> failures) {
        boolean isCaughtUp() {
            return caughtUpCount > 0 && caughtUpCount + failures.size() == liveCount;
        }

        boolean hasFailed() {
            return !failures.isEmpty() && failures.size() == liveCount;
        }
    }

    /** One heartbeat of a view replica: the cut that it had applied, and the latest cut that its node knew. */
    record ViewPosition(long appliedCut, long knownCut) {
        long lagCuts() {
            return knownCut - appliedCut;
        }
    }

    @Nullable
    ViewPosition findSlowestViewPartition(Dataflow dataflow) {
        return IntStream.range(0, dataflow.viewNodeIds().size())
                .mapToObj(partition -> findMedianReplica(dataflow, partition))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ViewPosition::lagCuts))
                .orElse(null);
    }

    /** Of two replicas it takes the faster, since reads can avoid a minority that is slow or restarting. */
    private @Nullable ViewPosition findMedianReplica(Dataflow dataflow, int partition) {
        List<ViewPosition> positions = listViewPositions(dataflow, partition, nodes::isLive);
        positions.sort(Comparator.comparingLong(ViewPosition::lagCuts));
        return positions.isEmpty() ? null : positions.get((positions.size() - 1) / 2);
    }

    /** Omits the replicas that have applied no cut. */
    List<ViewPosition> listViewPositions(Dataflow dataflow, int partition, IntPredicate isSelectedNode) {
        List<ViewPosition> positions = new ArrayList<>();
        for (int nodeId : Iterables.filter(dataflow.viewNodeIds().get(partition), isSelectedNode::test)) {
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.VIEW, partition);
            if (progress != null && progress.appliedCut() != ReplicaProgress.NO_CUT) {
                positions.add(new ViewPosition(progress.appliedCut(), nodes.getKnownCut(nodeId, progress)));
            }
        }
        return positions;
    }

    /** Returns the lag of the fastest live replica of a projector partition, or 0 if none is initialized. */
    long findLeastLagCuts(Dataflow dataflow, int partition) {
        long leastLagCuts = Long.MAX_VALUE;
        for (int nodeId : Iterables.filter(dataflow.projectorNodeIds().get(partition), nodes::isLive)) {
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.PROJECTOR, partition);
            if (progress != null && progress.failure() == null && progress.appliedCut() != ReplicaProgress.NO_CUT) {
                leastLagCuts = Math.min(leastLagCuts, nodes.getKnownCut(nodeId, progress) - progress.appliedCut());
            }
        }
        return leastLagCuts == Long.MAX_VALUE ? 0 : Math.max(0, leastLagCuts);
    }

    /** Returns whether a restart of all its projectors would make a partition of {@code dataflow} repeat a large scan. */
    boolean lacksCheckpointOfLargeScan(Dataflow dataflow) {
        return IntStream.range(0, dataflow.projectorNodeIds().size()).anyMatch(partition -> {
            List<ReplicaProgress> replicas = dataflow.projectorNodeIds().get(partition).stream()
                    .filter(nodes::isLive)
                    .map(nodeId -> nodes.findProgress(nodeId, dataflow.id(), Role.PROJECTOR, partition))
                    .filter(progress -> progress != null && progress.failure() == null)
                    .toList();
            return replicas.stream().anyMatch(progress -> progress.rowsDone() >= MIN_LARGE_SCAN_ROW_COUNT)
                    && replicas.stream().allMatch(progress -> progress.checkpointCut() == ReplicaProgress.NO_CUT);
        });
    }

    /** Returns the newest cut that a live view replica has applied, or {@link ReplicaProgress#NO_CUT}. */
    long findNewestAppliedCut(Dataflow dataflow) {
        long newestCut = ReplicaProgress.NO_CUT;
        for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
            for (int nodeId : Iterables.filter(dataflow.viewNodeIds().get(partition), nodes::isLive)) {
                ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.VIEW, partition);
                newestCut = progress == null ? newestCut : Math.max(newestCut, progress.appliedCut());
            }
        }
        return newestCut;
    }

    /** Returns the oldest {@link ReplicaProgress#oldestPinnedCut} of the live replicas on {@code nodeIds}, or {@link Dataflow#NEVER}. */
    long findOldestPinnedCut(Dataflow dataflow, int partition, List<Integer> nodeIds) {
        long oldestCut = Dataflow.NEVER;
        for (int nodeId : Iterables.filter(nodeIds, nodes::isLive)) {
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.VIEW, partition);
            if (progress != null && progress.oldestPinnedCut() != ReplicaProgress.NO_PIN) {
                oldestCut = Math.min(oldestCut, progress.oldestPinnedCut());
            }
        }
        return oldestCut;
    }

    /** Returns the failure of a partition whose live replicas have all failed, or null if there is none. */
    static @Nullable SqlError findFailure(List<Partition> partitions) {
        return partitions.stream()
                .filter(Partition::hasFailed)
                .map(partition -> partition.failures().getFirst())
                .findFirst()
                .orElse(null);
    }

    /** Returns the dataflows with a replica that has failed, is not initialized, or lags by more than {@link #TOLERATED_LAG_CUTS}. */
    Set<Long> listUnhealthyDataflows() {
        return nodes.listAbnormalDataflows(knownCut -> knownCut - TOLERATED_LAG_CUTS);
    }

    /** Like {@link #listUnhealthyDataflows}, for a lag of at least {@code lagMillis}. */
    Set<Long> listLaggingDataflows(CutChain cuts, long lagMillis) {
        return nodes.listAbnormalDataflows(knownCut -> {
            long minAppliedCut = knownCut;
            while (cuts.findCut(minAppliedCut - 1) != null
                    && cuts.computeLagMillis(minAppliedCut - 1, knownCut) < lagMillis
                    && knownCut - minAppliedCut < TOLERATED_LAG_CUTS) {
                minAppliedCut--;
            }
            return minAppliedCut;
        });
    }

    void recordRebuildFailure(Dataflow rebuild, SqlError failure) {
        if (ReplicaFailures.isLimitExceeded(failure)) {
            rebuildFailures.put(rebuild.indexId(), failure);
        }
    }

    /** Returns the limit that keeps a rebuild from repairing {@code failure}, and otherwise {@code failure} itself. */
    SqlError resolveFailure(Dataflow dataflow, SqlError failure) {
        return ReplicaFailures.isLimitExceeded(failure) || ReplicaFailures.isSlowStep(failure)
                ? failure
                : rebuildFailures.getOrDefault(dataflow.indexId(), failure);
    }

    void retainRebuildFailures(Set<Integer> failedIndexIds) {
        rebuildFailures.keySet().retainAll(failedIndexIds);
    }

    /** Includes the users of a shared table that has one. */
    Set<Long> listDataflowsWithFailures() {
        Set<Long> dataflowIds = new HashSet<>();
        for (long dataflowId : nodes.listDataflowsWithFailures()) {
            dataflowIds.add(dataflowId);
            Dataflow dataflow = metadata.dataflows().get(dataflowId);
            if (dataflow != null) {
                metadata.dataflows().listUsers(dataflow).forEach(user -> dataflowIds.add(user.id()));
            }
        }
        return dataflowIds;
    }

    List<Partition> assessViews(Dataflow dataflow, int maxLagCuts) {
        return assessRole(dataflow, Role.VIEW, maxLagCuts);
    }

    /** Includes the partitions of the shared tables that {@code dataflow} uses. */
    List<Partition> assessProjectors(Dataflow dataflow) {
        List<Partition> partitions = new ArrayList<>(assessRole(dataflow, Role.PROJECTOR, TOLERATED_LAG_CUTS));
        for (Dataflow shared : metadata.dataflows().listUsedBy(dataflow)) {
            partitions.addAll(assessRole(shared, Role.PROJECTOR, TOLERATED_LAG_CUTS));
        }
        return partitions;
    }

    /** Returns {@link #assessProjectors}, then the view partitions, whose reports include their shared tables. */
    List<Partition> assessAll(Dataflow dataflow) {
        List<Partition> partitions = assessProjectors(dataflow);
        if (!dataflow.definition().isChangeFeed()) {
            partitions.addAll(assessViews(dataflow, TOLERATED_LAG_CUTS));
        }
        return partitions;
    }

    Partition assessReplicas(long dataflowId, Role role, int partition, List<Integer> nodeIds, long maxLagCuts) {
        int liveCount = 0;
        int initializedCount = 0;
        int caughtUpCount = 0;
        List<SqlError> failures = new ArrayList<>();
        for (int nodeId : Iterables.filter(nodeIds, nodes::isLive)) {
            liveCount++;
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflowId, role, partition);
            if (progress != null && progress.failure() != null) {
                failures.add(new SqlError(
                        progress.failure().sqlState(),
                        "%s partition %d on node %d: %s"
                                .formatted(
                                        Ascii.toLowerCase(role.name()),
                                        partition,
                                        nodeId,
                                        progress.failure().message())));
            } else if (progress != null && progress.appliedCut() != ReplicaProgress.NO_CUT) {
                initializedCount++;
                long lagCuts = nodes.getKnownCut(nodeId, progress) - progress.appliedCut();
                caughtUpCount += lagCuts <= maxLagCuts ? 1 : 0;
            }
        }
        return new Partition(nodeIds.size() - liveCount, liveCount, initializedCount, caughtUpCount, failures);
    }

    List<Partition> assessRole(Dataflow dataflow, Role role, int maxLagCuts) {
        List<List<Integer>> nodeIds = dataflow.getNodeIds(role);
        return IntStream.range(0, nodeIds.size())
                .mapToObj(
                        partition -> assessReplicas(dataflow.id(), role, partition, nodeIds.get(partition), maxLagCuts))
                .toList();
    }
}
