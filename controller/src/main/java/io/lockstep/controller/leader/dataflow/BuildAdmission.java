package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.Build;
import io.lockstep.protocol.cluster.Dataflow;

/**
 * Limits the dataflows that run their initial scans at the same time, each of which needs buffers and a snapshot of every
 * shard. A dataflow that has finished its scan no longer counts, so a build can have any number of them.
 */
final class BuildAdmission {
    private static final int MAX_SCANNING_DATAFLOWS = 8;
    /** Dataflows that start together share their scans, but one build may not make all other schema changes wait. */
    private static final int MAX_DATAFLOWS_PER_BUILD = MAX_SCANNING_DATAFLOWS - 2;

    private static final int MAX_AUTOMATIC_REBUILDS = MAX_SCANNING_DATAFLOWS / 2;

    /** Other builds can take any time, and an index is unreadable until its repair has finished. */
    private static final int RESERVED_REPAIR_COUNT = 2;

    private final UncommittedState uncommitted;
    private final DataflowHealth health;

    BuildAdmission(UncommittedState uncommitted, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.health = health;
    }

    /** Returns how many further dataflows {@code build} may start now. */
    int countAdmissibleDataflows(Build build) {
        int ownCount = countScanningDataflows(build);
        int otherCount = uncommitted.recordStore().list(Build.class).stream()
                .filter(other -> !other.key().equals(build.key()))
                .mapToInt(this::countScanningDataflows)
                .sum();
        int totalLimit = MAX_SCANNING_DATAFLOWS + (isRepair(build) ? RESERVED_REPAIR_COUNT : 0);
        return Math.max(0, Math.min(MAX_DATAFLOWS_PER_BUILD, totalLimit - otherCount) - ownCount);
    }

    boolean admitsAutomaticRebuild() {
        return uncommitted.recordStore().list(Build.class).stream()
                        .filter(this::isRepair)
                        .count()
                < MAX_AUTOMATIC_REBUILDS;
    }

    /** Returns whether {@code build} only rebuilds, and one of its indexes has no dataflow that keeps up. */
    boolean isRepair(Build build) {
        return build.change() == null && !build.rebuiltIndexIds().stream().allMatch(this::hasHealthyDataflow);
    }

    private boolean hasHealthyDataflow(int indexId) {
        int relationId = DataflowSpec.getRelationId(uncommitted.metadata().catalog(), indexId);
        return uncommitted.metadata().dataflows().listByRelation(relationId).stream()
                .filter(dataflow -> dataflow.indexId() == indexId && dataflow.state() == Dataflow.State.ACTIVE)
                .anyMatch(dataflow ->
                        health.assessAll(dataflow).stream().allMatch(partition -> partition.caughtUpCount() > 0));
    }

    private int countScanningDataflows(Build build) {
        int count = 0;
        for (long dataflowId : build.dataflowIds()) {
            count += health.assessViews(uncommitted.metadata().getDataflow(dataflowId), 0).stream()
                            .anyMatch(partition -> partition.initializedCount() == 0)
                    ? 1
                    : 0;
        }
        return count;
    }
}
