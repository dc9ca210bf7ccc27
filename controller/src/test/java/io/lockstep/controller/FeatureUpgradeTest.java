package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.VersionRange;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.FeatureVersion;
import org.junit.jupiter.api.Test;

/** What lets a later release join a running cluster, and keeps an earlier one out. */
class FeatureUpgradeTest {
    private final ControllerCluster cluster = new ControllerCluster(1, 3);

    @Test
    void laterReleaseJoinsWithoutRaisingTheVersion() {
        restartNode(2, new VersionRange(FeatureVersion.LATEST, FeatureVersion.LATEST + 1));

        assertThat(cluster.getMetadata().catalog().featureVersion()).isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void releaseWithoutTheVersionIsRefused() {
        assertThatThrownBy(() -> restartNode(2, new VersionRange(1, 2)))
                .hasStackTraceContaining("the cluster has feature version " + FeatureVersion.LATEST);
    }

    @Test
    void versionCannotBeSet() {
        assertThat(cluster.awaitError(cluster.startAlterSystem("feature_version", 2))
                        .sqlState())
                .isEqualTo(SqlState.CANT_CHANGE_RUNTIME_PARAM);
    }

    private void restartNode(int nodeId, VersionRange featureVersions) {
        cluster.crashNode(nodeId);
        cluster.featureVersions = featureVersions;
        cluster.startNode(nodeId);
        cluster.runUntil(() -> cluster.members.containsKey(nodeId));
        cluster.awaitStable();
    }
}
