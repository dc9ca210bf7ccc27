package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P8: under {@code read_consistency = 'latest'}, a read on any connection reflects every acknowledged write. */
class FreshReadSimulationTest extends ScriptedSimulationBase {
    private static final String READ = "SELECT version FROM versions WHERE id = 1";
    private static final String SCAN = "SELECT max(version) FROM counters";
    private static final String WRITE = "UPDATE counters SET version = version + 1 WHERE id = 1";
    private static final String CURRENT_BOUND =
            "SELECT setting FROM lockstep.settings WHERE name = 'current_staleness_bound_ms'";

    @Test
    void readsReflectAcknowledgedWritesUnderFaultsAndChangesOfTheSetting() {
        ScenarioRunner.runSeeds(
                16, List.of(FreshReadScenario.Check.values()), seed -> new FreshReadScenario(seed).run());
    }

    @Test
    void openSessionsFollowTheClusterUnlessTheyHaveTheirOwnSetting() {
        ScriptedSession session = startCounters(ReadFreshness.SESSION);
        assertThat(session.query("SHOW lockstep.read_consistency")).isEqualTo("session");
        openSession(0).execute("ALTER SYSTEM SET read_consistency = 'latest'");
        assertThat(session.query("SHOW lockstep.read_consistency")).isEqualTo("latest");
        session.execute("SET lockstep.read_consistency = 'session'");
        assertThat(session.query("SHOW lockstep.read_consistency")).isEqualTo("session");
        assertThat(session.query("SHOW read_consistency")).isEqualTo("latest");
        session.execute("RESET lockstep.read_consistency");
        assertThat(session.query("SHOW lockstep.read_consistency")).isEqualTo("latest");
        session.execute("ALTER SYSTEM SET read_consistency = 'SESSION'");
        assertThat(session.query("SELECT setting FROM pg_settings WHERE name = 'lockstep.read_consistency'"))
                .isEqualTo("session");
        assertThat(session.query("ALTER SYSTEM SET read_consistency = 'strong'"))
                .isEqualTo("ERROR 22023");
        assertThat(session.query("ALTER SYSTEM SET staleness_bound_ms = 1001")).isEqualTo("ERROR 22023");
    }

    @Test
    void commitThatNoCutCoversIsNotAcknowledged() {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        dropMessages(FeedMessage.GroupReport.class);

        assertThat(session.query(WRITE)).isEqualTo("ERROR 08007");
        assertThat(session.getErrorMessage()).startsWith("the transaction has committed");
        assertThat(session.query("SELECT version FROM counters WHERE id = 1")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO counters VALUES (1, 5) ON CONFLICT DO NOTHING",
                "INSERT INTO counters SELECT g, 0 FROM generate_series(2, 999) g",
                "SET lockstep.atomicity = 'per_key'; INSERT INTO counters SELECT g, 0 FROM generate_series(2, 999) g",
                "UPDATE counters SET id = 2",
                "DELETE FROM counters WHERE version = 0",
                "EXPLAIN ANALYZE DELETE FROM counters WHERE id = 1",
                "PREPARE p AS DELETE FROM counters WHERE id = 1; EXECUTE p",
                "BEGIN; DELETE FROM counters WHERE id = 1; SAVEPOINT s; ROLLBACK TO s; COMMIT",
                "TRUNCATE counters",
                "COPY counters FROM STDIN"
            })
    void everyKindOfWriteWaitsForTheBound(String sql) {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        session.execute("ALTER SYSTEM SET staleness_bound_ms = 1000");
        runForSeconds(1);
        FrontendMessages messages = new FrontendMessages().addQuery(sql);

        session.sendMessages(
                sql.startsWith("COPY") ? messages.addCopyData("2\t0\n").addCopyDone() : messages);
        runForSeconds(1);

        assertThat(session.hasResponse()).isFalse();
        assertThat(session.awaitResult()).doesNotStartWith("ERROR");
        session.sendQuery("SELECT version FROM counters WHERE id = 1");
        assertThat(simulation.tryRunUntil(session::hasResponse, Duration.ofMillis(100)))
                .as("the next transaction, which only reads, does not wait")
                .isTrue();
    }

    @Test
    void writeIsRefusedBeforeItsCommitWhileTheControllerIsLost() {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        dropMessages(FeedMessage.Update.class);
        runForSeconds(4);

        assertThat(session.query(WRITE)).isEqualTo("ERROR 55P03");
        assertThat(session.query("SELECT version FROM counters WHERE id = 1")).isEqualTo("0");
    }

    @Test
    void readWithoutAConfirmedCutFailsUnlessItsSessionNeedsNone() {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        dropMessages(ControllerMessage.ConfirmCut.class);

        assertThat(session.query(READ)).isEqualTo("ERROR 55P03");
        assertThat(session.query("SELECT version FROM counters WHERE id IN (1, 2, 3)"))
                .isEqualTo("0");
        assertThat(session.execute("SET lockstep.read_consistency = 'session'", READ))
                .isEqualTo("0");
    }

    @Test
    void readsNeedNoShard() {
        ScriptedSession session = startCounters(ReadFreshness.SESSION);
        session.execute("ALTER SYSTEM SET read_consistency = 'latest'", WRITE);
        runForSeconds(1);
        dropMessages(FeedMessage.ConfirmCommits.class);

        assertThat(openSession(1).query(READ)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "BEGIN; INSERT INTO counters VALUES (2, 0)",
                "SET lockstep.read_consistency = 'session'"
            })
    void scanSeesAnUnacknowledgedCommit(String preparation) {
        ScriptedSession reader = startCounters(ReadFreshness.INITIAL_LATEST);
        ScriptedSession writer = openSession(0);
        reader.execute(SCAN);
        dropMessages(FeedMessage.GroupReport.class);
        writer.sendQuery(WRITE);
        simulation.runFor(Duration.ofMillis(20));

        assertThat(reader.execute(preparation, SCAN)).isEqualTo("1");
    }

    @Test
    void switchToLatestCoversWritesThatAreInNoCut() {
        ScriptedSession session = startCounters(ReadFreshness.SESSION);
        dropMessages(FeedMessage.GroupReport.class);
        session.execute(WRITE);
        openSession(0).execute("ALTER SYSTEM SET read_consistency = 'latest'");
        runForSeconds(1);

        assertThat(openSession(1).query(READ)).isEqualTo("1");
    }

    @Test
    void switchToLatestCoversTheWritesOfAGatewayThatHasNotSeenIt() {
        ScriptedSession writer = startCounters(ReadFreshness.SESSION);
        simulation
                .network()
                .setInterceptor((_, destination, message) -> message instanceof FeedMessage.GroupReport
                                || (message instanceof FeedMessage.Update && destination.nodeId() == GATEWAY_ID)
                        ? null
                        : message);
        openSession(0).sendQuery("ALTER SYSTEM SET read_consistency = 'latest'");
        simulation.runFor(Duration.ofMillis(500));
        writer.execute(WRITE);

        assertThat(openSession(1).execute("SET lockstep.read_consistency = 'latest'", READ))
                .isEqualTo("1");
    }

    /** The gateway misses the switch, and still has a confirmation. */
    @Test
    void commitsWaitAfterTheSwitchToSessionUntilTheBoundHasExpired() {
        ScriptedSession reader = startCounters(ReadFreshness.INITIAL_LATEST);
        ScriptedSession writer = openSession(0);
        writer.execute("ALTER SYSTEM SET staleness_bound_ms = 1000");
        runForSeconds(1);
        reader.execute("SET lockstep.read_consistency = 'latest'", "SET lockstep.wait_timeout = '1s'", READ);
        simulation
                .network()
                .setInterceptor((_, destination, message) -> message instanceof StreamMessage
                                || (message instanceof FeedMessage.Update && destination.nodeId() == GATEWAY_ID)
                        ? null
                        : message);
        openSession(0).sendQuery("ALTER SYSTEM SET read_consistency = 'session'");
        simulation.runFor(Duration.ofMillis(100));
        writer.execute(WRITE);

        assertThat(reader.query(READ))
                .as("a read whose view cannot reach the write")
                .startsWith("ERROR");
    }

    /** The gateway misses the switch, and learns of its commit only after its lease has expired. */
    @Test
    void gatewayWithoutALeaseDoesNotAcknowledgeAnUncoveredCommit() {
        ScriptedSession session = startCounters(ReadFreshness.SESSION);
        session.execute("BEGIN", WRITE);
        simulation
                .network()
                .setInterceptor((sender, destination, message) -> message instanceof FeedMessage.GroupReport
                                || (message instanceof FeedMessage
                                        && (sender.nodeId() == GATEWAY_ID || destination.nodeId() == GATEWAY_ID))
                        ? null
                        : message);
        openSession(0).execute("ALTER SYSTEM SET read_consistency = 'latest'");
        runForSeconds(5);

        assertThat(session.query("COMMIT")).isEqualTo("ERROR 08007");
    }

    @Test
    void leaderWithoutAQuorumConfirmsNoCut() {
        startCounters(ReadFreshness.INITIAL_LATEST);
        int leaderId = cluster.findControllerLeaderId();
        ScriptedSession reader = openSession(leaderId);
        reader.execute(READ);
        isolateNode(leaderId);

        assertThat(reader.query(READ)).isEqualTo("ERROR 55P03");
    }

    @Test
    void pipelinedReadAfterALockSeesTheWritesOfItsFormerHolder() {
        ScriptedSession reader = startCountersWithRemoteProjector();
        ScriptedSession writer = openSession(0);
        writer.execute("ALTER SYSTEM SET staleness_bound_ms = 300", "BEGIN", "SELECT pg_advisory_xact_lock(1)");
        runForSeconds(1);
        NoisyMachines.delayViews(simulation, _ -> Duration.ofSeconds(2).toNanos());
        reader.sendQuery(READ + "; SELECT pg_advisory_xact_lock(1); " + READ);
        runForSeconds(1);
        writer.execute(WRITE, "COMMIT");

        assertThat(reader.awaitResult()).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CASE WHEN set_config('lockstep.session', '', false) IS NOT NULL THEN (" + READ + ") END",
                "BEGIN; DECLARE c CURSOR FOR " + READ + "; SET lockstep.session = ''; FETCH ALL FROM c"
            })
    void readThatHasBegunStaysFreshWhenItsSessionIsReplaced(String query) {
        ScriptedSession reader = startCountersWithRemoteProjector();
        runForSeconds(1);
        NoisyMachines.delayViews(simulation, _ -> Duration.ofSeconds(2).toNanos());
        openSession(0).execute(WRITE);

        assertThat(reader.query(query)).isEqualTo("1");
    }

    @Test
    void automaticBoundIsUsedOnlyWhileReadsDominate() {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        assertThat(session.queryInt(CURRENT_BOUND)).isZero();
        for (long endNanos = simulation.nowNanos() + Duration.ofSeconds(2).toNanos();
                simulation.nowNanos() < endNanos; ) {
            session.execute(READ);
        }
        assertThat(session.queryInt(CURRENT_BOUND)).isBetween(1, 10);
        runForSeconds(4);
        assertThat(session.queryInt(CURRENT_BOUND)).isZero();
    }

    @Test
    void automaticBoundCoversTheRoundTripToTheController() {
        ScriptedSession session = startCounters(ReadFreshness.INITIAL_LATEST);
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(10));
        for (int connection = 0; connection < 20; connection++) {
            repeatRead(new SqlClient(cluster, GATEWAY_ID));
        }
        runForSeconds(3);

        assertThat(session.queryInt(CURRENT_BOUND)).isBetween(20, 30);
    }

    private static void repeatRead(SqlClient client) {
        client.execute(List.of(new SqlClient.Statement(READ)), SqlClient.NO_TIMEOUT, _ -> repeatRead(client));
    }

    /** Returns a session on a node that is only a gateway. */
    private ScriptedSession startCounters(ReadFreshness freshness) {
        startCluster(
                4,
                DEFAULT_SETTINGS.withFreshness(freshness),
                id -> id == GATEWAY_ID ? List.of(Role.GATEWAY) : List.of(Role.values()));
        return createCounters();
    }

    /** Returns a session on the only projector node. Only frames between nodes can be delayed. */
    private ScriptedSession startCountersWithRemoteProjector() {
        startCluster(
                4,
                DEFAULT_SETTINGS.withFreshness(ReadFreshness.INITIAL_LATEST),
                id -> id == GATEWAY_ID
                        ? List.of(Role.GATEWAY, Role.PROJECTOR)
                        : List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY));
        return createCounters();
    }

    private ScriptedSession createCounters() {
        ScriptedSession session = openSession(GATEWAY_ID);
        session.execute(
                "CREATE TABLE counters (id bigint PRIMARY KEY, version bigint)",
                "INSERT INTO counters VALUES (1, 0)",
                "CREATE MATERIALIZED VIEW versions AS SELECT id, version FROM counters",
                "CREATE INDEX ON versions (id)");
        return session;
    }

    private void dropMessages(Class<?> type) {
        simulation
                .network()
                .setInterceptor((_, _, message) ->
                        type.isInstance(message instanceof RpcEndpoint.Request request ? request.body() : message)
                                ? null
                                : message);
    }
}
