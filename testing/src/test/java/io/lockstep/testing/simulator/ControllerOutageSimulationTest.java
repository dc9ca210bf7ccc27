package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes continue while the controller, on three nodes of its own, has no majority. */
class ControllerOutageSimulationTest extends ScriptedSimulationBase {
    private final Multiset<String> writeOutcomes = HashMultiset.create();
    private ScriptedSession session;
    private int lastProductId;

    @BeforeEach
    void createTable() {
        startCluster(
                6,
                new ClusterSettings(2, 3, 1, 3, 1, 1, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER) : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));
        session = openSession(3);
        session.execute("CREATE TABLE products (id int PRIMARY KEY)");
    }

    @Test
    void writeMayReferenceAnOldRow() {
        int productId = session.findKeyOfShard(0);
        int orderId = session.findKeyOfShard(1);
        session.execute(
                "CREATE TABLE orders (id int PRIMARY KEY, product_id int REFERENCES products)",
                "INSERT INTO products VALUES (" + productId + ")");
        runForSeconds(5);
        killControllerMajority();
        session.execute("INSERT INTO orders VALUES (" + productId + ", NULL)");
        runForSeconds(130);
        String result =
                openSession(3).query("INSERT INTO orders VALUES (" + orderId + ", " + productId + ") RETURNING 1");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void writeStillWaitsForARowThatWasStoredAfterTheLastCut() {
        int productId = session.findKeyOfShard(0);
        int orderId = session.findKeyOfShard(1);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY, product_id int REFERENCES products)");
        killControllerMajority();
        session.execute("INSERT INTO products VALUES (" + productId + ")");
        runForSeconds(130);

        assertThat(openSession(3).query("INSERT INTO orders VALUES (" + orderId + ", " + productId + ")"))
                .isEqualTo("ERROR 55P03");
    }

    @Test
    void identityColumnKeepsProducingValues() {
        String insert = "INSERT INTO tickets DEFAULT VALUES RETURNING 1";
        session.execute("CREATE TABLE tickets (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY)", insert);
        killControllerMajority();
        String result = "1";
        for (int i = 0; i < 100 && result.equals("1"); i++) {
            session.execute("SET lockstep.session = ''");
            result = session.query(insert);
        }

        knownBug.expectFailure("ERROR 57P03");
        assertThat(result).isEqualTo("1");
    }

    @Test
    void insertWithoutASequenceRangeReportsThatNothingWasWritten() {
        session.execute("CREATE TABLE tickets (k int, id bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (k, id))");
        killControllerMajority();

        assertThat(session.query("INSERT INTO tickets (k) VALUES (1)")).isEqualTo("ERROR 57P03");
        assertThat(session.execute("SELECT count(*) FROM tickets WHERE k = 1")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadlockIsResolved(boolean isFirstShardNodeKilled) {
        session = openSession(isFirstShardNodeKilled ? 5 : 3);
        ScriptedSession other = openSession(4);
        String first = "INSERT INTO products VALUES (" + session.findKeyOfShard(0) + ") RETURNING 1";
        String second = "INSERT INTO products VALUES (" + session.findKeyOfShard(1) + ") RETURNING 1";
        killControllerMajority();
        if (isFirstShardNodeKilled) {
            List.of(2, 3).forEach(id -> simulation.node(id).kill());
            runForSeconds(5);
        }
        session.execute("SET lockstep.atomicity = 'per_key'", "SET lock_timeout = '20s'", "BEGIN", first);
        other.execute("SET lockstep.atomicity = 'per_key'", "SET lock_timeout = '20s'", "BEGIN", second);
        session.sendQuery(second);
        other.sendQuery(first);
        List<String> results = List.of(session.awaitResult(), other.awaitResult());

        assertThat(results).containsExactlyInAnyOrder("1", "ERROR 40P01");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void deadlockIsResolvedWhileOneLinkIsCut(int unreachableNodeId) {
        startCluster();
        List<String> results =
                runDeadlock((unreachableNodeId + 1) % 3, (unreachableNodeId + 2) % 3, List.of(unreachableNodeId));

        assertThat(results).containsExactlyInAnyOrder("1", "ERROR 40P01");
    }

    @Test
    void deadlockIsResolvedWhileSeveralLinksAreCut() {
        startCluster(7, new ClusterSettings(1, 7, 1, 0, 1, 2, 300), _ -> List.of(Role.values()));
        List<String> results = runDeadlock(5, 6, List.of(0, 1, 2));

        assertThat(results).containsExactlyInAnyOrder("1", "ERROR 40P01");
    }

    @Test
    void deadlockIsResolvedIfItsGatewaysReachNoCommonNode() {
        startCluster(6, DEFAULT_SETTINGS, id -> id < 3 ? List.of(Role.values()) : List.of(Role.GATEWAY));
        session = openSession(0);
        session.execute("CREATE TABLE a (k int PRIMARY KEY)");
        cluster.waitUntil(
                Duration.ofSeconds(60),
                () -> session.queryInt("SELECT count(DISTINCT leader_node_id) FROM lockstep.shards") == 3
                        ? ""
                        : "unbalanced leaders");
        List<String> inserts = Stream.of(0, 1, 2)
                .map(id -> session.queryInt("SELECT shard_id FROM lockstep.shards WHERE leader_node_id = " + id))
                .map(shardId -> "INSERT INTO a VALUES (" + session.findKeyOfShard(shardId) + ")")
                .toList();
        List<ScriptedSession> sessions =
                Stream.of(3, 4, 5).map(this::openSession).toList();
        for (int i = 0; i < 3; i++) {
            sessions.get(i)
                    .execute("SET lockstep.atomicity = 'per_key'", "SET lock_timeout = '20s'", "BEGIN", inserts.get(i));
        }
        for (int i = 0; i < 3; i++) {
            simulation.network().partition(List.of(3 + i), List.of((i + 2) % 3));
            sessions.get(i).sendQuery(inserts.get((i + 1) % 3) + "; ROLLBACK");
        }
        List<String> results =
                sessions.stream().map(ScriptedSession::awaitResult).toList();

        knownBug.expectFailure("ERROR 55P03");
        assertThat(results).containsExactlyInAnyOrder("", "", "ERROR 40P01");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN; SELECT pg_advisory_xact_lock(2) | COMMIT                          | ''
            BEGIN; SELECT pg_advisory_xact_lock(2) | ROLLBACK                        | ''
            BEGIN; SELECT pg_advisory_xact_lock(2) | SELECT 1/0                      | ERROR 22012
            SELECT pg_advisory_lock(2)             | SELECT pg_advisory_unlock(2)    | t
            SELECT pg_advisory_lock(2)             | SELECT pg_advisory_unlock_all() | ''
            SELECT pg_advisory_lock(2)             | DISCARD ALL                     | ''
            """)
    void releaseOfAnAdvisoryLockIsAnsweredWithoutTheController(String lock, String release, String expectedResult) {
        session.execute(lock);
        disconnectFromController();
        session.sendQuery(release);
        runForSeconds(6);

        assertResponse(expectedResult);
        assertLockIsFreeAfterReconnection();
    }

    @Test
    void statementTimeoutDuringTheReleaseDoesNotFailTheCommit() {
        session.execute(
                "SET statement_timeout = '1s'",
                "BEGIN; SELECT pg_advisory_xact_lock(2); INSERT INTO products VALUES (1)");
        disconnectFromController();
        session.sendQuery("COMMIT");
        runForSeconds(2);

        assertResponse("");
        assertThat(openSession(4).query("SELECT id FROM products WHERE id = 1")).isEqualTo("1");
        assertLockIsFreeAfterReconnection();
    }

    @ParameterizedTest
    @CsvSource({"statement_timeout, ERROR 57014", "lock_timeout, ERROR 55P03"})
    void waitForAnAdvisoryLockTimesOutWithoutTheController(String setting, String expectedResult) {
        session.execute("SET " + setting + " = '1s'");
        disconnectFromController();

        // The second attempt waits for the unlock that follows the first.
        for (int attempt = 0; attempt < 2; attempt++) {
            session.sendQuery("SELECT pg_advisory_lock(2)");
            runForSeconds(3);
            assertResponse(expectedResult);
        }
        assertLockIsFreeAfterReconnection();
    }

    @Test
    void advisoryLockThatIsGrantedAfterItsTimeoutIsReleased() {
        session.execute("SET statement_timeout = '100ms'");
        delayMessagesFrom(3, Duration.ofMillis(300));

        assertThat(session.query("SELECT pg_advisory_lock(2)")).isEqualTo("ERROR 57014");
        assertLockIsFreeAfterReconnection();
    }

    @Test
    void pendingUnlockDoesNotReleaseALaterAcquisition() {
        session.execute("BEGIN; SELECT pg_advisory_xact_lock(2)");
        disconnectFromController();
        session.execute("COMMIT");
        session.sendQuery("SELECT pg_advisory_lock(2)");
        runForSeconds(1);
        simulation.network().heal();
        runForSeconds(5);

        assertResponse("");
        assertThat(openSession(4).query("SELECT pg_try_advisory_lock(2)")).isEqualTo("f");
    }

    @Test
    void acquisitionBehindAPendingUnlockFailsWithoutTheController() {
        session.execute("BEGIN; SELECT pg_advisory_xact_lock(2)");
        killControllerMajority();
        session.execute("COMMIT");

        assertThat(session.query("SELECT pg_try_advisory_lock(3)")).isEqualTo("ERROR 55P03");
    }

    private void disconnectFromController() {
        simulation.network().partition(List.of(3), List.of(0, 1, 2));
    }

    private void assertResponse(String expectedResult) {
        assertThat(session.hasResponse()).as("the statement has returned").isTrue();
        assertThat(session.awaitResult()).isEqualTo(expectedResult);
    }

    /** The callers reconnect before the 30 s after which the controller would release the lock by itself. */
    private void assertLockIsFreeAfterReconnection() {
        simulation.network().heal();
        runForSeconds(5);
        assertThat(openSession(4).query("SELECT pg_try_advisory_lock(2)")).isEqualTo("t");
    }

    /** Closes a cycle between sessions of two gateways after cutting the links from {@code gatewayId} to {@code unreachableNodeIds}. */
    private List<String> runDeadlock(int gatewayId, int otherGatewayId, List<Integer> unreachableNodeIds) {
        session = openSession(gatewayId);
        session.execute("CREATE TABLE a (k int PRIMARY KEY)", "CREATE TABLE b (k int PRIMARY KEY)");
        ScriptedSession other = openSession(otherGatewayId);
        String first = "INSERT INTO a VALUES (1) RETURNING 1";
        String second = "INSERT INTO b VALUES (1) RETURNING 1";
        session.execute("SET lock_timeout = '20s'", "BEGIN", first);
        other.execute("SET lock_timeout = '20s'", "BEGIN", second);
        simulation.network().partition(List.of(gatewayId), unreachableNodeIds);
        session.sendQuery(second);
        other.sendQuery(first);
        return List.of(session.awaitResult(), other.awaitResult());
    }

    @Test
    void pacingEndsWhenTheViewHasCaughtUp() {
        session.execute("CREATE MATERIALIZED VIEW copies AS SELECT id FROM products");
        // The view applies 200 of the 600 rows that the clients offer per second.
        simulation
                .network()
                .setInterceptor(
                        new FrameThrottle(simulation, Duration.ofMillis(5).toNanos()));
        startWriters(10);
        cluster.waitUntil(
                Duration.ofSeconds(10),
                () -> session.queryInt("SELECT count(*) FROM lockstep.view_positions WHERE lag_ms > 1200") > 0
                        ? ""
                        : "no lag");
        killControllerMajority();
        runForSeconds(25);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        writeOutcomes.clear();
        startWriters(5);
        runForSeconds(10);

        assertThat(writeOutcomes.elementSet()).containsOnly("committed");
    }

    private void killControllerMajority() {
        simulation.node(0).kill();
        simulation.node(1).kill();
        runForSeconds(5);
    }

    private void startWriters(int seconds) {
        long endNanos = simulation.nowNanos() + Duration.ofSeconds(seconds).toNanos();
        for (int i = 0; i < 300; i++) {
            scheduleWrite(new SqlClient(cluster, 3), endNanos);
        }
    }

    private void scheduleWrite(SqlClient client, long endNanos) {
        simulation.schedule(simulation.random().nextLong(Duration.ofSeconds(1).toNanos()), () -> {
            if (simulation.nowNanos() < endNanos) {
                String sql = "SET lockstep.session = ''; INSERT INTO products VALUES (" + ++lastProductId + ")";
                client.sendRequest(new FrontendMessages().addQuery(sql), SqlClient.NO_TIMEOUT, response -> {
                    writeOutcomes.add(response.isSuccess() ? "committed" : response.sqlState());
                    scheduleWrite(client, endNanos);
                });
            }
        });
    }
}
