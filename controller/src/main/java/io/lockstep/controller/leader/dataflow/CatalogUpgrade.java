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
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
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
 * Brings the definitions of a stopped cluster to {@link FeatureVersion#OLDEST}. It is part of the first log entry of
 * the first leader, and a node starts its roles only with later metadata. So no node runs an outdated dataflow: those are
 * dropped, and {@link MissingDataflows} builds their indexes again.
 */
public final class CatalogUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogUpgrade.class);

    private final Catalog catalog;
    private final List<Dataflow> outdatedDataflows;
    private final List<TentativeChange> tentativeChanges;
    private final Map<UUID, SqlError> errorsByBuildId = new HashMap<>();

    /** Plans the upgrade, which takes too long for an event loop. */
    public CatalogUpgrade(ClusterMetadata metadata, RecordStore recordStore) {
        Catalog stored = completeBuilds(metadata.catalog(), recordStore.list(Build.class));
        catalog = CatalogRebinder.rebindCatalog(stored, FeatureVersion.OLDEST, ViewQueryValidator::validate)
                .withVersion(stored.version() + 1);
        outdatedDataflows = metadata.dataflows().values().stream()
                .filter(dataflow -> !isCurrent(dataflow, stored.featureVersion()))
                .toList();
        tentativeChanges = recordStore.list(TentativeChange.class).stream()
                .map(change -> new TentativeChange(
                        change.key(),
                        change.owner(),
                        CatalogRebinder.rebindSubset(
                                stored, change.before(), FeatureVersion.OLDEST, ViewQueryValidator::validate),
                        CatalogRebinder.rebindSubset(
                                stored, change.after(), FeatureVersion.OLDEST, ViewQueryValidator::validate)))
                .toList();
    }

    public static boolean isNeeded(ClusterMetadata metadata) {
        return metadata.catalog().featureVersion() < FeatureVersion.OLDEST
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
        tentativeChanges.forEach(uncommitted::put);
        long cutNumber = uncommitted.requireCut();
        for (Build build : uncommitted.recordStore().list(Build.class)) {
            uncommitted.remove(build);
            uncommitted.recordOutcome(
                    new ControllerRecord.Outcome(build.key(), cutNumber, errorsByBuildId.get(build.key()), null));
        }
    }

    /** Pending changes hold outdated definitions too. They cannot be cancelled, because one may be the undo of another. */
    private Catalog completeBuilds(Catalog stored, List<Build> builds) {
        Catalog result = stored;
        for (Build build : builds) {
            try {
                result = build.applyTo(result);
            } catch (SqlException e) {
                errorsByBuildId.put(build.key(), e.error());
            }
        }
        return result;
    }

    private boolean isCurrent(Dataflow dataflow, int storedVersion) {
        return dataflow.state() == Dataflow.State.ACTIVE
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
