package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;

import io.lockstep.controller.leader.dataflow.DataflowHealth.Partition;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition.RestoreTarget;
import io.lockstep.protocol.cluster.ReplicaFailures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the lost view partitions of an active dataflow, while its other partitions continue. It starts a restore source,
 * which is a hidden copy of the dataflow without view replicas. The lost replicas load the source's initial cut, and then
 * follow their own stream again. See journal/design/placement.md.
 */
final class PartitionRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionRestorer.class);

    /** Each source scans tables, as a build does. */
    private static final int MAX_SOURCE_COUNT = 4;

    /** The dataflows whose restore has failed, so that only a rebuild remains. */
    private final Set<Long> unrestorableIds = new HashSet<>();

    private final MetadataEditor metadata;
    private final CutChain committedCuts;
    private final DataflowPlacer placer;
    private final DataflowHealth health;

    PartitionRestorer(MetadataEditor metadata, CutChain committedCuts, DataflowPlacer placer, DataflowHealth health) {
        this.metadata = metadata;
        this.committedCuts = committedCuts;
        this.placer = placer;
        this.health = health;
    }

    /** Starts a restore unless too many are running. Returns false if {@code dataflow} needs a rebuild instead. */
    boolean tryRestore(Dataflow dataflow) {
        List<Partition> views = health.assessViews(dataflow, 0);
        List<Integer> lostPartitions = IntStream.range(0, views.size())
                .filter(partition -> views.get(partition).initializedCount() == 0)
                .boxed()
                .toList();
        // No later span of merged cuts includes a cut that a replica has applied.
        Cut cut = committedCuts.findCut(dataflow.mergedCuts().roundDown(health.findNewestAppliedCut(dataflow)));
        if (cut == null
                || cut.number() < metadata.current().retainedCut().number()
                || lostPartitions.isEmpty()
                || isUnrestorable(dataflow)
                || !hasWorkingProjectors(dataflow)
                || !lostPartitions.stream().map(views::get).allMatch(PartitionRestorer::lacksOnlyState)) {
            return false;
        }
        // The running sources may be waiting for a shared table.
        if (countSources() < MAX_SOURCE_COUNT || dataflow.definition().isShared()) {
            LOG.warn(
                    "Restoring the view partitions {} of dataflow {} of {} from cut {}",
                    lostPartitions,
                    dataflow.id(),
                    dataflow.definition().relationName(),
                    cut.number());
            placer.startRestoreSource(dataflow, lostPartitions, cut);
        }
        return true;
    }

    /** Removes {@code source} once its target is readable again, or once the restore has failed. */
    void superviseSource(Dataflow source) {
        RestoreTarget restore = requireNonNull(source.definition().restoreTarget());
        Dataflow target = metadata.dataflows().get(restore.dataflowId());
        if (target == null || target.state() != Dataflow.State.ACTIVE) {
            metadata.removeDataflow(source.id());
            return;
        }
        List<Partition> restored = restore.viewPartitions().stream()
                .map(health.assessViews(target, DataflowHealth.TOLERATED_LAG_CUTS)::get)
                .toList();
        if (restored.stream().allMatch(partition -> partition.caughtUpCount() > 0)) {
            metadata.removeDataflow(source.id());
        } else if (isUnrestorable(target)
                || health.assessProjectors(source).stream().anyMatch(PartitionRestorer::cannotContinue)
                || health.assessProjectors(target).stream().anyMatch(PartitionRestorer::cannotContinue)
                || restored.stream()
                        .anyMatch(partition ->
                                partition.liveCount() == 0 || (partition.hasFailed() && !lacksOnlyState(partition)))) {
            LOG.warn("Cannot restore the view partitions {} of dataflow {}", restore.viewPartitions(), target.id());
            unrestorableIds.retainAll(metadata.dataflows().keySet());
            unrestorableIds.add(target.id());
            metadata.removeDataflow(source.id());
        }
    }

    private long countSources() {
        return metadata.listDataflows(Dataflow.State.BUILDING).stream()
                .filter(dataflow -> dataflow.definition().restoreTarget() != null)
                .count();
    }

    private boolean hasWorkingProjectors(Dataflow dataflow) {
        return health.assessProjectors(dataflow).stream()
                .allMatch(partition ->
                        partition.initializedCount() > 0 && partition.failures().isEmpty());
    }

    private boolean isUnrestorable(Dataflow dataflow) {
        return unrestorableIds.contains(dataflow.id())
                || dataflow.definition().listSharedIds().stream().anyMatch(unrestorableIds::contains);
    }

    private static boolean cannotContinue(Partition partition) {
        return partition.liveCount() == 0 || partition.hasFailed();
    }

    /** Any other failure, such as a difference that the audit found, may come from the projectors' state. */
    private static boolean lacksOnlyState(Partition partition) {
        return partition.failures().stream().allMatch(ReplicaFailures::isInputExpired);
    }
}
