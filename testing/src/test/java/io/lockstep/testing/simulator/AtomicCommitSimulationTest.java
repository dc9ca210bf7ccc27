package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes transactions of several shards through fixed faults. Each shard has one replica on a node of its own, so that the
 * loss of that node is the loss of the shard.
 */
class AtomicCommitSimulationTest extends ScriptedSimulationBase {
    private static final int SHARD_COUNT = 3;
    private static final int FIRST_SHARD_NODE_ID = GATEWAY_ID + 1;
    private static final int KEY_COUNT = 300;
    private static final int PARTICIPANT = 0;
    private static final int HOME = 1;
    private static final int THIRD_SHARD = 2;

    private final List<List<Integer>> keysByShardId = new ArrayList<>();
    private final List<Integer> nodeIdsByShardId = new ArrayList<>();
    private ScriptedSession observer;
    private boolean isLoadStopped;

    @BeforeEach
    void createAccounts() {
        startCluster(FIRST_SHARD_NODE_ID + SHARD_COUNT, new ClusterSettings(SHARD_COUNT, 1, 1, 0, 2, 2, 3000), id -> {
            if (id >= FIRST_SHARD_NODE_ID) {
                return List.of(Role.SHARD);
            }
            return id == GATEWAY_ID
                    ? List.of(Role.GATEWAY)
                    : List.of(Role.CONTROLLER, Role.PROJECTOR, Role.VIEW, Role.GATEWAY);
        });
        observer = openSession(0);
        observer.execute(
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
                "CREATE MATERIALIZED VIEW balances AS SELECT id, balance FROM accounts",
                "INSERT INTO accounts SELECT g, 0 FROM generate_series(1, " + KEY_COUNT + ") g");
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            String keys = observer.execute(
                    "SELECT id FROM accounts WHERE lockstep.shard_of(id) = " + shardId + " ORDER BY id");
            keysByShardId.add(
                    Splitter.on(';').splitToStream(keys).map(Integer::valueOf).toList());
            nodeIdsByShardId.add(
                    observer.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = " + shardId));
        }
        assertThat(nodeIdsByShardId).doesNotHaveDuplicates();
    }

    @Test
    void keysOfOneShardCommitInOneEntry() {
        String indexSql = "SELECT sum(commit_index) FROM lockstep.shards";
        runForSeconds(1);
        int index = observer.queryInt(indexSql);

        observer.execute(
                "UPDATE accounts SET balance = 1 WHERE id IN (" + Joiner.on(',').join(keysByShardId.get(HOME)) + ")");

        runForSeconds(1);
        assertThat(observer.queryInt(indexSql)).isEqualTo(index + 1);
        assertThat(observer.queryInt("SELECT sum(balance) FROM balances"))
                .isEqualTo(keysByShardId.get(HOME).size());
    }

    /**
     * For {@code silentMillis} before it dies, the shard still answers gateways and other shards, as participant and as home,
     * but neither the controller nor a projector hears of its entries.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 20, 1500})
    void deadShardStopsNoViewForTheOtherShards(int silentMillis) {
        IntStream.range(0, 24)
                .forEach(index ->
                        transferInLoop(new SqlClient(cluster, GATEWAY_ID, "-c lockstep.atomicity=transaction")));
        simulation.runFor(Duration.ofMillis(300 + silentMillis));
        int deadNodeId = nodeIdsByShardId.get(HOME);
        simulation
                .network()
                .setInterceptor((sender, _, message) -> sender.nodeId() == deadNodeId
                                && !(message instanceof ShardMessage.ResponseBatch
                                        || message instanceof ShardMessage.LeaderStatus)
                        ? null
                        : message);
        simulation.runFor(Duration.ofMillis(silentMillis));
        simulation.node(deadNodeId).crash();
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);

        for (int amount = 1; amount <= 3; amount++) {
            runForSeconds(6);
            observer.execute(createTransfer(getKey(PARTICIPANT), getKey(THIRD_SHARD)));
            String condition = " WHERE id IN (%d, %d)".formatted(getKey(PARTICIPANT), getKey(THIRD_SHARD));
            assertThat(observer.execute("SELECT max(balance), sum(balance) FROM balances" + condition))
                    .isEqualTo(amount + ",0");
            assertThat(observer.execute("SELECT max(balance), sum(balance) FROM accounts" + condition))
                    .isEqualTo(amount + ",0");
            assertThat(observer.execute("SELECT sum(balance) FROM balances")).isEqualTo("0");
        }

        isLoadStopped = true;
        cluster.startNodesAndWait();
        runForSeconds(15);
        observer.execute("SET lock_timeout = '1s'", "UPDATE accounts SET balance = balance + 1");
        assertThat(observer.execute("SELECT * FROM balances ORDER BY id"))
                .isEqualTo(observer.execute("SELECT * FROM accounts ORDER BY id"));
        assertThat(observer.queryInt("SELECT sum(balance) FROM accounts")).isEqualTo(KEY_COUNT);
    }

    @Test
    void participantThatDiesAfterItsPrepareStillReachesTheViews() {
        BlockedCommit commit = new BlockedCommit();
        simulation.node(nodeIdsByShardId.get(PARTICIPANT)).crash();

        assertThat(commit.releaseAndWait()).isEmpty();

        assertThat(commit.session.execute("SELECT sum(balance), sum(abs(balance)) FROM balances"))
                .isEqualTo("0,2");
        cluster.startNodesAndWait();
        assertTransferCount(1);
    }

    @Test
    void participantResolvesFromTheCutAfterTheHomeHasDied() {
        BlockedCommit commit = new BlockedCommit();
        simulation.node(nodeIdsByShardId.get(PARTICIPANT)).crash();
        assertThat(commit.releaseAndWait()).isEmpty();
        runForSeconds(1);
        simulation.node(nodeIdsByShardId.get(HOME)).crash();

        cluster.startNode(nodeIdsByShardId.get(PARTICIPANT));
        runForSeconds(5);

        assertThat(observer.execute("UPDATE accounts SET balance = balance WHERE id = " + getKey(PARTICIPANT)
                        + " RETURNING balance"))
                .isEqualTo("-1");
    }

    @Test
    void scansACutWithAPrepareThatExceedsTheMemoryForScans() {
        int participantNodeId = nodeIdsByShardId.get(PARTICIPANT);
        simulation.node(participantNodeId).crash();
        cluster.setMemoryBytes(128 << 20);
        cluster.startNodesAndWait();
        observer.execute("CREATE TABLE documents (id int, part int, body text, PRIMARY KEY (id, part))");
        BlockedCommit commit = new BlockedCommit(
                "INSERT INTO documents SELECT %d, g, repeat('x', 100000) FROM generate_series(1, 200) g"
                        .formatted(getKey(PARTICIPANT)));
        runForSeconds(3);
        simulation.node(participantNodeId).crash();
        assertThat(commit.releaseAndWait()).isEmpty();
        commit.session.execute("SET lockstep.read_consistency = 'session'", "BEGIN READ ONLY");
        assertThat(commit.session.queryInt("SELECT balance FROM accounts WHERE id = " + getKey(HOME)))
                .isEqualTo(1);

        cluster.startNode(participantNodeId);
        runForSeconds(5);
        observer.execute("DELETE FROM documents WHERE part = 1");

        assertThat(commit.session.execute("SELECT count(*), sum(length(body)) FROM documents"))
                .isEqualTo("200,20000000");
    }

    /** After 70 s the prepare entry is in the store, and projectors resume from a later cut than the one that covered it. */
    @ParameterizedTest
    @CsvSource({"0, true", "70, true", "70, false"})
    void preparedLocksSurviveARestartAndBlockNoRead(int delaySeconds, boolean writesRow) {
        BlockedCommit commit = new BlockedCommit(
                writesRow
                        ? createUpdate(getKey(PARTICIPANT), -1)
                        : "SELECT 1 FROM accounts WHERE id = " + getKey(PARTICIPANT) + " FOR UPDATE");
        for (int second = 0; second < delaySeconds; second++) {
            observer.execute(createTransfer(
                    keysByShardId.get(PARTICIPANT).getLast(),
                    keysByShardId.get(PARTICIPANT).getLast()));
            runForSeconds(1);
        }
        for (int nodeId : List.of(nodeIdsByShardId.get(PARTICIPANT), 1, 2)) {
            simulation.node(nodeId).crash();
            cluster.startNodesAndWait();
        }

        assertThat(observer.execute("SELECT balance FROM accounts WHERE id = " + getKey(PARTICIPANT)))
                .isEqualTo("0");
        assertThat(observer.query("SET lock_timeout = '100ms'; " + createUpdate(getKey(PARTICIPANT), 5)))
                .isEqualTo("ERROR 55P03");
        assertThat(commit.releaseAndWait()).isEmpty();
        String token = commit.session.execute("SHOW lockstep.token");
        for (int nodeId = 0; nodeId < GATEWAY_ID; nodeId++) {
            assertThat(openSession(nodeId)
                            .execute("SET lockstep.token = '" + token + "'", "SELECT sum(abs(balance)) FROM balances"))
                    .isEqualTo(writesRow ? "2" : "1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void preparedFencesAndReferencesSurviveARestart(boolean preparesDeletion) {
        createChildren();
        String deletion = "DELETE FROM accounts WHERE id = " + getKey(THIRD_SHARD);
        String insertion = "INSERT INTO children VALUES (%d, %d)".formatted(getKey(PARTICIPANT), getKey(THIRD_SHARD));
        BlockedCommit commit = new BlockedCommit(preparesDeletion ? deletion : insertion);
        simulation.node(nodeIdsByShardId.get(PARTICIPANT)).crash();
        cluster.startNodesAndWait();

        observer.sendQuery(preparesDeletion ? insertion : deletion);
        runForSeconds(2);
        assertThat(observer.hasResponse()).isFalse();
        assertThat(commit.releaseAndWait()).isEmpty();
        assertThat(observer.awaitResult()).isEqualTo("ERROR 23503");
    }

    @Test
    void pageOfKeysFromBeforeADeletionIsIgnored() {
        createChildren();
        List<Runnable> heldPages = new ArrayList<>();
        AtomicBoolean isPageRequested = new AtomicBoolean();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof ShardMessage.RequestBatch batch
                    && batch.operations() != null
                    && batch.operations().stream().anyMatch(Operation.ListKeys.class::isInstance)) {
                isPageRequested.set(true);
            } else if (isPageRequested.get()
                    && message instanceof ShardMessage.ResponseBatch
                    && destination.nodeId() == nodeIdsByShardId.get(PARTICIPANT)) {
                heldPages.add(() -> simulation.network().deliver(sender, destination, message));
                return null;
            }
            return message;
        });
        for (int index = 1; !isPageRequested.get(); index++) {
            observer.execute("INSERT INTO children VALUES (%d, %d)"
                    .formatted(
                            keysByShardId.get(PARTICIPANT).get(index),
                            keysByShardId.get(THIRD_SHARD).get(index)));
        }
        observer.execute("DELETE FROM accounts WHERE id = " + getKey(THIRD_SHARD));
        simulation.runFor(Duration.ofMillis(100));
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        assertThat(heldPages).isNotEmpty();
        heldPages.forEach(Runnable::run);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(observer.query(
                        "INSERT INTO children VALUES (%d, %d)".formatted(getKey(PARTICIPANT), getKey(THIRD_SHARD))))
                .isEqualTo("ERROR 23503");
    }

    @Test
    void locksOfADeadCoordinatorEnd() {
        BlockedCommit commit = new BlockedCommit();

        simulation.node(GATEWAY_ID).crash();
        runForSeconds(13);

        commit.blocker.execute("ROLLBACK");
        assertTransferCount(0);
    }

    @Test
    void newLeaderOfTheHomeCannotCommitWhatAParticipantHasAborted() {
        BlockedCommit commit = new BlockedCommit();
        simulation.node(GATEWAY_ID).pauseFor(Duration.ofSeconds(8));

        simulation.node(nodeIdsByShardId.get(HOME)).crash();
        cluster.startNode(nodeIdsByShardId.get(HOME));

        assertThat(commit.session.awaitResult()).isEqualTo("ERROR 40001");
        assertTransferCount(0);
    }

    @Test
    void unknownOutcomeLeavesTheDecisionToTheHome() {
        BlockedCommit commit = new BlockedCommit();
        int homeNodeId = nodeIdsByShardId.get(HOME);
        IntStream.rangeClosed(0, GATEWAY_ID)
                .forEach(nodeId -> simulation.network().blockLink(homeNodeId, nodeId));

        assertThat(commit.releaseAndWait()).isEqualTo("ERROR 08007");

        runForSeconds(1);
        simulation.network().heal();
        cluster.startNodesAndWait();
        assertTransferCount(1);
    }

    @Test
    void constraintIsCheckedAgainstAnOlderPrepareThatCommits() {
        BlockedCommit commit = new BlockedCommit();
        // The participant cannot abort the transaction while it does not reach the home.
        simulation.network().partition(List.of(nodeIdsByShardId.get(PARTICIPANT)), List.of(nodeIdsByShardId.get(HOME)));

        observer.sendQuery("ALTER TABLE accounts ADD CHECK (balance >= 0)");
        runForSeconds(2);

        assertThat(commit.releaseAndWait()).isEmpty();
        assertThat(observer.awaitResult()).isEqualTo("ERROR 23514");
        assertTransferCount(1);
    }

    @Test
    void schemaChangeAbortsAnOlderPrepareWhoseHomeWaits() {
        BlockedCommit commit = new BlockedCommit();

        commit.blocker.execute("ALTER TABLE accounts ADD CHECK (balance >= 0)", "COMMIT");

        assertThat(commit.session.awaitResult()).isEqualTo("ERROR 40001");
        assertTransferCount(0);
    }

    @Test
    void unrelatedSchemaChangeNeitherWaitsNorAborts() {
        BlockedCommit commit = new BlockedCommit();

        observer.execute(
                "CREATE TABLE notes (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW account_count AS SELECT count(*) FROM accounts");
        runForSeconds(3);

        assertThat(commit.releaseAndWait()).isEmpty();
        assertTransferCount(1);
    }

    @Test
    void forcedRecoveryAbortsAnUndecidedTransaction() {
        var _ = new BlockedCommit();

        recoverByForce();

        assertTransferCount(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedRecoveryCompletesACommittedTransaction(boolean losesResolveEntry) {
        BlockedCommit commit = new BlockedCommit();
        SimulatedNode participant = simulation.node(nodeIdsByShardId.get(PARTICIPANT));
        participant.crash();
        SimulatedNode.StorageImage preparedImage = participant.captureStorage();
        assertThat(commit.releaseAndWait()).isEmpty();
        if (losesResolveEntry) {
            cluster.startNodesAndWait();
            runForSeconds(2);
            // The home stores its state, without the commit record.
            simulation.runFor(Duration.ofSeconds(60));
            participant.crash();
            participant.restoreStorage(preparedImage);
        }

        recoverByForce();

        assertTransferCount(1);
    }

    /** Reads the table from the first moment at which that succeeds. */
    private void recoverByForce() {
        cluster.stopAndAcceptDataLoss();
        simulation.network().partition(List.of(nodeIdsByShardId.get(PARTICIPANT)), List.of(nodeIdsByShardId.get(HOME)));
        cluster.nodeIds().forEach(cluster::startNode);
        simulation.schedule(Duration.ofSeconds(15).toNanos(), simulation.network()::heal);
        simulation.runUntil(
                () -> IntStream.rangeClosed(0, GATEWAY_ID).allMatch(cluster::acceptsClients),
                SimulatedCluster.RECOVERY_TIMEOUT);
        assertThat(cluster.executeWithRetries("SELECT sum(balance) FROM accounts"))
                .containsExactly("0");
        cluster.startNodesAndWait();
        observer = openSession(0);
    }

    /** Also requires that no lock is left. */
    private void assertTransferCount(int transferCount) {
        observer.execute("SET lock_timeout = '2s'", "UPDATE accounts SET balance = balance");
        for (String relation : List.of("accounts", "balances")) {
            assertThat(cluster.executeWithRetries("SELECT sum(balance), sum(abs(balance)) FROM " + relation))
                    .containsExactly("0," + 2 * transferCount);
        }
    }

    private void createChildren() {
        observer.execute("CREATE TABLE children (id int PRIMARY KEY, account int REFERENCES accounts)");
    }

    private int getKey(int shardId) {
        return keysByShardId.get(shardId).getFirst();
    }

    private static String createUpdate(int key, int amount) {
        return "UPDATE accounts SET balance = balance + %d WHERE id = %d".formatted(amount, key);
    }

    private static String createTransfer(int fromKey, int toKey) {
        return createUpdate(fromKey, -1) + "; " + createUpdate(toKey, 1);
    }

    /** Leaves out the keys of {@link #getKey}. */
    private void transferInLoop(SqlClient client) {
        IntSupplier drawKey = () ->
                simulation.drawElement(simulation.drawElement(keysByShardId).subList(1, KEY_COUNT / 5));
        client.execute(
                List.of(
                        new Statement(createUpdate(drawKey.getAsInt(), -1)),
                        new Statement(createUpdate(drawKey.getAsInt(), 1))),
                SqlClient.NO_TIMEOUT,
                response -> {
                    if (!isLoadStopped) {
                        simulation.schedule(
                                response.isSuccess() ? 0 : Duration.ofSeconds(1).toNanos(),
                                () -> transferInLoop(client));
                    }
                });
    }

    /** A transaction that {@link #PARTICIPANT} has prepared, and whose last statement waits for a lock on {@link #HOME}. */
    private final class BlockedCommit {
        final ScriptedSession blocker = openSession(0);
        final ScriptedSession session = openSession(GATEWAY_ID);

        BlockedCommit() {
            this(createUpdate(getKey(PARTICIPANT), -1));
        }

        BlockedCommit(String participantSql) {
            blocker.execute("BEGIN", "SELECT 1 FROM accounts WHERE id = " + getKey(HOME) + " FOR UPDATE");
            session.execute("BEGIN", participantSql);
            session.sendQuery(createUpdate(getKey(HOME), 1) + "; COMMIT");
            simulation.runFor(Duration.ofMillis(200));
            assertThat(session.hasResponse()).isFalse();
        }

        String releaseAndWait() {
            blocker.execute("ROLLBACK");
            return session.awaitResult();
        }
    }
}
