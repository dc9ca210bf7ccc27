package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a client of another node waits, in virtual time, when one of three replica nodes fails. One of them leads the controller. */
class FailoverSimulationTest extends ScriptedSimulationBase {
    private static final int SHARD_COUNT = 24;

    private ScriptedSession session;
    private List<Integer> keys;

    @BeforeEach
    void createTable() {
        startCluster(
                4,
                new ClusterSettings(SHARD_COUNT, 3, 1, 0, 1, 2, 300),
                nodeId -> nodeId == GATEWAY_ID ? List.of(Role.GATEWAY) : List.of(Role.values()));
        session = openSession(GATEWAY_ID);
        session.execute(
                "CREATE TABLE counters (id int PRIMARY KEY, value int)",
                "CREATE MATERIALIZED VIEW totals AS SELECT sum(value) FROM counters");
        keys = IntStream.range(0, SHARD_COUNT).mapToObj(session::findKeyOfShard).toList();
        keys.forEach(key -> session.execute("INSERT INTO counters VALUES (" + key + ", 0)"));
        runForSeconds(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void crashedProcessDelaysWritesBy300Milliseconds(int nodeId) {
        assertThat(measureWriteDelay(nodeId, SimulatedNode::kill)).isLessThan(Duration.ofMillis(300));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void silentMachineDelaysWritesByOneSecond(int nodeId) {
        assertThat(measureWriteDelay(nodeId, SimulatedNode::crash)).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void hungDiskDelaysWritesByOneSecond(int nodeId) {
        assertThat(measureWriteDelay(nodeId, node -> node.disk().hangSyncs())).isLessThan(Duration.ofSeconds(1));
        assertThat(session.execute("SELECT node_id FROM lockstep.nodes WHERE slow"))
                .isEqualTo("" + nodeId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void hungDiskDelaysWritesByOneSecondBesideOpenTransactions(int nodeId) {
        session.execute("CREATE TABLE carts (id int PRIMARY KEY)");
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            int key = session.queryInt(
                    "SELECT min(g) FROM generate_series(1000, 1999) g WHERE lockstep.shard_of(g) = " + shardId);
            openSession(GATEWAY_ID).execute("BEGIN", "INSERT INTO carts VALUES (" + key + ")");
        }

        assertThat(measureWriteDelay(nodeId, node -> node.disk().hangSyncs())).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void collectorPausesAndPacketLossCauseNoElection() {
        List<RaftMessage> voteRequests = new ArrayList<>();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RaftBatch batch) {
                batch.messages().stream()
                        .filter(RaftMessage.VoteRequest.class::isInstance)
                        .forEach(voteRequests::add);
            }
            return message;
        });

        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(1), 0.05, 0, 0, Duration.ZERO));

        for (int pauseIndex = 0; pauseIndex < 60; pauseIndex++) {
            simulation.node(pauseIndex % 3).pauseFor(Duration.ofMillis(400));
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(400, 1500)));
        }

        assertThat(voteRequests).isEmpty();
    }

    /** Writes to all shards in turn, so that writes also need a cut for the previous one. */
    private Duration measureWriteDelay(int nodeId, Consumer<SimulatedNode> fault) {
        simulation.schedule(
                simulation.random().nextLong(Duration.ofMillis(200).toNanos()),
                () -> fault.accept(simulation.node(nodeId)));
        long endNanos = simulation.nowNanos() + Duration.ofSeconds(4).toNanos();
        List<Duration> durations = new ArrayList<>();
        while (simulation.nowNanos() < endNanos) {
            long startNanos = simulation.nowNanos();
            session.execute(
                    "UPDATE counters SET value = value + 1 WHERE id = " + keys.get(durations.size() % SHARD_COUNT));
            durations.add(Duration.ofNanos(simulation.nowNanos() - startNanos));
            simulation.runFor(Duration.ofMillis(durations.size() % 2 == 0 ? 10 : 0));
        }
        assertThat(session.queryInt("SELECT * FROM totals")).isEqualTo(durations.size());
        // The sum shows shards that fail over one after another.
        return durations.stream().filter(duration -> duration.toMillis() >= 30).reduce(Duration.ZERO, Duration::plus);
    }
}
