package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller's work follows what a change affects, not the size of the catalog. */
class LargeCatalogTest {
    private static final int VIEW_COUNT = 30;

    private final ControllerCluster cluster = new ControllerCluster(1, 3);
    private final Table table = cluster.createTable("t");

    @Test
    void moreViewsThanOneStepVisitsAreRebuiltMovedAndRemoved() {
        IntStream.range(0, 60).forEach(index -> cluster.createView("v" + index, Plans.scanTable(table)));
        long failedId = cluster.listDataflows(Dataflow.State.ACTIVE).getLast().id();
        cluster.hasFailed = dataflow -> dataflow.id() == failedId;
        cluster.runUntil(() -> !cluster.getMetadata().dataflows().containsKey(failedId));

        cluster.awaitValue(cluster.startAlterSystem("view_replicas", 1));
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(cluster.getMetadata().dataflows().values())
                .hasSize(60)
                .allMatch(dataflow -> dataflow.viewNodeIds().getFirst().size() == 1);
    }

    @Test
    void failedViewsAreRebuiltAFewAtATime() {
        Set<Long> failedIds = createViews();
        cluster.hasFailed = dataflow -> failedIds.contains(dataflow.id());
        cluster.isScanning = dataflow -> dataflow.definition().relationName().startsWith("v");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.listDataflows(Dataflow.State.BUILDING)).hasSize(4);

        cluster.createView("unrelated", Plans.scanTable(table));

        cluster.isScanning = _ -> false;
        cluster.runUntil(
                () -> cluster.listDataflows(Dataflow.State.ACTIVE).stream().noneMatch(cluster.hasFailed));
        assertThat(cluster.listDataflows(Dataflow.State.ACTIVE)).hasSize(VIEW_COUNT + 1);
    }

    @Test
    void longRebuildsDoNotDelayARepair() {
        createViews();
        List<Dataflow> originals = cluster.listDataflows(Dataflow.State.ACTIVE);
        Dataflow failed = originals.getLast();
        cluster.isScanning =
                dataflow -> dataflow.state() == Dataflow.State.BUILDING && dataflow.indexId() != failed.indexId();
        for (Dataflow refreshed : originals.subList(0, 10)) {
            var _ = cluster.startCall(
                    0,
                    client ->
                            client.rebuild(refreshed.definition().relationId()).effectiveCut());
        }
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.listDataflows(Dataflow.State.BUILDING)).hasSize(8);

        cluster.hasFailed = dataflow -> dataflow.id() == failed.id();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.listDataflows(Dataflow.State.ACTIVE)).noneMatch(cluster.hasFailed);
    }

    @Test
    void largeBuildScansAFewDataflowsAtATimeAndActivatesAllAtOneCutAfterAFailover() {
        Set<Long> originalIds = createViews();
        cluster.isScanning = dataflow -> !originalIds.contains(dataflow.id());
        int leaderId = cluster.getLeaderId();
        ControllerCluster.Result<Long> truncation = cluster.startCall(
                (leaderId + 1) % 3,
                client -> client.changeCatalog(
                                new CatalogChange.TruncateTable(table.id(), CatalogObject.UNASSIGNED_ID), null)
                        .effectiveCut());
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.listDataflows(Dataflow.State.BUILDING)).hasSize(6);

        cluster.crashNode(leaderId);
        cluster.startNode(leaderId);
        cluster.isScanning = _ -> false;
        cluster.awaitValue(truncation);

        List<Dataflow> active = cluster.listDataflows(Dataflow.State.ACTIVE);
        assertThat(active).hasSize(VIEW_COUNT).noneMatch(dataflow -> originalIds.contains(dataflow.id()));
        assertThat(active)
                .extracting(Dataflow::activeFromCut)
                .containsOnly(active.getFirst().activeFromCut());
    }

    @Test
    void concurrentBuildsQueueWithoutDelayingChangesThatBuildNothing() {
        cluster.isScanning = _ -> true;
        List<ControllerCluster.Result<Long>> results = IntStream.range(0, VIEW_COUNT)
                .mapToObj(
                        index -> cluster.startChange(ControllerCluster.defineView("v" + index, Plans.scanTable(table))))
                .toList();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.createTable("unrelated");
        assertThat(cluster.listDataflows(Dataflow.State.BUILDING)).hasSize(8);

        cluster.isScanning = _ -> false;
        results.forEach(cluster::awaitValue);
        assertThat(cluster.listDataflows(Dataflow.State.ACTIVE)).hasSize(VIEW_COUNT);
    }

    @Test
    void everyNodeSharesUnchangedDefinitionsBetweenVersions() {
        assertStaysSameOnEveryNode(
                metadata -> metadata.catalog().getTable(table.id()), () -> cluster.createTable("unrelated"));
    }

    @Test
    void everyNodeKeepsTheDefinitionOfADataflowWhoseStateChanges() {
        View view = cluster.createView("v", Plans.scanTable(table));
        long dataflowId =
                cluster.listDataflows(Dataflow.State.ACTIVE).getFirst().id();

        assertStaysSameOnEveryNode(
                metadata -> metadata.dataflows().get(dataflowId).definition(),
                () -> cluster.awaitValue(cluster.startChange(new CatalogChange.Drop(view.id()))));
    }

    @Test
    void viewsBeyondTheLimitAreRefusedUntilOneIsDropped() {
        List<View> views = IntStream.range(0, 64)
                .mapToObj(index -> cluster.createView("v" + index, Plans.scanTable(table)))
                .toList();

        SqlError error =
                cluster.awaitError(cluster.startChange(ControllerCluster.defineView("extra", Plans.scanTable(table))));
        assertThat(error.sqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(error.message()).contains("65 views and indexes", "the limit is 64");

        cluster.awaitValue(
                cluster.startChange(new CatalogChange.Drop(views.getFirst().id())));
        cluster.createView("extra", Plans.scanTable(table));
    }

    @Test
    void runningBuildsCountAgainstTheLimitAlsoAfterAFailover() {
        IntStream.range(0, 63).forEach(index -> cluster.createView("v" + index, Plans.scanTable(table)));
        cluster.isScanning = dataflow -> dataflow.definition().relationName().equals("last");
        int leaderId = cluster.getLeaderId();
        CatalogChange last = ControllerCluster.defineView("last", Plans.scanTable(table));
        CatalogChange extra = ControllerCluster.defineView("extra", Plans.scanTable(table));
        ControllerCluster.Result<Long> running = cluster.startCall(
                (leaderId + 1) % 3, client -> client.changeCatalog(last, null).effectiveCut());
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.awaitError(cluster.startChange(extra)).message()).contains("65 views and indexes");
        cluster.crashNode(leaderId);
        cluster.startNode(leaderId);
        assertThat(cluster.awaitError(cluster.startChange(extra)).message()).contains("65 views and indexes");

        // A build that fails, here on its name, releases its share.
        cluster.createTable("last");
        cluster.awaitError(running);
        cluster.awaitValue(cluster.startChange(extra));
    }

    @Test
    void smallChangeFeedOpensBesideRestoredPlansAboveTheLimit() {
        View large = createLargeView();
        // The large plans exceed only the limit on bytes, so the feed's plan needs a constant.
        View small = cluster.createView(
                "small", new Plan.Project(Plans.scanTable(table), List.of(new Expression.Literal("x", SqlType.TEXT))));
        // A restore is exempt from the limit, like the catalog of an earlier release.
        List<CatalogChange> changes = new ArrayList<>(List.of(new CatalogChange.Restore(Catalog.EMPTY)));
        for (int index = 0; index < 8; index++) {
            changes.add(ControllerCluster.defineView("v" + index, Plans.scanView(large)));
        }
        cluster.awaitValue(cluster.startChange(new CatalogChange.Batch(changes)));

        cluster.awaitValue(cluster.<Long>startCall(0, client -> client.openChangeFeed(1, List.of(table.id()), -1)));
        cluster.awaitValue(cluster.<Long>startCall(0, client -> client.openChangeFeed(3, List.of(small.id()), -1)));
        SqlError error = cluster.awaitError(
                cluster.<Long>startCall(0, client -> client.openChangeFeed(2, List.of(large.id()), -1)));
        assertThat(error.message()).contains("the plans of all");
    }

    @Test
    void rebuildsOfALargePlanWaitForEarlierGenerations() {
        View large = createLargeView();
        List<ControllerCluster.Result<Long>> results = IntStream.range(0, 6)
                .mapToObj(_ -> cluster.<Long>startCall(
                        0, client -> client.rebuild(large.id()).effectiveCut()))
                .toList();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.createView("small", Plans.scanTable(table));
        createViewWithConstant("medium", 10_000);

        // Four plans beside the active one exceed half of the limit of 1 MiB.
        assertThat(cluster.getMetadata().dataflows().listByRelation(large.id()))
                .extracting(Dataflow::id)
                .hasSize(5);
        results.forEach(cluster::awaitValue);
    }

    @Test
    void definitionsBeyondTheSizeLimitAreRefusedUntilOneIsDropped() {
        cluster.awaitValue(cluster.startChange(defineLargeTable("first")));

        SqlError error = cluster.awaitError(cluster.startChange(defineLargeTable("second")));
        assertThat(error.sqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(error.message()).contains("the limit is 262144");

        cluster.awaitValue(cluster.startChange(new CatalogChange.Drop(
                cluster.getMetadata().catalog().findTable("first").id())));
        cluster.awaitValue(cluster.startChange(defineLargeTable("second")));
    }

    private View createLargeView() {
        return createViewWithConstant("large", 150_000);
    }

    private View createViewWithConstant(String name, int length) {
        return cluster.createView(
                name,
                new Plan.Project(
                        Plans.scanTable(table), List.of(new Expression.Literal("x".repeat(length), SqlType.TEXT))));
    }

    private static CatalogChange defineLargeTable(String name) {
        TableColumn column = TableColumn.of("id", SqlType.TEXT, true)
                .withDefault(new Expression.Literal("x".repeat(200_000), SqlType.TEXT), TableColumn.Identity.NONE);
        return new CatalogChange.CreateTable(Table.of(0, name, List.of(column), List.of(0)), List.of());
    }

    private void assertStaysSameOnEveryNode(Function<ClusterMetadata, Object> selector, Runnable change) {
        Map<Integer, Object> current = Maps.transformValues(
                cluster.members, member -> selector.apply(member.view().metadata()));
        Map<Integer, Object> before = Map.copyOf(current);
        change.run();
        before.forEach((nodeId, expected) -> assertThat(current.get(nodeId)).isSameAs(expected));
    }

    private Set<Long> createViews() {
        IntStream.range(0, VIEW_COUNT).forEach(index -> cluster.createView("v" + index, Plans.scanTable(table)));
        return Set.copyOf(cluster.getMetadata().dataflows().keySet());
    }
}
