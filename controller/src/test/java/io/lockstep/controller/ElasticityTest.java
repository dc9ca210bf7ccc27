package io.lockstep.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.controller.feed.ClusterIdentity;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.RebalancingHold;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plans;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ElasticityTest {
    @Test
    void replicasSpanZonesAndLeadersAreSpread() {
        ControllerCluster cluster = new ControllerCluster(1, 6);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        List<GroupPlacement> shards = cluster.getMetadata().shards();
        assertThat(shards)
                .allSatisfy(shard ->
                        assertThat(shard.voters().stream().map(id -> id % 3)).containsExactlyInAnyOrder(0, 1, 2));
        for (int nodeId = 0; nodeId < 6; nodeId++) {
            assertThat(countShardReplicas(cluster, nodeId)).isEqualTo(6);
            assertThat(cluster.countLedShards(nodeId)).isEqualTo(2);
        }
    }

    @Test
    void addedNodeTakesWorkAndDrainedLeaderIsRemoved() {
        ControllerCluster cluster = new ControllerCluster(2, 3);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        int oldId = cluster.getLeaderId();
        int newId = oldId + 3;
        assertThat(cluster.awaitError(cluster.startAlterSystem("drain_node", oldId))
                        .message())
                .contains("2 would remain");

        cluster.startNode(newId);
        cluster.runUntil(() -> countShardReplicas(cluster, newId) == 6
                && cluster.getMetadata().listHostedRoles().get(newId).contains(Role.VIEW));
        assertThat(cluster.awaitError(cluster.startAlterSystem("remove_node", oldId))
                        .message())
                .contains("still hosts");

        cluster.awaitValue(cluster.startAlterSystem("drain_node", oldId));
        cluster.runUntil(
                () -> cluster.getMetadata().listHostedRoles().get(oldId).isEmpty());
        cluster.crashNode(oldId);
        assertThat(cluster.awaitError(cluster.startAlterSystem("remove_node", oldId))
                        .hint())
                .contains("until its state in lockstep.nodes is 'down'");
        cluster.awaitStable();
        cluster.awaitValue(cluster.startAlterSystem("remove_node", oldId));

        List<Integer> remainingIds = List.copyOf(cluster.members.keySet());
        remainingIds.forEach(cluster::crashNode);
        remainingIds.forEach(cluster::startNode);
        cluster.runUntil(() -> cluster.members.size() == 3);
        cluster.createTable("after_restart");
        assertThat(cluster.getMetadata().nodes()).containsOnlyKeys(remainingIds);
    }

    @Test
    void deadNodeIsReplacedOnlyAfterTheTimeoutAndTakesWorkAgainWhenItReturns() {
        ControllerCluster cluster = new ControllerCluster(3, 4);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.crashNode(1);
        cluster.simulation.runFor(Duration.ofSeconds(15));
        assertThat(cluster.getMetadata().isLive(1)).isFalse();
        assertThat(countShardReplicas(cluster, 1)).isEqualTo(12);

        cluster.runUntil(() -> cluster.getMetadata().listHostedRoles().get(1).isEmpty());
        assertThat(cluster.getMetadata().listGroups())
                .allSatisfy(group -> assertThat(group.voters()).containsExactly(0, 2, 3));

        cluster.startNode(1);
        cluster.runUntil(() -> countShardReplicas(cluster, 1) == 12);
        cluster.awaitStable();
    }

    @Test
    void controllerReplicaIsRemovedOnlyAfterTheIdentityFileExcludesIt() throws IOException {
        ControllerCluster cluster = new ControllerCluster(7, 4);
        ReplicationHost replication = cluster.getMember(2).replication();
        cluster.awaitValue(cluster.startAlterSystem("drain_node", 2));
        cluster.simulation.runUntil(
                () -> replication.findGroup(GroupPlacement.CONTROLLER_GROUP_ID) == null, Duration.ofSeconds(30));
        cluster.crashNode(2);
        ClusterIdentity identity = requireNonNull(
                ClusterIdentity.load(cluster.simulation.node(2).start().disk()));
        assertThat(identity.controllerVoters()).containsExactly(0, 1, 3);
    }

    @Test
    void controllerVotersReturnToAZoneAfterItsOutage() {
        ControllerCluster cluster = new ControllerCluster(5, 6);
        List<Integer> zoneNodeIds = List.of(2, 5);
        zoneNodeIds.forEach(cluster::crashNode);
        cluster.runUntil(() -> !cluster.getMetadata().controller().hostNodeIds().contains(2));
        cluster.awaitStable();
        int leaderId = cluster.getLeaderId();

        zoneNodeIds.forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        cluster.awaitStable();

        assertThat(cluster.getMetadata().controller().voters())
                .extracting(nodeId -> nodeId % 3)
                .containsExactlyInAnyOrder(0, 1, 2);
        assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
    }

    @Test
    void partitionsThatExceedTheMemoryOfANodeAreRefused() {
        ControllerCluster cluster = new ControllerCluster(6, 3);
        var scan = Plans.scanTable(cluster.createTable("t"));
        Map.of("view_partitions", 1024, "projector_partitions", 256)
                .forEach((name, count) -> assertThat(cluster.awaitError(cluster.startAlterSystem(name, count))
                                .sqlState())
                        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
        cluster.awaitValue(cluster.startAlterSystem("view_partitions", 200));
        cluster.createView("first", scan);

        assertThat(cluster.awaitError(cluster.startChange(ControllerCluster.defineView("second", scan)))
                        .sqlState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        cluster.awaitValue(cluster.startAlterSystem("view_partitions", 100));
        cluster.createView("second", scan);
    }

    @Test
    void partitionAndReplicaCountsChangeOnline() {
        ControllerCluster cluster = new ControllerCluster(4, 6);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.awaitValue(cluster.startAlterSystem("view_partitions", 3));
        cluster.awaitValue(cluster.startAlterSystem("projector_partitions", 2));
        cluster.runUntil(() -> getActiveDataflow(cluster).projectorNodeIds().size() == 2);
        Dataflow repartitioned = getActiveDataflow(cluster);
        assertThat(Iterables.concat(repartitioned.viewNodeIds())).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);

        cluster.awaitValue(cluster.startAlterSystem("view_replicas", 3));
        cluster.runUntil(
                () -> getActiveDataflow(cluster).viewNodeIds().stream().allMatch(nodeIds -> nodeIds.size() == 3));
        assertThat(getActiveDataflow(cluster).id()).isEqualTo(repartitioned.id());
    }

    @Test
    void lostViewPartitionIsRebuiltOnOtherNodes() {
        ClusterSettings settings = new ClusterSettings(2, 3, 2, 2, 1, 2, 300);
        ControllerCluster cluster = new ControllerCluster(
                5,
                7,
                settings,
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR) : List.of(Role.VIEW));
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        Dataflow lost = getActiveDataflow(cluster);
        cluster.isScanning = dataflow -> dataflow.id() == lost.id();
        lost.viewNodeIds().getFirst().forEach(cluster::crashNode);
        cluster.runUntil(() -> getActiveDataflow(cluster).id() != lost.id());
        assertThat(getActiveDataflow(cluster).viewNodeIds())
                .containsExactly(lost.viewNodeIds().get(1), lost.viewNodeIds().get(1));
    }

    @Test
    void addedNodeReceivesNothingUntilABuildAndAHoldHaveEnded() {
        ControllerCluster cluster = new ControllerCluster(10, 3);
        var scan = Plans.scanTable(cluster.createTable("t"));
        cluster.createView("first", scan);
        cluster.isScanning = dataflow -> dataflow.state() == Dataflow.State.BUILDING;
        var build = cluster.startChange(ControllerCluster.defineView("second", scan));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.startNode(3);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getMetadata().listHostedRoles().get(3)).isEmpty();

        Endpoint endpoint = cluster.simulation.node(0).process().network().bindEphemeral(0, (_, _) -> {});
        Cancellable hold = RebalancingHold.start(endpoint, cluster.getMember(0).view());
        cluster.isScanning = _ -> false;
        cluster.awaitValue(build);
        cluster.crashNode(1);
        cluster.startNode(1);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getMetadata().listHostedRoles().get(3)).isEmpty();

        hold.cancel();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getMetadata().listHostedRoles().get(3)).contains(Role.SHARD, Role.VIEW);
    }

    @Test
    void deadViewNodeMovesNoOtherIfItsPartitionHasEnoughReplicas() {
        var settings = new ClusterSettings(2, 3, 3, ClusterSettings.AUTOMATIC, 1, 2, 5);
        ControllerCluster cluster = new ControllerCluster(11, 9, settings, _ -> ControllerCluster.ALL_ROLES);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        List<List<Integer>> initial = getActiveDataflow(cluster).viewNodeIds();

        cluster.crashNode(initial.getLast().getLast());
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(getActiveDataflow(cluster).viewNodeIds())
                .containsExactly(initial.get(0), initial.get(1), initial.get(2).subList(0, 2));
    }

    @Test
    void nodesStayUpWhileTheyReceiveReplicas() {
        ControllerCluster cluster = new ControllerCluster(8, 4);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.awaitValue(cluster.startAlterSystem("drain_node", 2));

        cluster.runUntil(() -> {
            assertThat(cluster.members.values())
                    .allMatch(member -> member.host().isCaughtUp());
            return cluster.getMetadata().listHostedRoles().get(2).isEmpty();
        });
    }

    @Test
    void pausedNodeLeadsNothingUntilItsViewsHaveCaughtUp() {
        ControllerCluster cluster = new ControllerCluster(9, 3);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        ClusterView pausedView = cluster.getMember(2).host().clusterView();
        long appliedCut = pausedView.latestCut().number();
        cluster.lagCutsByNodeId =
                nodeId -> nodeId == 2 ? (int) (pausedView.latestCut().number() - appliedCut) : 0;
        cluster.simulation.node(2).pauseFor(Duration.ofSeconds(5));

        writeFor(cluster, Duration.ofSeconds(12));
        assertThat(cluster.getMember(2).host().isCaughtUp()).isFalse();
        assertThat(cluster.countLedShards(2)).isZero();

        cluster.lagCutsByNodeId = _ -> 0;
        writeFor(cluster, Duration.ofSeconds(2));
        assertThat(cluster.countLedShards(2))
                .as("one transfer from each busy node")
                .isLessThanOrEqualTo(2);
        writeFor(cluster, Duration.ofSeconds(8));
        assertThat(cluster.countLedShards(2)).isEqualTo(4);
    }

    @Test
    void invalidSettingsAreRefused() {
        ControllerCluster cluster = new ControllerCluster(6, 3);
        assertThat(cluster.awaitError(cluster.startAlterSystem("view_partitions", -1))
                        .message())
                .contains("between 0 and");
        assertThat(cluster.awaitError(cluster.startAlterSystem("shards", 8)).message())
                .contains("cannot be changed");
        assertThat(cluster.awaitError(cluster.startAlterSystem("work_mem", 8)).message())
                .contains("unrecognized");
        assertThat(cluster.awaitError(cluster.startAlterSystem("drain_node", 8)).message())
                .contains("does not exist");
    }

    private static void writeFor(ControllerCluster cluster, Duration duration) {
        for (int millis = 0; millis < duration.toMillis(); millis++) {
            cluster.write(millis % cluster.getMetadata().shardCount());
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
    }

    private static Dataflow getActiveDataflow(ControllerCluster cluster) {
        return Iterables.getOnlyElement(cluster.listDataflows(Dataflow.State.ACTIVE));
    }

    private static long countShardReplicas(ControllerCluster cluster, int nodeId) {
        return cluster.getMetadata().shards().stream()
                .filter(shard -> shard.voters().contains(nodeId))
                .count();
    }
}
