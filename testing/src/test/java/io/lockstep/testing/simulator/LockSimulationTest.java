package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.RequestBatchReader;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.KeyCodec;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long locks last, and how deadlocks end. Four nodes hold the data, and clients use three further ones. */
class LockSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(3);
    private static final int SHARD_COUNT = 3;
    private static final int FIRST_GATEWAY_ID = 4;
    private static final String PER_KEY = "SET lockstep.atomicity = 'per_key'";

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            FIRST_GATEWAY_ID + 3,
            new ClusterSettings(SHARD_COUNT, 3, 1, 0, 1, 2, 300),
            nodeId -> nodeId < FIRST_GATEWAY_ID ? List.of(Role.values()) : List.of(Role.GATEWAY));
    private SqlClient first;
    private SqlClient second;
    private SqlClient third;

    @BeforeEach
    void startCluster() {
        cluster.startNodesAndWait();
        for (String table : List.of("customers", "products")) {
            cluster.executeSql(
                    0,
                    PER_KEY,
                    "CREATE TABLE " + table + " (id int PRIMARY KEY, total int)",
                    "INSERT INTO " + table + " VALUES (1, 0), (2, 0), (3, 0)");
        }
        first = new SqlClient(cluster, FIRST_GATEWAY_ID);
        second = new SqlClient(cluster, FIRST_GATEWAY_ID + 1);
        third = new SqlClient(cluster, FIRST_GATEWAY_ID + 2);
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @Test
    void lockOutlastsAnyDelayOfItsClientAndBlocksNoUnrelatedTable() {
        execute(first, "BEGIN", "SELECT total FROM customers WHERE id = 1 FOR UPDATE");
        CompletableFuture<Response> waiter = sendRequest(second, createIncrement("customers", 1));
        execute(third, createIncrement("products", 1));

        simulation.runFor(Duration.ofMinutes(2));

        assertThat(waiter).isNotDone();
        execute(first, createIncrement("customers", 1), "COMMIT");
        assertThat(awaitResponse(waiter).results()).containsExactly(List.of("2"));
    }

    @Test
    void idleInTransactionTimeoutReleasesTheLock() {
        execute(first, "SET idle_in_transaction_session_timeout = '7s'", "BEGIN", createIncrement("customers", 1));

        assertThat(execute(second, createIncrement("customers", 1))).containsExactly("1");
        assertThat(first.isClosed()).isTrue();
    }

    @Test
    void clientThatDisconnectsDuringAWaitReleasesItsLock() {
        execute(first, "BEGIN", createIncrement("customers", 1));
        execute(second, "BEGIN", createIncrement("products", 1));
        var _ = sendRequest(second, createIncrement("customers", 1));

        second.close();

        assertThat(execute(third, createIncrement("products", 1))).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"lock_timeout, 55P03", "statement_timeout, 57014"})
    void timeoutEndsEveryKindOfWaitAndKeepsTheLocksBeforeTheSavepoint(String setting, String sqlState) {
        execute(first, "BEGIN", createIncrement("customers", 1));
        execute(second, PER_KEY, "SET " + setting + " = '1500ms'");
        assertThat(awaitResponse(sendRequest(second, createIncrement("customers", 1)))
                        .sqlState())
                .isEqualTo(sqlState);
        assertThat(awaitResponse(sendRequest(second, createBulkUpsert("customers")))
                        .message())
                .contains(setting.replace('_', ' '));
        execute(second, "BEGIN", createIncrement("products", 1), "SAVEPOINT s");
        CompletableFuture<Response> waiter = sendRequest(third, createIncrement("products", 1));

        assertThat(awaitResponse(sendRequest(second, createIncrement("customers", 1)))
                        .sqlState())
                .isEqualTo(sqlState);

        execute(second, "ROLLBACK TO s", "COMMIT");
        assertThat(awaitResponse(waiter).results()).containsExactly(List.of("2"));
    }

    @Test
    void crashOfTheGatewayReleasesItsLocksAndItsQueuePositions() {
        execute(first, "BEGIN", createIncrement("customers", 1));
        for (int index = 0; index < 5; index++) {
            var _ = sendRequest(new SqlClient(cluster, FIRST_GATEWAY_ID), "BEGIN", createIncrement("customers", 1));
        }

        simulation.node(FIRST_GATEWAY_ID).crash();

        assertThat(execute(second, createIncrement("customers", 1))).containsExactly("1");
    }

    @Test
    void transactionOfAPartitionedGatewayCommitsNothingOnceItHasLostOneLock() {
        execute(
                first,
                PER_KEY,
                "BEGIN",
                "SELECT total FROM customers WHERE id = 1 FOR UPDATE",
                createIncrement("customers", 2));
        simulation.network().partition(List.of(FIRST_GATEWAY_ID), cluster.nodeIds());
        execute(second, createIncrement("customers", 1));
        simulation.network().heal();

        assertThat(awaitResponse(sendRequest(first, "COMMIT")).sqlState()).isEqualTo("40001");
        assertThat(readTotals("customers")).containsExactly("1", "0", "0");
    }

    @Test
    void transactionThatOnlyLockedFailsAfterAFailover() {
        execute(first, "BEGIN", "SELECT total FROM customers WHERE id = 1 FOR UPDATE");

        simulation.node(getLeaderId(1)).crash();

        assertThat(awaitResponse(sendRequest(first, "COMMIT")).sqlState()).isEqualTo("40001");
    }

    @Test
    void drainOfTheLeaderWaitsForTheOpenTransaction() {
        int leaderId = getLeaderId(1);
        execute(first, "BEGIN", createIncrement("customers", 1));
        CompletableFuture<Response> waiter = sendRequest(second, createIncrement("customers", 1));

        execute(third, "ALTER SYSTEM SET drain_node = " + leaderId);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(waiter).isNotDone();
        execute(first, "COMMIT");
        assertThat(awaitResponse(waiter).results()).containsExactly(List.of("2"));
        cluster.waitUntil(TIMEOUT, () -> getLeaderId(1) == leaderId ? "the leadership has not moved" : "");
    }

    @Test
    void oppositeTableOrderUnderOneValueHasOneVictim() {
        execute(first, "BEGIN", createIncrement("customers", 1));
        execute(second, "BEGIN", createIncrement("products", 1));
        CompletableFuture<Response> singleRequest =
                sendRequest(third, createIncrement("products", 1), createIncrement("customers", 1));

        assertSecondIsVictim(createIncrement("products", 1), createIncrement("customers", 1));

        assertThat(awaitResponse(singleRequest).results()).containsExactly(List.of("2"), List.of("2"));
    }

    @Test
    void cycleOfThreeGatewaysHasOneVictimDespiteAControllerFailover() {
        List<SqlClient> clients = List.of(first, second, third);
        for (int index = 0; index < clients.size(); index++) {
            execute(clients.get(index), "BEGIN", "SELECT pg_advisory_xact_lock(" + index + ")");
        }
        List<CompletableFuture<Response>> outcomes = IntStream.range(0, clients.size())
                .mapToObj(index -> sendRequest(
                        clients.get(index),
                        "SELECT pg_advisory_xact_lock(" + (index + 1) % clients.size() + ")",
                        "COMMIT"))
                .toList();
        List<Integer> leaderIds = new ArrayList<>();
        simulation.network().setInterceptor((_, destination, message) -> {
            if (message.toString().contains(ControllerMessage.ReportLockWait.class.getSimpleName())) {
                leaderIds.add(destination.nodeId());
            }
            return message;
        });
        simulation.runUntil(() -> leaderIds.size() > clients.size(), TIMEOUT);

        simulation.node(leaderIds.getLast()).crash();

        assertThat(outcomes).map(outcome -> awaitResponse(outcome).sqlState()).containsExactly(null, null, "40P01");
    }

    @Test
    void oppositeKeyOrderCommitsOneTransactionAndNothingOfTheOther() {
        execute(first, PER_KEY, "BEGIN", createIncrement("products", 1));
        execute(second, PER_KEY, "BEGIN", createIncrement("products", 2));

        assertSecondIsVictim(createIncrement("products", 2), createIncrement("products", 1));

        assertThat(readTotals("products")).containsExactly("1", "1", "0");
    }

    @Test
    void largeTransactionThatClosesACycleIsNotItsVictim() {
        execute(first, "BEGIN", createIncrement("customers", 1));
        execute(second, "BEGIN", createBulkUpsert("products"));
        CompletableFuture<Response> small = sendRequest(first, createIncrement("products", 1), "COMMIT");
        CompletableFuture<Response> large = sendRequest(second, createIncrement("customers", 1), "COMMIT");

        assertThat(awaitResponse(large).message()).isNull();
        assertThat(awaitResponse(small).sqlState()).isEqualTo("40P01");
    }

    @Test
    void cycleThroughAnAdvisoryLockHasOneVictim() {
        execute(first, "BEGIN", "SELECT pg_advisory_xact_lock(1)");
        execute(second, "BEGIN", createIncrement("products", 1));

        assertSecondIsVictim(createIncrement("products", 1), "SELECT pg_advisory_xact_lock(1)");
    }

    @Test
    void cycleThroughATableLockHasOneVictim() {
        execute(first, "BEGIN", "ALTER TABLE customers ADD note text", createIncrement("customers", 1));
        execute(second, "BEGIN", createIncrement("products", 1));

        assertSecondIsVictim(createIncrement("products", 1), createIncrement("customers", 1));
    }

    @Test
    void batchOfABulkWriteIsNeverTheVictim() {
        int laterKey = IntStream.range(4, 300)
                .filter(key -> getShardId(key) == getShardId(1))
                .findFirst()
                .orElseThrow();
        execute(first, PER_KEY, "BEGIN", createIncrement("products", laterKey));
        CompletableFuture<Response> bulkWrite = sendRequest(second, PER_KEY, createBulkUpsert("products"));

        assertThat(awaitResponse(sendRequest(first, createIncrement("products", 1)))
                        .sqlState())
                .isEqualTo("40P01");
        assertThat(awaitResponse(bulkWrite).message()).isNull();
    }

    @Test
    void lockOfForUpdateOutlastsABulkWriteAndASchemaChangeOfItsTable() {
        execute(
                first,
                PER_KEY,
                "BEGIN",
                "SELECT total FROM products WHERE id = 1 FOR UPDATE",
                createIncrement("customers", 2));
        CompletableFuture<Response> waiter = sendRequest(second, createIncrement("products", 1));

        execute(
                first,
                "INSERT INTO products SELECT id, 7 FROM generate_series(1, 5000) id ON CONFLICT (id) DO UPDATE SET total = 7");
        execute(first, "ALTER TABLE products ADD CHECK (total > 0)", createIncrement("products", 2));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(waiter).isNotDone();
        execute(first, createIncrement("products", 1), "COMMIT");
        assertThat(awaitResponse(waiter).results()).containsExactly(List.of("9"));
    }

    @Test
    void lockOutlastsABulkWriteIfItsOnlyWriteWasRolledBack() {
        execute(first, PER_KEY, "BEGIN", "SELECT total FROM products WHERE id = 1 FOR UPDATE");
        execute(first, "SAVEPOINT s", createIncrement("products", 1), "ROLLBACK TO s");

        execute(first, "INSERT INTO customers SELECT id, 0 FROM generate_series(4, 5000) id");

        assertIsLocked("products", 1);
    }

    @Test
    void serializableTransactionKeepsTheLockOfAFailedFirstStatement() {
        execute(first, "BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT s");
        assertThat(awaitResponse(sendRequest(first, "INSERT INTO products VALUES (1, 0)"))
                        .sqlState())
                .isEqualTo("23505");

        execute(first, "ROLLBACK TO s");

        assertIsLocked("products", 1);
        execute(first, createIncrement("products", 1), "COMMIT");
    }

    @Test
    void bulkWritesThatNeedEachOthersLockedKeysHaveOneVictim() {
        List<SqlClient> clients = List.of(first, second);
        clients.forEach(client -> execute(client, PER_KEY, "BEGIN"));
        for (int key = 0; key < 20; key++) {
            execute(clients.get(key % 2), "SELECT total FROM products WHERE id = " + key + " FOR UPDATE");
        }

        List<CompletableFuture<Response>> outcomes = clients.stream()
                .map(client -> sendRequest(
                        client,
                        "INSERT INTO products SELECT id, 0 FROM generate_series(1, 5000) id ON CONFLICT DO NOTHING"))
                .toList();

        assertThat(awaitResponse(outcomes.getLast()).message()).startsWith("deadlock detected");
        assertThat(awaitResponse(outcomes.getFirst()).message()).isNull();
    }

    @Test
    void foreignKeyThatMergesTwoGroupsDoesNotDeadlockSingleStatements() {
        waitForLeaderBalancing();
        execute(first, "BEGIN", createIncrement("customers", 1), createIncrement("products", 1));
        List<CompletableFuture<Response>> waiters = List.of(
                sendRequest(second, createIncrement("customers", 1)),
                sendRequest(third, createIncrement("products", 1)));
        simulation.runFor(Duration.ofSeconds(1));
        cluster.executeSql(0, "ALTER TABLE products ADD FOREIGN KEY (id) REFERENCES customers");

        execute(first, "ROLLBACK");

        assertThat(waiters).map(waiter -> awaitResponse(waiter).message()).containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeWithAStalePlanDoesNotBlockTheMigrationThatItWaitsFor(boolean holdsAnotherGroup) {
        waitForLeaderBalancing();
        if (holdsAnotherGroup) {
            execute(second, "BEGIN", createIncrement("products", 1));
        }
        execute(third, "BEGIN", createIncrement("customers", 1));
        CompletableFuture<Response> waiter = sendRequest(second, createIncrement("customers", 1));
        simulation.runFor(Duration.ofSeconds(1));
        execute(first, "BEGIN", "ALTER TABLE customers ADD note text", "SELECT note FROM customers");
        execute(third, "ROLLBACK");

        execute(first, createIncrement("customers", 1), "COMMIT");

        assertThat(awaitResponse(waiter).results()).containsExactly(List.of("2"));
    }

    @Test
    void requestThatArrivesAfterItsRollbackKeepsNoLock() {
        execute(first, "SET statement_timeout = 100", "BEGIN");
        dropRequests(_ -> true);
        CompletableFuture<Response> cancelled = sendRequest(first, createIncrement("customers", 1));
        simulation.runFor(Duration.ofMillis(200));
        simulation.network().setInterceptor((_, _, message) -> message);
        assertThat(awaitResponse(cancelled).sqlState()).isEqualTo("57014");

        assertThat(execute(second, "SET lock_timeout = '2s'", createIncrement("customers", 1)))
                .containsExactly("1");
    }

    @Test
    void pipelinedStatementsLockTheirKeysInOrder() {
        execute(first, PER_KEY, "BEGIN", createIncrement("products", 1));
        CompletableFuture<Response> waiter =
                sendRequest(second, PER_KEY, "BEGIN", createIncrement("products", 1), createIncrement("products", 2));

        execute(first, createIncrement("products", 2), "COMMIT");

        assertThat(awaitResponse(waiter).message()).isNull();
    }

    @Test
    void pipelinedBlockCommitsNoKeyAfterAFailedStatement() {
        CompletableFuture<Response> outcome = sendRequest(
                first,
                PER_KEY,
                "BEGIN",
                createIncrement("products", 1),
                "INSERT INTO products VALUES (2, 0)",
                "COMMIT");

        assertThat(awaitResponse(outcome).sqlState()).isEqualTo("23505");
        assertThat(readTotals("products")).containsExactly("0", "0", "0");
    }

    @Test
    void errorOfTheEarliestFailedStatementIsReported() {
        execute(first, "BEGIN", createIncrement("products", 1));
        execute(second, PER_KEY, "SET lock_timeout = 100", "BEGIN", createIncrement("products", 2));

        assertThat(awaitResponse(sendRequest(
                                second, createIncrement("products", 1), "INSERT INTO products VALUES (2, 0)"))
                        .sqlState())
                .isEqualTo("55P03");
    }

    @Test
    void movedRowStaysUnderItsOldKeyIfTheCommitOfItsNewKeyIsLost() {
        execute(first, PER_KEY, "BEGIN", "UPDATE products SET id = 4 WHERE id = 1");
        dropRequests(execute -> execute.mode() == Operation.Mode.COMMIT
                && Arrays.equals(execute.shardKeys().getFirst(), KeyCodec.encodeValue(4L)));

        assertThat(cluster.executeAndWait(first, Duration.ofMinutes(2), "COMMIT")
                        .sqlState())
                .isEqualTo("08007");
        assertThat(execute(second, createIncrement("products", 1))).containsExactly("1");
    }

    private void dropRequests(Predicate<Operation.Execute> isDropped) {
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof ShardMessage.RequestBatch batch) {
                for (RequestBatchReader requests = new RequestBatchReader(batch); requests.hasNext(); ) {
                    if (requests.readRequest().operation() instanceof Operation.Execute execute
                            && isDropped.test(execute)) {
                        return null;
                    }
                }
            }
            return message;
        });
    }

    private void assertIsLocked(String table, int key) {
        assertThat(awaitResponse(sendRequest(third, "SET lock_timeout = 100", createIncrement(table, key)))
                        .sqlState())
                .isEqualTo("55P03");
    }

    /** A leader move would end a deadlock of requests that have not run a statement yet. */
    private void waitForLeaderBalancing() {
        simulation.runFor(TIMEOUT);
    }

    /** Sends each statement with COMMIT. The second one closes the cycle. */
    private void assertSecondIsVictim(String firstStatement, String secondStatement) {
        CompletableFuture<Response> survivor = sendRequest(first, firstStatement, "COMMIT");
        CompletableFuture<Response> victim = sendRequest(second, secondStatement, "COMMIT");
        simulation.runUntil(victim::isDone, DETECTION_TIMEOUT);

        assertThat(awaitResponse(victim).sqlState()).isEqualTo("40P01");
        assertThat(awaitResponse(survivor).message()).isNull();
    }

    /** Sends {@code statements}, and lets them reach their locks. */
    private CompletableFuture<Response> sendRequest(SqlClient client, String... statements) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        client.execute(
                Arrays.stream(statements).map(SqlClient.Statement::new).toList(),
                SqlClient.NO_TIMEOUT,
                response::complete);
        simulation.runFor(Duration.ofMillis(50));
        return response;
    }

    private Response awaitResponse(CompletableFuture<Response> response) {
        simulation.runUntil(response::isDone, TIMEOUT);
        return response.join();
    }

    private List<String> execute(SqlClient client, String... statements) {
        Response response = awaitResponse(sendRequest(client, statements));
        assertThat(response.message()).isNull();
        return response.results().getLast();
    }

    private List<String> readTotals(String table) {
        return cluster.executeWithRetries("SELECT total FROM " + table + " ORDER BY id");
    }

    private int getLeaderId(long key) {
        return Integer.parseInt(
                execute(third, "SELECT leader_node_id FROM lockstep.shards WHERE shard_id = " + getShardId(key))
                        .getFirst());
    }

    private static int getShardId(long key) {
        return KeyCodec.partitionOfValue(key, SHARD_COUNT);
    }

    private static String createIncrement(String table, int key) {
        return "UPDATE %s SET total = total + 1 WHERE id = %d RETURNING total".formatted(table, key);
    }

    private static String createBulkUpsert(String table) {
        return "INSERT INTO " + table + " SELECT id, 0 FROM generate_series(1, 300) id ON CONFLICT DO NOTHING";
    }
}
