package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.ControllerCluster.Result;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutChainTest {
    @Test
    void idleClusterMakesNoCutsAndNoMetadata() {
        ControllerCluster cluster = new ControllerCluster(1, 3);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.simulation.runFor(Duration.ofSeconds(80));
        long cutNumber = cluster.getLatestCut().number();
        long version = cluster.getMetadata().version();
        cluster.simulation.runFor(Duration.ofSeconds(80));
        assertThat(cluster.getLatestCut().number()).isEqualTo(cutNumber);
        assertThat(cluster.getMetadata().version()).isEqualTo(version);
        assertThat(cluster.getMetadata().retainedCut().number()).isEqualTo(cutNumber);
    }

    @Test
    void cutRateIsLimitedUnderLoadAndKeptWhileViewsLag() {
        ControllerCluster cluster = new ControllerCluster(2, 3);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        assertThat(countCutsInLoadedSecond(cluster)).isBetween(250L, 360L);

        cluster.maxAppliedCut = cluster.getLatestCut().number();
        countCutsInLoadedSecond(cluster);
        countCutsInLoadedSecond(cluster);
        assertThat(countCutsInLoadedSecond(cluster)).isBetween(250L, 360L);
    }

    @Test
    void cutRateIsKeptWhileCutsCommitSlowly() {
        ControllerCluster cluster = new ControllerCluster(2, 3);
        Simulation simulation = cluster.simulation;
        simulation.network().setInterceptor((sender, destination, message) -> {
            simulation.schedule(
                    Duration.ofMillis(15).toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });
        countCutsInLoadedSecond(cluster);

        assertThat(countCutsInLoadedSecond(cluster)).isBetween(250L, 360L);
    }

    private static long countCutsInLoadedSecond(ControllerCluster cluster) {
        long firstNumber = cluster.getLatestCut().number();
        for (int i = 0; i < 10_000; i++) {
            cluster.write(i % 12);
            cluster.simulation.runFor(Duration.ofNanos(100_000));
        }
        return cluster.getLatestCut().number() - firstNumber;
    }

    @Test
    void freshCutCoversCommitsWhoseReportsWereLost() {
        ControllerCluster cluster = new ControllerCluster(3, 3);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof FeedMessage.GroupReport ? null : message);
        long[] indexes = IntStream.range(0, 12).mapToLong(cluster::write).toArray();
        cluster.simulation.runFor(Duration.ofMillis(500));
        assertThat(cluster.getLatestCut().indexes()).isNotEqualTo(indexes);
        long number = cluster.awaitValue(startFreshCut(cluster));
        assertThat(cluster.awaitValue(startFetch(cluster, number)).getFirst().indexes())
                .isEqualTo(indexes);
    }

    @Test
    void freshCutDoesNotReuseAnEarlierRound() {
        ControllerCluster cluster = new ControllerCluster(3, 3);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.awaitValue(startFreshCut(cluster));
        cluster.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof FeedMessage.GroupReport ? null : message);
        long[] indexes = IntStream.range(0, 12).mapToLong(cluster::write).toArray();
        // A fresh cut need not cover an entry that has not committed.
        cluster.simulation.runFor(Duration.ofMillis(20));
        assertThat(cluster.getLatestCut().indexes()).isNotEqualTo(indexes);

        long number = cluster.awaitValue(startFreshCut(cluster));

        assertThat(cluster.awaitValue(startFetch(cluster, number)).getFirst().indexes())
                .isEqualTo(indexes);
    }

    @Test
    void deadShardStopsFreshCutsButNotOtherShards() {
        ClusterSettings settings = new ClusterSettings(2, 1, 1, 0, 1, 1, 300);
        ControllerCluster cluster =
                new ControllerCluster(4, 5, settings, id -> List.of(id < 3 ? Role.CONTROLLER : Role.SHARD));
        cluster.crashNode(cluster.getMetadata().shards().get(1).leaderId());
        cluster.awaitCovered(0, cluster.write(0));
        SqlError error = cluster.awaitError(startFreshCut(cluster));
        assertThat(error.sqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
        assertThat(error.message()).contains("shard 1");
    }

    @Test
    void chainSurvivesPowerLossAndAnEmptyDiskUntilItExpires() {
        ControllerCluster cluster = new ControllerCluster(5, 3);
        while (cluster.getLatestCut().number() < 3000) {
            cluster.write(0);
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        cluster.simulation.runFor(Duration.ofSeconds(7));
        List<Cut> expected = cluster.awaitValue(startFetch(cluster, 5));
        IntStream.range(0, 3).forEach(cluster::crashNode);
        cluster.simulation.node(0).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        IntStream.range(0, 3).forEach(cluster::startNode);
        cluster.runUntil(() -> cluster.members.size() == 3);
        assertThat(cluster.awaitValue(startFetch(cluster, 5)))
                .hasSize(100)
                .usingRecursiveComparison()
                .isEqualTo(expected);

        cluster.runUntil(() -> cluster.getMetadata().retainedCut().number() >= 3000);
        assertThat(cluster.awaitError(startFetch(cluster, 5)).sqlState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
    }

    @Test
    void isolatedLeaderDoesNotReportSequenceCallCounts() {
        ControllerCluster cluster = new ControllerCluster(1, 3);
        cluster.awaitValue(cluster.startChange(new CatalogChange.CreateSequence(
                new Sequence(0, "s", SqlType.BIGINT, 1, 1, 1, Long.MAX_VALUE, 0, 0, 1, 0))));
        int leaderId = cluster.getLeaderId();
        List<Integer> followerIds = List.of((leaderId + 1) % 3, (leaderId + 2) % 3);
        cluster.simulation.network().partition(List.of(leaderId), followerIds);

        Result<long[]> callCounts = cluster.startCall(
                leaderId,
                client -> client.fetchSequenceCallCounts(List.of(Catalog.FIRST_ID))
                        .thenApply(counts -> counts.callCounts()));
        cluster.awaitValue(cluster.<Long>startCall(
                followerIds.getFirst(), client -> client.allocateSequenceRange(Catalog.FIRST_ID, 7)));
        cluster.simulation.network().heal();

        assertThat(cluster.awaitValue(callCounts)).containsExactly(7);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void cutsAndSequenceRangesStayUniqueUnderFaults(long seed) {
        ControllerCluster cluster = new ControllerCluster(seed, 4);
        Simulation simulation = cluster.simulation;
        cluster.awaitValue(cluster.startChange(new CatalogChange.CreateSequence(
                new Sequence(0, "s", SqlType.BIGINT, 1, 1, 1, Long.MAX_VALUE, 0, 0, 1, 0))));
        simulation
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(2), 0.03, 0.05, 0.05, Duration.ofMillis(300)));
        List<Result<Long>> ranges = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            int faultyNodeId = simulation.random().nextInt(3);
            switch (simulation.random().nextInt(3)) {
                case 0 -> cluster.crashNode(faultyNodeId);
                case 1 -> simulation.network().partition(List.of(faultyNodeId), List.of(0, 1, 2, 3));
                default -> simulation.network().blockLink(faultyNodeId, 3);
            }
            for (int step = 0; step < 400; step++) {
                if (step == 200) {
                    simulation.network().heal();
                    IntStream.of(faultyNodeId)
                            .filter(id -> !simulation.node(id).isRunning())
                            .forEach(cluster::startNode);
                }
                cluster.write(step % 12);
                ranges.add(cluster.startCall(3, client -> client.allocateSequenceRange(Catalog.FIRST_ID, 1)));
                simulation.runFor(Duration.ofMillis(20));
            }
        }
        simulation.network().setConditions(NetworkConditions.HEALTHY);
        simulation.runFor(Duration.ofSeconds(10));
        cluster.awaitStable();
        IntStream.range(0, 12).forEach(shardId -> cluster.awaitCovered(shardId, cluster.write(shardId)));
        assertThat(ranges.stream().map(cluster::awaitValue).sorted().toList())
                .isEqualTo(LongStream.range(0, ranges.size()).boxed().toList());
    }

    @Test
    void forcedRecoveryFromAnOldDiskNeverReusesACutNumberOrDataflow() {
        ControllerCluster cluster = new ControllerCluster(6, 3);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.crashNode(0);
        cluster.awaitStable();
        IntStream.range(0, 50).forEach(_ -> cluster.awaitCovered(0, cluster.write(0)));
        Cut lostCut = cluster.getLatestCut();
        Set<Long> oldDataflowIds = cluster.getMetadata().dataflows().keySet();
        List.of(1, 2).forEach(cluster::crashNode);

        cluster.startNodeAcceptingLossOf(0, List.of(1, 2));
        cluster.runUntil(() -> !cluster.members.isEmpty()
                && !cluster.listDataflows(Dataflow.State.ACTIVE).isEmpty());
        assertThat(cluster.getMetadata().dataflows().keySet()).doesNotContainAnyElementsOf(oldDataflowIds);
        assertThat(cluster.getLatestCut().number()).isGreaterThan(lostCut.number());
        assertThat(cluster.getLatestCut().index(0)).isBetween(1L, lostCut.index(0) - 1);
    }

    private static Result<Long> startFreshCut(ControllerCluster cluster) {
        return cluster.startCall(0, client -> client.fetchFreshCut(SECONDS.toNanos(2)));
    }

    private static Result<List<Cut>> startFetch(ControllerCluster cluster, long firstNumber) {
        return cluster.startCall(0, client -> client.fetchCuts(firstNumber, 100));
    }
}
