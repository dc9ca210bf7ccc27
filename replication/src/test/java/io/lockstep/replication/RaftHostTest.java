package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftHostTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void committedEntriesSurviveAPowerLossOfAllNodes(int voterCount) {
        RaftCluster cluster = RaftCluster.startCluster(voterCount, 2);
        LogPosition committed = cluster.commitEntries(0, 1000);
        cluster.crashAllNodes();
        cluster.startStoppedNodes();
        cluster.waitUntilConverged();
        assertThat(cluster.commitEntries(0, 1).index()).isGreaterThan(committed.index());
    }

    @Test
    void idleGroupsShareHeartbeatsAndDoNotSync() {
        RaftCluster cluster = new RaftCluster(1, 3, 64);
        cluster.options = ReplicationOptions.forMemoryBudget(1 << 20);
        cluster.startStoppedNodes();
        cluster.waitUntilConverged();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        long messageCount = cluster.simulation.network().messageCount();
        long syncCount = cluster.simulation.node(0).disk().syncCount();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        // Per directed link: 10 heartbeat batches, their responses, and one response to an earlier heartbeat.
        assertThat(cluster.simulation.network().messageCount() - messageCount).isLessThanOrEqualTo(6 * 21);
        assertThat(cluster.simulation.node(0).disk().syncCount()).isEqualTo(syncCount);
    }

    @Test
    void proposalsOfOneIterationShareFsyncs() {
        RaftCluster cluster = RaftCluster.startCluster(3, 64);
        long syncCount = cluster.simulation.node(0).disk().syncCount();
        List<LogPosition> positions = IntStream.range(0, 640)
                .mapToObj(i -> cluster.proposeRandomCommand(cluster.waitForLeader(i % 64)))
                .toList();
        cluster.simulation.runFor(Duration.ofMillis(5));
        assertThat(IntStream.range(0, 640))
                .allMatch(i -> cluster.histories.get(i % 64).contains(positions.get(i)));
        assertThat(cluster.simulation.node(0).disk().syncCount() - syncCount).isBetween(1L, 3L);
    }

    @Test
    void writesResumeWithinTwoSecondsOfACrashOrPause() {
        for (int seed = 0; seed < 20; seed++) {
            RaftCluster cluster = new RaftCluster(seed, 3, 64);
            cluster.startStoppedNodes();
            cluster.waitUntilConverged();
            cluster.simulation.runFor(Duration.ofMillis(seed * 5L));
            if (seed % 2 == 0) {
                cluster.simulation.node(0).crash();
            } else {
                cluster.simulation.node(0).process().pause();
            }
            cluster.simulation.runFor(Duration.ofSeconds(2));
            assertThat(IntStream.range(0, 64))
                    .allMatch(groupId -> cluster.findReplica(1, groupId).isLeader()
                            || cluster.findReplica(2, groupId).isLeader());
        }
    }

    @Test
    void slowDisksAndAReturningFollowerCauseNoElection() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        IntStream.range(0, 3).forEach(id -> cluster.simulation.node(id).setMaxBlockingTime(Duration.ofSeconds(2)));
        cluster.simulation.network().partition(List.of(2), List.of(0, 1));
        cluster.commitEntries(0, 10);
        cluster.simulation.network().heal();
        cluster.commitEntries(0, 10);
        assertThat(cluster.histories.getFirst().leaderCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "1, -1", "7, 0"})
    void isolatedLeaderConfirmsNoReadWithoutQuorum(int readerId, int termDifference) {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        List<Boolean> outcomes = new ArrayList<>();
        ReplicatedGroup.ReadIndexCallback callback = new ReplicatedGroup.ReadIndexCallback() {
            @Override
            public void onConfirmed(LogPosition appliedPosition) {
                outcomes.add(true);
            }

            @Override
            public void onNotLeader() {
                outcomes.add(false);
            }
        };
        cluster.findReplica(0, 0).readIndex(callback);
        cluster.simulation.runFor(Duration.ofMillis(1));
        cluster.simulation.network().partition(List.of(0), List.of(1, 2));
        ReplicatedGroup leader = cluster.findReplica(0, 0);
        leader.readIndex(1, cluster.getHost(1).getVoterTerm(0), callback);
        cluster.simulation.runFor(Duration.ofMillis(1));
        assertThat(outcomes)
                .as("a reader in the leader's term completes the quorum")
                .containsExactly(true, true);
        leader.readIndex(readerId, cluster.getHost(Math.min(readerId, 1)).getVoterTerm(0) + termDifference, callback);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(outcomes).containsExactly(true, true, false);
    }

    @Test
    void leadershipTransfersWithoutAnElectionTimeout() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        LogPosition pending = cluster.proposeRandomCommand(cluster.findReplica(0, 0));
        cluster.findReplica(0, 0).transferLeadership(2);
        cluster.simulation.runFor(Duration.ofMillis(10));
        assertThat(cluster.findReplica(2, 0).isLeader()).isTrue();
        assertThat(cluster.histories.getFirst().contains(pending)).isTrue();
    }

    @Test
    void leadershipDoesNotMoveToAReplicaThatCannotApply() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.blockedApplyNodeIds.add(2);
        cluster.commitEntries(0, 3);
        assertThat(cluster.findReplica(0, 0).transferLeadership(2)).isFalse();

        cluster.blockedApplyNodeIds.clear();
        cluster.simulation.runFor(Duration.ofMillis(300));
        assertThat(cluster.findReplica(0, 0).transferLeadership(2)).isTrue();
    }

    @Test
    void membershipMovesToDisjointNodesThroughSnapshots() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.commitEntries(0, 1000);
        List<Integer> target = List.of(3, 4, 5);
        target.forEach(cluster::startNode);
        cluster.changeVoters(0, target);
        cluster.crashAllNodes();
        target.forEach(cluster::startNode);
        cluster.commitEntries(0, 1);
        assertThat(cluster.waitForLeader(0).membership()).isEqualTo(Membership.ofVoters(target));
        assertThat(cluster.histories.getFirst().snapshotInstallCount).isEqualTo(3);
    }

    /** A late abort would delete the state of the next replica of that group on the node. */
    @Test
    void removedReplicaDoesNotAbortItsSnapshotLater() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        GroupHistory history = cluster.histories.getFirst();
        cluster.commitEntries(0, 1000);
        cluster.startNode(3);
        cluster.waitForLeader(0).setTargetVoters(List.of(0, 1, 2, 3));
        cluster.simulation.runUntil(() -> history.snapshotChunkCount > 0, RaftCluster.TIMEOUT);

        cluster.removeReplica(3, 0);
        int abortCountAtRemoval = history.snapshotAbortCount;
        cluster.addReplica(3, 0);
        cluster.simulation.runUntil(() -> history.snapshotInstallCount > 0, RaftCluster.TIMEOUT);

        assertThat(history.snapshotAbortCount).isEqualTo(abortCountAtRemoval);
    }

    @Test
    void rejoiningNodesDoNotConfirmTheObsoleteMembershipOfAnOldDisk() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        SimulatedNode.StorageImage oldImage = cluster.simulation.node(2).captureStorage();
        List<Integer> target = List.of(2, 3, 4);
        List.of(3, 4).forEach(cluster::startNode);
        cluster.changeVoters(0, target);

        cluster.crashAllNodes();
        cluster.simulation.node(2).restoreStorage(oldImage);
        cluster.startNode(2);
        List.of(0, 1).forEach(cluster::restartWithEmptyDisk);
        cluster.simulation.runFor(RaftCluster.TIMEOUT);
        assertThat(cluster.findLeader(0)).isEmpty();
        List.of(3, 4).forEach(cluster::startNode);
        cluster.commitEntries(0, 1);
    }

    /** Only one log is empty here, so the rule for a majority of missing logs does not apply. */
    @Test
    void rejoiningNodeDoesNotConfirmTheObsoleteMembershipOfTwoOldDisks() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        List<SimulatedNode.StorageImage> oldImages = List.of(
                cluster.simulation.node(0).captureStorage(),
                cluster.simulation.node(1).captureStorage());
        List<Integer> target = List.of(0, 3, 4);
        List.of(3, 4).forEach(cluster::startNode);
        cluster.changeVoters(0, target);

        cluster.crashAllNodes();
        cluster.knownVoters.set(0, List.of(0, 1, 2));
        for (int nodeId = 0; nodeId < oldImages.size(); nodeId++) {
            cluster.simulation.node(nodeId).restoreStorage(oldImages.get(nodeId));
            cluster.startNode(nodeId);
        }
        cluster.knownVoters.set(0, target);
        cluster.restartWithEmptyDisk(2);
        cluster.simulation.runFor(RaftCluster.TIMEOUT);
        assertThat(cluster.findLeader(0)).isEmpty();
        List.of(3, 4).forEach(cluster::startNode);
        cluster.commitEntries(0, 1);
    }

    @Test
    void recoveringReplicaServesEntriesThatAreProvenCommitted() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        LogPosition last = cluster.commitEntries(0, 20);
        cluster.crashAllNodes();
        cluster.startNode(0);
        ReplicatedGroup replica = cluster.findReplica(0, 0);
        assertThat(replica.markCommitted(new LogPosition(last.term() + 1, last.index())))
                .isFalse();
        assertThat(replica.markCommitted(last)).isTrue();
        List<LogEntry> entries = new ArrayList<>();
        replica.readEntries(1, last.index(), 1 << 20, entries::addAll);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(entries).hasSize((int) last.index()).allSatisfy(cluster.histories.getFirst()::checkEntry);
        assertThat(replica.appliedPosition()).isEqualTo(last);
        assertThat(replica.isCaughtUp()).isFalse();
    }

    @Test
    void survivorOfALostMajorityServesOnlyAfterTheOperatorAcceptsDataLoss() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.commitEntries(0, 20);
        cluster.crashAllNodes();
        cluster.startNode(0);
        cluster.simulation.runFor(RaftCluster.TIMEOUT);
        assertThat(cluster.findLeader(0)).isEmpty();

        cluster.options = RaftCluster.SMALL_LOG.withUnsafeAcceptDataLoss(List.of(1, 2));
        cluster.restartNode(0);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.options = RaftCluster.SMALL_LOG;
        cluster.restartNode(0);
        cluster.commitEntries(0, 1);
        assertThat(cluster.waitForLeader(0).membership()).isEqualTo(Membership.ofVoters(List.of(0)));
    }
}
