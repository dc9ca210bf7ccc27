package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a leader leaves because of its disk. Node 0 leads at the start, and is the preferred leader throughout. */
class DegradedDiskTest {
    private static final Duration SLOW_BLOCKING_TIME = Duration.ofSeconds(2);
    private static final int ENTRIES_PER_BUSY_STEP = 40;

    private final RaftCluster cluster = RaftCluster.startCluster(3, 1);

    @Test
    void slowLeaderHandsOverOnceAndReturnsAfterItsRecovery() {
        cluster.simulation.node(0).setMaxBlockingTime(SLOW_BLOCKING_TIME);
        assertThat(countLeaderChanges(300)).isOne();
        assertThat(cluster.findReplica(0, 0).isLeader()).isFalse();

        cluster.simulation.node(0).clearDiskFaults();
        assertThat(countLeaderChanges(50)).isZero();
        assertThat(countLeaderChanges(50)).isOne();
        assertThat(cluster.findReplica(0, 0).isLeader()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400, 600, 1000, 4000})
    void equallySlowDisksKeepTheLeader(int maxBlockingMillis) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.simulation.node(nodeId).setMaxBlockingTime(Duration.ofMillis(maxBlockingMillis));
        }
        assertThat(countLeaderChanges(600)).isZero();
    }

    @Test
    void shortPeriodsOfSyncsBelowTheStallTimeoutKeepTheLeader() {
        for (int period = 0; period < 20; period++) {
            // A sync takes up to half of the blocking time.
            cluster.simulation.node(0).setMaxBlockingTime(Duration.ofMillis(790));
            assertThat(countLeaderChanges(2)).isZero();
            cluster.simulation.node(0).clearDiskFaults();
            assertThat(countLeaderChanges(11)).isZero();
        }
    }

    @Test
    void shortPeriodOfSlowSyncsUnderLoadMovesTheLeader() {
        cluster.simulation.node(0).setMaxBlockingTime(Duration.ofMillis(790));

        assertThat(countLeaderChanges(2, ENTRIES_PER_BUSY_STEP)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 790})
    void equallySlowDisksKeepTheLeaderUnderLoad(int maxBlockingMillis) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.simulation.node(nodeId).setMaxBlockingTime(Duration.ofMillis(maxBlockingMillis));
        }
        assertThat(countLeaderChanges(60, ENTRIES_PER_BUSY_STEP)).isZero();
    }

    @Test
    void leadershipStopsReturningToADiskThatStallsAgainAndAgain() {
        long[] changeCounts = new long[20];
        for (int period = 0; period < changeCounts.length; period++) {
            cluster.simulation.node(0).setMaxBlockingTime(SLOW_BLOCKING_TIME);
            changeCounts[period] = countLeaderChanges(2);
            cluster.simulation.node(0).clearDiskFaults();
            changeCounts[period] += countLeaderChanges(11);
        }

        assertThat(Arrays.stream(changeCounts).sum()).isBetween(1L, 5L);
        assertThat(Arrays.copyOfRange(changeCounts, 5, 20)).containsOnly(0);
    }

    @Test
    void stalledLeaderHandsOverToDisksThatHaveRecentlyStalledToo() {
        cluster.simulation.node(1).setMaxBlockingTime(SLOW_BLOCKING_TIME);
        assertThat(countLeaderChanges(20)).isZero();
        cluster.simulation.node(1).clearDiskFaults();
        assertThat(countLeaderChanges(12)).isZero();

        cluster.simulation.node(0).setMaxBlockingTime(Duration.ofDays(1));
        assertThat(countLeaderChanges(1)).isOne();
    }

    @Test
    void slowLeaderStaysIfEveryMajorityNeedsIt() {
        cluster.simulation.node(2).crash();
        cluster.simulation.node(0).setMaxBlockingTime(SLOW_BLOCKING_TIME);
        assertThat(countLeaderChanges(120)).isZero();
    }

    @Test
    void leaderWithoutFreeSpaceHandsOverOnce() {
        cluster.simulation.node(0).disk().setUsableBytes(100 << 20);
        assertThat(countLeaderChanges(5)).isOne();
        assertThat(countLeaderChanges(120)).isZero();
    }

    @Test
    void leaderWhoseStateStoreStallsHandsOverOnce() {
        cluster.blockedApplyNodeIds.add(0);
        assertThat(countLeaderChanges(15)).isOne();
        assertThat(countLeaderChanges(120)).isZero();
    }

    @Test
    void fullDisksDoNotPreventAMembershipChange() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.simulation.node(nodeId).disk().setUsableBytes(100 << 20);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.startNode(3);
        cluster.changeVoters(0, List.of(1, 2, 3));
        assertThat(cluster.waitForLeader(0).membership().voters()).containsExactly(1, 2, 3);
    }

    private long countLeaderChanges(int seconds) {
        return countLeaderChanges(seconds, 1);
    }

    /** Proposes entries ten times a second, and asks every leader to hand over to node 0, as the placement would. */
    private long countLeaderChanges(int seconds, int entriesPerStep) {
        long firstTerm = cluster.waitForLeader(0).term();
        for (int step = 0; step < 10 * seconds; step++) {
            cluster.findLeader(0).ifPresent(leader -> {
                for (int i = 0; i < entriesPerStep; i++) {
                    cluster.proposeRandomCommand(leader);
                }
                leader.transferLeadership(0);
            });
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        return cluster.waitForLeader(0).term() - firstTerm;
    }
}
