package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerRecord.Build;
import io.lockstep.controller.state.ControllerRecord.TentativeChange;
import io.lockstep.controller.state.RecordStore;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.SqlSemantics;
import io.lockstep.sql.plan.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the definitions of a stopped cluster to {@link FeatureVersion#LATEST}. It is part of the first log entry of
 * the first leader, and a node starts its roles only with later metadata. So no node runs an outdated dataflow: those are
 * dropped, and {@link MissingDataflows} builds their indexes again.
 */
public final class CatalogUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogUpgrade.class);

    private static final SqlError UNCHECKED_CONSTRAINTS =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the cluster stopped before the new constraints were checked");

    private final Catalog catalog;
    private final List<Dataflow> outdatedDataflows;

    private final Map<UUID, SqlError> errorsByBuildId = new HashMap<>();

    /** Plans the upgrade, which takes too long for an event loop. */
    public CatalogUpgrade(ClusterMetadata metadata, RecordStore recordStore) {
        Catalog stored = revertTentativeChanges(completeBuilds(metadata.catalog(), recordStore), recordStore);
        catalog = CatalogRebinder.rebindCatalog(stored, ViewQueryValidator::validate)
                .withVersion(stored.version() + 1);
        outdatedDataflows = metadata.dataflows().values().stream()
                .filter(dataflow -> !isCurrent(dataflow, stored.featureVersion()))
                .toList();
    }

    public static boolean isNeeded(ClusterMetadata metadata) {
        return metadata.catalog().featureVersion() < FeatureVersion.LATEST
                || !metadata.dataflows().values().stream().allMatch(CatalogUpgrade::hasSupportedState);
    }

    public void applyTo(UncommittedState uncommitted) {
        LOG.info("Upgrading the catalog to feature version {}", catalog.featureVersion());
        InvalidDefinition.listAll(catalog).forEach(definition -> LOG.error("{}", definition.message()));
        uncommitted.metadata().setCatalog(catalog);
        for (Dataflow dataflow : outdatedDataflows) {
            LOG.info(
                    "Dropping the outdated dataflow {} of {}",
                    dataflow.id(),
                    dataflow.definition().relationName());
            uncommitted.metadata().removeDataflow(dataflow.id());
        }
        uncommitted.recordStore().list(TentativeChange.class).forEach(uncommitted::remove);
        long cutNumber = uncommitted.requireCut();
        for (Build build : uncommitted.recordStore().list(Build.class)) {
            uncommitted.remove(build);
            uncommitted.recordOutcome(
                    new ControllerRecord.Outcome(build.key(), cutNumber, errorsByBuildId.get(build.key()), null));
        }
    }

    /** Pending changes hold outdated definitions too. They cannot be cancelled, because one may be the undo of another. */
    private Catalog completeBuilds(Catalog stored, RecordStore recordStore) {
        Catalog result = stored;
        for (Build build : recordStore.list(Build.class)) {
            if (recordStore.find(TentativeChange.class, build.key()) != null) {
                errorsByBuildId.put(build.key(), UNCHECKED_CONSTRAINTS);
                continue;
            }
            try {
                result = build.applyTo(result);
            } catch (SqlException e) {
                errorsByBuildId.put(build.key(), e.error());
            }
        }
        return result;
    }

    /** The gateways that were checking their constraints have stopped. A change that still has a build never took effect. */
    private static Catalog revertTentativeChanges(Catalog stored, RecordStore recordStore) {
        Catalog result = stored;
        for (TentativeChange change : recordStore.list(TentativeChange.class).reversed()) {
            if (recordStore.find(Build.class, change.key()) == null) {
                LOG.warn(
                        "Reverting a schema change whose constraints node {} did not finish checking",
                        change.owner().nodeId());
                result = revertChange(change, result);
            }
        }
        return result;
    }

    /** Removes only the constraints if the rest is irreversible, or if others may have used it. */
    private static Catalog revertChange(TentativeChange change, Catalog current) {
        if (CatalogUndo.isReversible(change.before(), change.after())) {
            try {
                ChangePreconditions.requireLock(change.findLockOwnerId()).checkCatalog(current);
                return current.apply(CatalogUndo.createUndo(change.before(), change.after(), current));
            } catch (SqlException e) {
                LOG.info("Cannot undo schema change {}: {}", change.key(), e.getMessage());
            }
        }
        return current.apply(CatalogUndo.createConstraintRemoval(change.before(), change.after(), current));
    }

    private boolean isCurrent(Dataflow dataflow, int storedVersion) {
        // A shared table may have further columns, whose definitions nothing binds again.
        return dataflow.state() == Dataflow.State.ACTIVE
                && dataflow.definition().listSharedIds().isEmpty()
                && hasSupportedState(dataflow)
                && DataflowSpec.isRequired(catalog, dataflow.indexId())
                && DataflowSpec.createForIndex(catalog, dataflow.indexId()).isComputedBy(dataflow)
                && !Plans.containsExpression(
                        dataflow.definition().plan(), node -> SqlSemantics.hasChangedSince(node, storedVersion));
    }

    private static boolean hasSupportedState(Dataflow dataflow) {
        return dataflow.definition().compilerVersion() >= DataflowDefinition.MIN_COMPILER_VERSION;
    }
}
