package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster in which one node has a full disk, a slow disk or a slow link, or one shard has no replica left. */
class DegradedNodeSimulationTest extends ScriptedSimulationBase {
    private static final String CREATE_TABLE = "CREATE TABLE items (k int, i int, body text, PRIMARY KEY (k, i))";
    private static final String SELECT_LEADER = "SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 0";

    private long linkBusyUntilNanos;

    @Test
    void leaderWithAFullDiskStepsDown() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE);
        runForSeconds(10);
        simulation.node(session.queryInt(SELECT_LEADER)).disk().setUsableBytes(0);
        runForSeconds(60);
        String result = session.query("INSERT INTO items VALUES (" + session.findKeyOfShard(0) + ", 1) RETURNING i");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void leaderWithASlowDiskStepsDown() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE);
        runForSeconds(10);
        int slowNodeId = session.queryInt(SELECT_LEADER);
        simulation.node(slowNodeId).setMaxBlockingTime(Duration.ofSeconds(1));
        writeToShardZero(session, Duration.ofMinutes(1));
        int leaderId = session.queryInt(SELECT_LEADER);

        assertThat(leaderId).isNotEqualTo(slowNodeId);
    }

    @Test
    void deleteIsAcceptedWhileDisksAreAlmostFull() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE, "INSERT INTO items VALUES (1, 1)");
        cluster.nodeIds().forEach(nodeId -> simulation.node(nodeId).disk().setUsableBytes(200 << 20));
        runForSeconds(10);
        assertThat(session.query("INSERT INTO items VALUES (1, 2)")).startsWith("ERROR 53");
        String result = session.query("DELETE FROM items WHERE k = 1 RETURNING i");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void transactionThatStartsWithADeleteCannotInsertIntoTheReserve() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE, "INSERT INTO items VALUES (1, 1)");
        cluster.nodeIds().forEach(nodeId -> simulation.node(nodeId).disk().setUsableBytes(200 << 20));
        runForSeconds(10);
        session.execute("BEGIN", "DELETE FROM items WHERE k = 1 RETURNING i");

        assertThat(session.query("INSERT INTO items VALUES (1, 2) RETURNING i")).startsWith("ERROR 53000");
        session.execute("ROLLBACK");
        assertThat(session.query("SELECT i FROM items WHERE k = 1 FOR UPDATE")).isEqualTo("1");
    }

    @Test
    void leaderWithFreeSpaceKeepsTheReserveOfAMajority() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE);
        runForSeconds(10);
        int leaderId = session.queryInt(SELECT_LEADER);
        int key = session.findKeyOfShard(0);
        session.execute("INSERT INTO items VALUES (" + key + ", 1)");
        cluster.nodeIds().stream()
                .filter(nodeId -> nodeId != leaderId)
                .forEach(nodeId -> simulation.node(nodeId).disk().setUsableBytes(200 << 20));
        runForSeconds(10);

        assertThat(session.query("INSERT INTO items VALUES (" + key + ", 2)")).startsWith("ERROR 53000");
        assertThat(session.query("DELETE FROM items WHERE k = " + key + " RETURNING i"))
                .isEqualTo("1");
    }

    @Test
    void openTransactionDelaysADrainOnlyForAWhile() {
        ScriptedSession session = startCluster(4);
        session.execute(CREATE_TABLE);
        runForSeconds(10);
        int leaderId = session.queryInt(SELECT_LEADER);
        ScriptedSession writer = openSession((leaderId + 1) % 4);
        String insert = "INSERT INTO items VALUES (" + session.findKeyOfShard(0) + ", %d) RETURNING i";
        writer.execute("BEGIN", insert.formatted(0));
        session.execute("ALTER SYSTEM SET drain_node = " + leaderId);
        for (int i = 1; i <= 56; i++) {
            runForSeconds(5);
            writer.execute(insert.formatted(i));
        }
        for (int i = 57; i <= 70; i++) {
            runForSeconds(5);
            writer.query(insert.formatted(i));
        }

        assertThat(session.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + leaderId))
                .isEmpty();
    }

    @Test
    void scanAcceptsAPageThatTakesSeconds() {
        ScriptedSession session = startClusterWithGateway();
        session.execute(CREATE_TABLE, "INSERT INTO items VALUES (1, 1)");
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (!message.toString().contains(ScanPage.class.getSimpleName())) {
                return message;
            }
            simulation.schedule(Duration.ofSeconds(5).toNanos(), () -> network.deliver(sender, destination, message));
            return null;
        });

        assertThat(session.query("SELECT count(*) FROM items")).isEqualTo("1");
    }

    @Test
    void nodeWithASlowDiskCanBeDrained() {
        ScriptedSession session = startCluster(4);
        insertRowsAndTruncateLogs(session);
        int slowNodeId = session.queryInt(SELECT_LEADER);
        // An export starts with about four fsyncs, here of 600 ms each. The simulated state store has none to delay.
        delayFirstSnapshotChunks(slowNodeId, Duration.ofMillis(2400));
        session.execute("ALTER SYSTEM SET drain_node = " + slowNodeId);
        writeToShardZero(session, Duration.ofMinutes(3));
        String hostedRoles = session.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + slowNodeId);

        assertThat(hostedRoles).isEmpty();
    }

    @Test
    void nodeStartsWithAnUnreadableBlockInItsLog() {
        startCluster().execute(CREATE_TABLE);
        simulation.node(2).kill();
        simulation.node(2).disk().setUnreadableOffset("wal/0000000001.log", 0);
        Throwable failure = catchThrowable(() -> cluster.startProcess(simulation.node(2)));

        knownBug.expectFailure("cannot read wal/0000000001.log");
        assertThat(failure).isNull();
    }

    @Test
    void replacedNodeCatchesUpOverASlowLink() {
        startCluster(3, new ClusterSettings(8, 3, 1, 0, 1, 2, 300), _ -> List.of(Role.values()));
        insertRowsAndTruncateLogs(openSession(0));
        simulation.node(2).kill();
        simulation.node(2).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        // The 40 MB need 16 s.
        limitBandwidthTo(2, 20);
        cluster.startNode(2);
        boolean isCaughtUp = simulation.tryRunUntil(() -> cluster.isCaughtUp(2), Duration.ofSeconds(90));

        assertThat(isCaughtUp).isTrue();
    }

    @Test
    void writesToADeadShardFailQuicklyAfterTheFirst() {
        startCluster(
                5,
                new ClusterSettings(2, 1, 1, 0, 1, 2, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY) : List.of(Role.SHARD));
        ScriptedSession session = openSession(0);
        session.execute(CREATE_TABLE);
        int deadNodeId = session.queryInt(SELECT_LEADER);
        String insert = "INSERT INTO items VALUES (" + session.findKeyOfShard(0) + ", 1)";
        simulation.node(deadNodeId).crash();
        runForSeconds(2);
        assertThat(session.query(insert)).isEqualTo("ERROR 57P03");

        for (int attempt = 0; attempt < 20; attempt++) {
            long startNanos = simulation.nowNanos();
            assertThat(session.query(insert)).isEqualTo("ERROR 57P03");
            assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(150));
            runForSeconds(1);
        }

        cluster.startNodesAndWait();
        session.execute(insert);
    }

    @Test
    void deadShardHoldsFewOfTheConnectionsThatWriteToIt() {
        startCluster(
                5,
                new ClusterSettings(2, 1, 1, 0, 1, 2, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY) : List.of(Role.SHARD));
        List<ScriptedSession> pool =
                Stream.generate(() -> openSession(0)).limit(30).toList();
        pool.getFirst().execute(CREATE_TABLE);
        int deadNodeId = pool.getFirst().queryInt(SELECT_LEADER);
        int key = pool.getFirst().findKeyOfShard(0);
        simulation.node(deadNodeId).crash();
        runForSeconds(2);

        for (int i = 0; i < pool.size(); i++) {
            pool.get(i).sendQuery("INSERT INTO items VALUES (" + key + ", " + i + ")");
        }
        runForSeconds(2);

        int loopCount = simulation.node(0).process().loopCount();
        List<ScriptedSession> waiting =
                pool.stream().filter(session -> !session.hasResponse()).toList();
        assertThat(waiting).hasSizeBetween(1, 2 * loopCount);
        assertThat(pool)
                .filteredOn(ScriptedSession::hasResponse)
                .allMatch(session -> session.awaitResult().equals("ERROR 57P03"));
        cluster.startNodesAndWait();
        assertThat(waiting).noneMatch(session -> session.awaitResult().startsWith("ERROR"));
    }

    @Test
    void laggingViewAdvancesWithoutADeadShard() {
        startCluster(
                5,
                new ClusterSettings(2, 1, 1, 0, 1, 2, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY) : List.of(Role.SHARD));
        ScriptedSession session = openSession(0);
        session.execute(CREATE_TABLE, "CREATE MATERIALIZED VIEW copies AS SELECT k, i FROM items");
        int deadNodeId = session.queryInt(SELECT_LEADER);
        int liveKey = session.findKeyOfShard(1);
        // A cut covers a write of shard 0 that the projectors have not received.
        simulation
                .network()
                .setInterceptor((sender, _, message) ->
                        sender.nodeId() == deadNodeId && message instanceof ShardMessage.StreamRanges ? null : message);
        session.execute("INSERT INTO items VALUES (" + session.findKeyOfShard(0) + ", 1)");
        runForSeconds(2);
        simulation.node(deadNodeId).kill();
        runForSeconds(60);
        ScriptedSession unrelated = openSession(0);
        unrelated.execute("INSERT INTO items VALUES (" + liveKey + ", 1)");
        String result = unrelated.query("SELECT i FROM copies WHERE k = " + liveKey);

        knownBug.expectFailure("ERROR 55P03");
        assertThat(result).isEqualTo("1");
    }

    @Test
    void restartedNodeDoesNotWaitForAViewThatLagsOnAllNodes() {
        startCluster(
                5,
                new ClusterSettings(2, 1, 1, 0, 1, 2, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY) : List.of(Role.SHARD));
        ScriptedSession session = openSession(0);
        session.execute(CREATE_TABLE, "CREATE MATERIALIZED VIEW copies AS SELECT k, i FROM items");
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof ShardMessage.StreamRanges ? null : message);
        writeToShardZero(session, Duration.ofSeconds(5));
        assertThat(session.query("SELECT i FROM copies WHERE k = 0")).isEqualTo("ERROR 55P03");

        for (int nodeId : List.of(1, 2)) {
            simulation.node(nodeId).kill();
            cluster.startNode(nodeId);
            simulation.runUntil(() -> cluster.isCaughtUp(nodeId), Duration.ofSeconds(10));
        }
    }

    @Test
    void nodesBecomeReadyWhileNoProjectorOfAViewCanRecover() {
        startCluster(
                8,
                new ClusterSettings(2, 3, 1, 0, 1, 2, 300),
                id -> id < 3
                        ? List.of(Role.CONTROLLER, Role.SHARD)
                        : id < 5 ? List.of(Role.PROJECTOR) : List.of(Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(5);
        session.execute(CREATE_TABLE, "CREATE MATERIALIZED VIEW copies AS SELECT k, i FROM items");
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof ShardMessage.StreamRanges ? null : message);
        writeToShardZero(session, Duration.ofSeconds(1));
        List<Integer> restartedIds = List.of(3, 4, 6);
        for (int nodeId : restartedIds) {
            simulation.node(nodeId).kill();
            cluster.startNode(nodeId);
        }

        writeToShardZero(session, Duration.ofSeconds(10));
        assertThat(restartedIds).noneMatch(cluster::isCaughtUp);
        writeToShardZero(session, Duration.ofSeconds(25));
        assertThat(restartedIds).allMatch(cluster::isCaughtUp, "is ready");
    }

    /** Inserts 40 MB, and waits until a new replica needs a snapshot. */
    private void insertRowsAndTruncateLogs(ScriptedSession session) {
        session.execute(CREATE_TABLE);
        byte[] body = new byte[75_000];
        for (int key = 0; key < 400; key++) {
            simulation.random().nextBytes(body);
            session.execute("INSERT INTO items VALUES (" + key + ", -1, '"
                    + Base64.getEncoder().encodeToString(body) + "')");
        }
        runForSeconds(130);
    }

    private void writeToShardZero(ScriptedSession session, Duration duration) {
        int key = session.findKeyOfShard(0);
        long endNanos = simulation.nowNanos() + duration.toNanos();
        for (int i = 0; simulation.nowNanos() < endNanos; i++) {
            session.query("INSERT INTO items VALUES (" + key + ", " + i + ")");
            simulation.runFor(Duration.ofMillis(300));
        }
    }

    private void delayFirstSnapshotChunks(int senderId, Duration delay) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() == senderId
                    && message instanceof RaftBatch batch
                    && batch.messages().stream()
                            .anyMatch(part ->
                                    part instanceof RaftMessage.SnapshotChunk chunk && chunk.chunkIndex() == 0)) {
                simulation.schedule(delay.toNanos(), () -> network.deliver(sender, destination, message));
                return null;
            }
            return message;
        });
    }

    private void limitBandwidthTo(int nodeId, int megabitsPerSecond) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (destination.nodeId() != nodeId || !(message instanceof BulkMessage)) {
                return message;
            }
            long nowNanos = simulation.nowNanos();
            // Like a peer link, this one drops messages once its queue is full.
            if (linkBusyUntilNanos - nowNanos < Duration.ofSeconds(20).toNanos()) {
                byte[] bytes = Codec.of(Message.class).encode(message);
                linkBusyUntilNanos = Math.max(nowNanos, linkBusyUntilNanos) + bytes.length * 8000L / megabitsPerSecond;
                simulation.schedule(
                        linkBusyUntilNanos - nowNanos,
                        () -> network.deliver(
                                sender, destination, Codec.of(Message.class).decode(bytes)));
            }
            return null;
        });
    }
}
