package io.lockstep.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupPlannerTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 21, 32, 64, 96})
    void nodesOfANewClusterLeadEquallyManyShards(int nodeCount) {
        List<ClusterNode> nodes = IntStream.range(0, nodeCount)
                .mapToObj(id -> new ClusterNode(
                        new NodeDescriptor(id, List.of(Role.SHARD), "zone" + id % 3, "", "", ""),
                        1,
                        ClusterNode.Liveness.UP,
                        false))
                .toList();

        List<Integer> leaderIds = Lists.transform(
                GroupPlanner.placeNewShards(nodes, ClusterSettings.DEFAULT), GroupPlacement::preferredLeaderId);

        assertThat(nodes)
                .allSatisfy(node -> assertThat(Collections.frequency(leaderIds, node.nodeId()))
                        .isBetween(64 / nodeCount, Math.ceilDiv(64, nodeCount)));
    }
}
