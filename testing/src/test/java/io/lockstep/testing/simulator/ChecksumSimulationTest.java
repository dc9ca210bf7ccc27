package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.StoredText;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants faults between a shard and a view, right after a pass of the audit, and checks that the checksums of the streams reveal them. */
class ChecksumSimulationTest {
    private static final Duration MAX_DETECTION_TIME = Duration.ofSeconds(10);
    private static final String READ_FINDINGS = "SELECT detail FROM lockstep.audits WHERE mismatch_count > 0";
    private static final String CHANGE_PRICE = "UPDATE products SET price = '" + StoredText.ORIGINAL + "' WHERE id = 1";

    private final Simulation simulation = new Simulation(1);

    /** No projector shares a node with a shard or a view, so that every stream crosses the network. */
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            7,
            new ClusterSettings(4, 3, 2, 2, 2, 2, 300),
            nodeId -> nodeId < 3
                    ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY)
                    : List.of(Role.PROJECTOR, Role.GATEWAY));

    private int nextOrderId = 100;
    private boolean isPlanted;

    enum FrameFault {
        ALTERED(StoredText::replaceInBytes),
        LOST(_ -> new byte[0]),
        REPEATED(payload -> Bytes.concat(payload, payload));

        @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
        final UnaryOperator<byte[]> edit;

        FrameFault(UnaryOperator<byte[]> edit) {
            this.edit = edit;
        }
    }

    @BeforeEach
    void createView() {
        cluster.startNodesAndWait();
        executeSql("CREATE TABLE products (id bigint PRIMARY KEY, price text)");
        executeSql("CREATE TABLE orders (id bigint PRIMARY KEY, product_id bigint, note text)");
        executeSql("INSERT INTO products SELECT n, 'low' FROM generate_series(1, 5) n");
        executeSql("INSERT INTO orders SELECT n, 1 + n % 5, '' FROM generate_series(1, 20) n");
        executeSql("CREATE MATERIALIZED VIEW history AS"
                + " SELECT o.id, o.note, p.price FROM orders o JOIN products p ON p.id = o.product_id");
        waitForNextPass();
    }

    @ParameterizedTest
    @EnumSource
    void detectsAWrongOrderInAFrame(FrameFault fault) {
        editFramesTo(0, fault);

        executeSql("INSERT INTO orders SELECT n, 2, '" + StoredText.ORIGINAL + "' FROM generate_series(31, 40) n");

        assertThat(waitForFinding()).contains("node 0", fault == FrameFault.LOST ? "missing row" : "unexpected row");
        assertRepaired();
    }

    @Test
    void detectsALostPriceChange() {
        editFramesTo(1, FrameFault.LOST);

        executeSql(CHANGE_PRICE);

        assertThat(waitForFinding()).contains("node 1", "missing row", "original)", "unexpected row", "low)");
        assertRepaired();
    }

    @Test
    void detectsAnAlteredChangeInTheStreamOfAShard() {
        int[] projectorId = {-1};
        simulation.network().setInterceptor((_, destination, message) -> {
            if (!(message instanceof ShardMessage.StreamRanges(byte[] headers, List<byte[]> payloads))
                    || (isPlanted && destination.nodeId() != projectorId[0])
                    || payloads.stream().noneMatch(ChecksumSimulationTest::hasOriginalText)) {
                return message;
            }
            isPlanted = true;
            projectorId[0] = destination.nodeId();
            return new ShardMessage.StreamRanges(
                    headers, payloads.stream().map(StoredText::replaceInBytes).toList());
        });

        executeSql(CHANGE_PRICE);

        waitForFinding();
        assertRepaired();
    }

    /** Both replicas of the projector then agree with each other and with their consumers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET note = 'original' WHERE id = 7",
                "INSERT INTO orders VALUES (31, 2, 'original')"
            })
    void detectsAChangeThatReachesEveryProjectorAltered(String write) {
        alterStreamsToProjectors();

        executeSql(write);

        assertThat(waitForFinding()).contains("missing row", "original", "unexpected row", "replaced");
        assertRepaired();
    }

    /** The view holds neither the text nor a row per order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT product_id, sum(id) FILTER (WHERE note = 'original') FROM orders GROUP BY product_id",
                "SELECT p.id, o.n FROM products p LEFT JOIN (SELECT product_id, count(*) n, min(id) FROM orders"
                        + " WHERE note <> 'replaced' GROUP BY product_id) o ON o.product_id = p.id"
            })
    void detectsAWrongAggregateOnWhichAllProjectorsAgree(String query) {
        executeSql("DROP MATERIALIZED VIEW history");
        executeSql("CREATE MATERIALIZED VIEW history AS " + query);
        waitForNextPass();
        alterStreamsToProjectors();

        executeSql("INSERT INTO orders VALUES (31, 2, 'original')");

        assertThat(waitForFinding()).contains("missing row", "unexpected row");
        assertRepaired();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsEveryViewOfASharedTable(boolean isWrongOnAllReplicas) {
        for (String name : List.of("first", "second", "third", "fourth")) {
            executeSql("CREATE MATERIALIZED VIEW " + name
                    + " AS SELECT o.product_id, o.id, p.price FROM orders o JOIN products p ON p.id = o.product_id");
        }
        executeSql("DROP MATERIALIZED VIEW history, first, second");
        writeFor(Duration.ofSeconds(15));
        waitForNextPass();
        if (isWrongOnAllReplicas) {
            alterStreamsToProjectors();
        } else {
            editFramesTo(1, FrameFault.ALTERED);
        }

        executeSql("UPDATE products SET price = '" + StoredText.ORIGINAL + "'");

        waitForFinding();
        writeFor(Duration.ofSeconds(40));
        for (String name : List.of("third", "fourth")) {
            assertThat(executeSql("SELECT lockstep.verify('" + name + "')").getFirst())
                    .contains("\"mismatch_count\": 0");
        }
    }

    @Test
    void keepsComparingThroughRowsThatItCannotSum() {
        executeSql("CREATE MATERIALIZED VIEW ratios AS SELECT id, note, 10 / (product_id - 9) FROM orders");
        writeFor(Duration.ofSeconds(5));
        for (String write : List.of(
                "INSERT INTO orders VALUES (32, 1, repeat('x', 9000))",
                "INSERT INTO orders VALUES (33, 1, repeat('x', 300000))",
                "INSERT INTO orders VALUES (31, 9, '')",
                "UPDATE orders SET product_id = 2 WHERE id > 30",
                "ALTER TABLE orders ADD COLUMN flag boolean DEFAULT true",
                "DELETE FROM orders WHERE id BETWEEN 31 AND 33",
                "TRUNCATE orders")) {
            executeSql(write);
            writeFor(Duration.ofSeconds(5));
        }
        double equalCount = countComparisons("equal");
        writeFor(Duration.ofSeconds(5));

        assertThat(countComparisons("skipped")).isPositive();
        assertThat(countComparisons("equal")).isGreaterThan(equalCount + 8);
        assertThat(executeSql(READ_FINDINGS)).isEmpty();
    }

    /** The consumers take the correct frames, so a recomputation finds nothing. */
    @Test
    void rebuildsAProjectorThatOnlyItsSiblingContradicts() {
        List<String> generations = executeSql("SELECT generation FROM lockstep.view_builds");
        simulation.network().setInterceptor((sender, _, message) -> {
            if (!(message instanceof StreamMessage.Statuses(List<StreamMessage.Status> statuses))
                    || sender.nodeId() != 3) {
                return message;
            }
            isPlanted |= statuses.stream().anyMatch(status -> status.checksum() != null);
            return new StreamMessage.Statuses(
                    statuses.stream().map(ChecksumSimulationTest::alterChecksum).toList());
        });

        assertThat(waitForFinding()).contains("differ from those of the projector on node 3");
        assertRepaired();
        assertThat(executeSql("SELECT generation FROM lockstep.view_builds WHERE state = 'active'"))
                .isNotEqualTo(generations);
    }

    @Test
    void raisesNoAlarmThroughRestartsOfProjectorsAndViews() {
        for (int nodeId : List.of(3, 1, 4, 5, 2, 6)) {
            simulation.node(nodeId).kill();
            writeFor(Duration.ofSeconds(1));
            cluster.startNode(nodeId);
            writeFor(Duration.ofSeconds(7));
        }

        assertThat(countComparisons("equal")).isGreaterThan(40);
        assertThat(executeSql(READ_FINDINGS)).isEmpty();
    }

    private static StreamMessage.Status alterChecksum(StreamMessage.Status status) {
        StreamMessage.Checksum checksum = status.checksum();
        return new StreamMessage.Status(
                status.subscriptionId(),
                status.isSubscribed(),
                status.firstRetainedCut(),
                status.endPosition(),
                checksum == null
                        ? null
                        : new StreamMessage.Checksum(checksum.firstCut(), checksum.lastCut(), checksum.sum() + 1));
    }

    private void waitForNextPass() {
        int auditCount = executeSql("SELECT 1 FROM lockstep.audits").size();
        cluster.waitUntil(
                SimulatedCluster.RECOVERY_TIMEOUT,
                () -> executeSql("SELECT 1 FROM lockstep.audits").size() == auditCount ? "no pass has finished" : "");
    }

    private double countComparisons(String outcome) {
        return simulation
                .node(0)
                .process()
                .metrics()
                .counter("lockstep.audit.checksums", "outcome", outcome)
                .count();
    }

    private void alterStreamsToProjectors() {
        simulation.network().setInterceptor((_, destination, message) -> {
            if (!(message instanceof ShardMessage.StreamRanges(byte[] headers, List<byte[]> payloads))
                    || destination.nodeId() < 3) {
                return message;
            }
            isPlanted |= payloads.stream().anyMatch(ChecksumSimulationTest::hasOriginalText);
            return new ShardMessage.StreamRanges(
                    headers, payloads.stream().map(StoredText::replaceInBytes).toList());
        });
    }

    /** Edits the frames with the original text, from both replicas of the projector. */
    private void editFramesTo(int nodeId, FrameFault fault) {
        simulation.network().setInterceptor((_, destination, message) -> {
            if (destination.nodeId() != nodeId || !(message instanceof StreamMessage.Frames batch)) {
                return message;
            }
            List<Frame> frames = batch.frames().stream()
                    .map(frame -> editFrame(frame, fault))
                    .toList();
            return new StreamMessage.Frames(batch.subscriptionIds(), frames, batch.progress());
        });
    }

    private Frame editFrame(Frame frame, FrameFault fault) {
        if (!hasOriginalText(frame.payload())) {
            return frame;
        }
        isPlanted = true;
        return new Frame(
                frame.firstCut(), frame.cut(), frame.part(), frame.isLast(), fault.edit.apply(frame.payload()));
    }

    private static boolean hasOriginalText(byte[] bytes) {
        return !Arrays.equals(bytes, StoredText.replaceInBytes(bytes));
    }

    /** The next pass of the audit is 20 s away. The fault ends after a second, and so spares the rebuild. */
    private String waitForFinding() {
        long deadlineNanos = simulation.nowNanos() + MAX_DETECTION_TIME.toNanos();
        simulation.runUntil(() -> isPlanted, MAX_DETECTION_TIME);
        writeFor(Duration.ofSeconds(1));
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        while (executeSql(READ_FINDINGS).isEmpty()) {
            assertThat(simulation.nowNanos()).as("time of the detection").isLessThan(deadlineNanos);
            writeFor(Duration.ofMillis(200));
        }
        return executeSql(READ_FINDINGS).getFirst();
    }

    private void assertRepaired() {
        writeFor(Duration.ofSeconds(30));
        assertThat(executeSql("SELECT lockstep.verify('history')").getFirst()).contains("\"mismatch_count\": 0");
        assertThat(executeSql(READ_FINDINGS)).hasSize(1);
    }

    private void writeFor(Duration duration) {
        for (long endNanos = simulation.nowNanos() + duration.toNanos(); simulation.nowNanos() < endNanos; ) {
            executeSql("INSERT INTO orders VALUES (" + nextOrderId++ + ", 3, '')");
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    private List<String> executeSql(String sql) {
        return cluster.executeSql(0, "SET lockstep.atomicity = 'per_key'", sql);
    }
}
