package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.raft.RaftMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmptyMajorityTest {
    @Test
    void staleSurvivorServesOnlyAfterTheOperatorAcceptsDataLoss() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.commitEntries(0, 20);
        cluster.crashAllNodes();
        List.of(0, 1).forEach(cluster::restartWithEmptyDisk);
        cluster.startNode(2);

        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.simulation.runFor(RaftCluster.TIMEOUT);
            assertThat(cluster.findLeader(0)).isEmpty();
            cluster.crashAllNodes();
            cluster.startStoppedNodes();
        }

        cluster.options = RaftCluster.SMALL_LOG.withUnsafeAcceptDataLoss(List.of());
        cluster.crashAllNodes();
        cluster.startStoppedNodes();
        assertThat(cluster.commitEntries(0, 1).index()).isGreaterThan(20);
    }

    @Test
    void firstStartCompletesAfterAPowerLossThatLeftOneLog() {
        ScriptedGroup group = new ScriptedGroup(3);
        group.runPreVote(0, 1);
        group.exchangeMatching(envelope -> !(envelope.message() instanceof RaftMessage.Append));
        assertThat(IntStream.range(0, 3)
                        .mapToLong(id -> group.getLastPosition(id).index()))
                .containsExactly(1L, 0L, 0L);

        List.of(0, 1, 2).forEach(group::restartNode);

        group.assertGroupConverges();
    }
}
