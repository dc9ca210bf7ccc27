package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.leader.MetadataEditor;
import io.lockstep.controller.leader.dataflow.DataflowHealth.Partition;
import io.lockstep.controller.state.LedgerRecord;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts failed builds, rebuilds dataflows that are lost or have outdated partition counts, and drops retired ones. */
public final class DataflowSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(DataflowSupervisor.class);
    private static final long RETIRED_RETENTION_NANOS = SECONDS.toNanos(10);

    /** Doubles with each restart of a build. */
    private static final long FAILURE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

    /** How long a partition may have no initialized live replica; long enough for a process to restart. */
    private static final long UNAVAILABLE_TIMEOUT_NANOS = SECONDS.toNanos(15);

    private final Draft draft;
    private final MetadataEditor metadata;
    private final BuildCoordinator builds;
    private final DataflowPlacer placer;
    private final DataflowHealth health;
    private final ConditionTimer failedTimer;
    private final ConditionTimer unavailableTimer;
    private final ConditionTimer retiredTimer;

    public DataflowSupervisor(Draft draft, BuildCoordinator builds, DataflowPlacer placer, DataflowHealth health) {
        this.draft = draft;
        this.metadata = draft.metadata();
        this.builds = builds;
        this.placer = placer;
        this.health = health;
        this.failedTimer = new ConditionTimer(draft);
        this.unavailableTimer = new ConditionTimer(draft);
        this.retiredTimer = new ConditionTimer(draft);
    }

    public void superviseDataflows() {
        placer.moveDataflows();
        rebuildAfterHistoryRestart();
        metadata.listDataflows(Dataflow.State.BUILDING).forEach(this::superviseHidden);
        builds.advanceBuilds();
        metadata.listDataflows(Dataflow.State.ACTIVE).forEach(this::superviseActive);
        for (Dataflow dataflow : metadata.listDataflows(Dataflow.State.RETIRED)) {
            if (retiredTimer.hasHeld(dataflow.id(), true, RETIRED_RETENTION_NANOS)) {
                metadata.removeDataflow(dataflow.id());
            }
        }
    }

    /** Waits for every shard's position, because the first cut of a restarted history is empty. */
    private void rebuildAfterHistoryRestart() {
        Catalog catalog = metadata.catalog();
        boolean needsDataflows =
                !catalog.views().isEmpty() || !catalog.indexes().isEmpty();
        if (needsDataflows
                && metadata.current().dataflows().isEmpty()
                && Longs.min(draft.latestCut().indexes()) > 0) {
            builds.startIndexRebuild(List.of());
        }
    }

    private void superviseHidden(Dataflow dataflow) {
        LedgerRecord.Build build = draft.ledger().list(LedgerRecord.Build.class).stream()
                .filter(candidate -> candidate.dataflowIds().contains(dataflow.id()))
                .findFirst()
                .orElse(null);
        String failure = findFailure(dataflow, build == null ? 0 : build.restartCount());
        if (failure != null && build != null) {
            builds.restartDataflow(build, dataflow.id(), failure);
        } else if (failure != null) {
            LOG.warn("Closing change feed {}: {}", dataflow.id(), failure);
            metadata.removeDataflow(dataflow.id());
        }
    }

    private void superviseActive(Dataflow dataflow) {
        List<Dataflow> building = metadata.listDataflows(Dataflow.State.BUILDING).stream()
                .filter(hidden -> !hidden.definition().isChangeFeed())
                .toList();
        String reason = findFailure(dataflow, 0);
        // Repartitioning is not urgent, so it needs memory for only one extra dataflow at a time.
        if (reason == null && building.isEmpty() && hasOutdatedPartitionCounts(dataflow.definition())) {
            reason = "the partition counts changed";
        }
        if (reason != null && building.stream().noneMatch(hidden -> hidden.indexId() == dataflow.indexId())) {
            LOG.warn(
                    "Rebuilding dataflow {} of {}: {}",
                    dataflow.id(),
                    dataflow.definition().relationName(),
                    reason);
            builds.startIndexRebuild(List.of(dataflow.indexId()));
        }
    }

    private boolean hasOutdatedPartitionCounts(DataflowDefinition definition) {
        ClusterSettings settings = metadata.current().settings();
        return definition.projectorPartitions() != settings.projectorPartitions()
                || definition.viewPartitions() != settings.viewPartitions();
    }

    /** Returns why {@code dataflow} cannot continue, or null if it can. */
    private @Nullable String findFailure(Dataflow dataflow, int restartCount) {
        List<Partition> partitions = health.assessAll(dataflow);
        Optional<Partition> failed =
                partitions.stream().filter(Partition::hasFailed).findFirst();
        if (failedTimer.hasHeld(dataflow.id(), failed.isPresent(), FAILURE_TIMEOUT_NANOS << restartCount)) {
            return failed.orElseThrow().failures().getFirst();
        }
        boolean active = dataflow.state() == Dataflow.State.ACTIVE;
        boolean unavailable = partitions.stream()
                .anyMatch(partition -> (active ? partition.initializedCount() : partition.liveCount()) == 0);
        return unavailableTimer.hasHeld(dataflow.id(), unavailable, active ? UNAVAILABLE_TIMEOUT_NANOS : 0)
                ? "a partition has no usable replica"
                : null;
    }
}
