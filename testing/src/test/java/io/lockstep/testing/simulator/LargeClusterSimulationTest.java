package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Production nodes with dedicated roles, through the faults of docs/sizing.md. {@code -Dsimulation.nodes} sets the size. */
class LargeClusterSimulationTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("simulation.nodes", 64);
    private static final int PARTITION_COUNT = Math.min(32, CLUSTER_SIZE / 16);
    private static final int SHARD_COUNT = 2 * PARTITION_COUNT;
    private static final int FIRST_PROJECTOR_ID = 3 + SHARD_COUNT;
    private static final int FIRST_VIEW_ID = FIRST_PROJECTOR_ID + 2 * PARTITION_COUNT;
    private static final int CUSTOMER_COUNT = 500;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            CLUSTER_SIZE,
            new ClusterSettings(SHARD_COUNT, 3, PARTITION_COUNT, ClusterSettings.AUTOMATIC, PARTITION_COUNT, 2, 300),
            LargeClusterSimulationTest::listRoles);
    private int price;

    @Test
    void viewsStayExactThroughFaultsAndARebuild() {
        createOrders();
        checkRepricing();

        simulation.node(getShardLeaderId(1)).pauseFor(Duration.ofMillis(300));
        checkRepricing();

        simulation
                .node(getShardLeaderId(Integer.parseInt(queryValue("SELECT lockstep.shard_of(1)"))))
                .crash();
        checkRepricing();

        simulation.node(FIRST_PROJECTOR_ID).crash();
        checkRepricing();

        for (int nodeId = FIRST_VIEW_ID; nodeId < CLUSTER_SIZE; nodeId += 20) {
            simulation.node(nodeId).crash();
        }
        checkRepricing();

        cluster.executeSql(FIRST_VIEW_ID + 1, "REFRESH MATERIALIZED VIEW history");
        checkRepricing();
        assertThat(queryValue("SELECT lockstep.verify('history')"))
                .contains("\"mismatch_count\": 0", "\"row_count\": " + CUSTOMER_COUNT);
    }

    private void createOrders() {
        cluster.startNodesAndWait();
        for (String sql : List.of(
                "CREATE TABLE products (id bigint PRIMARY KEY, price bigint)",
                "CREATE TABLE orders (customer_id bigint PRIMARY KEY, id bigint REFERENCES products)",
                "INSERT INTO products VALUES (1, 0)",
                "INSERT INTO orders SELECT n, 1 FROM generate_series(1, " + CUSTOMER_COUNT + ") n",
                "CREATE MATERIALIZED VIEW history AS SELECT customer_id, price FROM orders JOIN products USING (id)")) {
            cluster.executeSql(FIRST_VIEW_ID + 1, "SET lockstep.atomicity = 'per_key'", sql);
        }
    }

    /** Changes the price, and reads every partition through another node with the write's token. */
    private void checkRepricing() {
        price++;
        String token = queryValue(
                "BEGIN", "UPDATE products SET price = " + price + " WHERE id = 1", "COMMIT", "SHOW lockstep.token");
        assertThat(cluster.executeSql(
                        FIRST_VIEW_ID + 1 + price,
                        "SET lockstep.token = '" + token + "'",
                        "SELECT price, count(*) FROM history GROUP BY price"))
                .containsExactly(price + "," + CUSTOMER_COUNT);
    }

    private int getShardLeaderId(int shardId) {
        return Integer.parseInt(queryValue("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = " + shardId));
    }

    private String queryValue(String... statements) {
        return cluster.executeSql(FIRST_VIEW_ID + 1, statements).getFirst();
    }

    private static List<Role> listRoles(int nodeId) {
        if (nodeId < FIRST_PROJECTOR_ID) {
            return List.of(nodeId < 3 ? Role.CONTROLLER : Role.SHARD);
        }
        return nodeId < FIRST_VIEW_ID ? List.of(Role.PROJECTOR) : List.of(Role.VIEW, Role.GATEWAY);
    }
}
