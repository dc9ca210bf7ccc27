package io.lockstep.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.replication.wal.CorruptLogException;
import io.lockstep.simulation.SimulatedDisk;
import io.lockstep.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
    private static final String FIRST_SEGMENT = "wal/0000000001.log";
    private static final long MAX_LOG_BYTES = RaftCluster.SMALL_LOG.maxRetainedBytes() * 3 / 2;

    private static long measureLogBytesAfterWrites(RaftCluster cluster, int entryCount) {
        cluster.commitEntries(0, entryCount);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        return cluster.simulation.node(1).disk().usedBytes();
    }

    @Test
    void idleGroupsDoNotHoldSegments() {
        RaftCluster cluster = RaftCluster.startCluster(3, 4);
        assertThat(measureLogBytesAfterWrites(cluster, 3000)).isLessThan(2 * RaftCluster.SMALL_LOG.minRetainedBytes());
        cluster.crashAllNodes();
        cluster.startStoppedNodes();
        assertThat(cluster.findReplica(1, 3).lastPosition())
                .isEqualTo(cluster.histories.get(3).lastPosition());
    }

    @Test
    void retentionIndexHoldsTheLogUpToTheSizeLimit() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        ReplicatedGroup replica = cluster.findReplica(1, 0);
        replica.setRetentionIndex(1);
        assertThat(measureLogBytesAfterWrites(cluster, 150))
                .isGreaterThan(2 * RaftCluster.SMALL_LOG.minRetainedBytes());
        assertThat(replica.firstRetainedIndex()).isEqualTo(1);
        assertThat(measureLogBytesAfterWrites(cluster, 1000)).isLessThan(MAX_LOG_BYTES);
    }

    @Test
    void groupWithoutAQuorumKeepsItsUncommittedEntryButHoldsNoSegment() {
        RaftCluster cluster = RaftCluster.startCluster(3, 2);
        cluster.removeReplica(0, 1);
        cluster.removeReplica(2, 1);
        LogPosition uncommitted = cluster.proposeRandomCommand(cluster.findReplica(1, 1));
        assertThat(measureLogBytesAfterWrites(cluster, 3000)).isLessThan(MAX_LOG_BYTES);
        cluster.restartNode(1);
        assertThat(cluster.findReplica(1, 1).lastPosition()).isEqualTo(uncommitted);
    }

    @Test
    void corruptionInTheMiddleIsQuarantinedAndRepairedFromPeers() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        LogPosition committed = cluster.commitEntries(0, 40);
        SimulatedDisk disk = cluster.simulation.node(0).disk();
        disk.corruptByte(FIRST_SEGMENT, 1000);
        cluster.restartNode(0);
        assertThat(disk.list("wal")).contains("0000000001.damaged", "0000000001.quarantined", "0000000002.quarantined");
        assertThat(cluster.findReplica(0, 0).lastPosition()).isLessThan(committed);
        cluster.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 2047})
    void temporaryReadErrorLeavesTheLogIntact(int offset) {
        RaftCluster cluster = RaftCluster.startCluster(1, 1);
        LogPosition committed = cluster.commitEntries(0, 40);
        SimulatedDisk disk = cluster.simulation.node(0).disk();
        disk.setUnreadableOffset(FIRST_SEGMENT, offset);
        assertThatThrownBy(() -> cluster.restartNode(0))
                .hasMessageContainingAll(
                        "cannot open the write-ahead log", FIRST_SEGMENT, "start this node with an empty one");

        disk.setUnreadableOffset(FIRST_SEGMENT, -1);
        cluster.restartNode(0);
        assertThat(cluster.findReplica(0, 0).lastPosition()).isGreaterThanOrEqualTo(committed);
        cluster.waitUntilConverged();
    }

    @Test
    void everyCorruptByteBeforeTheLastFrameIsDetected() {
        for (int offset = 0; offset < 2048; offset += 7) {
            RaftCluster cluster = RaftCluster.startCluster(1, 1);
            cluster.commitEntries(0, 40);
            cluster.simulation.node(0).disk().corruptByte(FIRST_SEGMENT, offset);
            cluster.restartNode(0);
            assertThat(cluster.simulation.node(0).disk().list("wal"))
                    .as("offset %s", offset)
                    .contains("0000000001.damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void corruptMajorityServesOnlyAfterTheOperatorAcceptsDataLoss(int voterCount) {
        RaftCluster cluster = RaftCluster.startCluster(voterCount, 1);
        cluster.commitEntries(0, 20);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        for (int nodeId = 0; nodeId <= voterCount / 2; nodeId++) {
            cluster.simulation.node(nodeId).disk().corruptByte(FIRST_SEGMENT, 500);
        }
        for (int restart = 0; restart < 2; restart++) {
            cluster.crashAllNodes();
            cluster.startStoppedNodes();
            cluster.simulation.runFor(RaftCluster.TIMEOUT);
            assertThat(cluster.findLeader(0)).isEmpty();
        }
        cluster.crashAllNodes();
        cluster.options = RaftCluster.SMALL_LOG.withUnsafeAcceptDataLoss(List.of());
        cluster.startStoppedNodes();
        cluster.commitEntries(0, 1);
    }

    @Test
    void corruptEntryIsNeverReturned() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        LogPosition last = cluster.commitEntries(0, 60);
        List<Object> outcomes = new ArrayList<>();
        cluster.simulation.node(0).setHaltHandler(outcomes::add);
        IntStream.range(500, 700)
                .forEach(offset -> cluster.simulation.node(0).disk().corruptByte(FIRST_SEGMENT, offset));
        cluster.findReplica(0, 0).readEntries(1, last.index(), 1 << 20, outcomes::add);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).singleElement().isInstanceOf(CorruptLogException.class);
    }

    @Test
    void failedFsyncHaltsTheNodeWithoutCommitting() {
        RaftCluster cluster = RaftCluster.startCluster(1, 1);
        SimulatedNode node = cluster.simulation.node(0);
        node.setHaltHandler(cause -> assertThat(cause).hasMessageContaining("fsync"));
        node.disk().setFailNextSync(true);
        LogPosition position = cluster.proposeRandomCommand(cluster.waitForLeader(0));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(node.isRunning()).isFalse();
        assertThat(cluster.histories.getFirst().contains(position)).isFalse();
    }

    @Test
    void frameOfAFailedFsyncIsDurableAfterARestart() {
        RaftCluster cluster = RaftCluster.startCluster(1, 1);
        SimulatedNode node = cluster.simulation.node(0);
        node.setHaltHandler(cause -> assertThat(cause).hasMessageContaining("fsync"));
        node.disk().setFailNextSync(true);
        cluster.waitForLeader(0).propose("x".repeat(1000).getBytes(UTF_8));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.startStoppedNodes();
        LogPosition acknowledged = cluster.commitEntries(0, 3);

        node.crash();
        cluster.startStoppedNodes();
        assertThat(cluster.findReplica(0, 0).lastPosition()).isGreaterThanOrEqualTo(acknowledged);
    }

    @Test
    void leaderWithAFullDiskStepsDownAndLaterCatchesUp() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.simulation.node(0).disk().setFull(true);
        cluster.findReplica(0, 0).propose(new byte[4096]);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getHost(0).hasWriteCapacity()).isFalse();
        assertThat(cluster.findReplica(0, 0).isLeader()).isFalse();
        cluster.commitEntries(0, 10);
        cluster.simulation.node(0).disk().setFull(false);
        cluster.waitUntilConverged();
    }
}
