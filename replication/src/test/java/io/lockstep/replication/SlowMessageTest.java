package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.AbstractNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 leads, and its heartbeats, or the responses to them, wait behind a large message. */
class SlowMessageTest {
    private final RaftCluster cluster = RaftCluster.startCluster(3, 1);
    private final long firstTerm = cluster.waitForLeader(0).term();

    @Test
    void slowMessageFromTheLeaderCausesNoElection() {
        receiveSlowly(List.of(0), List.of(1, 2), 20);
        assertThat(cluster.findReplica(0, 0).isLeader()).isTrue();
        cluster.simulation.network().heal();
        cluster.commitEntries(0, 1);
        assertThat(cluster.waitForLeader(0).term()).isEqualTo(firstTerm);
    }

    @Test
    void slowMessagesFromTheFollowersDoNotDeposeTheLeader() {
        receiveSlowly(List.of(1, 2), List.of(0), 20);
        assertThat(cluster.waitForLeader(0).term()).isEqualTo(firstTerm);
    }

    @Test
    void endlessTransferDelaysAnElectionOnlyForAWhile() {
        receiveSlowly(List.of(0), List.of(1, 2), 35);
        assertThat(cluster.waitForLeader(0).term()).isGreaterThan(firstTerm);
    }

    @Test
    void crashDuringATransferCausesAnElection() {
        receiveSlowly(List.of(0), List.of(1, 2), 5);
        cluster.simulation.node(0).crash();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(cluster.findLeader(0)).isPresent();
    }

    private void receiveSlowly(List<Integer> senderIds, List<Integer> receiverIds, int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            for (int receiverId : receiverIds) {
                var network = (AbstractNetwork)
                        cluster.simulation.node(receiverId).process().network();
                for (int senderId : senderIds) {
                    cluster.simulation.network().blockLink(senderId, receiverId);
                    network.getPeerHealth().recordSlowTransfer(senderId);
                }
            }
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
