package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.SimulatedDisk;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import io.lockstep.testing.StoredText;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants wrong rows in a simulated cluster, and checks that the audit names them, hides them and repairs them. */
class AuditSimulationTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration CHECKPOINT_DELAY = Duration.ofSeconds(12);
    private static final String INSERT_ITEM = "INSERT INTO items VALUES (7, 1, 'original')";
    private static final String READ_ITEM = "SELECT * FROM labels WHERE id = 7";
    private static final String READ_FINDINGS = "SELECT detail FROM lockstep.audits WHERE mismatch_count > 0";
    private static final String MISSING_ROW = "key (7): missing row (7, original)";
    private static final String UNEXPECTED_ROW = "key (7): unexpected row (7, replaced)";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(4, 3, 2, 3, 1, 1, 300));
    private int nextItemId = 100;

    enum Fault {
        CHANGED,
        MISSING,
        EXTRA
    }

    @BeforeEach
    void createView() {
        simulation.network().setInterceptor((_, _, message) -> removeChecksums(message));
        startNodes();
        executeSql("CREATE TABLE items (id bigint PRIMARY KEY, owner_id bigint, label text)");
        executeSql("CREATE TABLE rules (id bigint PRIMARY KEY, owner_id bigint, hidden_label text)");
        executeSql("CREATE MATERIALIZED VIEW labels AS SELECT i.id, i.label FROM items i"
                + " JOIN rules r ON r.owner_id = i.owner_id AND md5(i.label) <> r.hidden_label");
        executeSql("INSERT INTO rules VALUES (0, 0, '')");
        IntStream.range(0, 20).forEach(_ -> insertUnrelatedItem());
    }

    @ParameterizedTest
    @EnumSource
    void repairsReplicaMemory(Fault fault) {
        plantInReplica(fault);

        assertFoundAndRepaired(fault, List.of("7,original"));
    }

    @ParameterizedTest
    @EnumSource
    void repairsReplicaThatRestartedFromWrongDisk(Fault fault) {
        plantInReplica(fault);
        forceViewCheckpoint();
        killNodes();
        startNodes();

        assertFoundAndRepaired(fault, List.of("7,original"));
    }

    /** The replica discards its state at once, which also ends the scan of its rows. */
    @Test
    void recordsAnUnreadableBlockThatItFindsDuringALongScan() throws IOException {
        executeSql("INSERT INTO rules VALUES (1, 1, '')");
        executeSql(INSERT_ITEM);
        cluster.executeSql(
                0,
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO items SELECT -n, 0, '' FROM generate_series(1, 120000) n");
        forceViewCheckpoint();
        simulation.runFor(CHECKPOINT_DELAY);
        SimulatedDisk disk = simulation.node(2).disk();
        String directory = "views/" + disk.list("views").getFirst();
        for (String name : disk.list(directory)) {
            if (name.startsWith("blocks-")) {
                try (DiskFile file = disk.open(directory + "/" + name)) {
                    file.write(0, ByteBuffer.allocate((int) file.size()));
                }
            }
        }

        simulation.runFor(Duration.ofSeconds(45));

        assertThat(executeSql(READ_FINDINGS)).singleElement().asString().contains("node 2", "is corrupt at offset");
        assertRepaired(List.of("7,original"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsDiskThatDiffersFromMemory(boolean isBlockChanged) throws IOException {
        executeSql("INSERT INTO rules VALUES (1, 1, '')");
        executeSql(INSERT_ITEM);
        forceViewCheckpoint();
        assertThat(StoredText.replaceInViewFiles(simulation.node(2).disk())).isTrue();
        if (isBlockChanged) {
            executeSql("UPDATE items SET label = 'changed' WHERE id = 100");
            executeSql("INSERT INTO items VALUES (6, 0, 'neighbour')");
        }

        assertThat(executeSql("SELECT lockstep.verify('labels')").getFirst()).contains("node 2", "on disk differ");
        assertRepaired(List.of("7,original"));
    }

    @ParameterizedTest
    @EnumSource
    void repairsProjectorState(Fault fault) {
        executeSql(INSERT_ITEM);
        simulation.runFor(CHECKPOINT_DELAY);
        killNodes();
        assertThat(cluster.nodeIds()).anyMatch(nodeId -> {
            try (StateStore store = simulation.node(nodeId).stateStores().open("projector")) {
                return StoredText.replaceInStore(store);
            }
        });
        startNodes();
        String hiddenLabel = switch (fault) {
            case CHANGED -> "";
            case MISSING -> StoredText.REPLACED;
            case EXTRA -> StoredText.ORIGINAL;
        };
        executeSql("INSERT INTO rules VALUES (1, 1, md5('" + hiddenLabel + "'))");

        assertFoundAndRepaired(fault, fault == Fault.EXTRA ? List.of() : List.of("7,original"));
    }

    @Test
    void raisesNoFalseAlarmForTiesAndNumericScales() {
        executeSql("CREATE MATERIALIZED VIEW tied AS SELECT -id AS id FROM items ORDER BY owner_id LIMIT 5");
        executeSql("CREATE MATERIALIZED VIEW unordered AS SELECT md5(id::text) FROM items LIMIT 5");
        executeSql("CREATE MATERIALIZED VIEW scales AS SELECT round(1, id::int % 4), count(*) FROM items GROUP BY 1");
        executeSql("CREATE INDEX ON items (label)");

        runUntilWhileWriting(() ->
                executeSql("SELECT DISTINCT view_name FROM lockstep.audits").size() == 5);

        assertThat(executeSql(READ_FINDINGS)).isEmpty();
    }

    @Test
    void verifiesQueriesThatExchangeRowsBetweenWorkers() {
        getRows(
                cluster.executeAndWait(
                        0,
                        TIMEOUT,
                        "SET lockstep.atomicity = 'per_key'",
                        "INSERT INTO items SELECT n, nullif(n % 7, 0), repeat(md5(n::text), 8) FROM generate_series(1000, 9000) n"));
        getRows(cluster.executeAndWait(
                0,
                TIMEOUT,
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO rules SELECT n, n % 3, 'x' FROM generate_series(1, 4) n"));
        List<String> queries = List.of(
                "SELECT i.id, i.label, r.owner_id FROM items i LEFT JOIN rules r ON r.id = i.owner_id",
                "SELECT r.id, count(*) FROM items i LEFT JOIN rules r ON r.id = i.owner_id GROUP BY r.id",
                "SELECT a.id, b.label FROM items a JOIN items b ON b.owner_id = a.owner_id AND b.id = a.id + 7",
                "SELECT owner_id, avg(id), min(label), count(*) FILTER (WHERE id > 5000) FROM items GROUP BY owner_id",
                "SELECT id % 3 AS remainder, count(DISTINCT owner_id) FROM items GROUP BY 1",
                "SELECT count(*), sum(id) FROM items WHERE id < 0",
                "SELECT r.id, t.total FROM rules r CROSS JOIN (SELECT count(DISTINCT owner_id) AS total FROM items) t",
                "SELECT owner_id FROM items UNION SELECT id * 2 FROM rules UNION ALL SELECT 5",
                "SELECT i.id FROM (SELECT * FROM items ORDER BY label LIMIT 9 OFFSET 2) i JOIN rules r ON r.id = i.owner_id",
                "SELECT id FROM items LIMIT 0");
        for (String query : queries) {
            executeSql("CREATE MATERIALIZED VIEW checked AS " + query);
            assertThat(executeSql("SELECT lockstep.verify('checked')").getFirst())
                    .as(query)
                    .contains(
                            "\"mismatch_count\": 0",
                            "\"row_count\": " + executeSql(query).size() + ",");
            executeSql("DROP MATERIALIZED VIEW checked");
        }
    }

    @Test
    void exchangesWideRowsInSmallPagesAndReleasesItsMemory() {
        for (int id = 1; id <= 8; id++) {
            executeSql("INSERT INTO rules VALUES (%d, %d, '')".formatted(id, id));
            executeSql("INSERT INTO items VALUES (%d, %d, repeat('%d', 700000))".formatted(id, id, id));
        }
        executeSql(
                "CREATE MATERIALIZED VIEW wide AS SELECT i.id, i.label FROM items i JOIN rules r ON r.owner_id + 1 = i.owner_id + 1"
                        + " AND i.label <> r.hidden_label");
        IntSummaryStatistics pageSizes = new IntSummaryStatistics();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message.toString().contains("ExchangePage")) {
                pageSizes.accept(Codec.of(Message.class).encode(message).length);
            }
            return message;
        });

        assertThat(executeSql("SELECT lockstep.verify('wide')").getFirst())
                .contains("\"mismatch_count\": 0", "\"row_count\": 28,");

        assertThat(pageSizes.getSum()).isGreaterThan(700_000);
        assertThat(pageSizes.getMax()).isLessThan(300_000);
        simulation.runUntil(
                () -> cluster.nodeIds().stream().allMatch(nodeId -> getReservedAuditBytes(nodeId) == 0),
                Duration.ofSeconds(10));
    }

    @Test
    void pausesContinuousAuditUntilNextWrite() {
        String countAudits = "SELECT count(*) FROM lockstep.audits";
        simulation.runFor(Duration.ofMinutes(1));
        List<String> initialCount = executeSql(countAudits);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(executeSql(countAudits)).isEqualTo(initialCount);

        insertUnrelatedItem();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(executeSql(countAudits)).isNotEqualTo(initialCount);
    }

    /** Alters the item in the change stream of the first remote replica that receives it. */
    private void plantInReplica(Fault fault) {
        executeSql("INSERT INTO rules VALUES (1, 1, '')");
        simulation
                .network()
                .setInterceptor((sender, destination, message) ->
                        message instanceof StreamMessage.Frames batch && sender.nodeId() != destination.nodeId()
                                ? new StreamMessage.Frames(
                                        batch.subscriptionIds(),
                                        batch.frames().stream()
                                                .map(frame -> alterFrame(frame, fault))
                                                .toList(),
                                        batch.progress())
                                : removeChecksums(message));
        executeSql(INSERT_ITEM);
    }

    /** The checksums of the streams would reveal a planted fault before a pass does. */
    private static Message removeChecksums(Message message) {
        return message instanceof StreamMessage.Probes(List<StreamMessage.Probe> probes)
                ? new StreamMessage.Probes(probes.stream()
                        .map(probe -> new StreamMessage.Probe(probe.streamId(), probe.subscriptionId(), null))
                        .toList())
                : message;
    }

    private Frame alterFrame(Frame frame, Fault fault) {
        byte[] replaced = StoredText.replaceInBytes(frame.payload());
        if (Arrays.equals(replaced, frame.payload())) {
            return frame;
        }
        simulation.network().setInterceptor((_, _, message) -> removeChecksums(message));
        byte[] payload = switch (fault) {
            case CHANGED -> replaced;
            case MISSING -> new byte[0];
            case EXTRA -> Bytes.concat(frame.payload(), replaced);
        };
        return new Frame(frame.firstCut(), frame.cut(), frame.part(), frame.isLast(), payload);
    }

    private void assertFoundAndRepaired(Fault fault, List<String> expectedRows) {
        assertThat(cluster.nodeIds())
                .as("a node serves the planted fault")
                .anyMatch(nodeId -> !getRows(sendRequest(nodeId, READ_ITEM)).equals(expectedRows));

        runUntilWhileWriting(() -> !executeSql(READ_FINDINGS).isEmpty());

        String detail = executeSql(READ_FINDINGS).getFirst();
        assertThat(detail.contains(MISSING_ROW)).as(detail).isEqualTo(fault != Fault.EXTRA);
        assertThat(detail.contains(UNEXPECTED_ROW)).as(detail).isEqualTo(fault != Fault.MISSING);
        assertRepaired(expectedRows);
    }

    /** From the report on, a read may fail but is never wrong, and in the end every node answers. */
    private void assertRepaired(List<String> expectedRows) {
        for (int nodeId : cluster.nodeIds()) {
            runUntilWhileWriting(() -> {
                Response response = sendRequest(nodeId, READ_ITEM);
                if (response.isSuccess()) {
                    assertThat(getRows(response)).isEqualTo(expectedRows);
                }
                return response.isSuccess();
            });
        }
        simulation.runFor(CHECKPOINT_DELAY);
        assertThat(executeSql("SELECT lockstep.verify('labels')").getFirst())
                .contains("\"mismatch_count\": 0", "\"detail\": \"\"");
        assertThat(executeSql(READ_FINDINGS)).hasSize(1);
    }

    private void runUntilWhileWriting(BooleanSupplier condition) {
        long deadlineNanos = simulation.nowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.nowNanos()).as("timeout").isLessThan(deadlineNanos);
            insertUnrelatedItem();
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    private double getReservedAuditBytes(int nodeId) {
        return simulation.node(nodeId).process().metrics().get("lockstep.memory.reserved.bytes").gauges().stream()
                .filter(gauge -> String.valueOf(gauge.getId().getTag("pool")).startsWith("audit_"))
                .mapToDouble(Gauge::value)
                .sum();
    }

    private void insertUnrelatedItem() {
        executeSql("INSERT INTO items VALUES (" + nextItemId++ + ", 0, 'unrelated')");
    }

    /** A replica writes a checkpoint only once its log is long. */
    private void forceViewCheckpoint() {
        for (int i = 0; i < 20; i++) {
            executeSql("INSERT INTO items VALUES (" + nextItemId++ + ", 0, repeat('x', 100000))");
            simulation.runFor(Duration.ofMillis(350));
        }
    }

    private void startNodes() {
        cluster.nodeIds().forEach(cluster::startNode);
        simulation.runUntil(() -> cluster.nodeIds().stream().allMatch(cluster::isCaughtUp), TIMEOUT);
    }

    private void killNodes() {
        cluster.nodeIds().forEach(nodeId -> simulation.node(nodeId).kill());
    }

    private List<String> executeSql(String sql) {
        return getRows(sendRequest(0, sql));
    }

    private static List<String> getRows(Response response) {
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        return response.results().getLast();
    }

    private Response sendRequest(int nodeId, String sql) {
        return cluster.executeAndWait(nodeId, TIMEOUT, "SET lockstep.read_consistency = 'latest'", sql);
    }
}
