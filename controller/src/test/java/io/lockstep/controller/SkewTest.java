package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class SkewTest {
    @Test
    void slowNodeLosesItsLeadershipsUntilItHasRecovered() {
        ControllerCluster cluster = warmUp(new ControllerCluster(1, 3));
        int slowId = cluster.getLeaderId();

        runWithSlowNodes(cluster, List.of(slowId));

        assertThat(listSlowNodeIds(cluster)).containsExactly(slowId);
        assertThat(cluster.getMetadata().listGroups()).noneMatch(group -> group.leaderId() == slowId);

        cluster.simulation.runFor(Duration.ofMinutes(3));
        assertThat(cluster.countLedShards(slowId)).isEqualTo(4);
        assertThat(listSlowNodeIds(cluster)).isEmpty();
    }

    @Test
    void leadershipsFollowASixthOfTheMachinesAtHalfSpeed() {
        ControllerCluster cluster = warmUp(new ControllerCluster(
                6, 12, new ClusterSettings(48, 3, 1, 1, 1, 1, 300), _ -> ControllerCluster.ALL_ROLES));
        List<GroupPlacement> initial = cluster.getMetadata().shards();
        for (List<Integer> slowIds : List.of(List.of(0, 4), List.of(7, 11), List.of(2, 3), List.of(9, 5))) {
            runAtHalfSpeed(cluster, Duration.ofSeconds(2), slowIds::contains);
            assertThat(slowIds)
                    .allMatch(nodeId -> cluster.countLedShards(nodeId) <= 2)
                    .doesNotContain(cluster.getLeaderId());

            runAtHalfSpeed(cluster, Duration.ofSeconds(58), slowIds::contains);

            assertThat(listSlowNodeIds(cluster)).containsExactlyInAnyOrderElementsOf(slowIds);
            assertThat(cluster.members.keySet())
                    .allMatch(nodeId -> slowIds.contains(nodeId)
                            ? cluster.countLedShards(nodeId) == 0
                            : Range.closed(4, 6).contains(cluster.countLedShards(nodeId)));
        }
        assertThat(cluster.getMetadata().shards())
                .extracting(GroupPlacement::hostNodeIds)
                .isEqualTo(Lists.transform(initial, GroupPlacement::hostNodeIds));
    }

    @Test
    void leadershipsLeaveTheSlowestOfNoisyMachinesAndNoOthers() {
        ControllerCluster cluster = new ControllerCluster(
                9, 12, new ClusterSettings(48, 3, 1, 1, 1, 1, 300), _ -> ControllerCluster.ALL_ROLES);
        Set<Integer> slowIds = new HashSet<>();
        for (int nodeId : cluster.members.keySet()) {
            scheduleStalls(cluster.simulation, nodeId, id -> slowIds.contains(id) ? 0.45 : 0.1);
        }
        warmUp(cluster);

        for (List<Integer> nextIds : List.of(List.of(0, 4), List.of(7, 11), List.of(2, 3), List.of(9, 6))) {
            slowIds.clear();
            slowIds.addAll(nextIds);
            cluster.simulation.runFor(Duration.ofSeconds(2));
            assertThat(slowIds)
                    .allMatch(nodeId -> cluster.countLedShards(nodeId) <= 2)
                    .doesNotContain(cluster.getLeaderId());

            // By then the nodes that were slow before have recovered.
            cluster.simulation.runFor(Duration.ofSeconds(33));
            for (int second = 35; second < 60; second++) {
                cluster.simulation.runFor(Duration.ofSeconds(1));
                assertThat(cluster.getMetadata().nodes().values())
                        .allMatch(node -> slowIds.contains(node.nodeId())
                                ? node.capacityPercent() <= 25
                                : node.capacityPercent() == 100);
            }
        }
    }

    @Test
    void leadershipsLeaveANodeWhoseMessagesQueueButNotOneThatIsFarAway() {
        ControllerCluster cluster = new ControllerCluster(11, 6);
        Map<Integer, Long> delayMillisByNodeId = new HashMap<>(Map.of(4, 20L));
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            long delayMillis = delayMillisByNodeId.getOrDefault(sender.nodeId(), 0L);
            if (delayMillis == 0 || sender.nodeId() == destination.nodeId()) {
                return message;
            }
            cluster.simulation.schedule(
                    MILLISECONDS.toNanos(delayMillis),
                    () -> cluster.simulation.network().deliver(sender, destination, message));
            return null;
        });
        // Its next process has only known this distance.
        cluster.crashNode(4);
        cluster.startNode(4);
        warmUp(cluster);
        runWithWrites(cluster, Duration.ofSeconds(5));
        assertThat(listSlowNodeIds(cluster)).isEmpty();

        delayMillisByNodeId.put(1, 60L);
        runWithWrites(cluster, Duration.ofMillis(2500));

        assertThat(listSlowNodeIds(cluster)).containsExactly(1);
        assertThat(cluster.countLedShards(1)).isZero();
    }

    @Test
    void nodeThatRestartsUnderLoadStartsWithoutLeadershipsAndWaitsWhileItIsDelayed() {
        ControllerCluster cluster = warmUp(new ControllerCluster(12, 3));
        int nodeId = (cluster.getLeaderId() + 1) % 3;
        cluster.crashNode(nodeId);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.startNode(nodeId);

        for (int i = 0; i < 200; i++) {
            cluster.simulation.node(nodeId).occupyLoopsFor(Duration.ofMillis(50));
            runWithWrites(cluster, Duration.ofMillis(100));
        }
        assertThat(cluster.getMetadata().nodes().get(nodeId).isUp()).isTrue();
        assertThat(cluster.countLedShards(nodeId)).isZero();

        runWithWrites(cluster, Duration.ofSeconds(20));
        assertThat(cluster.countLedShards(nodeId)).isEqualTo(4);
    }

    @Test
    void stalledLeaderOfDedicatedControllersHandsOver() {
        ControllerCluster cluster = warmUp(startDedicatedNodes());
        int stalledId = cluster.getLeaderId();

        runAtHalfSpeed(cluster, Duration.ofSeconds(2), nodeId -> nodeId == stalledId);

        assertThat(cluster.getLeaderId()).isNotEqualTo(stalledId);
    }

    @Test
    void controllerStaysOnANodeThatRecoversOnceItsShardsHaveLeft() {
        ControllerCluster cluster = warmUp(new ControllerCluster(7, 3));
        int leaderId = cluster.getLeaderId();

        for (int second = 0; second < 60; second++) {
            runOverloaded(cluster, Duration.ofSeconds(1), id -> id == leaderId && cluster.countLedShards(id) > 2);
            assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
        }

        assertThat(cluster.getMetadata().nodes().get(leaderId).capacityPercent())
                .isLessThan(100);
    }

    @Test
    void burstsOfStallsOnEachMachineInTurnDoNotMoveTheController() {
        ControllerCluster cluster = new ControllerCluster(15, 6);
        Set<Integer> noisyIds = new HashSet<>();
        for (int nodeId : cluster.members.keySet()) {
            scheduleStalls(cluster.simulation, nodeId, id -> noisyIds.contains(id) ? 0.25 : 0.04);
        }
        int leaderId = warmUp(cluster).getLeaderId();
        Set<Integer> markedIds = new HashSet<>();

        for (int turn = 0; turn < 12; turn++) {
            noisyIds.add(turn % 6);
            cluster.simulation.runFor(Duration.ofSeconds(4));
            markedIds.addAll(listSlowNodeIds(cluster));
            noisyIds.clear();
            cluster.simulation.runFor(Duration.ofSeconds(6));
            assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
        }

        assertThat(markedIds).contains(leaderId);
    }

    @Test
    void projectorsSpreadOverTheReplicaSetsAndTheirNodesLeadFewerShards() {
        ControllerCluster cluster = new ControllerCluster(
                14, 24, new ClusterSettings(64, 3, 8, 3, 8, 2, 300), _ -> ControllerCluster.ALL_ROLES);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        Set<Integer> projectorIds = ImmutableSet.copyOf(
                Iterables.concat(Iterables.getOnlyElement(cluster.listDataflows(Dataflow.State.ACTIVE))
                        .projectorNodeIds()));
        assertThat(cluster.getMetadata().shards())
                .allSatisfy(shard -> assertThat(shard.voters())
                        .filteredOn(projectorIds::contains)
                        .hasSize(2));
        assertThat(cluster.members.keySet())
                .allSatisfy(nodeId ->
                        assertThat(cluster.countLedShards(nodeId)).isEqualTo(projectorIds.contains(nodeId) ? 2 : 4));
    }

    @Test
    void stallsOfAllMachinesMakeNoNodeSlow() {
        ControllerCluster cluster = warmUp(new ControllerCluster(10, 6));
        cluster.members.keySet().forEach(nodeId -> scheduleStalls(cluster.simulation, nodeId, _ -> 0.45));

        for (int second = 0; second < 120; second++) {
            cluster.simulation.runFor(Duration.ofSeconds(1));
            assertThat(listSlowNodeIds(cluster)).isEmpty();
        }
    }

    @Test
    void twoSlowNodesOfATrioGiveUpAllLeadershipsAndTheControllersMajority() {
        ControllerCluster cluster = warmUp(new ControllerCluster(
                8, 12, new ClusterSettings(48, 3, 1, 1, 1, 1, 300), _ -> ControllerCluster.ALL_ROLES));
        List<Integer> slowIds = List.of(0, 1);

        runAtHalfSpeed(cluster, Duration.ofSeconds(10), slowIds::contains);

        assertThat(cluster.countLedShards(2)).isEqualTo(12);
        GroupPlacement controller = cluster.getMetadata().controller();
        assertThat(controller.voters()).filteredOn(slowIds::contains).hasSize(1);
        assertThat(controller.voters()).extracting(nodeId -> nodeId % 3).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(slowIds).doesNotContain(controller.leaderId());

        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.members.keySet()).allMatch(nodeId -> cluster.countLedShards(nodeId) == 4);
        assertThat(cluster.getMetadata().controller().targetVersion()).isEqualTo(controller.targetVersion());
    }

    @Test
    void nodeKeepsTheLeadershipsThatItCanCarryAndRarelyTriesMore() {
        ControllerCluster cluster = warmUp(new ControllerCluster(7, 3));
        IntPredicate isOverloaded = nodeId -> nodeId == 1 && cluster.countLedShards(1) > 2;
        runOverloaded(cluster, Duration.ofMinutes(5), isOverloaded);

        Multiset<Integer> secondsByLeaderCount = HashMultiset.create();
        for (int second = 0; second < 600; second++) {
            runOverloaded(cluster, Duration.ofSeconds(1), isOverloaded);
            secondsByLeaderCount.add(cluster.countLedShards(1));
        }

        assertThat(secondsByLeaderCount.count(2)).as("%s", secondsByLeaderCount).isGreaterThan(590);
    }

    @Test
    void slowNodeKeepsItsOnlyShardIfEveryOtherNodeLeadsOne() {
        ControllerCluster cluster = warmUp(new ControllerCluster(
                5, 3, new ClusterSettings(3, 3, 1, 1, 1, 1, 300), _ -> ControllerCluster.ALL_ROLES));

        runWithSlowNodes(cluster, List.of(1));

        assertThat(listSlowNodeIds(cluster)).containsExactly(1);
        assertThat(cluster.countLedShards(1)).isEqualTo(1);
    }

    @Test
    void busyLeaderOfDedicatedControllersIsNotSlow() {
        ControllerCluster cluster = warmUp(startDedicatedNodes());

        runWithSlowNodes(cluster, List.of(cluster.getLeaderId()));

        assertThat(listSlowNodeIds(cluster)).isEmpty();
    }

    @Test
    void warmUpOnePauseAndCommonOverloadMakeNoNodeSlow() {
        ControllerCluster cluster = new ControllerCluster(2, 3);
        runWithSlowNodes(cluster, List.of(1));
        assertThat(listSlowNodeIds(cluster)).isEmpty();

        warmUp(cluster);
        cluster.simulation.node(1).pauseFor(Duration.ofSeconds(2));
        cluster.simulation.runFor(Duration.ofSeconds(4));
        assertThat(listSlowNodeIds(cluster)).isEmpty();

        runWithSlowNodes(cluster, List.of(0, 1, 2));
        assertThat(listSlowNodeIds(cluster)).isEmpty();
    }

    @Test
    void shardOfALostLeaderMovesToTheNodeThatLeadsNone() {
        ControllerCluster cluster = startDedicatedNodes();
        for (int round = 0; round < 6; round++) {
            cluster.simulation.runFor(Duration.ofSeconds(3));
            int lostId = cluster.getMetadata().shards().get(round % 2).leaderId();
            cluster.crashNode(lostId);
            cluster.simulation.runFor(Duration.ofSeconds(6));

            assertThat(cluster.getMetadata().shards())
                    .extracting(GroupPlacement::leaderId)
                    .doesNotHaveDuplicates();
            cluster.startNode(lostId);
        }
    }

    @Test
    void lastingImbalanceOfReadsMovesViewNodesOnce() {
        ControllerCluster cluster = startPartitionedViews();
        List<List<Integer>> initial = getViewLayout(cluster);
        cluster.readLoadByPartition = partition -> partition == 1 ? 2_000_000 : 300_000;
        cluster.simulation.runFor(Duration.ofMinutes(9));
        assertThat(getViewLayout(cluster)).isEqualTo(initial);

        cluster.simulation.runFor(Duration.ofMinutes(2));
        List<List<Integer>> balanced = getViewLayout(cluster);
        assertThat(balanced).extracting(List::size).containsExactly(3, 9, 3, 3);
        assertThat(Iterables.concat(balanced)).doesNotHaveDuplicates();
        cluster.simulation.runFor(Duration.ofMinutes(2));
        assertThat(getViewLayout(cluster)).isEqualTo(balanced);

        cluster.readLoadByPartition = _ -> 0;
        cluster.startNode(18);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(getViewLayout(cluster)).extracting(List::size).containsExactly(4, 9, 3, 3);
    }

    @Test
    void briefOrLightReadsMoveNoReplica() {
        ControllerCluster cluster = startPartitionedViews();
        List<List<Integer>> initial = getViewLayout(cluster);
        cluster.readLoadByPartition = partition -> partition == 1 ? 10_000 : 0;
        // Any imbalance is ignored for 10 minutes, so only a longer one tests the minimum load.
        cluster.simulation.runFor(Duration.ofMinutes(12));
        cluster.readLoadByPartition = partition -> partition == 1 ? 10_000_000 : 0;
        cluster.simulation.runFor(Duration.ofSeconds(4));
        cluster.readLoadByPartition = _ -> 0;
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(getViewLayout(cluster)).isEqualTo(initial);
    }

    /** Commits 1,000 entries per second. */
    private static void runWithWrites(ControllerCluster cluster, Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            for (int shardId = 0; shardId < 10; shardId++) {
                cluster.write(shardId);
            }
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private static ControllerCluster warmUp(ControllerCluster cluster) {
        cluster.simulation.runFor(Duration.ofSeconds(61));
        return cluster;
    }

    private static ControllerCluster startDedicatedNodes() {
        return new ControllerCluster(
                3, 6, new ClusterSettings(2, 3, 1, 1, 1, 1, 300), id -> List.of(id < 3 ? Role.CONTROLLER : Role.SHARD));
    }

    private static ControllerCluster startPartitionedViews() {
        ControllerCluster cluster = new ControllerCluster(
                4,
                18,
                new ClusterSettings(2, 3, 4, ClusterSettings.AUTOMATIC, 1, 2, 300),
                _ -> ControllerCluster.ALL_ROLES);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        return cluster;
    }

    private static List<List<Integer>> getViewLayout(ControllerCluster cluster) {
        return Iterables.getOnlyElement(cluster.listDataflows(Dataflow.State.ACTIVE))
                .viewNodeIds();
    }

    /** For 10 s, the event loops of the nodes are free for only 7 of every 37 ms. */
    private static void runWithSlowNodes(ControllerCluster cluster, List<Integer> nodeIds) {
        for (int i = 0; i < 270; i++) {
            nodeIds.forEach(nodeId -> cluster.simulation.node(nodeId).occupyLoopsFor(Duration.ofMillis(30)));
            cluster.simulation.runFor(Duration.ofMillis(37));
        }
    }

    /** Pauses the selected nodes for 50 of every 100 ms, as a CPU quota does. */
    private static void runAtHalfSpeed(ControllerCluster cluster, Duration duration, IntPredicate isSelected) {
        runWithDelays(cluster, duration, isSelected, SimulatedNode::pauseFor);
    }

    private static void runOverloaded(ControllerCluster cluster, Duration duration, IntPredicate isSelected) {
        runWithDelays(cluster, duration, isSelected, SimulatedNode::occupyLoopsFor);
    }

    private static void runWithDelays(
            ControllerCluster cluster,
            Duration duration,
            IntPredicate isSelected,
            BiConsumer<SimulatedNode, Duration> delay) {
        for (long millis = 0; millis < duration.toMillis(); millis += 100) {
            cluster.members.keySet().stream()
                    .filter(isSelected::test)
                    .forEach(nodeId -> delay.accept(cluster.simulation.node(nodeId), Duration.ofMillis(50)));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }

    /** Pauses the node for 5 ms at a time on average, as a hypervisor does. */
    private static void scheduleStalls(Simulation simulation, int nodeId, IntToDoubleFunction stallShares) {
        double share = stallShares.applyAsDouble(nodeId);
        long runNanos = Math.round(simulation.random().nextExponential() * 5e6 * (1 - share) / share);
        long stallNanos = Math.round(simulation.random().nextExponential() * 5e6);
        simulation.schedule(runNanos, () -> {
            simulation.node(nodeId).pauseFor(Duration.ofNanos(stallNanos));
            simulation.schedule(stallNanos, () -> scheduleStalls(simulation, nodeId, stallShares));
        });
    }

    private static List<Integer> listSlowNodeIds(ControllerCluster cluster) {
        return cluster.getMetadata().nodes().values().stream()
                .filter(ClusterNode::isSlow)
                .map(ClusterNode::nodeId)
                .toList();
    }
}
