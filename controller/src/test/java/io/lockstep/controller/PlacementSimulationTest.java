package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs random faults, loads and membership changes under the {@link PlacementChecker}. */
class PlacementSimulationTest {
    private static final int DEAD_NODE_TIMEOUT_SECONDS = 30;
    private static final int EVENT_COUNT = 8;

    private ControllerCluster cluster;
    private PlacementChecker checker;
    private RandomGenerator random;
    private Plan tableScan;

    @Test
    void dataMovesOnlyForAStatedCause() {
        SeedRunner.runSeeds(8, seed -> new PlacementSimulationTest().runScenario(seed));
    }

    private void runScenario(long seed) {

        var settings = new ClusterSettings(8, 3, 3, ClusterSettings.AUTOMATIC, 2, 2, DEAD_NODE_TIMEOUT_SECONDS);
        cluster = new ControllerCluster(seed, 7 + (int) (seed % 4), settings, _ -> ControllerCluster.ALL_ROLES);
        random = cluster.simulation.random();
        tableScan = Plans.scanTable(cluster.createTable("t"));
        cluster.createView("v", tableScan);
        assertThat(cluster.getMetadata().shards()).allMatch(shard -> shard.targetVersion() == 0);
        checker = new PlacementChecker(cluster.getMetadata());

        for (int eventIndex = 0; eventIndex < EVENT_COUNT; eventIndex++) {
            switch (random.nextInt(4)) {
                case 0 -> pausePartition();
                case 1 -> restartNode();
                case 2 -> readOnePartition();
                default -> buildWhileANodeIsDown("view_" + eventIndex);
            }
            runForSeconds(5);
            if (eventIndex == EVENT_COUNT / 2) {
                changeMembership();
            }
        }

        assertThat(checker.getCopyCount())
                .as("copies after the membership change")
                .isPositive();
        assertThat(cluster.getMetadata().shards()).noneMatch(GroupPlacement::isMoving);
    }

    private void pausePartition() {
        Dataflow dataflow = cluster.listDataflows(Dataflow.State.ACTIVE).getFirst();
        Role role = random.nextBoolean() ? Role.VIEW : Role.PROJECTOR;
        int seconds = random.nextInt(4, 11);
        cluster.simulation
                .drawElement(dataflow.getNodeIds(role))
                .forEach(nodeId -> cluster.simulation.node(nodeId).pauseFor(Duration.ofSeconds(seconds)));
        runForSeconds(seconds);
    }

    private void restartNode() {
        int nodeId = drawNodeId();
        cluster.crashNode(nodeId);
        runForSeconds(random.nextInt(10));
        cluster.startNode(nodeId);
    }

    private void readOnePartition() {
        int busyPartition = random.nextInt(3);
        cluster.readLoadByPartition = partition -> partition == busyPartition ? 10_000_000 : 0;
        runForSeconds(30);
        cluster.readLoadByPartition = _ -> 0;
    }

    private void buildWhileANodeIsDown(String viewName) {
        int nodeId = drawNodeId();
        cluster.crashNode(nodeId);
        runForSeconds(4);
        var result = cluster.startChange(ControllerCluster.defineView(viewName, tableScan));
        runForSeconds(2);
        cluster.startNode(nodeId);
        cluster.awaitValue(result);
    }

    private void changeMembership() {
        switch (random.nextInt(3)) {
            case 0 -> cluster.startNode(cluster.members.lastKey() + 1);
            case 1 -> cluster.awaitValue(cluster.startAlterSystem("drain_node", drawNodeId()));
            default -> {
                cluster.crashNode(drawNodeId());
                runForSeconds(DEAD_NODE_TIMEOUT_SECONDS);
            }
        }
        runForSeconds(40);
    }

    private int drawNodeId() {
        return cluster.simulation.drawElement(List.copyOf(cluster.members.keySet()));
    }

    private void runForSeconds(int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            cluster.simulation.runFor(Duration.ofMillis(100));
            for (ControllerCluster.Member member : cluster.members.values()) {
                checker.checkMetadata(member.view().metadata(), cluster.simulation.nowNanos());
            }
        }
    }
}
