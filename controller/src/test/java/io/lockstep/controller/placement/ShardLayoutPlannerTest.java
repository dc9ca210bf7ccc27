package io.lockstep.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ShardLane;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLayoutPlannerTest {
    /** A zone count of 1000 gives each node a zone of its own. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 1000})
    void newClusterHasFewPeersPerNodeAndUsesAllNodes(int zoneCount) {
        for (int nodeCount = 3; nodeCount <= 220; nodeCount += 1 + nodeCount / 40) {
            List<ClusterNode> hosts = createHosts(nodeCount, nodeId -> "zone" + nodeId % zoneCount);
            List<List<Integer>> layout = planLayout(hosts, List.of());

            assertAligned(hosts, layout, Math.min(zoneCount, 3));
            assertThat(ShardLayoutPlanner.isComplete(hosts, ClusterSettings.DEFAULT, layout))
                    .as("%s nodes", nodeCount)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 1000})
    void layoutStaysAlignedWhileNodesAreReplaced(int zoneCount) {
        Random random = new Random(zoneCount);
        List<ClusterNode> hosts = createHosts(24, nodeId -> "zone" + nodeId % zoneCount);
        List<List<Integer>> layout = planLayout(hosts, List.of());
        for (int nodeId = 24; nodeId < 124; nodeId++) {
            ClusterNode lost = hosts.remove(random.nextInt(hosts.size()));
            List<List<Integer>> reduced = planLayout(hosts, layout);
            assertAligned(hosts, reduced, Math.min(zoneCount, 3));
            assertThat(countCopies(layout, reduced)).isLessThanOrEqualTo(32);

            hosts.add(createHost(nodeId, lost.descriptor().zone()));
            layout = planLayout(hosts, reduced);
            assertAligned(hosts, layout, Math.min(zoneCount, 3));
            assertThat(layout.stream().distinct()).hasSize(8);
            assertThat(countCopies(reduced, layout)).isLessThanOrEqualTo(32);
        }
    }

    @Test
    void everyNodeOfANewClusterUsesAllItsLanes() {
        List<List<Integer>> layout = planLayout(createHosts(24, nodeId -> "zone" + nodeId % 3), List.of());

        for (int nodeId = 0; nodeId < 24; nodeId++) {
            int[] countsByLane = new int[4];
            for (int shardId = 0; shardId < layout.size(); shardId++) {
                countsByLane[ShardLane.ofShard(shardId, 4).index()] +=
                        layout.get(shardId).contains(nodeId) ? 1 : 0;
            }
            assertThat(countsByLane).containsOnly(2);
        }
    }

    @Test
    void soleNodeOfAZoneHostsEveryShard() {
        List<ClusterNode> hosts = createHosts(9, nodeId -> nodeId == 0 ? "small" : "zone" + nodeId % 2);

        assertThat(planLayout(hosts, List.of())).allMatch(nodeIds -> nodeIds.contains(0));
    }

    private static void assertAligned(List<ClusterNode> hosts, List<List<Integer>> layout, int expectedZoneCount) {
        for (List<Integer> nodeIds : layout) {
            assertThat(nodeIds).hasSize(3);
            assertThat(hosts.stream()
                            .filter(host -> nodeIds.contains(host.nodeId()))
                            .map(host -> host.descriptor().zone())
                            .distinct())
                    .hasSize(expectedZoneCount);
        }
        long nodesInLargerCells = hosts.stream()
                .filter(host -> layout.stream()
                                .filter(nodeIds -> nodeIds.contains(host.nodeId()))
                                .distinct()
                                .count()
                        > 1)
                .count();
        assertThat(nodesInLargerCells).as("of %s nodes", hosts.size()).isLessThanOrEqualTo(8);
    }

    private static long countCopies(List<List<Integer>> before, List<List<Integer>> after) {
        return IntStream.range(0, before.size())
                .mapToLong(shardId -> after.get(shardId).stream()
                        .filter(nodeId -> !before.get(shardId).contains(nodeId))
                        .count())
                .sum();
    }

    private static List<List<Integer>> planLayout(List<ClusterNode> hosts, List<List<Integer>> currentSets) {
        return ShardLayoutPlanner.planLayout(hosts, ClusterSettings.DEFAULT, currentSets);
    }

    private static List<ClusterNode> createHosts(int count, IntFunction<String> zoneByNodeId) {
        return new ArrayList<>(IntStream.range(0, count)
                .mapToObj(nodeId -> createHost(nodeId, zoneByNodeId.apply(nodeId)))
                .toList());
    }

    private static ClusterNode createHost(int nodeId, String zone) {
        return new ClusterNode(
                new NodeDescriptor(nodeId, List.of(Role.SHARD), zone, "", "", ""), 1, ClusterNode.Liveness.UP, false);
    }
}
