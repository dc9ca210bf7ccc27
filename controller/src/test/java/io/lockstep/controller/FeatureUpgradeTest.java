package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.lockstep.controller.ControllerCluster.Result;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.runtime.VersionRange;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rolling upgrades to a next release, in which the text of the view "changed" has another meaning. */
class FeatureUpgradeTest {
    private static final int NEXT_VERSION = FeatureVersion.LATEST + 1;
    private static final VersionRange NEXT_RELEASE = new VersionRange(FeatureVersion.LATEST, NEXT_VERSION);
    private static final String NEW_MEANING = "SELECT id + 2 AS id FROM t";

    private ControllerCluster cluster = new ControllerCluster(1, 3);

    @BeforeEach
    void createViews() {
        cluster.createTable("t");
        createView("unchanged", "SELECT id FROM t", "SELECT id FROM t");
        createView("changed", "SELECT id + 1 AS id FROM t", NEW_MEANING);
    }

    @Test
    void versionTakesEffectWithTheRebuiltViewsAcrossAFailover() {
        List<Long> originalIds = listActiveDataflowIds();
        Result<Boolean> upgrade = startBlockedUpgrade(NEXT_VERSION);
        restartNode(cluster.getLeaderId(), NEXT_RELEASE);
        assertThat(getCatalog().featureVersion()).isEqualTo(FeatureVersion.LATEST);
        assertThat(listActiveDataflowIds()).isEqualTo(originalIds);

        cluster.isScanning = _ -> false;
        cluster.runUntil(() -> getCatalog().featureVersion() == NEXT_VERSION);

        assertThat(listActiveDataflowIds())
                .hasSize(2)
                .contains(originalIds.getFirst())
                .doesNotContain(originalIds.getLast());
        assertThat(((View) getCatalog().findRelation("changed")).plan())
                .isEqualTo(bindView(NEW_MEANING).plan());
        cluster.awaitValue(upgrade);
    }

    @Test
    void waitsForEveryNodeEvenIfItIsDown() {
        restartNode(0, NEXT_RELEASE);
        restartNode(1, NEXT_RELEASE);
        cluster.crashNode(2);

        assertThat(awaitUpgradeError(NEXT_VERSION).message()).contains("node 2 supports version");
    }

    @Test
    void nodeThatReturnsToTheOldReleaseEndsTheUpgrade() {
        Result<Boolean> upgrade = startBlockedUpgrade(NEXT_VERSION);

        restartNode(cluster.getLeaderId(), FeatureVersion.SUPPORTED);
        cluster.isScanning = _ -> false;

        assertThat(cluster.awaitError(upgrade).sqlState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        assertThat(getCatalog().featureVersion()).isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void oldReleaseAndOldStatementsAreRefusedAfterwards() {
        restartAllNodes();
        cluster.awaitValue(cluster.startAlterSystem("feature_version", NEXT_VERSION));

        cluster.awaitValue(cluster.startAlterSystem("feature_version", NEXT_VERSION));
        assertThat(awaitUpgradeError(FeatureVersion.LATEST).message()).contains("cannot be lowered");
        assertThat(cluster.awaitError(
                                cluster.startChange(new CatalogChange.RequireFeatureVersion(FeatureVersion.LATEST)))
                        .sqlState())
                .isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThatThrownBy(() -> restartNode(2, FeatureVersion.SUPPORTED))
                .hasStackTraceContaining("the cluster has feature version " + NEXT_VERSION);
    }

    @Test
    void yieldsToSchemaChanges() {
        Result<Boolean> upgrade = startBlockedUpgrade(NEXT_VERSION);

        Result<Long> creation = cluster.startChange(new CatalogChange.CreateView(bindView("SELECT id FROM t")));

        assertThat(cluster.awaitError(upgrade).sqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(awaitUpgradeError(NEXT_VERSION).sqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        cluster.isScanning = _ -> false;
        cluster.awaitValue(creation);
        cluster.awaitValue(cluster.startAlterSystem("feature_version", NEXT_VERSION));
    }

    @Test
    void refusesToInvalidateADefinition() {
        createView("unbindable", "SELECT id FROM t", "SELECT removed_function(id) AS id FROM t");
        restartAllNodes();

        assertThat(awaitUpgradeError(NEXT_VERSION).detail()).contains("unbindable", "removed_function");
        assertThat(getCatalog().featureVersion()).isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void version2RebuildsOnlyTheViewsThatEvaluateTooMuch() {
        cluster = new ControllerCluster(1, 3, new VersionRange(1, 1));
        cluster.createTable("t");
        ImmutableMap.of(
                        "lower", "SELECT a.id, 100 / a.id AS quotient FROM t a JOIN t b ON b.id = a.id + 1",
                        "safe_filter", "SELECT id FROM lower WHERE id > 1",
                        "fallible_filter", "SELECT id FROM lower WHERE quotient > 1",
                        "safe_branch", "SELECT a.id, coalesce(b.id, a.id) FROM t a LEFT JOIN t b ON b.id = a.id + 1",
                        "fallible_branch",
                                "SELECT a.id, coalesce(b.id, 1 / a.id) FROM t a LEFT JOIN t b ON b.id = a.id + 1")
                .forEach((name, query) -> createView(name, query, query));
        List<Long> originalIds = listActiveDataflowIds();
        assertThat(cluster.listDataflows(Dataflow.State.ACTIVE))
                .allMatch(dataflow -> dataflow.definition().compilerVersion() == 3);
        List.of(0, 1, 2).forEach(nodeId -> restartNode(nodeId, FeatureVersion.SUPPORTED));

        cluster.awaitValue(cluster.startAlterSystem("feature_version", 2));

        assertThat(cluster.listDataflows(Dataflow.State.ACTIVE))
                .filteredOn(dataflow -> !originalIds.contains(dataflow.id()))
                .extracting(dataflow -> dataflow.definition().relationName())
                .containsExactlyInAnyOrder("fallible_filter", "fallible_branch");
    }

    @Test
    void nodeThatCrashesDuringTheRebuildEndsTheUpgradeToVersion2() {
        cluster = new ControllerCluster(1, 3, new VersionRange(1, 1));
        cluster.createTable("t");
        createView("changed", "SELECT id + 1 AS id FROM t", NEW_MEANING);
        Result<Boolean> upgrade = startBlockedUpgrade(2);
        int nodeId = (cluster.getLeaderId() + 2) % 3;

        cluster.crashNode(nodeId);
        cluster.runUntil(() -> !cluster.getMetadata().nodes().get(nodeId).isLive());
        cluster.isScanning = _ -> false;

        assertThat(cluster.awaitError(upgrade).message()).contains("node " + nodeId + " is down");
        assertThat(getCatalog().featureVersion()).isEqualTo(1);
    }

    /** Starts an upgrade whose rebuild does not finish, through a node that does not lead the controller. */
    private Result<Boolean> startBlockedUpgrade(int version) {
        List.of(0, 1, 2).forEach(nodeId -> restartNode(nodeId, new VersionRange(version - 1, version)));
        List<Long> activeIds = listActiveDataflowIds();
        cluster.isScanning = dataflow -> !activeIds.contains(dataflow.id());
        Result<Boolean> upgrade = cluster.startCall(
                (cluster.getLeaderId() + 1) % 3,
                client -> client.alterSystem("feature_version", "" + version).thenApply(_ -> true));
        cluster.runUntil(() -> cluster.getMetadata().dataflows().size() > activeIds.size());
        return upgrade;
    }

    private void restartAllNodes() {
        List.of(0, 1, 2).forEach(nodeId -> restartNode(nodeId, NEXT_RELEASE));
    }

    private void restartNode(int nodeId, VersionRange featureVersions) {
        cluster.crashNode(nodeId);
        cluster.featureVersions = featureVersions;
        cluster.startNode(nodeId);
        cluster.runUntil(() -> cluster.members.containsKey(nodeId));
        cluster.awaitStable();
    }

    private SqlError awaitUpgradeError(int version) {
        return cluster.awaitError(cluster.startAlterSystem("feature_version", version));
    }

    private void createView(String name, String oldMeaning, String text) {
        View bound = bindView(oldMeaning);
        cluster.awaitValue(cluster.startChange(
                new CatalogChange.CreateView(new View(0, name, bound.columns(), bound.plan(), text, false))));
    }

    private View bindView(String query) {
        Command command = new Analyzer(getCatalog(), Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse("CREATE MATERIALIZED VIEW bound AS " + query), List.of())
                .command();
        return ((CatalogChange.CreateView) ((Command.Ddl) command).change()).view();
    }

    private List<Long> listActiveDataflowIds() {
        return cluster.listDataflows(Dataflow.State.ACTIVE).stream()
                .map(Dataflow::id)
                .toList();
    }

    private Catalog getCatalog() {
        return cluster.getMetadata().catalog();
    }
}
