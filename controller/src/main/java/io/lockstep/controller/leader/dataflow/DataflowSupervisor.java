package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.dataflow.DataflowHealth.Partition;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.sql.SqlError;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts failed builds, repairs dataflows that are lost or have outdated partition counts, and drops retired ones. */
public final class DataflowSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(DataflowSupervisor.class);
    private static final SqlError NO_USABLE_REPLICA = ReplicaFailures.create("a partition has no usable replica");
    private static final long RETIRED_RETENTION_NANOS = SECONDS.toNanos(10);

    /** Doubles with each restart of a build. */
    private static final long FAILURE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

    /** How long a partition's state may be only on nodes that are down; long enough for a process to restart. */
    private static final long DOWN_TIMEOUT_NANOS = SECONDS.toNanos(15);

    /** How long its live replicas may take to load their state, which costs far less than a rebuild. */
    private static final long UNINITIALIZED_TIMEOUT_NANOS = MINUTES.toNanos(5);

    private final FlatJoinCache flatJoins = new FlatJoinCache();
    private final UncommittedState uncommitted;
    private final MetadataEditor metadata;
    private final BuildCoordinator builds;
    private final AutomaticRebuilds rebuilds;
    private final PartitionRestorer restorer;
    private final MissingDataflows missingDataflows;
    private final DataflowPlacer placer;
    private final DataflowHealth health;
    private final PinRetention pins;
    private final SharedLookups sharedLookups;
    private final DataflowWorklist worklist;
    private final ConditionTimer failedTimer;
    private final ConditionTimer downTimer;
    private final ConditionTimer uninitializedTimer;
    private final ConditionTimer retiredTimer;

    public DataflowSupervisor(
            UncommittedState uncommitted,
            CutChain committedCuts,
            BuildCoordinator builds,
            DataflowPlacer placer,
            DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.metadata = uncommitted.metadata();
        this.builds = builds;
        this.rebuilds = new AutomaticRebuilds(uncommitted, builds);
        this.missingDataflows = new MissingDataflows(uncommitted, builds);
        this.restorer = new PartitionRestorer(metadata, committedCuts, placer, health);
        this.placer = placer;
        this.health = health;
        this.pins = new PinRetention(uncommitted, health);
        this.sharedLookups = new SharedLookups(uncommitted, health);
        this.worklist = new DataflowWorklist(uncommitted);
        this.failedTimer = new ConditionTimer(uncommitted);
        this.downTimer = new ConditionTimer(uncommitted);
        this.uninitializedTimer = new ConditionTimer(uncommitted);
        this.retiredTimer = new ConditionTimer(uncommitted);
    }

    public void superviseDataflows() {
        placer.updateTargetLayouts();
        List<Dataflow> selected = worklist.selectDataflows(health.listUnhealthyDataflows());
        for (Dataflow dataflow : selected) {
            if (dataflow.definition().isChangeFeed()) {
                placer.moveChangeFeed(dataflow);
            }
            if (dataflow.state() != Dataflow.State.ACTIVE || placer.moveDataflow(dataflow)) {
                worklist.markUnsettled(dataflow);
            }
        }
        listInState(selected, Dataflow.State.BUILDING).forEach(this::superviseHidden);
        advanceBuilds();
        sharedLookups.releaseUnused();
        rebuilds.updateAttempts();
        boolean canRebuild =
                metadata.current().shards().stream().allMatch(shard -> shard.leaderId() != GroupPlacement.NO_LEADER);
        listInState(selected, Dataflow.State.ACTIVE).forEach(dataflow -> superviseActive(dataflow, canRebuild));
        for (Dataflow dataflow : listInState(selected, Dataflow.State.RETIRED)) {
            if (retiredTimer.hasHeld(dataflow.id(), true, RETIRED_RETENTION_NANOS)) {
                pins.releaseRetired(dataflow);
            }
        }
    }

    /** Activates the builds that are ready, and starts those that have waited for them. */
    public void advanceBuilds() {
        builds.advanceBuilds();
        missingDataflows.startBuilds();
    }

    /** Returns the current versions of those {@code dataflows} that are now in {@code state}. */
    private List<Dataflow> listInState(List<Dataflow> dataflows, Dataflow.State state) {
        return dataflows.stream()
                .map(dataflow -> metadata.dataflows().get(dataflow.id()))
                .filter(current -> current != null && current.state() == state)
                .toList();
    }

    private void superviseHidden(Dataflow dataflow) {
        if (dataflow.definition().restoreTarget() != null) {
            restorer.superviseSource(dataflow);
            return;
        }
        if (dataflow.definition().isShared()) {
            return;
        }
        ControllerRecord.Build build = uncommitted.recordStore().list(ControllerRecord.Build.class).stream()
                .filter(candidate -> candidate.dataflowIds().contains(dataflow.id()))
                .findFirst()
                .orElse(null);
        List<Partition> partitions = health.assessAll(dataflow);
        SqlError failure = partitions.stream().anyMatch(partition -> partition.liveCount() == 0)
                ? NO_USABLE_REPLICA
                : findReportedFailure(dataflow, partitions, build == null ? 0 : build.restartCount());
        if (failure != null && build != null) {
            health.recordRebuildFailure(dataflow, failure);
            builds.restartDataflow(build, dataflow.id(), failure);
        } else if (failure != null) {
            LOG.warn("Closing change feed {}: {}", dataflow.id(), failure.message());
            metadata.removeDataflow(dataflow.id());
        }
    }

    private void superviseActive(Dataflow dataflow, boolean canRebuild) {
        List<Partition> partitions = health.assessAll(dataflow);
        if (!partitions.stream().allMatch(partition -> partition.caughtUpCount() > 0)) {
            worklist.markUnsettled(dataflow);
        }
        // A failed replica can copy a sibling that is down, if that returns in time.
        SqlError failure = findReportedFailure(
                dataflow,
                partitions.stream()
                        .filter(partition -> partition.downCount() == 0)
                        .toList(),
                0);
        boolean isLost = hasLostPartition(dataflow, partitions, canRebuild);
        if (partitions.stream().allMatch(partition -> partition.caughtUpCount() > 0)) {
            rebuilds.onReplicasAvailable(dataflow);
        }
        boolean isOutdated = hasOutdatedSettings(dataflow);
        if ((failure == null && !isLost && !isOutdated)
                || metadata.dataflows().isBeingReplaced(dataflow)
                || (!isOutdated && restorer.tryRestore(dataflow))
                || dataflow.definition().isShared()
                || !builds.admitsAutomaticRebuild()) {
            return;
        }
        if (failure != null) {
            rebuilds.requestRebuild(
                    dataflow,
                    failure.message(),
                    ReplicaFailures.isSlowStep(failure)
                            ? AutomaticRebuilds.Cause.SLOW_STEP
                            : AutomaticRebuilds.Cause.PERMANENT);
        } else if (isLost) {
            rebuilds.requestRebuild(dataflow, NO_USABLE_REPLICA.message(), AutomaticRebuilds.Cause.ABSENT_REPLICAS);
        } else if (uncommitted.recordStore().list(ControllerRecord.Build.class).isEmpty()) {
            // Repartitioning is not urgent, so it needs memory for only one extra dataflow at a time.
            rebuilds.requestRebuild(
                    dataflow, "its partition counts or its fan-out budget changed", AutomaticRebuilds.Cause.PERMANENT);
        }
    }

    private boolean hasOutdatedSettings(Dataflow dataflow) {
        DataflowDefinition definition = dataflow.definition();
        ClusterSettings settings = metadata.current().settings();
        return definition.projectorPartitions() != settings.chosenProjectorPartitions()
                || definition.viewPartitions() != settings.chosenViewPartitions()
                || (definition.fanOutBudgetRows() != settings.resolveFanOutBudgetRows()
                        && flatJoins.hasFlatJoin(dataflow));
    }

    /** Returns the result of {@link DataflowHealth#findFailure} once it has lasted for the timeout. */
    private @Nullable SqlError findReportedFailure(Dataflow dataflow, List<Partition> partitions, int restartCount) {
        SqlError failure = DataflowHealth.findFailure(partitions);
        return failedTimer.hasHeld(dataflow.id(), failure != null, FAILURE_TIMEOUT_NANOS << restartCount)
                ? failure
                : null;
    }

    /** The timeouts do not run while a shard has no leader, as during a staggered start: no rebuild could finish. */
    private boolean hasLostPartition(Dataflow dataflow, List<Partition> partitions, boolean canRebuild) {
        boolean isDown = partitions.stream()
                .anyMatch(partition -> partition.initializedCount() == 0 && partition.downCount() > 0);
        boolean isUninitialized = partitions.stream().anyMatch(partition -> partition.initializedCount() == 0);
        boolean isDownTooLong = downTimer.hasHeld(dataflow.id(), canRebuild && isDown, DOWN_TIMEOUT_NANOS);
        return uninitializedTimer.hasHeld(dataflow.id(), canRebuild && isUninitialized, UNINITIALIZED_TIMEOUT_NANOS)
                || isDownTooLong;
    }
}
