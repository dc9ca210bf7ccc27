package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery continues from a controller log and from shard logs that end at different schema versions. */
class LostControllerEntriesSimulationTest extends ScriptedSimulationBase {
    private static final int DATA_NODE_ID = 3;
    private static final List<Role> DATA_ROLES = List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY);

    @Test
    void rowsWrittenAfterALostTruncateAreRead() {
        startWithStaleController()
                .execute("TRUNCATE orders", "INSERT INTO orders (amount) SELECT 20 FROM generate_series(1, 5)");
        ScriptedSession session = forceRecovery();
        // Longer than the delay after which shards delete the rows that the catalog omits.
        runForSeconds(90);

        assertThat(session.query("SELECT count(*), sum(amount) FROM orders")).isEqualTo("5,100");
    }

    @Test
    void rowsWhoseCatalogNoSurvivorHasStayOnDisk() throws IOException {
        ScriptedSession session = loseTruncateWithoutSchemaFiles();
        session.execute("CREATE TABLE lines (id int PRIMARY KEY)", "INSERT INTO lines VALUES (1)");
        session.execute("DROP TABLE orders, lines");
        runForSeconds(130);
        simulation.node(DATA_NODE_ID).kill();
        cluster.setLostNodeIds(List.of());
        cluster.startNodesAndWait();
        runForSeconds(130);

        assertThat(killAndCountStoredRows()).isEqualTo(5);
    }

    @Test
    void rowsWhoseCatalogNoSurvivorHasAreRead() throws IOException {
        String result = loseTruncateWithoutSchemaFiles().query("SELECT count(*), sum(amount) FROM orders");

        knownBug.expectFailure("but was: \"1,10\"");
        assertThat(result).isEqualTo("5,100");
    }

    @Test
    void relaxedConstraintsAndTypesStayRelaxed() {
        startWithStaleController(
                        "CREATE TABLE lines (k int, i int, code varchar(2) NOT NULL, v int, PRIMARY KEY (k, i),"
                                + " CONSTRAINT is_unique UNIQUE (k, v), CONSTRAINT is_positive CHECK (v > 0))")
                .execute(
                        "ALTER TABLE lines DROP CONSTRAINT is_unique",
                        "ALTER TABLE lines DROP CONSTRAINT is_positive",
                        "ALTER TABLE lines ALTER code DROP NOT NULL",
                        "ALTER TABLE lines ALTER code TYPE varchar(9)",
                        "ALTER TABLE lines ALTER v TYPE bigint",
                        "INSERT INTO lines VALUES (1, 1, NULL, -5000000000), (1, 2, 'longer', -5000000000)");
        ScriptedSession session = forceRecovery();

        assertThat(session.queryInt("SELECT count(*) FROM lines WHERE k = 1 AND v = -5000000000"))
                .isEqualTo(2);
        session.execute("INSERT INTO lines SELECT k, i + 2, code, v FROM lines WHERE k = 1");
    }

    /** The count exceeds the number of changes after which a node rewrites its whole catalog. */
    @Test
    void tablesWhoseCreationWasLostKeepTheirRowsAndConstraints() {
        ScriptedSession session = startWithStaleController();
        for (int index = 0; index < 70; index++) {
            session.execute("CREATE TABLE t%d (id int PRIMARY KEY)".formatted(index));
        }
        session.execute("DROP TABLE t0", "INSERT INTO t69 VALUES (7)", "ALTER TABLE t69 ADD CHECK (id > 0)");
        session = forceRecovery();

        assertThat(session.queryInt("SELECT count(*) FROM pg_tables WHERE tablename LIKE 't%'"))
                .isEqualTo(69);
        assertThat(session.queryInt("SELECT id FROM t69")).isEqualTo(7);
        assertThat(session.query("INSERT INTO t69 VALUES (-1)")).contains("23514");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders (amount) SELECT 20 FROM generate_series(1, 24000)",
                "INSERT INTO orders SELECT setval('orders_id_seq', 30000), 20"
            })
    void sequenceRepeatsNoValueIfOverHalfOfItsRangeWasLost(String statement) {
        startWithStaleController().execute(statement);
        ScriptedSession session = forceRecovery();

        assertThat(session.queryInt("SELECT nextval('orders_id_seq')"))
                .isGreaterThan(session.queryInt("SELECT max(id) FROM orders"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void constraintThatWasNotCheckedIsRemoved(boolean isControllerStale) {
        ScriptedSession session = isControllerStale ? startWithStaleController() : startWithOneDataNode();
        AtomicBoolean isHeld = new AtomicBoolean(true);
        AtomicBoolean hasSentChange = new AtomicBoolean();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RpcEndpoint.Request request
                    && request.body() instanceof ControllerMessage.Execute execute) {
                boolean isChange = execute.command() instanceof ControllerCommand.ChangeCatalog command
                        && command.change() instanceof CatalogChange.Provisional;
                hasSentChange.compareAndSet(false, isChange);
                return isChange && !isHeld.get() ? message : null;
            }
            return message;
        });
        session.sendQuery("ALTER TABLE orders ADD CHECK (amount > 0)");
        simulation.runUntil(hasSentChange::get, Duration.ofSeconds(5));
        ScriptedSession writer = openSession(DATA_NODE_ID);
        writer.execute("INSERT INTO orders VALUES (1, -5)");
        isHeld.set(false);
        runForSeconds(5);
        assertThat(writer.query("INSERT INTO orders VALUES (2, -1)")).isEqualTo("ERROR 23514");
        session = forceRecovery();

        assertThat(session.queryInt("SELECT min(amount) FROM orders")).isEqualTo(-5);
        assertThat(countChecks(session)).isZero();
        session.execute("INSERT INTO orders VALUES (2, -1)");
    }

    @Test
    void uniqueIndexThatTheSurvivingRowsViolateIsRemoved() {
        startCluster(4, DEFAULT_SETTINGS, id -> id == 2 ? List.of(Role.CONTROLLER) : List.of(Role.values()));
        ScriptedSession session = openSession(0);
        session.execute(
                "CREATE TABLE lines (k int, i int, v int, PRIMARY KEY (k, i))",
                "INSERT INTO lines VALUES (1, 1, 9), (1, 2, 9)");
        runForSeconds(5);
        simulation.node(DATA_NODE_ID).crash();
        runForSeconds(10);
        session.execute("DELETE FROM lines WHERE k = 1 AND i = 2", "CREATE UNIQUE INDEX ON lines (k, v)");
        runForSeconds(5);
        session = forceRecovery();

        assertThat(session.queryInt("SELECT count(*) FROM lines WHERE k = 1 AND v = 9"))
                .isEqualTo(2);
        assertThat(session.execute("SELECT indexname FROM pg_indexes")).isEqualTo("lines_pkey");
    }

    @ParameterizedTest
    @ValueSource(strings = {"is_recent", "is_new"})
    void checkThatWasDefinedAgainInAnotherTimeZoneIsRemoved(String newName) {
        startCluster(4, DEFAULT_SETTINGS, id -> id == 2 ? List.of(Role.CONTROLLER) : List.of(Role.values()));
        ScriptedSession session = openSession(0);
        String addition = "ALTER TABLE events ADD CONSTRAINT %s CHECK (at >= '2024-01-01')";
        session.execute(
                "SET TimeZone = 'Asia/Tokyo'",
                "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)",
                addition.formatted("is_recent"),
                "INSERT INTO events VALUES (1, '2024-01-01')");
        runForSeconds(5);
        simulation.node(DATA_NODE_ID).crash();
        runForSeconds(10);
        session.execute(
                "SET TimeZone = 'UTC'",
                "DELETE FROM events WHERE id = 1",
                "ALTER TABLE events DROP CONSTRAINT is_recent",
                addition.formatted(newName));
        runForSeconds(5);
        session = forceRecovery();

        assertThat(session.queryInt("SELECT count(*) FROM events")).isEqualTo(1);
        assertThat(countChecks(session)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void constraintStaysOnlyIfTheReplicasOfALiveSurvivorHaveItsDeletions(boolean isLinkCut) {
        startCluster(6, DEFAULT_SETTINGS, id -> id < 3 ? List.of(Role.CONTROLLER) : DATA_ROLES);
        ScriptedSession session = openSession(5);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)");
        runForSeconds(10);
        int key = session.findKeyOfShard(
                session.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id = 4"));
        session.execute("INSERT INTO orders VALUES (" + key + ", -5)");
        runForSeconds(2);
        if (isLinkCut) {
            simulation.network().partition(List.of(DATA_NODE_ID), List.of(4));
        }
        session.execute("DELETE FROM orders WHERE id = " + key, "ALTER TABLE orders ADD CHECK (amount > 0)");
        runForSeconds(1);
        session = forceRecovery(List.of(0, 1, 4, 5));

        assertThat(session.queryInt("SELECT count(*) FROM orders")).isEqualTo(isLinkCut ? 1 : 0);
        assertThat(countChecks(session)).isEqualTo(isLinkCut ? 0 : 1);
    }

    @Test
    void constraintsThatWereDroppedWhileTheSurvivorLaggedAndAddedAgainAreRemoved() {
        startCluster(6, DEFAULT_SETTINGS, id -> id < 3 ? List.of(Role.CONTROLLER) : DATA_ROLES);
        ScriptedSession session = openSession(5);
        String addition = "ALTER TABLE orders ADD CONSTRAINT is_positive CHECK (amount > 0), ALTER weight SET NOT NULL,"
                + " ADD CONSTRAINT has_price FOREIGN KEY (amount) REFERENCES prices";
        session.execute(
                "CREATE TABLE prices (amount int PRIMARY KEY)",
                "CREATE TABLE orders (id int PRIMARY KEY, amount int, weight int CHECK (weight + 1 > 0))",
                addition);
        runForSeconds(10);
        String selectShard = "SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id ";
        int laggingKey = session.findKeyOfShard(session.queryInt(selectShard + "= 4"));
        int key = session.findKeyOfShard(session.queryInt(selectShard + "<> 4"));
        simulation.network().partition(List.of(DATA_NODE_ID), List.of(4));
        session.execute(
                "INSERT INTO orders VALUES (" + laggingKey + ", NULL, 1)",
                "ALTER TABLE orders DROP CONSTRAINT is_positive, DROP CONSTRAINT has_price, ALTER weight DROP NOT NULL",
                "ALTER TABLE orders ALTER weight TYPE bigint",
                "INSERT INTO orders VALUES (" + key + ", -5, NULL)");
        runForSeconds(1);
        simulation.node(DATA_NODE_ID).crash();
        simulation.network().heal();
        runForSeconds(10);
        session.execute("DELETE FROM orders WHERE id = " + key, addition);
        runForSeconds(1);
        session = forceRecovery(List.of(0, 1, 4, 5));

        assertThat(session.queryInt("SELECT min(amount) FROM orders")).isEqualTo(-5);
        assertThat(session.query("SELECT conname FROM pg_constraint WHERE contype IN ('c', 'f')"))
                .isEqualTo("orders_weight_check");
        assertThat(session.query("INSERT INTO orders VALUES (-1, NULL, NULL)")).isEmpty();
    }

    @Test
    void constraintWhoseTransactionTheSurvivingShardsMissedIsRemoved() {
        startCluster(5, DEFAULT_SETTINGS, id -> switch (id) {
            case 2 -> List.of(Role.CONTROLLER);
            case 4 -> List.of(Role.GATEWAY);
            default -> List.of(Role.values());
        });
        // The interceptor sees only the commands of a node that does not lead the controller.
        openSession(0).execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)");
        runForSeconds(10);
        ScriptedSession session = openSession(4);
        int key = session.findKeyOfShard(
                session.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + DATA_NODE_ID));
        session.execute(
                "INSERT INTO orders VALUES (" + key + ", -5)",
                "BEGIN",
                "DELETE FROM orders WHERE id = " + key,
                "ALTER TABLE orders ADD CHECK (amount > 0)");
        // The second command follows the provisional change, and precedes the commit of the rows.
        Set<UUID> requestIds = new HashSet<>();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RpcEndpoint.Request request
                    && request.body() instanceof ControllerMessage.Execute execute) {
                requestIds.add(execute.requestId());
            }
            return message;
        });
        session.sendQuery("COMMIT");
        simulation.runUntil(() -> requestIds.size() > 1, Duration.ofSeconds(5));
        simulation.node(DATA_NODE_ID).crash();
        assertThat(session.awaitResult()).isEmpty();
        runForSeconds(5);
        session = forceRecovery();

        assertThat(session.queryInt("SELECT amount FROM orders")).isEqualTo(-5);
        assertThat(countChecks(session)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorThatGotRowsButNoMetadataReadsThem(boolean losesLeaderships) {
        startWithOneControllerNode();
        ScriptedSession session = openSession(0);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)");
        simulation.node(2).crash();
        simulation
                .network()
                .setInterceptor((sender, destination, message) -> isFeedBlocked(sender, destination) ? null : message);
        runForSeconds(10);
        if (losesLeaderships) {
            isolateNode(DATA_NODE_ID);
            runForSeconds(5);
            simulation.network().heal();
            runForSeconds(5);
        }
        // It times out if that node leads a shard, and is then undone.
        boolean hasTimedOut = session.query("TRUNCATE orders").equals("ERROR 08007");
        boolean isEmptied = !hasTimedOut || losesLeaderships;
        session.execute("INSERT INTO orders VALUES (2)");
        runForSeconds(5);
        String ids = forceRecovery().execute("SELECT id FROM orders ORDER BY id");

        assertThat(ids).isEqualTo(isEmptied ? "2" : "1;2");
    }

    /** Without the catalog, the survivor must lack the rows too, whether it leads their shard or follows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexMatchesTheRowsOfASurvivorThatGotNoCatalog(boolean canFetchCatalog) {
        startWithOneControllerNode();
        ScriptedSession session = openSession(0);
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE lines (k int, i int, v int, PRIMARY KEY (k, i))",
                "CREATE INDEX by_value ON lines (k, v)",
                "INSERT INTO lines SELECT k, 1, 10 FROM generate_series(1, 20) k");
        simulation.node(2).crash();
        simulation.network().setInterceptor((sender, destination, message) -> {
            boolean isDropped = isFeedBlocked(sender, destination)
                    || (!canFetchCatalog && destination.equals(Service.CONTROLLER.addressOn(DATA_NODE_ID)));
            return isDropped ? null : message;
        });
        runForSeconds(10);
        session.query("DROP INDEX by_value");
        for (int key = 1; key <= 20; key++) {
            // It fails on the shards that the survivor leads without the catalog. A new session needs no cut.
            openSession(0).query("UPDATE lines SET v = 20 WHERE k = " + key);
        }
        runForSeconds(5);
        session = forceRecovery();

        for (int key = 1; key <= 20; key++) {
            int value = session.queryInt("SELECT v FROM lines WHERE i = 1 AND k = " + key);
            assertThat(session.queryInt("SELECT count(*) FROM lines WHERE k = %d AND v = %d".formatted(key, value)))
                    .isEqualTo(1);
        }
        assertThat(session.queryInt("SELECT sum(v) FROM lines")).isEqualTo(canFetchCatalog ? 400 : 200);
    }

    @Test
    void checkThatWasOnlyBoundAgainStays() {
        startCluster(4, DEFAULT_SETTINGS, id -> id == 2 ? List.of(Role.CONTROLLER) : List.of(Role.values()));
        ScriptedSession session = openSession(0);
        session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int CHECK (amount + 1 > 0))");
        runForSeconds(5);
        simulation.node(DATA_NODE_ID).crash();
        runForSeconds(10);
        session.execute("ALTER TABLE orders ALTER amount TYPE bigint");
        runForSeconds(5);

        assertThat(countChecks(forceRecovery())).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"UTC, 0", "Asia/Tokyo, 1"})
    void checkWithTheSameTextStaysOnlyInTheSameTimeZone(String timeZone, int expectedCheckCount) {
        startWithOneControllerNode();
        ScriptedSession session = openSession(0);
        String addCheck = "ALTER TABLE orders ADD CONSTRAINT is_recent CHECK (placed_at >= '2024-01-01')";
        session.execute(
                "SET TIME ZONE 'Asia/Tokyo'",
                "CREATE TABLE orders (id int PRIMARY KEY, placed_at timestamptz, amount int)",
                "INSERT INTO orders VALUES (1, '2024-01-01')",
                addCheck);
        runForSeconds(5);
        simulation.node(DATA_NODE_ID).crash();
        runForSeconds(10);
        session.execute(
                "SET TIME ZONE '" + timeZone + "'",
                "DELETE FROM orders WHERE id = 1",
                "ALTER TABLE orders DROP CONSTRAINT is_recent",
                "ALTER TABLE orders ALTER amount TYPE bigint",
                addCheck);
        runForSeconds(5);

        assertThat(countChecks(forceRecovery())).isEqualTo(expectedCheckCount);
    }

    /** The release of feature version 1 stores no schema files. */
    private ScriptedSession loseTruncateWithoutSchemaFiles() throws IOException {
        startWithStaleController()
                .execute("TRUNCATE orders", "INSERT INTO orders (amount) SELECT 20 FROM generate_series(1, 5)");
        runForSeconds(2);
        simulation.node(DATA_NODE_ID).kill();
        for (String path : List.of("cluster/schema", "cluster/schema-changes")) {
            simulation.node(DATA_NODE_ID).disk().rename(path, path + ".saved");
        }
        return forceRecovery();
    }

    private int killAndCountStoredRows() {
        simulation.node(DATA_NODE_ID).kill();
        StateStoreFactory stores = simulation.node(DATA_NODE_ID).stateStores();
        List<byte[]> keys = new ArrayList<>();
        for (String name : Iterables.filter(stores.listNames(), storeName -> storeName.contains("shards-"))) {
            try (StateStore store = stores.open(name)) {
                for (int shardId = 0; shardId < cluster.shardCount(); shardId++) {
                    byte[] prefix = StorageKeys.forRows(shardId);
                    store.scan(prefix, KeyCodec.prefixEnd(prefix), /* reverse= */ false, (key, _) -> keys.add(key));
                }
            }
        }
        return keys.size();
    }

    private static boolean isFeedBlocked(Address sender, Address destination) {
        return List.of(sender, destination).contains(Service.CLUSTER_FEED.addressOn(DATA_NODE_ID));
    }

    private static int countChecks(ScriptedSession session) {
        return session.queryInt("SELECT count(*) FROM pg_constraint WHERE contype = 'c'");
    }

    /** Runs {@code statements} before node 2, the controller replica that will survive, stops. */
    private ScriptedSession startWithStaleController(String... statements) {
        ScriptedSession session = startWithOneDataNode(statements);
        simulation.node(2).crash();
        runForSeconds(30);
        return session;
    }

    /** Node 2 has only the controller's role.  */
    private void startWithOneControllerNode() {
        createCluster(4, DEFAULT_SETTINGS, id -> id == 2 ? List.of(Role.CONTROLLER) : List.of(Role.values()));

        cluster.startNodesAndWait();
    }

    private ScriptedSession startWithOneDataNode(String... statements) {
        startCluster(4, DEFAULT_SETTINGS, id -> id == DATA_NODE_ID ? DATA_ROLES : List.of(Role.CONTROLLER));
        ScriptedSession session = openSession(DATA_NODE_ID);
        List.of(statements).forEach(session::execute);
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE orders (id smallserial PRIMARY KEY, amount int)",
                "INSERT INTO orders VALUES (0, 10)");
        runForSeconds(30);
        return session;
    }

    private ScriptedSession forceRecovery() {
        return forceRecovery(List.of(0, 1));
    }

    private ScriptedSession forceRecovery(List<Integer> lostNodeIds) {
        cluster.stopAndLoseNodes(lostNodeIds);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        cluster.startNodesAndWait();
        runForSeconds(10);
        return openSession(DATA_NODE_ID);
    }
}
