package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that share their lookup tables equal their queries at every cut that they answer at. */
class SharedLookupSimulationTest extends ScriptedSimulationBase {
    private static final List<Integer> VIEW_NODE_IDS = List.of(3, 4, 5, 6);
    private static final List<Integer> PROJECTOR_NODE_IDS = List.of(7, 8, 9);
    private static final String JOINS = " FROM orders o JOIN customers c ON c.id = o.customer_id"
            + " JOIN products p ON p.id = o.product_id LEFT JOIN sales s ON s.product_id = o.product_id";

    /** The first two keep their own tables. The others select other columns and rows, or join in another order or way. */
    private static final List<String> QUERIES = List.of(
            "SELECT o.customer_id, o.id, c.name, p.name AS product, p.price, s.sold, s.largest" + JOINS,
            "SELECT o.customer_id, o.id, c.name, p.price, s.sold" + JOINS + " WHERE o.quantity > 1",
            "SELECT o.customer_id, o.id, c.name, s.largest, p.price" + JOINS + " WHERE o.quantity > 2",
            "SELECT o.customer_id, o.id, c.name, s.sold, p.price" + JOINS + " WHERE o.id < 30",
            "SELECT o.customer_id, o.id, c.name, coalesce(s.sold, 0), p.price, p.name AS product" + JOINS,
            """
            SELECT o.customer_id, o.id, c.name, s.sold, p.price FROM orders o LEFT JOIN sales s ON s.product_id = o.product_id
            LEFT JOIN products p ON p.id = o.product_id LEFT JOIN customers c ON c.id = o.customer_id""",
            "SELECT o.customer_id, o.id, c.name, p.price * s.sold" + JOINS);

    private final Map<String, String> queriesByView = new LinkedHashMap<>();
    private ScriptedSession session;
    private RandomGenerator random;
    private int comparedCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void tablesAreSharedFromTheThirdIndexUntilTheLastIsDropped(int partitionCount) {
        startViews(1, partitionCount);
        assertThat(queriesByView.keySet()).map(this::countSharedLookups).containsExactly(0, 0, 3, 3, 3, 3, 3);
        assertThat(session.queryInt("SELECT count(*) FROM lockstep.view_builds"))
                .isEqualTo(QUERIES.size() + 1);
        writeAndCompare(60, /* mayFail= */ false);
        assertThat(listStoredDataflows())
                .as("the views, the sales and two tables")
                .hasSize(QUERIES.size() + 3);

        session.execute("REFRESH MATERIALIZED VIEW v0");
        assertThat(countSharedLookups("v0")).isEqualTo(3);
        session.execute("REFRESH MATERIALIZED VIEW v2");
        writeAndCompare(50, /* mayFail= */ false);
        assertThat(listStoredDataflows()).as("with both tables computed anew").hasSize(QUERIES.size() + 5);

        List.of("v0", "v1", "v2", "v3", "v4", "v5").forEach(this::dropView);
        writeAndCompare(60, /* mayFail= */ false);
        assertThat(listStoredDataflows()).hasSize(4);

        dropView("v6");
        runForSeconds(15);
        assertThat(listStoredDataflows()).hasSize(1);
    }

    @Test
    void tableWithOtherRowsOrPartitionsIsNotShared() {
        startViews(1, 2);
        List<String> queries = List.of(
                "SELECT o.customer_id, o.id, c.id + 1 AS next FROM orders o JOIN customers c ON c.id = o.customer_id AND c.name > 'c5'",
                "SELECT o.customer_id, o.id, p.name FROM orders o JOIN products p ON p.id = o.customer_id",
                "SELECT o.product_id, o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id",
                "SELECT o.quantity, o.id, p.price, s.sold" + JOINS,
                """
                SELECT o.customer_id, o.id, p.price, s.sold FROM orders o JOIN products p ON p.id = o.product_id LEFT JOIN
                (SELECT product_id, sum(quantity) AS sold FROM orders WHERE id > 9 GROUP BY 1) s ON s.product_id = o.product_id""",
                """
                SELECT o.customer_id, o.id, p.price, s.sold FROM orders o JOIN products p ON p.id = o.product_id LEFT JOIN
                (SELECT product_id, sum(id) AS sold FROM orders GROUP BY 1) s ON s.product_id = o.product_id""");

        for (String query : queries) {
            createView("other", query);
            assertThat(countSharedLookups("other")).as(query).isZero();
            assertThat(compareView(session, "other")).isEmpty();
            dropView("other");
        }
    }

    @Test
    void referencesOfAFilteredIndexAreNotSharedWithAWiderOne() {
        startViews(1, 2);
        String query = "SELECT o.quantity, o.id, p.price FROM orders o JOIN products p ON p.id = o.product_id";
        List.of("a", "b", "c").forEach(name -> createView(name, query + " WHERE o.id < 5"));
        createView("d", query);

        assertThat(List.of("c", "d"))
                .as("each with a table of its own")
                .map(this::countSharedLookups)
                .containsOnly(1);
        assertThat(compareView(session, "d")).isEmpty();
    }

    @Test
    void errorOfASharedTableFailsOnlyTheViewsThatComputeIt() {
        startViews(1, 1);
        String query = """
                SELECT o.id, r.%s FROM orders o JOIN
                (SELECT customer_id, count(*) AS total, sum(100 / quantity) AS ratio FROM orders GROUP BY 1) r USING (customer_id)""";
        List.of("a", "b", "c").forEach(name -> createView(name, query.formatted("total, r.ratio")));
        createView("d", query.formatted("total"));
        assertThat(List.of("c", "d")).map(this::countSharedLookups).containsExactly(1, 0);

        session.execute("INSERT INTO orders VALUES (1000, 1, 1, 0)");
        assertThat(session.query("SELECT * FROM c WHERE id = 1")).isEqualTo("ERROR 22012");
        session.execute("SELECT * FROM d");

        session.execute("DELETE FROM orders WHERE id = 1000");
        writeAndCompare(5, /* mayFail= */ false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexAndSharedTableStayReadableWhileOneLags(boolean stallsSharedTables) {
        String before = stallAndWrite(stallsSharedTables, Duration.ofSeconds(4));

        assertThat(openSession(1).execute("SELECT * FROM v2 ORDER BY id")).isEqualTo(before);
        session.sendQuery("SELECT * FROM v2 ORDER BY id");
        simulation.runFor(Duration.ofMillis(200));
        assertThat(session.hasResponse()).isFalse();
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        assertThat(session.awaitResult()).isEqualTo(session.execute(QUERIES.get(2) + " ORDER BY 2"));
    }

    /** A node keeps the cuts of any lagging replica for 6 s, so only a longer lag needs those of a shared table's users. */
    @Test
    void sharedTableKeepsTheCutsOfAnIndexThatLagsForLong() {
        String before = stallAndWrite(/* stallsSharedTables= */ false, Duration.ofSeconds(9));

        assertThat(openSession(1).execute("SELECT * FROM v2 ORDER BY id")).isEqualTo(before);
    }

    /** Returns the rows that v2 had before the stall. */
    private String stallAndWrite(boolean stallsSharedTables, Duration duration) {
        startViews(1, 1);
        long generation = session.queryInt("SELECT generation FROM lockstep.view_builds WHERE view_name = 'v2'");
        String before = session.execute("SELECT * FROM v2 ORDER BY id");
        // The shared dataflows follow their first user.
        stallDataflows(id -> stallsSharedTables ? id == generation + 1 || id == generation + 2 : id == generation);
        for (int step = 0; step < 20; step++) {
            session.execute("UPDATE products SET price = price + 1 WHERE id = " + step % 12);
            session.execute("DELETE FROM orders WHERE id = " + step);
            simulation.runFor(duration.dividedBy(20));
        }
        return before;
    }

    @Test
    void viewsStayExactThroughFaultsAndChanges() {
        SeedRunner.runSeeds(4, seed -> {
            var scenario = new SharedLookupSimulationTest();
            try {
                scenario.runFaults(seed);
            } finally {
                scenario.removeLogFilter();
            }
        });
    }

    private void runFaults(long seed) {
        startViews(seed, 1 + (int) (seed % 2));
        for (int round = 0; round < 5; round++) {
            injectFault();
            writeAndCompare(random.nextInt(5, 60), /* mayFail= */ true);
            simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
            cluster.nodeIds().stream()
                    .filter(nodeId -> !simulation.node(nodeId).isRunning())
                    .forEach(cluster::startNode);
            writeAndCompare(random.nextInt(20), /* mayFail= */ true);
        }
        cluster.startNodesAndWait();
        cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
            writeRandomRow();
            return queriesByView.keySet().stream()
                            .allMatch(name -> compareView(session, name).isEmpty())
                    ? ""
                    : "a view is unreadable";
        });

        assertThat(comparedCount).isGreaterThan(50);
        for (String name : queriesByView.keySet()) {
            assertThat(session.execute("SELECT lockstep.verify('" + name + "')"))
                    .contains("\"mismatch_count\": 0");
        }
        assertThat(session.queryInt("SELECT count(*) FROM lockstep.audits WHERE mismatch_count > 0"))
                .isZero();
    }

    private void injectFault() {
        int viewNodeId = simulation.drawElement(VIEW_NODE_IDS);
        String name = simulation.drawElement(List.copyOf(queriesByView.keySet()));
        switch (random.nextInt(9)) {
            case 0 -> simulation.node(viewNodeId).crash();
            case 1 -> wipeNodes(List.of(viewNodeId));
            case 2 -> wipeNodes(random.nextBoolean() ? VIEW_NODE_IDS.subList(0, 3) : PROJECTOR_NODE_IDS.subList(0, 2));
            case 3 -> {
                long stalledId =
                        random.nextInt(1, 3 + session.queryInt("SELECT max(generation) FROM lockstep.view_builds"));
                stallDataflows(id -> id == stalledId);
            }
            case 4 -> openSession(1).sendQuery("REFRESH MATERIALIZED VIEW " + name);
            case 5 -> {
                dropView(name);
                createView(name, simulation.drawElement(QUERIES));
            }
            case 6 -> session.query("ALTER SYSTEM SET view_partitions = " + random.nextInt(1, 3));
            case 7 -> session.query("ALTER SYSTEM SET view_replicas = " + random.nextInt(1, 4));
            default ->
                session.execute("ALTER TABLE products ADD COLUMN c" + random.nextInt(1 << 30) + " int DEFAULT 1");
        }
    }

    private void wipeNodes(List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            simulation.node(nodeId).crash();
            simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            cluster.startNode(nodeId);
        }
    }

    /** The restarted projectors get no subscription to these dataflows. */
    private void stallDataflows(LongPredicate isStalled) {
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Subscribe subscribe
                                && isStalled.test(subscribe.streamId().dataflowId())
                        ? null
                        : message);
        for (int nodeId : PROJECTOR_NODE_IDS) {
            simulation.node(nodeId).kill();
            cluster.startNode(nodeId);
        }
    }

    private void startViews(long seed, int partitionCount) {
        simulation = new Simulation(seed);
        random = simulation.random();
        var settings = new ClusterSettings(3, 3, partitionCount, 2, random.nextInt(1, 3), 2, 300);
        cluster = new SimulatedCluster(
                simulation,
                10,
                settings.withSetting("history_retention_seconds", 5),
                nodeId -> VIEW_NODE_IDS.contains(nodeId)
                        ? List.of(Role.VIEW)
                        : PROJECTOR_NODE_IDS.contains(nodeId)
                                ? List.of(Role.PROJECTOR)
                                : List.of(Role.CONTROLLER, Role.SHARD, Role.GATEWAY));
        cluster.startNodesAndWait();
        session = openSession(0);
        session.execute(
                "CREATE TABLE customers (id int PRIMARY KEY, name text)",
                "CREATE TABLE products (id int PRIMARY KEY, name text, price int)",
                "CREATE TABLE orders (id int PRIMARY KEY, customer_id int, product_id int, quantity int)",
                "INSERT INTO customers SELECT n, 'c' || n FROM generate_series(0, 8) n",
                "INSERT INTO products SELECT n, 'p' || n, n FROM generate_series(0, 10) n",
                "INSERT INTO orders SELECT n, n % 10, n % 12, 1 + n % 5 FROM generate_series(0, 59) n",
                "CREATE MATERIALIZED VIEW sales AS SELECT product_id, sum(quantity) AS sold, max(quantity) AS largest FROM orders GROUP BY 1");
        QUERIES.forEach(query -> createView("v" + queriesByView.size(), query));
    }

    private void createView(String name, String query) {
        session.execute("CREATE MATERIALIZED VIEW " + name + " AS " + query);
        queriesByView.put(name, query);
    }

    private void dropView(String name) {
        session.execute("DROP MATERIALIZED VIEW " + name);
        queriesByView.remove(name);
    }

    private int countSharedLookups(String name) {
        return session.execute("EXPLAIN SELECT * FROM " + name).split("; shared", -1).length - 1;
    }

    private void writeAndCompare(int stepCount, boolean mayFail) {
        for (int step = 0; step < stepCount; step++) {
            writeRandomRow();
            ScriptedSession reader = mayFail ? openSession(1) : session;
            String error = compareView(reader, simulation.drawElement(List.copyOf(queriesByView.keySet())));
            if (mayFail) {
                reader.close();
            } else {
                assertThat(error).isEmpty();
            }
            simulation.runFor(Duration.ofMillis(250));
        }
    }

    /** Compares a scan and one page with the query, in one snapshot. Returns the error of a read, or else an empty string. */
    private String compareView(ScriptedSession reader, String name) {
        String query = queriesByView
                .get(name)
                .replace(
                        " sales s",
                        " (SELECT product_id, sum(quantity) AS sold, max(quantity) AS largest FROM orders GROUP BY 1) s");
        List<String> filters = query.startsWith("SELECT o.customer_id")
                ? List.of("", " WHERE customer_id = " + random.nextInt(3))
                : List.of("");
        List<String> results = new ArrayList<>();
        reader.execute("SET statement_timeout = 500", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        for (String filter : filters) {
            results.add(reader.query("SELECT * FROM " + name + filter));
            results.add(reader.query("SELECT * FROM (" + query + ") q" + filter));
        }
        reader.execute("ROLLBACK", "RESET statement_timeout");
        for (int i = 0; i < results.size(); i += 2) {
            if (results.get(i).startsWith("ERROR") || results.get(i + 1).startsWith("ERROR")) {
                return name + ": " + results;
            }
            assertThat(results.get(i).split(";", -1))
                    .as("rows of %s", name)
                    .containsExactlyInAnyOrder(results.get(i + 1).split(";", -1));
            comparedCount++;
        }
        return "";
    }

    private void writeRandomRow() {
        session.execute(
                switch (random.nextInt(8)) {
                    case 0 -> "DELETE FROM orders WHERE id = " + random.nextInt(60);
                    case 1 -> "DELETE FROM products WHERE id = " + random.nextInt(12);
                    case 2 -> "UPDATE customers SET name = md5(name) WHERE id = " + random.nextInt(10);
                    case 3, 4 ->
                        "INSERT INTO products VALUES (%d, repeat('x', %d), %d) ON CONFLICT (id) DO UPDATE SET name = excluded.name, price = excluded.price"
                                .formatted(random.nextInt(12), random.nextInt(6) == 0 ? 9000 : 3, random.nextInt(99));
                    default ->
                        "INSERT INTO orders VALUES (%d, %d, %d, %d) ON CONFLICT (id) DO UPDATE SET product_id = excluded.product_id"
                                .formatted(
                                        random.nextInt(60),
                                        random.nextInt(10),
                                        random.nextInt(12),
                                        random.nextInt(1, 6));
                });
    }

    private Set<Long> listStoredDataflows() {
        Set<Long> dataflowIds = new TreeSet<>();
        for (int nodeId : VIEW_NODE_IDS) {
            try {
                ReplicaStore.listPartitions(simulation.node(nodeId).disk()).stream()
                        .map(PartitionKey::dataflowId)
                        .forEach(dataflowIds::add);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return dataflowIds;
    }
}
