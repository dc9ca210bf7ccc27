package io.lockstep.controller;

import static io.lockstep.protocol.cluster.ClusterSettings.AUTOMATIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The partition counts follow the nodes, and the projectors of a dataflow follow its load. */
class AutomaticPartitionsTest {
    private static final ClusterSettings SETTINGS = new ClusterSettings(8, 3, AUTOMATIC, AUTOMATIC, AUTOMATIC, 2, 20)
            .withSetting("history_retention_seconds", 5);

    private ControllerCluster cluster;
    private Plan tableScan;

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "6, 1, 1", "11, 1, 1", "12, 4, 4", "17, 5, 4", "24, 8, 8"})
    void countsFollowTheNodes(int nodeCount, int viewCount, int projectorCount) {
        startCluster(nodeCount, _ -> ControllerCluster.ALL_ROLES);

        assertThat(getDataflow("v").viewNodeIds()).hasSize(viewCount);
        assertThat(getDataflow("v").viewNodeIds().stream().flatMap(List::stream))
                .hasSize(nodeCount)
                .doesNotHaveDuplicates();
        assertThat(getDataflow("v").projectorNodeIds()).hasSize(projectorCount);
        assertThat(countReplicaSets("v")).isOne();
    }

    @Test
    void countsUseOnlyTheNodesWithTheRole() {
        startCluster(14, id -> id < 4 ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR) : List.of(Role.VIEW));

        assertThat(getDataflow("v").viewNodeIds()).hasSize(3);
        assertThat(getDataflow("v").projectorNodeIds()).hasSize(2);
    }

    @Test
    void onlyALargeChangeOfTheNodesRebuilds() {
        startCluster(6, _ -> ControllerCluster.ALL_ROLES);
        long firstId = getDataflow("v").id();
        IntStream.range(6, 11).forEach(cluster::startNode);
        runForSeconds(80);
        assertThat(getDataflow("v").id()).isEqualTo(firstId);

        cluster.startNode(11);
        runForSeconds(50);
        assertThat(getDataflow("v").id()).as("before the nodes have settled").isEqualTo(firstId);
        runForSeconds(30);
        assertThat(getDataflow("v").id()).isEqualTo(firstId + 1);
        assertThat(getDataflow("v").viewNodeIds()).hasSize(4);
        assertThat(getDataflow("v").projectorNodeIds()).hasSize(4);

        for (int nodeId = 7; nodeId < 12; nodeId++) {
            cluster.crashNode(nodeId);
            runForSeconds(30);
        }
        runForSeconds(60);
        assertThat(cluster.getMetadata().settings().chosenViewPartitions())
                .as("with dead nodes")
                .isEqualTo(4);
    }

    @Test
    void dataflowsShareFewReplicaSets() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        List.of("w", "x", "y").forEach(name -> cluster.createView(name, tableScan));

        assertThat(getDataflow("w").projectorNodeIds())
                .doesNotContainAnyElementsOf(getDataflow("v").projectorNodeIds());
        assertThat(getDataflow("x").projectorNodeIds())
                .isEqualTo(getDataflow("v").projectorNodeIds());
        assertThat(getDataflow("y").projectorNodeIds())
                .isEqualTo(getDataflow("w").projectorNodeIds());
    }

    @Test
    void overloadedDataflowSpreadsAndThenContractsToTheFewestSets() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        List.of("w", "x").forEach(name -> cluster.createView(name, tableScan));
        Dataflow original = getDataflow("v");
        setLoad(original, 0.8);
        runForSeconds(20);
        assertThat(countReplicaSets("v")).isEqualTo(4);
        assertThat(countReplicaSets("x")).as("its idle neighbour").isOne();

        setLoad(original, 0.3);
        runForSeconds(50);
        assertThat(countReplicaSets("v")).isEqualTo(4);
        runForSeconds(30);
        assertThat(countReplicaSets("v")).isEqualTo(2);

        setLoad(original, 0.1);
        runForSeconds(80);
        assertThat(getDataflow("v")).isEqualTo(original);

        setLoad(original, 0.8);
        runForSeconds(20);
        setLoad(original, 0.1);
        runForSeconds(100);
        assertThat(countReplicaSets("v")).as("after a second overload").isEqualTo(4);
        runForSeconds(40);
        assertThat(countReplicaSets("v")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0.25, 70, 0, 2", "0.25, 30, 25, 2", "0.25, 30, 0, 1", "0.1, 70, 25, 1"})
    void lagOrBusyLoopsDoubleTheSetsOfADataflowThatCausesThem(
            double load, int cpuPercent, int lagCuts, int expectedCount) {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        cluster.createView("w", tableScan);
        runForSeconds(30);
        setLoad(getDataflow("v"), load);
        cluster.loopCpuPercent = cpuPercent;
        cluster.projectorLagCuts = lagCuts;
        runForSeconds(100);

        assertThat(countReplicaSets("v")).isEqualTo(expectedCount);
        assertThat(getDataflow("v").projectorNodeIds())
                .doesNotContainAnyElementsOf(getDataflow("w").projectorNodeIds());
    }

    @Test
    void throttledWritesSpreadEveryLoadedDataflowAndTheyContractInTurn() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        List.of("w", "x").forEach(name -> cluster.createView(name, tableScan));
        runForSeconds(30);
        long idleId = getDataflow("x").id();
        long heavyId = getDataflow("v").id();
        cluster.projectorLoad = (dataflowId, _) -> dataflowId == heavyId ? 0.3 : dataflowId == idleId ? 0 : 0.1;
        cluster.lagCutsByNodeId = _ -> 3;
        runForSeconds(20);
        assertThat(List.of("v", "w", "x")).map(this::countReplicaSets).containsExactly(4L, 4L, 1L);

        cluster.projectorLoad = (_, _) -> 0;
        cluster.lagCutsByNodeId = _ -> 0;
        for (int step = 0; step < 1000; step++) {
            cluster.write(0);
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(cluster.listDataflows(Dataflow.State.ACTIVE))
                    .flatMap(Dataflow::projectorNodeIds)
                    .filteredOn(nodeIds -> nodeIds.size() > 2)
                    .hasSizeLessThan(2);
        }
        assertThat(List.of("v", "w", "x")).map(this::countReplicaSets).containsOnly(1L);
    }

    @Test
    void singlePartitionSurvivesTheLossOfBothNodesThatAreNoVoters() {
        startCluster(5, _ -> ControllerCluster.ALL_ROLES);

        assertThat(getDataflow("v").projectorNodeIds().getFirst())
                .isSubsetOf(cluster.getMetadata().controller().voters());
    }

    @Test
    void oldProjectorsStayUntilANewOneIsAsCurrent() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        runForSeconds(30);
        List<Integer> homeIds = getDataflow("v").projectorNodeIds().getFirst();
        cluster.lagCutsByNodeId = nodeId -> homeIds.contains(nodeId) ? 0 : 10;
        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", 4));
        runForSeconds(10);
        assertThat(getDataflow("v").projectorNodeIds()).allMatch(nodeIds -> nodeIds.containsAll(homeIds));

        cluster.lagCutsByNodeId = _ -> 0;
        runForSeconds(3);
        assertThat(getDataflow("v").projectorNodeIds()).allMatch(nodeIds -> nodeIds.size() == 2);
    }

    @Test
    void neitherASlowReplicaNorABurstMovesADataflow() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        Dataflow original = getDataflow("v");
        int slowNodeId = original.projectorNodeIds().getFirst().getFirst();
        cluster.projectorLoad = (_, nodeId) -> nodeId == slowNodeId ? 0.9 : 0.4;
        runForSeconds(30);
        cluster.projectorLoad = (_, _) -> 0;
        runForSeconds(10);
        setLoad(original, 1);
        runForSeconds(4);
        setLoad(original, 0);
        runForSeconds(20);

        assertThat(getDataflow("v")).isEqualTo(original);
    }

    @Test
    void pairIsRepairedOnlyIfBothOfItsNodesAreSlow() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        runForSeconds(70);
        List<Integer> pair = getDataflow("v").projectorNodeIds().getFirst();
        assertThat(pair)
                .doesNotContainAnyElementsOf(cluster.getMetadata().controller().voters());
        runAtHalfSpeed(pair.subList(0, 1), 40);
        runAtHalfSpeed(pair, 15);
        assertThat(getDataflow("v").projectorNodeIds()).containsOnly(pair);

        runAtHalfSpeed(pair, 15);
        List<Integer> repaired = getDataflow("v").projectorNodeIds().getFirst();
        assertThat(repaired).hasSize(2).filteredOn(pair::contains).hasSize(1);

        runForSeconds(120);
        assertThat(getDataflow("v").projectorNodeIds()).containsOnly(repaired);
    }

    @Test
    void largeBuildUsesEveryReplicaSet() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        cluster.isScanning = dataflow -> dataflow.state() == Dataflow.State.BUILDING;
        cluster.scannedRowCount = 100_000;
        var result = cluster.startChange(ControllerCluster.defineView("w", tableScan));
        runForSeconds(3);
        assertThat(countReplicaSets(
                        cluster.listDataflows(Dataflow.State.BUILDING).getFirst()))
                .isOne();

        cluster.scannedRowCount = 300_000;
        runForSeconds(3);
        cluster.isScanning = _ -> false;
        cluster.awaitValue(result);
        assertThat(countReplicaSets("w")).isEqualTo(4);

        runForSeconds(90);
        assertThat(countReplicaSets("w")).isOne();
    }

    @Test
    void explicitCountUsesEveryReplicaSetWithoutARebuild() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        Dataflow original = getDataflow("v");
        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", 4));
        runForSeconds(5);
        assertThat(countReplicaSets("v")).isEqualTo(4);

        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", AUTOMATIC));
        runForSeconds(5);
        assertThat(getDataflow("v")).isEqualTo(original);
    }

    private void startCluster(int nodeCount, IntFunction<List<Role>> rolesByNodeId) {
        cluster = new ControllerCluster(1, nodeCount, SETTINGS, rolesByNodeId);
        tableScan = Plans.scanTable(cluster.createTable("t"));
        cluster.createView("v", tableScan);
    }

    private void setLoad(Dataflow loaded, double load) {
        cluster.projectorLoad = (dataflowId, _) -> dataflowId == loaded.id() ? load : 0;
    }

    private Dataflow getDataflow(String viewName) {
        return cluster.listDataflows(Dataflow.State.ACTIVE).stream()
                .filter(dataflow -> dataflow.definition().relationName().equals(viewName))
                .findFirst()
                .orElseThrow();
    }

    private long countReplicaSets(String viewName) {
        return countReplicaSets(getDataflow(viewName));
    }

    private static long countReplicaSets(Dataflow dataflow) {
        return dataflow.projectorNodeIds().stream().distinct().count();
    }

    private void runAtHalfSpeed(List<Integer> nodeIds, int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            nodeIds.forEach(nodeId -> cluster.simulation.node(nodeId).pauseFor(Duration.ofMillis(50)));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }

    /** Writes keep the cuts coming, so that the start cuts expire. */
    private void runForSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.write(0);
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }
    }
}
