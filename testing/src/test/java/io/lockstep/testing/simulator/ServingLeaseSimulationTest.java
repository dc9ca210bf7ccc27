package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedNode.StorageImage;
import io.lockstep.sql.catalog.CatalogChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When nodes 3 to 5, which have all roles except the controller's, may answer, and what a schema change waits for. */
class ServingLeaseSimulationTest extends ScriptedSimulationBase {
    private static final List<Integer> CONTROLLER_IDS = List.of(0, 1, 2);

    private static final String READ = "SELECT cents FROM price_list";
    private static final String REFUSAL = "ERROR 57P03";

    private ScriptedSession session;

    @BeforeEach
    void createView() {

        createCluster(
                6,
                new ClusterSettings(2, 3, 1, 3, 1, 2, 300),
                id -> CONTROLLER_IDS.contains(id)
                        ? List.of(Role.CONTROLLER, Role.GATEWAY)
                        : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));

        cluster.startNodesAndWait();
        session = openSession(3);
        session.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, cents int)",
                "INSERT INTO prices VALUES (1, 100)",
                "CREATE MATERIALIZED VIEW price_list AS SELECT id, cents FROM prices");
    }

    @Test
    void cutOffNodeRefusesLoginsAndWhateverUsesItsSchema() {
        isolateNode(3);
        runForSeconds(5);

        assertThat(openSession(3).query("SHOW lockstep.token")).isEqualTo(REFUSAL);
        assertThat(List.of(
                        READ,
                        "SELECT * FROM newer_table",
                        "SELECT count(*) FROM pg_class",
                        "SELECT 'prices'::regclass",
                        "SHOW is_superuser",
                        "PREPARE page AS " + READ))
                .allSatisfy(sql -> assertThat(session.query(sql)).as(sql).isEqualTo(REFUSAL));
        assertThat(session.execute("SET lockstep.session = ''", "SELECT count(*) FROM lockstep.nodes"))
                .isEqualTo("6");
    }

    @Test
    void portalThatStartsBeforeItsExecuteNeedsALease() {
        session.sendMessages(new FrontendMessages().addParse("page", READ).addSync());
        assertThat(session.awaitResult()).isEmpty();
        session.execute("BEGIN");
        isolateNode(3);
        runForSeconds(5);
        session.sendMessages(new FrontendMessages().addBind("cursor", "page").addSync());

        assertThat(session.awaitResult()).isEqualTo(REFUSAL);
    }

    @Test
    void pinnedCutStaysReadable() {
        session.execute("BEGIN READ ONLY", READ);
        isolateNode(3);
        runForSeconds(10);

        assertThat(session.execute(READ)).isEqualTo("100");
        session.execute("COMMIT");
    }

    @Test
    void statementAndLoginWaitForTheNextLease() {
        isolateNode(3);
        runForSeconds(10);
        ScriptedSession newSession = openSession(3);
        newSession.sendQuery(READ);
        session.sendQuery(READ);
        runForSeconds(2);
        simulation.network().heal();

        assertThat(List.of(session.awaitResult(), newSession.awaitResult())).containsOnly("100");
    }

    @Test
    void majorityOfShardNodesServesWithoutTheController() {
        CONTROLLER_IDS.forEach(id -> simulation.node(id).kill());
        simulation.node(5).kill();
        session.execute("SET lockstep.wait_timeout = '1ms'");
        for (int i = 0; i < 200; i++) {
            simulation.runFor(Duration.ofMillis(100));
            assertThat(session.execute(READ)).isEqualTo("100");
        }

        assertThat(openSession(4).execute("UPDATE prices SET cents = 200 WHERE id = 1 RETURNING cents"))
                .isEqualTo("200");
    }

    @Test
    void nodeThatMissedTheLastCutsOfTheControllerGetsThemFromAPeer() {
        simulation.network().partition(CONTROLLER_IDS, List.of(3));
        openSession(4).execute("UPDATE prices SET cents = 200 WHERE id = 1", READ);
        CONTROLLER_IDS.forEach(id -> simulation.node(id).kill());
        runForSeconds(10);

        assertThat(session.execute(READ)).isEqualTo("200");
    }

    @Test
    void changeWaitsForACutOffMajorityOfShardNodesEvenIfNewOnesJoin() {
        List<Integer> newIds = List.of(6, 7, 8);
        simulation.network().partition(List.of(3, 4), List.of(0, 1, 2, 5, 6, 7, 8));
        for (int nodeId : newIds) {
            cluster.addEmptyNode(nodeId);
            cluster.startNode(nodeId);
        }
        runForSeconds(10);
        ScriptedSession admin = openSession(0);
        admin.sendQuery("DROP MATERIALIZED VIEW price_list");
        runForSeconds(8);
        assertThat(admin.hasResponse()).isFalse();
        assertThat(session.execute(READ)).isEqualTo("100");

        simulation.network().heal();
        assertThat(admin.awaitResult()).isEmpty();
        assertThat(session.query(READ)).isEqualTo("ERROR 42P01");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP USER IF EXISTS leaver",
                "DROP MATERIALIZED VIEW IF EXISTS price_list",
                "CREATE SEQUENCE IF NOT EXISTS ids"
            })
    void skippedRetryWaitsForTheEarlierChange(String sql) {
        ScriptedSession admin = openSession(0);
        admin.execute("CREATE USER leaver PASSWORD 'secret'");
        simulation.network().partition(List.of(3, 4), List.of(0, 1, 2, 5));
        runForSeconds(5);
        assertThat(admin.query(sql)).isEqualTo("ERROR 08007");
        assertThat(admin.query(sql)).isEqualTo("ERROR 08007");

        simulation.network().heal();
        admin.execute(sql);
    }

    @Test
    void statementIsNotSkippedOnAnOutdatedSchema() {
        simulation.network().partition(List.of(3, 4), List.of(0, 1, 2, 5));
        runForSeconds(5);
        ScriptedSession admin = openSession(0);
        assertThat(admin.query("CREATE SEQUENCE ids")).isEqualTo("ERROR 08007");
        session.sendQuery("DROP SEQUENCE IF EXISTS ids");
        runForSeconds(1);
        simulation.network().heal();

        assertThat(session.awaitResult()).isEmpty();
        assertThat(admin.query("SELECT nextval('ids')")).isEqualTo("ERROR 42P01");
    }

    @ParameterizedTest
    @CsvSource({"DROP USER leaver, ERROR 08007", "CREATE SEQUENCE ids, ''"})
    void unconfirmedCommitSucceedsOnlyIfLocksHideTheOldState(String sql, String expectedResult) {
        session.execute("CREATE USER leaver PASSWORD 'secret'", "BEGIN", sql, "INSERT INTO prices VALUES (2, 200)");
        simulation.network().setInterceptor((_, _, message) -> endsProvisionalChanges(message) ? null : message);
        assertThat(session.query("COMMIT")).isEqualTo(expectedResult);

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        runForSeconds(5);
        assertThat(session.execute("SELECT cents FROM prices WHERE id = 2")).isEqualTo("200");
        assertThat(session.query(sql)).isIn("ERROR 42704", "ERROR 42P07");
    }

    @Test
    void changeWaitsForTheLeaseOfANodeThatIsDown() {
        // Node 3 keeps its lease until just before it is marked as down, and receives no metadata.
        dropFeedMessages(3);
        runForSeconds(2);
        openSession(4).execute("DROP MATERIALIZED VIEW price_list");

        assertThat(session.query(READ)).isEqualTo(REFUSAL);
    }

    @Test
    void changeWaitsForTheLeaseOfASuspendedNode() {
        dropFeedMessages(3);
        ScriptedSession admin = openSession(4);
        admin.execute("CREATE TABLE first_change (id int PRIMARY KEY)", "DROP MATERIALIZED VIEW price_list");
        assertThat(session.query(READ)).isEqualTo(REFUSAL);

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        assertThat(session.query(READ)).isEqualTo("ERROR 42P01");
    }

    @Test
    void suspendedNodeRenewsItsLeaseAfterItsPause() {
        simulation.node(3).pauseFor(Duration.ofSeconds(2));
        openSession(4).execute("CREATE TABLE first_change (id int PRIMARY KEY)");
        runForSeconds(10);

        assertThat(session.execute("SET lockstep.wait_timeout = '1ms'", READ)).isEqualTo("100");
    }

    @Test
    void migrationWaitsOnceForACrashedNode() {
        simulation.node(5).kill();

        assertThat(measureMigration()).isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void buildWaitsOnceForACrashedNode() {
        simulation.node(5).kill();
        long startNanos = simulation.nowNanos();
        session.execute("CREATE MATERIALIZED VIEW price_count AS SELECT count(*) FROM prices");

        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void nodeThatHasReleasedItsLeaseAnswersNoOpenSession() {
        session.execute("BEGIN");
        cluster.shutDownNode(3);
        simulation.runFor(Duration.ofMillis(4750));
        openSession(4).execute("DROP MATERIALIZED VIEW price_list");
        assertThat(simulation.node(3).isRunning()).isTrue();

        assertThat(session.execute("SET lockstep.wait_timeout = '1ms'")).isEmpty();
        assertThat(session.query("SELECT count(*) FROM pg_class")).isEqualTo(REFUSAL);
    }

    @Test
    void migrationDoesNotWaitForANodeThatHasShutDown() {
        cluster.shutDownNode(5);
        simulation.runUntil(() -> !simulation.node(5).isRunning(), Duration.ofSeconds(5));
        assertThat(measureMigration()).isLessThan(Duration.ofSeconds(1));

        runForSeconds(4);
        assertThat(measureMigration()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void addedShardNodesCountTowardsTheMajority() {
        List.of(6, 7).forEach(cluster::addEmptyNode);
        cluster.startNodesAndWait();
        session.execute("ALTER SYSTEM SET replication_factor = 5");
        runForSeconds(30);
        List.of(4, 5).forEach(id -> simulation.node(id).kill());

        assertThat(measureMigration()).isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void changeDoesNotWaitForANodeThatHasLongBeenDown() {
        simulation.node(5).kill();
        runForSeconds(10);
        long startNanos = simulation.nowNanos();
        session.execute("DROP MATERIALIZED VIEW price_list");

        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void changeWaitsForANodeWhoseMajorityWasRemoved() {
        addDrainedNodes();
        simulation.network().partition(List.of(3, 6, 7), List.of(0, 1, 2, 4, 5));
        runForSeconds(5);
        openSession(4).execute("ALTER SYSTEM SET remove_node = 6", "ALTER SYSTEM SET remove_node = 7");

        // These three nodes are a majority of no shard.
        session.execute("SET lockstep.wait_timeout = '1ms'");
        assertChangeWaitsForNode3(REFUSAL);
    }

    @Test
    void changeWaitsForANodeWhoseMajorityWasReplaced() {
        replaceNodeBesideNode3(StorageImage.EMPTY);

        assertChangeWaitsForNode3();
    }

    @Test
    void nodeThatHasLongBeenDownDoesNotCountRemovedNodes() {
        addDrainedNodes();
        simulation.node(5).kill();
        runForSeconds(10);
        List.of(6, 7).forEach(id -> simulation.node(id).kill());
        runForSeconds(5);
        session.execute("ALTER SYSTEM SET remove_node = 6", "ALTER SYSTEM SET remove_node = 7");

        assertThat(measureMigration()).isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void removalOfEveryCrashedNodeEndsTheWait() {
        addDrainedNodes();
        List.of(5, 6, 7).forEach(id -> simulation.node(id).kill());
        runForSeconds(5);
        session.execute("ALTER SYSTEM SET remove_node = 6", "ALTER SYSTEM SET remove_node = 7");
        assertThat(session.query("CREATE TABLE first_change (id int PRIMARY KEY)"))
                .isEqualTo("ERROR 08007");
        cluster.addEmptyNode(8);
        cluster.startNode(8);
        runForSeconds(10);
        session.execute("ALTER SYSTEM SET drain_node = 5");
        runForSeconds(30);
        session.execute("ALTER SYSTEM SET remove_node = 5");

        assertThat(measureMigration()).isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void removedProcessRefusesReads() {
        addDrainedNodes();
        ScriptedSession removedSession = openSession(6);
        removedSession.execute(READ);
        isolateNode(3);
        runForSeconds(10);
        simulation.network().heal();
        simulation.network().partition(List.of(3, 6, 7), List.of(0, 1, 2, 4, 5));
        runForSeconds(5);
        openSession(4)
                .execute(
                        "ALTER SYSTEM SET remove_node = 6",
                        "ALTER SYSTEM SET remove_node = 7",
                        "DROP MATERIALIZED VIEW price_list");
        assertThat(session.query(READ)).isEqualTo(REFUSAL);
        String result = removedSession.query("SELECT count(*) FROM pg_class WHERE relname = 'price_list'");

        assertThat(result).isEqualTo(REFUSAL);
    }

    @Test
    void removedMajorityOfShardNodesRefusesReads() {
        List<Integer> removedIds = List.of(6, 7, 8, 9);
        addDrainedNodes(removedIds);
        ScriptedSession removedSession = openSession(6);
        removedSession.execute(READ);
        simulation.network().partition(removedIds, List.of(0, 1, 2, 3, 4, 5));
        runForSeconds(5);
        removedIds.forEach(id -> session.execute("ALTER SYSTEM SET remove_node = " + id));
        session.execute("DROP MATERIALIZED VIEW price_list");

        assertThat(removedSession.query("SELECT count(*) FROM pg_class WHERE relname = 'price_list'"))
                .isEqualTo(REFUSAL);
    }

    private static boolean endsProvisionalChanges(Message message) {
        return message instanceof RpcEndpoint.Request envelope
                && envelope.body() instanceof ControllerMessage.Execute execute
                && execute.command() instanceof ControllerCommand.ChangeCatalog request
                && (request.change() instanceof CatalogChange.ConfirmProvisional
                        || request.change() instanceof CatalogChange.RevertProvisional);
    }

    @Test
    void changeWaitsForANodeWhoseMajorityWasReplacedByACopy() {
        replaceNodeBesideNode3(simulation.node(5).captureStorage());

        assertChangeWaitsForNode3();
    }

    @Test
    void changeWaitsForANodeWhoseMajorityWasReplacedByACopyAtTheSameAddress() {
        cluster.useStableAddresses();
        replaceNodeBesideNode3(simulation.node(5).captureStorage());
        ScriptedSession admin = openSession(4);
        admin.sendQuery("DROP MATERIALIZED VIEW price_list");
        runForSeconds(8);
        assertThat(session.execute(READ)).isEqualTo("100");

        knownBug.expectFailure("the change has returned");
        assertThat(admin.hasResponse()).as("the change has returned").isFalse();
    }

    @Test
    void expiredLeaseDoesNotBlockChangesAfterARestartAtNewAddresses() {
        startClusterWithGateway();
        simulation.node(GATEWAY_ID).kill();
        runForSeconds(10);
        restartControllersAtNewAddresses();

        assertThat(openSession(0).query("CREATE SEQUENCE ids")).isEmpty();
    }

    @Test
    void gatewayThatCrashedWithTheClusterDoesNotBlockChangesAfterARestartAtNewAddresses() {
        startClusterWithGateway();
        simulation.node(GATEWAY_ID).kill();
        restartControllersAtNewAddresses();
        String result = openSession(0).query("CREATE SEQUENCE ids");

        knownBug.expectFailure("ERROR 08007");
        assertThat(result).isEmpty();
    }

    @Test
    void changeWaitsForANodeThatRenewedAnExpiredLease() {
        isolateNode(3);
        runForSeconds(10);
        simulation.network().heal();
        runForSeconds(10);
        replaceNodeBesideNode3(StorageImage.EMPTY);

        assertChangeWaitsForNode3();
    }

    /** Replaces node 5, whose old process keeps running and reaches only node 3. */
    private void replaceNodeBesideNode3(StorageImage image) {
        simulation.network().partition(List.of(3, 5), List.of(0, 1, 2, 4));
        runForSeconds(5);
        simulation
                .replaceNode(5)
                .setHaltHandler(cause -> assertThat(cause).hasMessageContaining("node 5 was replaced"));
        simulation.node(5).restoreStorage(image);
        simulation.network().heal();
        isolateNode(3);
        simulation.network().connectReplacedNode(5, List.of(3));
        cluster.startNode(5);
        runForSeconds(10);
    }

    private void restartControllersAtNewAddresses() {
        for (int nodeId : CONTROLLER_IDS) {
            simulation.node(nodeId).kill();
            StorageImage image = simulation.node(nodeId).captureStorage();
            simulation.replaceNode(nodeId);
            simulation.node(nodeId).restoreStorage(image);
        }
        CONTROLLER_IDS.forEach(cluster::startNode);
        runForSeconds(20);
    }

    private void addDrainedNodes() {
        addDrainedNodes(List.of(6, 7));
    }

    private void addDrainedNodes(List<Integer> nodeIds) {
        nodeIds.forEach(cluster::addEmptyNode);
        cluster.startNodesAndWait();
        nodeIds.forEach(id -> session.execute("ALTER SYSTEM SET drain_node = " + id));
        runForSeconds(30);
    }

    /** Node 3 cannot know that it is outdated, so the change must not return while that node answers. */
    private void assertChangeWaitsForNode3() {
        assertChangeWaitsForNode3("100");
    }

    private void assertChangeWaitsForNode3(String expectedReadResult) {
        ScriptedSession admin = openSession(4);
        admin.sendQuery("DROP MATERIALIZED VIEW price_list");
        runForSeconds(8);
        assertThat(session.query(READ)).isEqualTo(expectedReadResult);
        assertThat(admin.hasResponse()).isFalse();

        simulation.network().heal();
        assertThat(admin.awaitResult()).isEmpty();
        assertThat(session.query(READ)).isIn("ERROR 42P01", REFUSAL);
    }

    private void dropFeedMessages(int nodeId) {
        simulation.network().setInterceptor((sender, destination, message) -> {
            boolean isFeed = message instanceof FeedMessage.Heartbeat || message instanceof FeedMessage.Update;
            return isFeed && (sender.nodeId() == nodeId || destination.nodeId() == nodeId) ? null : message;
        });
    }

    private Duration measureMigration() {
        long startNanos = simulation.nowNanos();
        session.execute("ALTER TABLE prices ADD note text; ALTER TABLE prices DROP note");
        return Duration.ofNanos(simulation.nowNanos() - startNanos);
    }
}
