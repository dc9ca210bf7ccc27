package io.lockstep.controller;

import static io.lockstep.protocol.cluster.ClusterSettings.AUTOMATIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The partition counts follow the nodes, and projectors move only when the nodes require it. */
class AutomaticPartitionsTest {
    private static final ClusterSettings SETTINGS = new ClusterSettings(8, 3, AUTOMATIC, AUTOMATIC, AUTOMATIC, 2, 20)
            .withSetting("history_retention_seconds", 5);

    private ControllerCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "6, 1, 1", "11, 1, 1", "12, 4, 4", "17, 5, 4", "24, 8, 4", "47, 15, 4", "48, 16, 8"})
    void countsFollowTheNodes(int nodeCount, int viewCount, int projectorCount) {
        startCluster(nodeCount, _ -> ControllerCluster.ALL_ROLES);

        assertThat(getDataflow("v").viewNodeIds()).hasSize(viewCount);
        assertThat(getDataflow("v").viewNodeIds().stream().flatMap(List::stream))
                .hasSize(nodeCount)
                .doesNotHaveDuplicates();
        assertThat(getDataflow("v").projectorNodeIds()).hasSize(projectorCount);
        assertThat(getDataflow("v").projectorNodeIds().stream().flatMap(List::stream))
                .hasSize(2 * projectorCount)
                .doesNotHaveDuplicates();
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
    void singlePartitionSurvivesTheLossOfBothNodesThatAreNoVoters() {
        startCluster(5, _ -> ControllerCluster.ALL_ROLES);

        assertThat(getDataflow("v").projectorNodeIds().getFirst())
                .isSubsetOf(cluster.getMetadata().controller().voters());
    }

    @ParameterizedTest
    @CsvSource({"10, 10", "0, 25", "25, 0"})
    void oldProjectorStaysUntilBothOthersAreAsCurrent(int remainingLagCuts, int addedLagCuts) {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        runForSeconds(30);
        List<Integer> pair = getDataflow("v").projectorNodeIds().getFirst();
        cluster.lagCutsByNodeId =
                nodeId -> nodeId == pair.getFirst() ? 0 : nodeId == pair.getLast() ? remainingLagCuts : addedLagCuts;
        cluster.awaitValue(cluster.startAlterSystem("drain_node", pair.getFirst()));
        runForSeconds(10);
        assertThat(getDataflow("v").projectorNodeIds().getFirst()).hasSize(3).containsAll(pair);

        cluster.lagCutsByNodeId = _ -> 0;
        runForSeconds(3);
        assertThat(getDataflow("v").projectorNodeIds().getFirst()).hasSize(2).doesNotContain(pair.getFirst());
    }

    @Test
    void lagMovesNoProjector() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        runForSeconds(30);
        Dataflow original = getDataflow("v");
        cluster.lagCutsByNodeId = _ -> 25;
        runForSeconds(60);
        assertThat(getDataflow("v")).isEqualTo(original);

        cluster.lagCutsByNodeId = _ -> 0;
        runForSeconds(120);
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
        assertThat(getDataflow("v").projectorNodeIds().getFirst()).isEqualTo(pair);

        runAtHalfSpeed(pair, 15);
        List<Integer> repaired = getDataflow("v").projectorNodeIds().getFirst();
        assertThat(repaired).hasSize(2).filteredOn(pair::contains).hasSize(1);

        runForSeconds(120);
        assertThat(getDataflow("v").projectorNodeIds().getFirst()).isEqualTo(repaired);
    }

    @Test
    void slowPairStaysIfEveryOtherNodeHasAProjector() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", 6));
        runForSeconds(70);
        List<List<Integer>> pairs = getDataflow("v").projectorNodeIds();
        assertThat(pairs.stream().flatMap(List::stream)).hasSize(12).doesNotHaveDuplicates();

        runAtHalfSpeed(pairs.getFirst(), 40);

        assertThat(getDataflow("v").projectorNodeIds()).isEqualTo(pairs);
    }

    @Test
    void explicitCountChangesNothingIfItEqualsTheAutomaticOne() {
        startCluster(12, _ -> ControllerCluster.ALL_ROLES);
        Dataflow original = getDataflow("v");
        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", 4));
        runForSeconds(5);

        assertThat(getDataflow("v")).isEqualTo(original);
    }

    private void startCluster(int nodeCount, IntFunction<List<Role>> rolesByNodeId) {
        cluster = new ControllerCluster(1, nodeCount, SETTINGS, rolesByNodeId);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
    }

    private Dataflow getDataflow(String viewName) {
        return cluster.listDataflows(Dataflow.State.ACTIVE).stream()
                .filter(dataflow -> dataflow.definition().relationName().equals(viewName))
                .findFirst()
                .orElseThrow();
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
