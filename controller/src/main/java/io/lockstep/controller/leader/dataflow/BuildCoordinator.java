package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerRecord.Build;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.DefinitionSizes;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoValidator;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs schema changes and rebuilds. A build starts hidden dataflows for whatever its future catalog requires and no
 * active dataflow computes. When they have caught up, one log entry publishes the catalog, activates them and retires
 * their predecessors at one cut. Builds run concurrently, as far as {@link BuildAdmission} allows: each is planned again
 * whenever the catalog changes.
 *
 * <p>A rollback does not depend on its dataflows. If one of them fails or is slow, the definitions are restored without
 * them, and the views stay unreadable until the rest of the build, or {@link MissingDataflows}, has built them.
 */
public final class BuildCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(BuildCoordinator.class);
    private static final int MAX_BUILDS = 256;
    private static final int MAX_RESTARTS = 8;

    /** How long a build waits for slow replicas once every partition is readable. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** How long a rollback waits for its dataflows, so that small views stay readable throughout. */
    private static final long ROLLBACK_TIMEOUT_NANOS = SECONDS.toNanos(5);
    /** What remains of a rollback whose definitions are restored. */
    private static final CatalogChange EMPTY_ROLLBACK = new CatalogChange.Undo(List.of());

    private final Map<UUID, BuildPlan> plans = new HashMap<>();
    private final Map<UUID, Long> rollbackDeadlinesNanos = new HashMap<>();
    private final Set<Integer> deferredIndexIds = new TreeSet<>();
    private final UncommittedState uncommitted;
    private final MetadataEditor metadata;
    private final DataflowPlacer placer;
    private final DataflowHealth health;
    private final CatalogLimits limits;
    private final BuildAdmission admission;
    private final ConditionTimer readableTimer;

    public BuildCoordinator(UncommittedState uncommitted, DataflowPlacer placer, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.metadata = uncommitted.metadata();
        this.placer = placer;
        this.health = health;
        this.limits = new CatalogLimits(uncommitted);
        this.admission = new BuildAdmission(uncommitted, health);
        this.readableTimer = new ConditionTimer(uncommitted);
    }

    /** Throws if the nodes have no memory for the plan of another change feed over {@code relationId}. */
    public void checkChangeFeed(Plan plan) {
        limits.checkChangeFeed(plan);
    }

    /** Returns whether the plans of change feeds take room that indexes could use. */
    public boolean exceedsFeedAllowance() {
        return limits.exceedsFeedAllowance(DefinitionSizes.Size.EMPTY);
    }

    public void startChange(UUID requestId, CatalogChange change) {
        startChange(requestId, change, null);
    }

    public void startChange(UUID requestId, CatalogChange change, @Nullable ChangePreconditions preconditions) {
        if (change instanceof CatalogChange.RevertProvisional(UUID ownerId)) {
            cancelProvisionalBuilds(ownerId);
        } else if (change instanceof CatalogChange.UnlockTables(UUID ownerId)) {
            cancelBuildsBeforeUnlock(ownerId);
        } else if (change instanceof CatalogChange.PrepareProvisional preparation) {
            checkNotReverting(preparation.ownerId());
        } else if (change instanceof CatalogChange.Provisional provisional
                && uncommitted
                                .recordStore()
                                .find(Outcome.class, provisional.lock().ownerId())
                        != null) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
        Catalog catalog = metadata.catalog();
        Build build = new Build(
                requestId, change, catalog.nextId(), listReplacedIndexIds(change), List.of(), 0, preconditions);
        Catalog next = computeNextCatalog(build);
        if (!build.isRollback() && !build.isResolution()) {
            checkBuildLimit();
            limits.checkChange(change, next);
        }

        metadata.setCatalog(catalog.reserveIds(next.nextId() - catalog.nextId()));
        // From now on, the change is ordered before a rename of a relation that it only reads.
        advanceBuild(
                preconditions == null
                        ? build
                        : build.withPreconditions(preconditions.retainRelations(next.listChangedIds(catalog))));
    }

    public void startRelationRebuild(UUID requestId, int relationId) {
        checkBuildLimit();
        if (metadata.catalog().findRelation(relationId) == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation with OID " + relationId + " does not exist");
        }
        if (metadata.catalog().findRelation(relationId) instanceof View view) {
            view.checkValid();
        }
        advanceBuild(new Build(requestId, null, 0, listIndexIds(relationId), List.of(), 0, null));
    }

    /** Cancels a request that has no outcome yet, even one that has not arrived. */
    public void cancel(UUID requestId) {
        if (uncommitted.recordStore().find(Outcome.class, requestId) == null
                && !uncommitted.history().isEvicted(requestId)) {
            abort(requestId, new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
        }
    }

    public void advanceBuilds() {
        uncommitted.recordStore().list(Build.class).forEach(this::advanceBuild);
    }

    /** Returns the indexes that rollbacks have restored without a dataflow since the last call. */
    List<Integer> pollDeferredIndexIds() {
        List<Integer> indexIds = List.copyOf(deferredIndexIds);
        deferredIndexIds.clear();
        return indexIds;
    }

    boolean admitsAutomaticRebuild() {
        return admission.admitsAutomaticRebuild();
    }

    /** Rebuilds {@code indexIds}, and returns the id of the build. */
    UUID startIndexRebuild(List<Integer> indexIds) {
        UUID requestId = new UUID(
                uncommitted.loop().random().nextLong(),
                uncommitted.loop().random().nextLong());
        advanceBuild(new Build(requestId, null, 0, indexIds, List.of(), 0, null));
        return requestId;
    }

    /** Replaces a hidden dataflow that cannot continue by one that starts at the latest cut. */
    void restartDataflow(Build build, long dataflowId, SqlError failure) {
        String reason = failure.message();
        LOG.warn("Build of dataflow {} failed after {} restarts: {}", dataflowId, build.restartCount(), reason);
        if (build.isRollback() && (ReplicaFailures.isLimitExceeded(failure) || build.restartCount() >= MAX_RESTARTS)) {
            int failedRelationId = metadata.getDataflow(dataflowId).definition().relationId();
            restoreDefinitions(build, spec -> spec.relationId() != failedRelationId);
            return;
        }
        if (ReplicaFailures.isLimitExceeded(failure)) {
            abort(build.key(), new SqlError(failure.sqlState(), "the build failed: " + reason));
            return;
        }
        if (build.restartCount() >= MAX_RESTARTS) {
            abort(
                    build.key(),
                    new SqlError(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the build failed after " + MAX_RESTARTS + " restarts: " + reason));
            return;
        }
        metadata.removeDataflow(dataflowId);
        List<Long> remainingIds =
                build.dataflowIds().stream().filter(id -> id != dataflowId).toList();
        uncommitted.put(build.withDataflows(remainingIds, build.restartCount() + 1));
    }

    /**
     * A replaced view is rebuilt even if its query is unchanged: an existing dataflow stays readable at older cuts, which
     * may lack the earlier writes of the session that replaced it.
     */
    private List<Integer> listReplacedIndexIds(CatalogChange change) {
        return switch (change) {
            case CatalogChange.ReplaceView replace ->
                listIndexIds(replace.view().id());
            case CatalogChange.Batch batch ->
                batch.changes().stream()
                        .flatMap(part -> listReplacedIndexIds(part).stream())
                        .toList();
            default -> List.of();
        };
    }

    private List<Integer> listIndexIds(int relationId) {
        return List.copyOf(DataflowSpec.listRequiredIndexIds(metadata.catalog(), relationId));
    }

    private void checkBuildLimit() {
        if (uncommitted.recordStore().list(Build.class).size() >= MAX_BUILDS) {
            throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, MAX_BUILDS + " builds are already running");
        }
    }

    private void advanceBuild(Build build) {
        if (hasRollbackTimedOut(build)) {
            restoreDefinitions(build, _ -> true);
            return;
        }
        // Planning all waiting rebuilds for each catalog version would stall the controller.
        if (build.change() == null && mustAwaitInactivePlans(build, limits.measureIndexes(build.rebuiltIndexIds()))) {
            storeBuild(build, List.of());
            return;
        }
        try {
            BuildPlan plan = plans.get(build.key());
            Build advanced = build;
            if (plan == null || plan.catalogVersion() != metadata.catalog().version()) {
                plan = BuildPlan.create(
                        metadata.catalog(), computeNextCatalog(build), build.rebuiltIndexIds(), metadata.dataflows());
                plans.put(build.key(), plan);
                advanced = removeUnplannedDataflows(build, plan);
            }
            if (advanced.dataflowIds().size() < plan.specs().size()) {
                startAdmittedDataflows(advanced, plan);
            } else if (advanced.dataflowIds().stream().filter(this::isReady).count()
                    == plan.specs().size()) {
                activate(advanced, plan);
            }
        } catch (SqlException e) {
            if (build.isRollback()) {
                restoreDefinitions(
                        Objects.requireNonNullElse(uncommitted.recordStore().find(Build.class, build.key()), build),
                        _ -> false);
            } else {
                abort(build.key(), e.error());
            }
        }
    }

    private boolean hasRollbackTimedOut(Build build) {
        long nowNanos = uncommitted.loop().nowNanos();
        return build.isRollback()
                && !EMPTY_ROLLBACK.equals(build.change())
                && nowNanos
                        >= rollbackDeadlinesNanos.computeIfAbsent(build.key(), _ -> nowNanos + ROLLBACK_TIMEOUT_NANOS);
    }

    /** Publishes the change of {@code rollback} now. Its request then waits only for the dataflows that match {@code isAwaited}. */
    private void restoreDefinitions(Build rollback, Predicate<DataflowSpec> isAwaited) {
        try {
            Catalog catalog = computeNextCatalog(rollback);
            BuildPlan plan =
                    BuildPlan.create(metadata.catalog(), catalog, rollback.rebuiltIndexIds(), metadata.dataflows());
            publishCatalog(catalog, plan);
            plan.specs().forEach(spec -> deferredIndexIds.add(spec.indexId()));
            List<Integer> awaitedIds = plan.specs().stream()
                    .filter(isAwaited)
                    .map(DataflowSpec::indexId)
                    .toList();
            plans.remove(rollback.key());
            uncommitted.put(new Build(
                    rollback.key(), EMPTY_ROLLBACK, catalog.nextId(), awaitedIds, rollback.dataflowIds(), 0, null));
        } catch (SqlException e) {
            abort(rollback.key(), e.error());
        }
    }

    private Build removeUnplannedDataflows(Build build, BuildPlan plan) {
        Map<Integer, DataflowSpec> specsByIndexId = Maps.uniqueIndex(plan.specs(), DataflowSpec::indexId);
        List<Long> keptIds = new ArrayList<>();
        for (long dataflowId : build.dataflowIds()) {
            Dataflow dataflow = metadata.getDataflow(dataflowId);
            DataflowSpec spec = specsByIndexId.get(dataflow.indexId());
            if (spec != null && spec.isComputedBy(dataflow)) {
                keptIds.add(dataflowId);
            } else {
                metadata.removeDataflow(dataflowId);
            }
        }
        return keptIds.equals(build.dataflowIds()) ? build : storeBuild(build, keptIds);
    }

    private void startAdmittedDataflows(Build build, BuildPlan plan) {
        if (mustAwaitInactivePlans(build, plan.planSize())) {
            storeBuild(build, List.of());
            return;
        }
        Set<Integer> startedIndexIds = new HashSet<>(Lists.transform(
                build.dataflowIds(), id -> metadata.getDataflow(id).indexId()));
        List<DataflowSpec> admitted = plan.specs().stream()
                .filter(spec -> !startedIndexIds.contains(spec.indexId()))
                .limit(admission.countAdmissibleDataflows(build))
                .toList();
        admitted.forEach(
                spec -> spec.checkPlannable(metadata.current().settings().chosenViewPartitions()));
        List<Long> dataflowIds = new ArrayList<>(build.dataflowIds());
        admitted.forEach(spec -> dataflowIds.add(placer.startDataflow(spec, uncommitted.latestCut())));
        storeBuild(build, dataflowIds);
    }

    /** Every rebuild of a lagging index counts as a repair, so only the first of them is exempt. */
    private boolean mustAwaitInactivePlans(Build build, DefinitionSizes.Size planSize) {
        return build.dataflowIds().isEmpty()
                && !build.isRollback()
                && limits.mustAwaitInactivePlans(planSize)
                && (!admission.isRepair(build)
                        || metadata.listDataflows(Dataflow.State.BUILDING).stream()
                                .anyMatch(other -> build.rebuiltIndexIds().contains(other.indexId())));
    }

    private Build storeBuild(Build build, List<Long> dataflowIds) {
        Build updated = build.withDataflows(dataflowIds, build.restartCount());
        if (!updated.equals(uncommitted.recordStore().find(Build.class, build.key()))) {
            uncommitted.put(updated);
        }
        return updated;
    }

    private Catalog computeNextCatalog(Build build) {
        return build.applyTo(metadata.catalog());
    }

    /** A rollback that waits for its dataflows has already found that the transaction has no commit point. */
    private void checkNotReverting(UUID ownerId) {
        CatalogChange rollback = new CatalogChange.RevertProvisional(ownerId);
        if (uncommitted.recordStore().list(Build.class).stream().anyMatch(build -> rollback.equals(build.change()))) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
    }

    /** A change that its gateway has stopped waiting for must not take effect after the rollback, even if it arrives later. */
    private void cancelProvisionalBuilds(UUID ownerId) {
        if (metadata.catalog().findProvisionalLock(ownerId) == null) {
            cancel(ownerId);
        }
        for (Build build : uncommitted.recordStore().list(Build.class)) {
            if (build.change() instanceof CatalogChange.Provisional provisional
                    && provisional.lock().ownerId().equals(ownerId)) {
                cancel(build.key());
            }
        }
    }

    /** A pending change would take a lock that nobody releases. */
    private void cancelBuildsBeforeUnlock(UUID ownerId) {
        for (Build build : uncommitted.recordStore().list(Build.class)) {
            if (build.change() instanceof CatalogChange.Batch batch && UndoValidator.isOwnedBy(batch, ownerId)) {
                cancel(build.key());
            }
        }
    }

    private boolean isReady(long dataflowId) {
        Dataflow dataflow = metadata.getDataflow(dataflowId);
        if (health.lacksCheckpointOfLargeScan(dataflow)) {
            return false;
        }
        if (health.assessViews(dataflow, DataflowHealth.CAUGHT_UP_LAG_CUTS).stream()
                .allMatch(DataflowHealth.Partition::isCaughtUp)) {
            return true;
        }
        boolean readable = health.assessViews(dataflow, DataflowHealth.TOLERATED_LAG_CUTS).stream()
                .allMatch(partition -> partition.caughtUpCount() > 0);
        return readableTimer.hasHeld(dataflowId, readable || hasAppliedMergedCuts(dataflow), STRAGGLER_TIMEOUT_NANOS);
    }

    /** A dataflow that has to merge cuts continually never comes closer than one span. */
    private boolean hasAppliedMergedCuts(Dataflow dataflow) {
        List<MergedCuts.Span> spans = dataflow.mergedCuts().spans();
        DataflowHealth.ViewPosition position = spans.isEmpty() ? null : health.findSlowestViewPartition(dataflow);
        return position != null
                && position.appliedCut() >= spans.getFirst().lastCut()
                && health.assessViews(dataflow, 0).stream().allMatch(partition -> partition.initializedCount() > 0);
    }

    private void activate(Build build, BuildPlan plan) {
        Catalog previous = metadata.catalog();
        Catalog catalog = computeNextCatalog(build);
        long cutNumber = uncommitted.requireCut();
        if (build.change() instanceof CatalogChange.ConfirmProvisional(UUID ownerId)) {
            hideUnconfirmedCuts(previous, ownerId, cutNumber);
        }
        for (long dataflowId : build.dataflowIds()) {
            Dataflow dataflow = metadata.getDataflow(dataflowId);
            LOG.info(
                    "Activating dataflow {} of {} at cut {}",
                    dataflowId,
                    dataflow.definition().relationName(),
                    cutNumber);

            metadata.putDataflow(dataflow.activateAt(cutNumber));
            metadata.dataflows().listUsedBy(dataflow).stream()
                    .filter(shared -> shared.state() == Dataflow.State.BUILDING)
                    .forEach(shared -> metadata.putDataflow(shared.activateAt(cutNumber)));
        }
        publishCatalog(catalog, plan);
        // The tables of a rollback may have changed in an earlier version.
        boolean changesTables = EMPTY_ROLLBACK.equals(build.change())
                || catalog.listChangedIds(previous).stream()
                        .anyMatch(id -> previous.findTable(id) != null || catalog.findTable(id) != null);
        finish(new Outcome(build.key(), cutNumber, null, changesTables ? catalog.version() : 0));
    }

    private void publishCatalog(Catalog catalog, BuildPlan plan) {
        Catalog previous = metadata.catalog();
        long cutNumber = uncommitted.requireCut();
        plan.obsoleteDataflowIds()
                .forEach(id -> metadata.putDataflow(metadata.getDataflow(id).retireAt(cutNumber)));
        removeUnusedCounters(previous, catalog, catalog.listChangedIds(previous));
        limits.recordChange(catalog);
        metadata.setCatalog(catalog);
    }

    /** Removes the counters of the sequences that neither exist in {@code catalog} nor can be restored by a rollback. */
    private void removeUnusedCounters(Catalog previous, Catalog catalog, Set<Integer> changedIds) {
        Set<Integer> retainedIds = new HashSet<>(Lists.transform(
                catalog.retainRelations(changedIds).listRetained(Catalog::sequences), Sequence::getCounterId));
        for (Sequence sequence : previous.retainRelations(changedIds).listRetained(Catalog::sequences)) {
            if (catalog.findSequenceByCounter(sequence.getCounterId()) == null
                    && !retainedIds.contains(sequence.getCounterId())) {
                uncommitted.remove(new ControllerRecord.Counter(sequence.getCounterId(), 0));
            }
        }
    }

    /** At the cuts before {@code cutNumber}, a new index, or one over a refilled table, holds only a part of the owner's transaction. */
    private void hideUnconfirmedCuts(Catalog catalog, UUID ownerId, long cutNumber) {
        TableLock lock = requireNonNull(catalog.findProvisionalLock(ownerId));
        List<Integer> tableIds = lock.listRefilledTableIds(catalog);
        List<Integer> changedIds = requireNonNull(lock.undo()).changedIds();
        for (Dataflow dataflow : metadata.listDataflows(Dataflow.State.ACTIVE)) {
            if (changedIds.contains(dataflow.indexId())
                    || UndoValidator.scansAny(catalog, dataflow.definition().plan(), tableIds)) {
                metadata.putDataflow(dataflow.activateAt(cutNumber));
            }
        }
    }

    private void abort(UUID requestId, SqlError error) {
        Build build = uncommitted.recordStore().find(Build.class, requestId);
        if (build != null) {
            build.dataflowIds().forEach(metadata::removeDataflow);
        }

        finish(new Outcome(requestId, 0, error, null));
    }

    private void finish(Outcome outcome) {
        Build build = uncommitted.recordStore().find(Build.class, outcome.key());
        if (build != null) {
            uncommitted.remove(build);
        }
        plans.remove(outcome.key());
        rollbackDeadlinesNanos.remove(outcome.key());
        uncommitted.recordOutcome(outcome);
    }
}
