package io.lockstep.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.controller.ControllerCluster.Result;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Dataflow.State;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
    private final ControllerCluster cluster = new ControllerCluster(1, 4);
    private final Table table = cluster.createTable("t");

    @Test
    void viewStaysHiddenUntilBuiltAndSurvivesControllerFailover() {
        Result<Long> creation = startStalledBuild();
        cluster.crashNode(cluster.getLeaderId());
        cluster.simulation.runFor(Duration.ofSeconds(18));
        cluster.createTable("created_meanwhile");
        assertThat(creation.isDone()).isFalse();
        assertThat(cluster.getMetadata().catalog().findRelation("v")).isNull();

        cluster.isScanning = _ -> false;
        long cutNumber = cluster.awaitValue(creation);
        for (ControllerCluster.Member member : cluster.members.values()) {
            ClusterMetadata metadata = member.view().metadata();
            int viewId = requireNonNull(metadata.catalog().findRelation("v")).id();
            for (long readCut : List.of(cutNumber, member.view().latestCut().number())) {
                assertThat(metadata.dataflows().values())
                        .anyMatch(dataflow -> dataflow.indexId() == viewId && dataflow.isReadableAt(readCut));
            }
        }
    }

    @Test
    void onlyALargeBuildWaitsForTheCheckpointOfAProjector() {
        cluster.hasCheckpoints = false;
        cluster.createView("small", Plans.scanTable(table));

        cluster.scannedRowCount = 100_000_000;
        Result<Long> creation = startStalledBuild();
        cluster.isScanning = _ -> false;
        cluster.simulation.runFor(Duration.ofSeconds(15));
        assertThat(creation.isDone()).isFalse();

        cluster.hasCheckpoints = true;
        cluster.awaitValue(creation);
    }

    @Test
    void firstIndexReplacesTheImplicitOneAtOneCut() {
        View view = cluster.createView("v", Plans.scanTable(table));
        long startNanos = cluster.simulation.nowNanos();
        cluster.awaitValue(cluster.startChange(new CatalogChange.CreateIndex(
                new Index(0, "i", view.id(), List.of(SortKey.ascending(0)), false, false))));
        assertThat(cluster.simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(50));
        assertThat(getOnlyDataflow(State.RETIRED).retiredAtCut())
                .isEqualTo(getOnlyDataflow(State.ACTIVE).activeFromCut());
        cluster.runUntil(() -> cluster.getMetadata().dataflows().size() == 1);
    }

    @Test
    void replacementWithTheSameQueryIsUnreadableAtEarlierCuts() {
        View view = cluster.createView("v", Plans.scanTable(table));
        long createdAtCut = getOnlyDataflow(State.ACTIVE).activeFromCut();
        cluster.awaitValue(cluster.startChange(new CatalogChange.ReplaceView(view)));
        assertThat(getOnlyDataflow(State.ACTIVE).activeFromCut()).isGreaterThan(createdAtCut);
    }

    @Test
    void truncateSwapsAllDependentsAndRenameRebuildsNothing() {
        View inner = cluster.createView("inner", Plans.scanTable(table));
        cluster.createView("outer", Plans.scanView(inner));
        cluster.createView("unrelated", Plans.scanTable(cluster.createTable("other")));
        cluster.awaitValue(cluster.startChange(new CatalogChange.Rename(inner.id(), "renamed")));
        cluster.awaitValue(cluster.startChange(new CatalogChange.AlterTable(table, List.of())));
        assertThat(cluster.getMetadata().dataflows()).hasSize(3);

        cluster.awaitValue(cluster.startChange(new CatalogChange.TruncateTable(table.id(), 0)));
        long swapCut = cluster.listDataflows(State.RETIRED).getFirst().retiredAtCut();
        assertThat(cluster.listDataflows(State.RETIRED))
                .extracting(Dataflow::retiredAtCut)
                .containsExactly(swapCut, swapCut);
        assertThat(cluster.listDataflows(State.ACTIVE))
                .filteredOn(dataflow -> dataflow.activeFromCut() == swapCut)
                .extracting(dataflow -> dataflow.definition().relationName())
                .containsExactly("renamed", "outer");
    }

    @Test
    void provisionalChangeThatArrivesAfterItsRollbackIsRefused() {
        TableLock lock = TableLock.createPin(
                new UUID(0, 1), 3, cluster.getMember(3).view().incarnation(), List.of());
        cluster.awaitValue(cluster.startChange(new CatalogChange.RevertProvisional(lock.ownerId())));

        Result<Long> drop =
                cluster.startChange(new CatalogChange.Provisional(lock, true, new CatalogChange.Drop(table.id())));

        assertThat(cluster.awaitError(drop)).isEqualTo(CatalogChange.Provisional.REVERTED);
    }

    @Test
    void rollbackRestoresATableWhoseViewCannotBeBuilt() {
        View failing = cluster.createView("failing", Plans.scanTable(table));
        View healthy = cluster.createView("healthy", Plans.scanTable(table));
        CatalogChange rollback = dropProvisionally(failing.id(), healthy.id(), table.id());
        cluster.injectedFailure = new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, "a row is too large");
        cluster.hasFailed = dataflow -> dataflow.indexId() == failing.id();

        cluster.awaitValue(cluster.startChange(rollback));

        assertThat(getCurrentTable().storageId()).isEqualTo(table.storageId());
        assertThat(getOnlyDataflow(State.ACTIVE).indexId()).isEqualTo(healthy.id());
        cluster.hasFailed = _ -> false;
        cluster.runUntil(() -> cluster.listDataflows(State.ACTIVE).size() == 2);
    }

    @Test
    void rollbackRestoresATableBeforeItsSlowViewIsBuilt() {
        View view = cluster.createView("v", Plans.scanTable(table));
        CatalogChange rollback = dropProvisionally(view.id(), table.id());
        cluster.isScanning = _ -> true;

        Result<Long> result = cluster.startChange(rollback);

        cluster.runUntil(() -> cluster.getMetadata().catalog().findTable(table.id()) != null);
        cluster.crashNode(cluster.getLeaderId());
        assertThat(result.isDone()).isFalse();
        cluster.isScanning = _ -> false;
        cluster.awaitValue(result);
        assertThat(getOnlyDataflow(State.ACTIVE).indexId()).isEqualTo(view.id());
    }

    @Test
    void buildFailsWhenItsTableIsDropped() {
        Result<Long> creation = startStalledBuild();
        cluster.awaitValue(cluster.startChange(new CatalogChange.Drop(table.id())));
        assertThat(cluster.awaitError(creation).sqlState()).isEqualTo(SqlState.UNDEFINED_TABLE);
        cluster.runUntil(() -> cluster.getMetadata().dataflows().isEmpty());
    }

    @Test
    void cancelledRebuildKeepsTheActiveDataflow() {
        View view = cluster.createView("v", Plans.scanTable(table));
        long activeId = getOnlyDataflow(State.ACTIVE).id();
        cluster.isScanning = dataflow -> dataflow.id() != activeId;
        Result<Long> rebuild = cluster.startCall(3, client -> {
            ControllerClient.Build build = client.rebuild(view.id());
            cluster.simulation.schedule(SECONDS.toNanos(1), build.cancellation()::cancel);
            return build.effectiveCut();
        });
        assertThat(cluster.awaitError(rebuild).sqlState()).isEqualTo(SqlState.QUERY_CANCELED);
        cluster.runUntil(() -> cluster.getMetadata().dataflows().size() == 1);
        assertThat(getOnlyDataflow(State.ACTIVE).id()).isEqualTo(activeId);
    }

    @Test
    void failedDataflowIsRebuiltAndFailedBuildIsRestarted() {
        cluster.createView("v", Plans.scanTable(table));
        long failedId = getOnlyDataflow(State.ACTIVE).id();
        cluster.hasFailed = dataflow -> dataflow.id() <= failedId + 1;
        cluster.runUntil(() -> getOnlyDataflow(State.ACTIVE).id() != failedId);
        assertThat(getOnlyDataflow(State.ACTIVE).id()).isEqualTo(failedId + 2);
    }

    @Test
    void buildHoldsTheRetainedCut() {
        startStalledBuild();
        cluster.awaitCovered(0, cluster.write(0));
        cluster.simulation.runFor(Duration.ofSeconds(90));
        assertThat(cluster.getMetadata().retainedCut().number())
                .isEqualTo(
                        getOnlyDataflow(State.BUILDING).definition().startCut().number())
                .isLessThan(cluster.getLatestCut().number());
        long lastCut = cluster.getLatestCut().number();
        cluster.awaitCovered(0, cluster.write(0));
        cluster.runUntil(() -> cluster.getViewBacklog().activeRetainedCut() >= lastCut);
    }

    @Test
    void locksAndChangeFeedsAreReleasedWhenTheirNodeRestarts() {
        assertThat(tryLock(3, true)).isTrue();
        assertThat(tryLock(0, true)).isTrue();
        assertThat(tryLock(0, false)).isFalse();
        cluster.awaitValue(cluster.startAlterSystem("feed_retention_seconds", 1));
        long feedId = cluster.<Long>awaitValue(
                cluster.startCall(3, client -> client.openChangeFeed(1, List.of(table.id()), -1)));
        cluster.runUntil(() -> cluster.getMetadata().dataflows().containsKey(feedId));

        cluster.crashNode(3);
        cluster.startNode(3);
        cluster.runUntil(() -> cluster.getMetadata().dataflows().isEmpty());
        assertThat(tryLock(0, false)).isTrue();
        assertThat(tryLock(1, true)).isFalse();
    }

    private boolean tryLock(int nodeId, boolean shared) {
        return cluster.<Boolean>awaitValue(cluster.startCall(nodeId, client -> client.tryLock(1, "key", shared)));
    }

    /** Returns the change that restores the relations. */
    private CatalogChange dropProvisionally(int... ids) {
        TableLock lock = TableLock.createPin(
                new UUID(0, 1), 3, cluster.getMember(3).view().incarnation(), List.of());
        CatalogChange drops = new CatalogChange.Batch(IntStream.of(ids)
                .<CatalogChange>mapToObj(CatalogChange.Drop::new)
                .toList());
        cluster.awaitValue(cluster.startChange(new CatalogChange.Provisional(lock, true, drops)));
        return new CatalogChange.RevertProvisional(lock.ownerId());
    }

    private Result<Long> startStalledBuild() {
        cluster.isScanning = _ -> true;
        Result<Long> creation = cluster.startChange(ControllerCluster.defineView("v", Plans.scanTable(table)));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        return creation;
    }

    private Dataflow getOnlyDataflow(State state) {
        return Iterables.getOnlyElement(cluster.listDataflows(state));
    }

    private Table getCurrentTable() {
        return cluster.getMetadata().catalog().getTable(table.id());
    }
}
