package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.host.EntryBatch;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader that appended a prepare entry can get the cut that commits it before it learns of its successor. */
class DeposedParticipantSimulationTest extends ScriptedSimulationBase {
    private static final String UPDATE = "UPDATE accounts SET balance = balance + %d WHERE id = %d";

    @Test
    void deposedLeaderLeavesAnUnappliedPrepareToItsSuccessor() {
        startCluster(
                4,
                new ClusterSettings(3, 3, 1, 0, 1, 1, 300),
                id -> id == GATEWAY_ID
                        ? List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY)
                        : List.of(Role.SHARD));
        ScriptedSession session = openSession(GATEWAY_ID);
        session.execute(
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
                "INSERT INTO accounts SELECT g, 0 FROM generate_series(1, 30) g");
        runForSeconds(30);
        int leaderId = session.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0");
        int homeShardId =
                session.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + leaderId);
        int participantKey = session.queryInt("SELECT min(id) FROM accounts WHERE lockstep.shard_of(id) = 0");
        int homeKey = session.queryInt("SELECT min(id) FROM accounts WHERE lockstep.shard_of(id) = " + homeShardId);
        session.execute("BEGIN", UPDATE.formatted(-1, participantKey));
        repeatOldAcknowledgementsTo(leaderId);

        session.sendQuery(UPDATE.formatted(1, homeKey) + "; COMMIT");
        simulation.runFor(Duration.ofMillis(50));
        IntStream.range(0, GATEWAY_ID)
                .filter(nodeId -> nodeId != leaderId)
                .forEach(nodeId -> simulation.network().blockLink(leaderId, nodeId));

        assertThat(session.awaitResult()).isEmpty();
        runForSeconds(1);
        assertThat(simulation.node(leaderId).isRunning()).isTrue();
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.network().heal();
        assertThat(session.execute("SELECT sum(balance), sum(abs(balance)) FROM accounts"))
                .isEqualTo("0,2");
    }

    /** From now on {@code leaderId} gets only duplicates of earlier Raft messages. So it commits nothing, and does not step down. */
    private void repeatOldAcknowledgementsTo(int leaderId) {
        SimulatedNetwork network = simulation.network();
        Map<Integer, Runnable> deliveriesBySenderId = new TreeMap<>();
        network.setInterceptor((sender, destination, message) -> {
            if (destination.nodeId() == leaderId
                    && message instanceof RaftBatch batch
                    && batch.messages().stream().anyMatch(raftMessage -> raftMessage.groupId() == 0)) {
                deliveriesBySenderId.put(sender.nodeId(), () -> network.deliver(sender, destination, message));
            }
            return message;
        });
        simulation.runUntil(() -> deliveriesBySenderId.size() == 2, Duration.ofSeconds(5));
        network.setInterceptor((_, destination, message) -> destination.nodeId() == leaderId
                        && (message instanceof RaftBatch || message instanceof EntryBatch.Acknowledgement)
                ? null
                : message);
        for (int index = 0; index < 50; index++) {
            simulation.schedule(
                    Duration.ofMillis(100L * index).toNanos(),
                    () -> deliveriesBySenderId.values().forEach(Runnable::run));
        }
    }
}
