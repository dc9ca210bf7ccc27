package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.Build;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import io.lockstep.controller.state.ControllerRecord.TentativeChange;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.runtime.VersionRange;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.InvalidDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Raises the feature version of a running cluster. It binds the stored definitions under the new version, and publishes
 * them as one build: the views that change are rebuilt online, and take effect with the version at one cut.
 *
 * <p>Any other schema change holds definitions of the old version. So an upgrade does not start during one, and fails if
 * one starts before it ends.
 */
public final class FeatureUpgrades {
    static final SqlError INTERRUPTED = new SqlError(
                    SqlState.SERIALIZATION_FAILURE, "feature_version cannot be raised during a schema change")
            .withHint("Run the statement again.");

    private final Set<UUID> rebindingRequestIds = new HashSet<>();
    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;

    public FeatureUpgrades(UncommittedState uncommitted, BuildCoordinator builds) {
        this.uncommitted = uncommitted;
        this.builds = builds;
    }

    /** Starts the upgrade, and leaves its outcome under {@code requestId}. A repeated request has no effect. */
    public void startUpgrade(UUID requestId, int version) {
        Catalog base = uncommitted.metadata().catalog();
        if (version < base.featureVersion()) {
            throw new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "feature_version cannot be lowered from %d to %d".formatted(base.featureVersion(), version))
                    .withHint("Restore a backup from before the upgrade into a new cluster.");
        }
        if (version == base.featureVersion()) {
            uncommitted.recordOutcome(new Outcome(requestId, 0, null, null));
            return;
        }
        checkNodeSupport(uncommitted.metadata().current(), version);
        if (rebindingRequestIds.add(requestId)) {
            uncommitted
                    .loop()
                    .runBlocking(
                            () -> rebindDefinitions(base, version),
                            upgrade -> finishRebinding(requestId, () -> startBuild(requestId, base, upgrade)),
                            failure -> finishRebinding(requestId, () -> {
                                throw new SqlException(SqlException.convertFailure(failure, "cannot bind the catalog"));
                            }));
        }
    }

    /** Nodes that are down count too: one of them may be a controller replica, which could not read its log. */
    static void checkNodeSupport(ClusterMetadata metadata, int version) {
        for (ClusterNode node : metadata.nodes().values()) {
            VersionRange supported = node.descriptor().featureVersions();
            if (!supported.contains(version)) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "feature_version cannot be %d: node %d supports version %s"
                                        .formatted(version, node.nodeId(), supported))
                        .withHint("Start every node with a release that supports it, or remove the node.");
            }
        }
        if (FeatureVersion.introducesLeases(metadata.catalog().featureVersion(), version)) {
            checkNodesAreReachable(metadata, version);
        }
    }

    /** A node that misses the version serves without a lease, so every schema change would have to wait for it. */
    private static void checkNodesAreReachable(ClusterMetadata metadata, int version) {
        for (ClusterNode node : metadata.nodes().values()) {
            if (!node.isLive() && !node.isStopped()) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "feature_version cannot be %d: node %d is down, and may still be running"
                                        .formatted(version, node.nodeId()))
                        .withHint("Start, replace or remove the node.");
            }
        }
    }

    private static CatalogChange.Upgrade rebindDefinitions(Catalog base, int version) {
        Catalog rebound = CatalogRebinder.rebindCatalog(base, version, ViewQueryValidator::validate);
        List<InvalidDefinition> invalid = InvalidDefinition.listAll(rebound);
        if (!invalid.isEmpty()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "feature_version cannot be %d: %d of the stored definitions would be invalid"
                                    .formatted(version, invalid.size()))
                    .withDetail(invalid.getFirst().message());
        }
        Catalog changed = rebound.retainRelations(rebound.listChangedIds(base));
        return new CatalogChange.Upgrade(version, List.copyOf(changed.tables()), List.copyOf(changed.views()));
    }

    /** Runs {@code step} unless this leadership has ended, or the request has been cancelled. */
    private void finishRebinding(UUID requestId, Runnable step) {
        uncommitted.schedule(0, () -> {
            rebindingRequestIds.remove(requestId);
            try {
                if (uncommitted.recordStore().find(Outcome.class, requestId) == null) {
                    step.run();
                }
            } catch (SqlException e) {
                uncommitted.recordOutcome(new Outcome(requestId, 0, e.error(), null));
            }
        });
    }

    private void startBuild(UUID requestId, Catalog base, CatalogChange.Upgrade upgrade) {
        Catalog current = uncommitted.metadata().catalog();
        if (current.featureVersion() != base.featureVersion()
                || !current.listChangedIds(base).isEmpty()
                || !current.tableLocks().isEmpty()
                || !uncommitted.recordStore().list(TentativeChange.class).isEmpty()
                || uncommitted.recordStore().list(Build.class).stream().anyMatch(build -> build.change() != null)) {
            throw new SqlException(INTERRUPTED);
        }
        builds.startChange(requestId, upgrade);
    }
}
