package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** All replicas of one view partition are lost under writes. Nodes 3 to 8 have the views, in three partitions. */
class PartitionRestoreSimulationTest {
    private static final List<Role> CORE_ROLES = List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR, Role.GATEWAY);
    private static final List<Integer> VIEW_NODE_IDS = List.of(3, 4, 5, 6, 7, 8);
    private static final int SELLER_COUNT = 8;
    private static final String SELECT_GENERATIONS = "SELECT generation FROM lockstep.view_builds ORDER BY 1";

    /** A join with lookups, a flat join, one that is sorted in large groups, a top-k, and a view of which two partitions are empty. */
    private static final Map<String, String> VIEW_QUERIES = new TreeMap<>(Map.of(
            "history",
            "SELECT o.customer_id, o.id, o.note, p.price FROM orders o JOIN products p ON p.id = o.product_id",
            "by_price",
            "SELECT p.price, o.id FROM orders o JOIN products p ON p.id = o.product_id",
            "by_seller",
            "SELECT s.seller_id, p.price, s.id FROM sales s JOIN products p ON p.id = s.product_id",
            "cheapest",
            "SELECT id, price FROM products ORDER BY price, id LIMIT 5",
            "totals",
            "SELECT count(*) AS order_count, max(product_id) FROM orders"));

    private Simulation simulation;
    private SimulatedCluster cluster;
    private ScriptedSession session;
    private RandomGenerator random;

    @Test
    void lostPartitionIsRestoredWithoutTheOthers() {
        try (SimulationLogFilter _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(4, seed -> new PartitionRestoreSimulationTest().runScenario(seed));
        }
    }

    private void runScenario(long seed) {
        startCluster(seed);
        String generations = session.execute(SELECT_GENERATIONS);
        int lostPartition = random.nextInt(3);
        List<Integer> lostIds = VIEW_NODE_IDS.stream()
                .filter(nodeId -> listStoredPartitions(nodeId).contains(lostPartition))
                .toList();
        List<Integer> otherIds = VIEW_NODE_IDS.stream()
                .filter(nodeId -> !lostIds.contains(nodeId))
                .toList();
        assertThat(lostIds).hasSize(2);

        boolean doNodesReturn = seed % 2 == 0;
        for (int nodeId : lostIds) {
            simulation.node(nodeId).crash();
            if (doNodesReturn) {
                simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
                cluster.startNode(nodeId);
            }
        }
        // A restart within a restore must not resume the source's position in the replica's own stream.
        boolean interruptsRestore = seed % 4 == 0;

        for (int step = 0; step < 600; step++) {
            simulation
                    .network()
                    .setInterceptor(
                            interruptsRestore && step < 100
                                    ? PartitionRestoreSimulationTest::dropEndOfLargeCut
                                    : SimulatedNetwork.Interceptor.NONE);
            writeRandomRow();
            simulation.runFor(Duration.ofMillis(50));
            assertThat(otherIds).allMatch(cluster::isCaughtUp, "is ready");
            if (interruptsRestore && step < 100 && step % 30 == 29) {
                int nodeId = simulation.drawElement(lostIds);
                simulation.node(nodeId).kill();
                cluster.startNode(nodeId);
            }
        }

        assertThat(session.execute(SELECT_GENERATIONS)).isEqualTo(generations);
        assertThat(session.execute("SELECT count(*) FROM lockstep.audits WHERE mismatch_count > 0"))
                .isEqualTo("0");
        VIEW_QUERIES.forEach((name, query) -> assertThat(
                        cluster.executeSql(0, "SET lockstep.read_consistency = 'latest'", "SELECT * FROM " + name))
                .as(name)
                .containsExactlyInAnyOrderElementsOf(cluster.executeSql(0, query)));
    }

    private void startCluster(long seed) {
        simulation = new Simulation(seed);
        random = simulation.random();
        var settings = new ClusterSettings(3, 3, 3, 2, random.nextInt(1, 3), 2, 300);
        cluster = new SimulatedCluster(
                simulation, 9, settings, nodeId -> nodeId < 3 ? CORE_ROLES : List.of(Role.VIEW, Role.GATEWAY));
        cluster.startNodesAndWait();
        session = new ScriptedSession(cluster, 0);
        session.execute(
                "ALTER SYSTEM SET history_retention_seconds = 5",
                "CREATE TABLE products (id int PRIMARY KEY, price int)",
                "CREATE TABLE orders (id int PRIMARY KEY, customer_id int, product_id int, note text)",
                "CREATE TABLE sales (seller_id int, id int, product_id int, PRIMARY KEY (seller_id, id))");
        // The later writes move these groups across the size from which they count as large.
        for (int sellerId = 0; sellerId < SELLER_COUNT; sellerId++) {
            session.execute("INSERT INTO sales SELECT " + sellerId + ", generate_series(1, 512), 1");
        }
        for (int id = 1000; id < 1100; id++) {
            session.execute(
                    "INSERT INTO orders VALUES (%d, %d, %d, repeat('x', 80000))".formatted(id, id % 40, id % 30));
        }
        VIEW_QUERIES.forEach((name, query) -> session.execute("CREATE MATERIALIZED VIEW " + name + " AS " + query));
        session.execute("CREATE INDEX ON by_seller (seller_id, price, id)");
        // The projectors release the start of their output, so that replaying it is no way to recover.
        for (int step = 0; step < 300; step++) {
            writeRandomRow();
            simulation.runFor(Duration.ofMillis(250));
        }
    }

    private static Message dropEndOfLargeCut(Address sender, Address destination, Message message) {
        return VIEW_NODE_IDS.contains(destination.nodeId())
                        && message instanceof StreamMessage.Frames frames
                        && frames.frames().stream().anyMatch(frame -> frame.part() > 20)
                ? null
                : message;
    }

    private void writeRandomRow() {
        session.execute(
                switch (random.nextInt(8)) {
                    case 0 -> "DELETE FROM orders WHERE id = " + random.nextInt(200);
                    case 6 ->
                        "DELETE FROM sales WHERE seller_id = %d AND id = %d"
                                .formatted(random.nextInt(SELLER_COUNT), random.nextInt(511, 515));
                    case 7 ->
                        "INSERT INTO sales VALUES (%d, %d, 1) ON CONFLICT DO NOTHING"
                                .formatted(random.nextInt(SELLER_COUNT), random.nextInt(511, 515));
                    case 1, 2 ->
                        "INSERT INTO products VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET price = excluded.price"
                                .formatted(random.nextInt(30), random.nextInt(20));
                    default ->
                        "INSERT INTO orders VALUES (%d, %d, %d, repeat('x', 8000)) ON CONFLICT (id) DO UPDATE SET product_id = excluded.product_id"
                                .formatted(random.nextInt(200), random.nextInt(40), random.nextInt(30));
                });
    }

    private List<Integer> listStoredPartitions(int nodeId) {
        try {
            return ReplicaStore.listPartitions(simulation.node(nodeId).disk()).stream()
                    .map(PartitionKey::partition)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
