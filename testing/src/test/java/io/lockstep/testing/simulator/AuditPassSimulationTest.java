package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.StoredText;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks how much work an audit of several views does, what it repeats after a fault, and its pace and alerts. */
class AuditPassSimulationTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int ORDER_COUNT = 20_000;
    private static final int PRODUCT_COUNT = 50;
    private static final String EQUAL = "\"mismatch_count\": 0";

    /** Neither the coordinator nor a controller voter. */
    private static final int FAULTY_NODE_ID = 4;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 5, new ClusterSettings(10, 3, 1, 4, 1, 2, 300));
    private int nextOrderId = ORDER_COUNT + 1;
    private boolean hasRestarted;

    /** Four orders in five have product 1. */
    @BeforeEach
    void createViews() {
        cluster.startNodesAndWait();
        executeSql("CREATE TABLE products (id bigint PRIMARY KEY, price bigint)");
        executeSql("CREATE TABLE orders (id bigint PRIMARY KEY, product_id bigint, label text)");
        executeSql("INSERT INTO products SELECT n, n FROM generate_series(1, " + PRODUCT_COUNT + ") n");
        executeSql("INSERT INTO orders SELECT n, CASE WHEN n % 5 = 0 THEN 1 + n / 5 % " + PRODUCT_COUNT
                + " ELSE 1 END, 'label' FROM generate_series(1, " + ORDER_COUNT + ") n");
        executeSql("CREATE MATERIALIZED VIEW history AS"
                + " SELECT o.id, o.label, p.price FROM orders o JOIN products p ON p.id = o.product_id");
    }

    @Test
    void scansTableOnceForViewsThatAreVerifiedTogether() {
        executeSql("CREATE MATERIALIZED VIEW first_order AS SELECT id, label FROM orders WHERE id * 2 = 2");
        executeSql("ALTER TABLE orders ADD COLUMN quantity int DEFAULT 3");
        executeSql("CREATE MATERIALIZED VIEW second_order AS SELECT quantity, product_id FROM orders WHERE id * 2 = 4");
        waitUntilContinuousAuditRests();
        double initialRowCount = sumCounters("lockstep.audit.rows");

        List<Response> responses = awaitResponses(startVerify("first_order", "second_order"));

        assertThat(responses)
                .allSatisfy(response -> assertThat(response.toString()).contains(EQUAL, "\"row_count\": 1,"));
        // Each view has one row on four replicas.
        assertThat(sumCounters("lockstep.audit.rows") - initialRowCount).isEqualTo(ORDER_COUNT + 2 * 4);
    }

    @Test
    void failingViewDoesNotAffectThoseThatShareItsScan() {
        executeSql("CREATE MATERIALIZED VIEW ratios AS SELECT sum(1 / product_id) FROM orders");
        executeSql("INSERT INTO orders VALUES (0, 0, 'no product')");

        List<Response> responses = awaitResponses(startVerify("history", "ratios"));

        assertThat(responses.getFirst().toString()).contains(EQUAL);
        assertThat(responses.getLast().sqlState()).isEqualTo("22012");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(executeSql("SELECT view_name, failure FROM lockstep.audit_status WHERE failure IS NOT NULL"))
                .containsExactly("ratios,division by zero");
        assertThat(sumGauges("lockstep.audit.failing.views")).isOne();

        executeSql("DELETE FROM orders WHERE id = 0");
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(sumGauges("lockstep.audit.failing.views")).isZero();
    }

    @Test
    void dividesTheRowsOfAHotKeyAmongSeveralJobs() {
        waitUntilContinuousAuditRests();
        Map<Long, Long> inputBytesByJobId = new HashMap<>();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message
                            instanceof
                            RpcEndpoint.Request(long _, AuditMessage.RunJob(long jobId, AuditJob.RunFragments job))
                    && !job.inputs().isEmpty()) {
                inputBytesByJobId.put(
                        jobId,
                        job.inputs().getFirst().stream()
                                .mapToLong(AuditJob.Segment::byteCount)
                                .sum());
            }
            return message;
        });

        assertThat(executeSql("SELECT lockstep.verify('history')").getFirst())
                .contains(EQUAL, "\"row_count\": " + ORDER_COUNT);

        LongSummaryStatistics inputBytes =
                inputBytesByJobId.values().stream().mapToLong(Long::longValue).summaryStatistics();
        assertThat(inputBytes.getMax()).isPositive().isLessThan(inputBytes.getSum() / 2);
    }

    @Test
    void repeatsOnlyTheJobsOfANodeThatCrashes() {
        waitUntilContinuousAuditRests();
        double initialRowCount = sumCounters("lockstep.audit.rows");
        executeSql("SELECT lockstep.verify('history')");
        double rowCountWithoutFault = sumCounters("lockstep.audit.rows") - initialRowCount;
        double survivorRowCount =
                sumCounters("lockstep.audit.rows") - getCounter(FAULTY_NODE_ID, "lockstep.audit.rows");
        runOnFirstRequest(
                AuditMessage.FetchRows.class,
                () -> simulation.node(FAULTY_NODE_ID).kill());

        assertThat(executeSql("SELECT lockstep.verify('history')").getFirst())
                .contains(EQUAL, "\"row_count\": " + ORDER_COUNT);

        assertThat(simulation.node(FAULTY_NODE_ID).isRunning()).isFalse();
        assertNoAttemptFailed();
        assertThat(sumCounters("lockstep.audit.rows") - survivorRowCount).isLessThan(1.2 * rowCountWithoutFault);
    }

    @Test
    void comparesRestartedReplicaWithASibling() {
        int nodeId = findReplicaNodeId();
        Set<Long> checkedCuts = new HashSet<>();
        interceptChecks(nodeId, checkedCuts);
        List<LoopFuture<Response>> verification = startVerify("history");
        simulation.runUntil(() -> !checkedCuts.isEmpty(), TIMEOUT);

        restartWithoutHistory(nodeId);

        assertThat(awaitResponses(verification).getFirst().toString()).contains(EQUAL, "\"detail\": \"\"");
        assertThat(checkedCuts).hasSizeGreaterThan(1);
        assertNoAttemptFailed();
    }

    @Test
    void findsWrongRowOfARestartedReplica() throws IOException {
        int nodeId = findReplicaNodeId();
        executeSql("UPDATE orders SET label = '" + StoredText.ORIGINAL + "' WHERE id = 7");
        // A replica writes a checkpoint only once its log is long.
        executeSql("INSERT INTO orders SELECT -n, 1, repeat('x', 100000) FROM generate_series(1, 30) n");
        waitUntilContinuousAuditRests();
        Set<Long> checkedCuts = new HashSet<>();
        interceptChecks(nodeId, checkedCuts);
        List<LoopFuture<Response>> verification = startVerify("history");
        simulation.runUntil(() -> !checkedCuts.isEmpty(), TIMEOUT);

        assertThat(StoredText.replaceInViewFiles(simulation.node(nodeId).disk()))
                .isTrue();
        restartWithoutHistory(nodeId);

        assertThat(awaitResponses(verification).getFirst().toString())
                .contains("node " + nodeId, "unexpected row (7, replaced, 1)");
    }

    @Test
    void skipsReplicaThatMovesAway() {
        int nodeId = findReplicaNodeId();
        Set<Long> checkedCuts = new HashSet<>();
        simulation
                .network()
                .setInterceptor((_, destination, message) ->
                        destination.nodeId() == nodeId && recordCheck(message, checkedCuts) ? null : message);
        List<LoopFuture<Response>> verification = startVerify("history");
        simulation.runUntil(() -> !checkedCuts.isEmpty(), TIMEOUT);

        executeSql("ALTER SYSTEM SET drain_node = " + nodeId);

        assertThat(awaitResponses(verification).getFirst().toString()).contains(EQUAL, "\"detail\": \"\"");
        assertThat(checkedCuts).hasSize(1);
        assertNoAttemptFailed();
    }

    @Test
    void showsProgressAndRaisesAlertWhileAPassIsStuck() {
        executeSql("ALTER SYSTEM SET audit_pass_seconds = 60");
        waitUntilContinuousAuditRests();
        String readStatus =
                "SELECT checked_at IS NOT NULL, is_overdue, running, jobs_done BETWEEN 1 AND jobs_total - 1,"
                        + " rows_read > 0 FROM lockstep.audit_status";
        assertThat(executeSql("SELECT is_overdue FROM lockstep.audit_status")).containsExactly("f");
        simulation
                .network()
                .setInterceptor((_, _, message) ->
                        message instanceof RpcEndpoint.Response(long callId, AuditMessage.FragmentsFinished _)
                                ? new RpcEndpoint.Response(callId, new AuditMessage.Running(1))
                                : message);

        simulation.runFor(Duration.ofSeconds(130));

        assertThat(executeSql(readStatus)).containsExactly("t,t,continuous,t,t");
        assertThat(sumGauges("lockstep.audit.overdue.views")).isOne();

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(executeSql("SELECT is_overdue FROM lockstep.audit_status")).containsExactly("f");
        assertThat(sumGauges("lockstep.audit.overdue.views")).isZero();
    }

    @Test
    void continuousPassKeepsTheLowestPaceForSmallViews() {
        simulation.runUntil(() -> sumCounters("lockstep.audit.rows") > 0, TIMEOUT);
        waitUntilContinuousAuditRests();
        insertOrder();
        double initialRowCount = getCounter(1, "lockstep.audit.rows");
        simulation.runUntil(() -> getCounter(1, "lockstep.audit.rows") > initialRowCount, TIMEOUT);

        simulation.runFor(Duration.ofMillis(200));

        assertThat(executeSql("SELECT running FROM lockstep.audit_status")).containsExactly("continuous");
    }

    private void insertOrder() {
        executeSql("INSERT INTO orders VALUES (" + nextOrderId++ + ", 1, 'label')");
    }

    /** Records the cuts at which {@code nodeId} is asked to check its replica, and drops those requests and the pins until it has restarted. */
    private void interceptChecks(int nodeId, Set<Long> checkedCuts) {
        simulation
                .network()
                .setInterceptor((_, destination, message) -> destination.nodeId() == nodeId
                                && (recordCheck(message, checkedCuts) || message instanceof ViewMessage.PinCuts)
                                && !hasRestarted
                        ? null
                        : message);
    }

    private static boolean recordCheck(Message message, Set<Long> checkedCuts) {
        if (message instanceof RpcEndpoint.Request(long _, AuditMessage.RunJob(long _, AuditJob.CheckReplica check))
                && !check.isBackground()) {
            checkedCuts.add(check.cut());
            return true;
        }
        return false;
    }

    /** Restarts the node after later cuts. It gets no pin before it has applied them, and so lacks the cut of the audit. */
    private void restartWithoutHistory(int nodeId) {
        insertOrder();
        simulation.node(nodeId).kill();
        cluster.startNode(nodeId);
        for (int i = 0; i < 20; i++) {
            insertOrder();
            simulation.runFor(Duration.ofMillis(200));
        }
        hasRestarted = true;
    }

    private int findReplicaNodeId() {
        return Integer.parseInt(
                executeSql("SELECT max(node_id) FROM lockstep.view_positions").getFirst());
    }

    private void runOnFirstRequest(Class<? extends Message> type, Runnable fault) {
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RpcEndpoint.Request(long _, Message body) && type.isInstance(body)) {
                simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
                simulation.schedule(0, fault);
            }
            return message;
        });
    }

    private void waitUntilContinuousAuditRests() {
        simulation.runFor(Duration.ofSeconds(50));
    }

    private List<LoopFuture<Response>> startVerify(String... viewNames) {
        return Stream.of(viewNames)
                .map(name -> {
                    LoopFuture<Response> response = new LoopFuture<>();
                    var statement = new SqlClient.Statement("SELECT lockstep.verify('" + name + "')");
                    new SqlClient(cluster, 0).execute(List.of(statement), TIMEOUT, response::complete);
                    return response;
                })
                .toList();
    }

    private List<Response> awaitResponses(List<LoopFuture<Response>> responses) {
        simulation.runUntil(() -> responses.stream().allMatch(LoopFuture::isDone), TIMEOUT);
        return responses.stream().map(LoopFuture::resultNow).toList();
    }

    private void assertNoAttemptFailed() {
        assertThat(simulation
                        .node(0)
                        .process()
                        .metrics()
                        .counter("lockstep.audits", "outcome", "failed")
                        .count())
                .isZero();
    }

    private double getCounter(int nodeId, String name) {
        return simulation.node(nodeId).process().metrics().counter(name).count();
    }

    private double sumCounters(String name) {
        return listRunningNodeIds()
                .mapToDouble(nodeId -> getCounter(nodeId, name))
                .sum();
    }

    private double sumGauges(String name) {
        return listRunningNodeIds()
                .mapToDouble(nodeId -> simulation
                        .node(nodeId)
                        .process()
                        .metrics()
                        .get(name)
                        .gauge()
                        .value())
                .sum();
    }

    private Stream<Integer> listRunningNodeIds() {
        return cluster.nodeIds().stream()
                .filter(nodeId -> simulation.node(nodeId).isRunning());
    }

    private List<String> executeSql(String sql) {
        return cluster.executeSql(0, "SET lockstep.atomicity = 'per_key'", sql);
    }
}
