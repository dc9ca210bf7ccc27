package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose links each need 5 s for one row that it replicates. Like peer links, they keep the order of messages. */
class SlowLinkSimulationTest extends ScriptedSimulationBase {
    private static final Codec<Message> CODEC = Codec.of(Message.class);
    private static final int ROW_BYTES = 1_000_000;
    private static final long NANOS_PER_BYTE = Duration.ofSeconds(5).toNanos() / ROW_BYTES;
    private static final Duration STEP = Duration.ofMillis(100);

    private final Map<Integer, Long> busyUntilNanosByReceiverId = new HashMap<>();
    private int slowNodeId;
    private ScriptedSession session;
    private ScriptedSession observer;
    private int otherShardKey;

    private void startLargeWrite(int nodeId) {
        startCluster(3, new ClusterSettings(6, 3, 1, 0, 1, 2, 300), _ -> List.of(Role.values()));
        ScriptedSession setup = openSession(0);
        setup.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)");
        runForSeconds(10);
        slowNodeId = nodeId;
        String ledShards = " FROM lockstep.shards WHERE leader_node_id = " + slowNodeId;
        int largeRowKey = setup.findKeyOfShard(setup.queryInt("SELECT min(shard_id)" + ledShards));
        otherShardKey = setup.findKeyOfShard(setup.queryInt("SELECT max(shard_id)" + ledShards));
        assertThat(otherShardKey).isNotEqualTo(largeRowKey);
        session = openSession(slowNodeId);
        observer = openSession(2);
        ScriptedSession largeWriter = openSession(slowNodeId);
        simulation.network().setInterceptor(this::delayMessage);
        largeWriter.sendQuery("INSERT INTO documents VALUES (%s, repeat('x', %s))".formatted(largeRowKey, ROW_BYTES));
    }

    /** At least one of these nodes does not lead the controller. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void senderOfALargeRowIsNotMarkedDown(int nodeId) {
        startLargeWrite(nodeId);
        runForSteps(45);

        assertThat(observer.query("SELECT state FROM lockstep.nodes WHERE node_id = " + nodeId))
                .isNotEqualTo("down");
    }

    @Test
    void writeToAnotherShardDoesNotWaitForALargeRow() {
        startLargeWrite(0);
        runForSteps(5);
        session.sendQuery("INSERT INTO documents VALUES (" + otherShardKey + ", '')");
        runForSteps(20);

        knownBug.expectFailure("the small write has finished");
        assertThat(session.hasResponse()).as("the small write has finished").isTrue();
    }

    private @Nullable Message delayMessage(Address sender, Address destination, Message message) {
        if (sender.nodeId() != slowNodeId) {
            return message;
        }
        byte[] bytes = CODEC.encode(message);
        long nowNanos = simulation.nowNanos();
        long startNanos = Math.max(nowNanos, busyUntilNanosByReceiverId.getOrDefault(destination.nodeId(), nowNanos));
        long endNanos = startNanos + 1 + (bytes.length < ROW_BYTES ? 0 : bytes.length * NANOS_PER_BYTE);
        busyUntilNanosByReceiverId.put(destination.nodeId(), endNanos);
        simulation.schedule(
                endNanos - nowNanos, () -> simulation.network().deliver(sender, destination, CODEC.decode(bytes)));
        return null;
    }

    /** Also reports the progress of each transfer, as its receiving connection would. */
    private void runForSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            simulation.runFor(STEP);
            busyUntilNanosByReceiverId.forEach((receiverId, busyUntilNanos) -> {
                if (busyUntilNanos > simulation.nowNanos() + STEP.toNanos()) {
                    simulation
                            .node(receiverId)
                            .process()
                            .network()
                            .getPeerHealth()
                            .recordSlowTransfer(slowNodeId);
                }
            });
        }
    }
}
