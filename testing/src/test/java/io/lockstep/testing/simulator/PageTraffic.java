package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.lockstep.gateway.token.Token;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.KeyCodec;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Page reads of two views beside a stream of writes, with their latencies in virtual time. Each write raises
 * the version of an item, and each read is checked against the versions that its session has seen in either view.
 */
final class PageTraffic {
    /** The pool size of a reader that pipelines instead. */
    static final int PIPELINED = 1;

    private static final int ITEM_COUNT = 2000;
    private static final List<String> VIEW_NAMES = List.of("item_page", "item_detail");
    private static final long MAX_THINK_NANOS = MILLISECONDS.toNanos(4);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final Statement RESET_SESSION = new Statement("SET lockstep.session = ''");

    final Latencies reads = new Latencies();
    /** From the acknowledgement of a write until a new session reads it. */
    final Latencies visibility = new Latencies();
    /** From the acknowledgement of a write until its session has read it. */
    final Latencies tokenReads = new Latencies();

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private List<String> viewNames = VIEW_NAMES;
    private Write lastWrite = new Write(0, 0);
    private boolean requiresFreshReads;

    private record Write(long itemId, long version) {}

    /** A distribution, in milliseconds. */
    static final class Latencies {
        private final List<Double> values = new ArrayList<>();

        int getCount() {
            return values.size();
        }

        double getMean() {
            return Stats.meanOf(values);
        }

        double getPercentile(int percent) {
            return Quantiles.percentiles().index(percent).compute(values);
        }

        @Override
        public String toString() {
            return values.isEmpty()
                    ? "none"
                    : "%.1f / %.1f / %.0f (%d)"
                            .formatted(getMean(), getPercentile(50), getPercentile(99), values.size());
        }
    }

    /** The latencies of all answered reads, and the SQLSTATE of each failed one. */
    static final class Outcomes {
        final Latencies latencies = new Latencies();
        final List<String> errors = new ArrayList<>();

        void clear() {
            latencies.values.clear();
            errors.clear();
        }
    }

    PageTraffic(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation();
    }

    static void createSchema(SimulatedCluster cluster) {
        cluster.executeSql(0, "CREATE TABLE items (id bigint PRIMARY KEY, version bigint)");
        cluster.executeSql(
                0,
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO items SELECT g, 0 FROM generate_series(0, " + (ITEM_COUNT - 1) + ") g");
        for (String name : VIEW_NAMES) {
            cluster.executeSql(0, "CREATE MATERIALIZED VIEW " + name + " AS SELECT id, version FROM items");
            cluster.executeSql(0, "CREATE INDEX ON " + name + " (id)");
        }
    }

    /** Starts a connection that writes in a loop. */
    void startWriter(int nodeId) {
        SqlClient client = new SqlClient(cluster, nodeId);
        repeat(onDone -> {
            long itemId = drawItemId();
            writeItem(client, itemId, version -> {
                lastWrite = new Write(itemId, version);
                onDone.run();
            });
        });
    }

    /** Makes the open-loop readers read the last acknowledged write of this instance, and check that they see it. */
    void requireFreshReads() {
        requiresFreshReads = true;
    }

    /** Starts a connection that is one session, unless it {@code forgetsToken} before each read. */
    void startReader(int nodeId, boolean forgetsToken) {
        SqlClient client = new SqlClient(cluster, nodeId);
        Map<Long, Long> seenVersions = new HashMap<>();
        repeat(onDone -> {
            if (forgetsToken) {
                seenVersions.clear();
            }
            readItem(client, forgetsToken ? List.of(RESET_SESSION) : List.of(), drawItemId(), seenVersions, onDone);
        });
    }

    /**
     * Starts a session that sends a read every few milliseconds, and returns their outcomes by view name. The reads are pipelined on
     * one connection, or else queue for a pool of {@code poolSize} connections, each of which is a session.
     */
    Map<String, Outcomes> startOpenLoopReader(int nodeId, int poolSize, String options) {
        Map<String, Outcomes> outcomes = Maps.toMap(viewNames, _ -> new Outcomes());
        ArrayDeque<SqlClient> idleClients = new ArrayDeque<>();
        Map<SqlClient, Map<Long, Long>> seenVersions = new HashMap<>();
        while (idleClients.size() < poolSize) {
            idleClients.add(new SqlClient(cluster, nodeId, options));
        }
        ArrayDeque<Consumer<SqlClient>> queuedReads = new ArrayDeque<>();
        repeat(onSent -> {
            String viewName = simulation.drawElement(viewNames);
            Write required = requiresFreshReads ? lastWrite : new Write(drawItemId(), 0);
            long itemId = required.itemId;
            long startNanos = simulation.nowNanos();
            var statement = new Statement("SELECT version FROM " + viewName + " WHERE id = $1", itemId);
            queuedReads.add(client -> client.executePipelined(statement, response -> {
                record(outcomes.get(viewName).latencies, startNanos);
                if (response.isSuccess()) {
                    long version = Long.parseLong(response.results().getLast().getFirst());
                    checkState(version >= required.version, "P8: read version %s after %s", version, required);
                    Long seen = seenVersions
                            .computeIfAbsent(client, _ -> new HashMap<>())
                            .put(itemId, version);
                    checkState(seen == null || version >= seen, "P4: read version %s after %s", version, seen);
                } else {
                    outcomes.get(viewName).errors.add(response.sqlState());
                }
                if (poolSize != PIPELINED) {
                    idleClients.add(client);
                }
            }));
            while (!queuedReads.isEmpty() && !idleClients.isEmpty()) {
                queuedReads.remove().accept(poolSize == PIPELINED ? idleClients.element() : idleClients.remove());
            }
            onSent.run();
        });
        return outcomes;
    }

    /** Makes all reads use only {@code name}. */
    void restrictToView(String name) {
        viewNames = List.of(name);
    }

    /** Starts a session that reads each page in a read-only transaction of its own, as Spring's do. */
    void startTransactionalReader(int nodeId) {
        SqlClient client = new SqlClient(cluster, nodeId);
        Map<Long, Long> seenVersions = new HashMap<>();
        List<Statement> prefix = List.of(new Statement("COMMIT"), new Statement("BEGIN READ ONLY"));
        repeat(onDone -> readItem(client, prefix, drawItemId(), seenVersions, onDone));
    }

    /** Starts threads that share one token, and send each read to a node that has its partition, as the JDBC driver does. */
    void startRoutedReaders(int threadCount) {
        Map<Long, List<Integer>> nodeIdsByItemId = findReplicaNodeIds();
        Map<Long, Long> seenVersions = new HashMap<>();
        SharedCut shared = new SharedCut();
        for (int thread = 0; thread < threadCount; thread++) {
            Map<Integer, SqlClient> clients = new HashMap<>();
            repeat(onDone -> {
                long itemId = drawItemId();
                SqlClient client = clients.computeIfAbsent(
                        simulation.drawElement(nodeIdsByItemId.get(itemId)), id -> new SqlClient(cluster, id));
                readItem(client, shared.listPrefix(), itemId, seenVersions, () -> {
                    shared.merge(client.token());
                    onDone.run();
                });
            });
        }
    }

    /** Starts to measure {@link #visibility} through random nodes among {@code nodeIds}, and {@link #tokenReads}. */
    void startProbes(List<Integer> nodeIds) {
        List<SqlClient> clients =
                nodeIds.stream().map(id -> new SqlClient(cluster, id)).toList();
        repeat(onDone -> probeVisibility(simulation.drawElement(clients), simulation.drawElement(clients), onDone));
        List<SqlClient> writers =
                nodeIds.stream().map(id -> new SqlClient(cluster, id)).toList();
        repeat(onDone -> probeTokenRead(simulation.drawElement(writers), onDone));
    }

    /** Writes once, and records how long that takes to appear to a new session of {@code reader}. */
    void probeVisibility(SqlClient writer, SqlClient reader, Runnable onDone) {
        long itemId = drawItemId();
        writeItem(writer, itemId, version -> pollVersion(reader, itemId, version, simulation.nowNanos(), onDone));
    }

    private void probeTokenRead(SqlClient client, Runnable onDone) {
        long itemId = drawItemId();
        writeItem(client, itemId, version -> {
            long startNanos = simulation.nowNanos();
            queryVersion(client, List.of(), itemId, readVersion -> {
                checkState(readVersion >= version, "P2: read version %s after writing %s", readVersion, version);
                record(tokenReads, startNanos);
                onDone.run();
            });
        });
    }

    private void pollVersion(SqlClient reader, long itemId, long version, long startNanos, Runnable onDone) {
        long pollNanos = simulation.nowNanos();
        queryVersion(reader, List.of(RESET_SESSION), itemId, readVersion -> {
            if (readVersion >= version) {
                visibility.values.add((pollNanos - startNanos) / 1e6);
                onDone.run();
            } else {
                simulation.schedule(
                        POLL_INTERVAL_NANOS, () -> pollVersion(reader, itemId, version, startNanos, onDone));
            }
        });
    }

    private void readItem(
            SqlClient client, List<Statement> prefix, long itemId, Map<Long, Long> seenVersions, Runnable onDone) {
        long startNanos = simulation.nowNanos();
        long seenVersion = seenVersions.getOrDefault(itemId, 0L);
        queryVersion(client, prefix, itemId, version -> {
            checkState(version >= seenVersion, "P4: read version %s after %s", version, seenVersion);
            seenVersions.merge(itemId, version, Math::max);
            record(reads, startNanos);
            onDone.run();
        });
    }

    private void queryVersion(SqlClient client, List<Statement> prefix, long itemId, Consumer<Long> onVersion) {
        String sql = "SELECT version FROM " + simulation.drawElement(viewNames) + " WHERE id = $1";
        execute(client, prefix, new Statement(sql, itemId), onVersion);
    }

    private void writeItem(SqlClient client, long itemId, Consumer<Long> onVersion) {
        String sql = "UPDATE items SET version = version + 1 WHERE id = $1 RETURNING version";
        execute(client, List.of(), new Statement(sql, itemId), onVersion);
    }

    private void execute(SqlClient client, List<Statement> prefix, Statement statement, Consumer<Long> onValue) {
        List<Statement> statements = new ArrayList<>(prefix);
        statements.add(statement);
        client.execute(
                statements,
                /* isSimpleQuery= */ false,
                SqlClient.NO_TIMEOUT,
                response -> {
                    checkState(response.isSuccess(), "%s for %s", response, statement.inlineParameters());
                    onValue.accept(Long.valueOf(response.results().getLast().getFirst()));
                });
    }

    private void repeat(Consumer<Runnable> operation) {
        simulation.schedule(
                simulation.random().nextLong(MAX_THINK_NANOS), () -> operation.accept(() -> repeat(operation)));
    }

    private void record(Latencies latencies, long startNanos) {
        latencies.values.add((simulation.nowNanos() - startNanos) / 1e6);
    }

    private long drawItemId() {
        return simulation.random().nextInt(ITEM_COUNT);
    }

    private Map<Long, List<Integer>> findReplicaNodeIds() {
        Map<Integer, List<Integer>> layout = new HashMap<>();
        for (String row : cluster.executeSql(
                0, "SELECT DISTINCT partition_id, node_id FROM lockstep.view_positions ORDER BY 1, 2")) {
            List<String> fields = Splitter.on(',').splitToList(row);
            layout.computeIfAbsent(Integer.valueOf(fields.get(0)), _ -> new ArrayList<>())
                    .add(Integer.valueOf(fields.get(1)));
        }
        Map<Long, List<Integer>> nodeIdsByItemId = new HashMap<>();
        for (long itemId = 0; itemId < ITEM_COUNT; itemId++) {
            nodeIdsByItemId.put(itemId, layout.get(KeyCodec.partitionOfValue(itemId, layout.size())));
        }
        return nodeIdsByItemId;
    }

    /** The token with the highest cut. The tokens of readers have no log positions. */
    private final class SharedCut {
        private String token = "";
        private long cut;

        List<Statement> listPrefix() {
            return List.of(new Statement("SET lockstep.session = '" + token + "'"));
        }

        void merge(String reported) {
            long clusterId =
                    ByteBuffer.wrap(Base64.getUrlDecoder().decode(reported)).getLong(1);
            long reportedCut =
                    Token.decode(reported, clusterId, cluster.shardCount()).cut();
            if (reportedCut > cut) {
                cut = reportedCut;
                token = reported;
            }
        }
    }
}
