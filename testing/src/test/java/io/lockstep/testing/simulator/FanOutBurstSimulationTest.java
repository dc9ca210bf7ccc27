package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reprices a product with many orders. Nodes 3 and 4 hold the view, and receive its changes at a limited rate. */
class FanOutBurstSimulationTest extends ScriptedSimulationBase {
    private static final int VIEW_NODE_ID = 3;
    private static final int ORDER_COUNT = 10_000;
    private static final int CHANGES_PER_FAN_OUT = 2 * ORDER_COUNT;
    private static final String READ_PRICES = "SELECT price, count(*) FROM by_price WHERE seller_id = 1 GROUP BY price";
    private static final String READ_PAGE = "SELECT price FROM by_price WHERE seller_id = 1 ORDER BY price, id LIMIT 1";

    private ScriptedSession writer;
    private int price;
    private int paddingLength;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void burstCostsTwoFanOuts(int projectorPartitionCount) {
        createView(projectorPartitionCount, 1000, TuningConfig.DEFAULT);
        FrameThrottle throttle = limitViewRate(Duration.ofSeconds(3));

        for (int i = 0; i < 100; i++) {
            raisePrice();
        }

        writer.execute("SET lockstep.wait_timeout = '1min'");
        assertThat(writer.execute(READ_PRICES)).isEqualTo(price + "," + ORDER_COUNT);
        assertThat(throttle.getChangeCount(VIEW_NODE_ID))
                .isBetween(2L * CHANGES_PER_FAN_OUT, 2L * CHANGES_PER_FAN_OUT + 2);
        assertThat(writer.execute("SELECT lockstep.verify('by_price') ->> 'mismatch_count'"))
                .isEqualTo("0");
    }

    /** During such a burst, each latest cut is skipped by a span that is announced only later. */
    @Test
    void verifyComparesTheViewDuringAContinuousBurst() {
        createView(1, 1000, TuningConfig.DEFAULT);
        limitViewRate(Duration.ofMillis(120));
        for (int round = 0; round < 3; round++) {
            List<Response> responses = new ArrayList<>();
            raisePrice();
            raisePrice();
            new SqlClient(cluster, 0)
                    .execute(
                            List.of(new Statement("SELECT lockstep.verify('by_price') ->> 'mismatch_count'")),
                            Duration.ofSeconds(20),
                            responses::add);
            while (responses.isEmpty()) {
                raisePrice();
            }

            assertThat(responses.getFirst().results()).as("%s", responses).containsExactly(List.of("0"));
        }
    }

    /** The cluster is otherwise idle, so it makes few cuts. */
    @Test
    void fanOutsBelowTheRepaymentRateAreNotDeferred() {
        createView(1, 8000, TuningConfig.DEFAULT);

        for (int i = 0; i < 8; i++) {
            long startNanos = simulation.nowNanos();
            raisePrice();
            assertThat(writer.execute(READ_PAGE)).isEqualTo(Integer.toString(price));
            assertThat(simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(100));
            simulation.runFor(Duration.ofMillis(500));
        }
    }

    @Test
    void repricingsInOneTransactionCostOneFanOut() {
        createView(1, 1000, TuningConfig.DEFAULT);
        FrameThrottle throttle = limitViewRate(Duration.ofSeconds(1));

        writer.execute("BEGIN");
        raisePrice();
        raisePrice();
        writer.execute("COMMIT");

        assertThat(writer.execute(READ_PRICES)).isEqualTo(price + "," + ORDER_COUNT);
        assertThat(throttle.getChangeCount(VIEW_NODE_ID)).isEqualTo(CHANGES_PER_FAN_OUT);
    }

    /** The node learns of the cuts of a burst, and then of no span, although it receives the frames. */
    @Test
    void nodeWithoutTheSpanAnswersAtNoSkippedCut() {
        createView(1, 1000, TuningConfig.DEFAULT);
        ScriptedSession reader = openSession(VIEW_NODE_ID);
        var hasSpan = new AtomicBoolean();
        var throttle = new FrameThrottle(simulation, MICROSECONDS.toNanos(10));
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof FeedMessage.Update update
                    && update.deltas().stream()
                            .anyMatch(delta -> !delta.dataflowChanges().isEmpty())) {
                hasSpan.set(true);
            }
            return destination.nodeId() == VIEW_NODE_ID && hasSpan.get() && message instanceof FeedMessage
                    ? null
                    : throttle.intercept(sender, destination, message);
        });
        for (int i = 0; i < 5; i++) {
            raisePrice();
        }
        simulation.runUntil(hasSpan::get, Duration.ofSeconds(5));
        simulation.runFor(Duration.ofMillis(400));
        reader.execute("SET lockstep.token = '" + writer.getReportedToken() + "'");

        assertThat(reader.query(READ_PAGE)).isIn(Integer.toString(price), "ERROR 55P03");
    }

    @Test
    void readThatWouldTimeOutIsRefusedAtOnce() {
        // The rate is measurable only if the fan-out takes many messages.
        paddingLength = 1000;
        createView(1, 1000, TuningConfig.DEFAULT);
        limitViewRate(Duration.ofSeconds(15));
        raisePrice();
        runForSeconds(4);

        long startNanos = simulation.nowNanos();
        assertThat(writer.query(READ_PAGE)).isEqualTo("ERROR 55P03");
        assertThat(simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(20));
        assertThat(openSession(VIEW_NODE_ID).execute(READ_PAGE))
                .as("a session without the token")
                .isEqualTo("0");

        writer.execute("SET lockstep.wait_timeout = '15s'");
        assertThat(writer.execute(READ_PAGE)).isEqualTo("1");
    }

    @Test
    void readOfASkippedCutIsRefusedDuringTheFanOutThatEndsItsSpan() {
        paddingLength = 1000;
        createView(1, 1000, TuningConfig.DEFAULT);
        limitViewRate(Duration.ofSeconds(15));
        raisePrice();
        simulation.runFor(Duration.ofMillis(100));
        raisePrice();
        // The scan leaves the session with a cut that the span will skip.
        writer.execute("SELECT count(*) FROM products");
        runForSeconds(20);

        long startNanos = simulation.nowNanos();
        assertThat(writer.query(READ_PAGE)).isEqualTo("ERROR 55P03");
        assertThat(simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(20));
    }

    /** Simulated steps take no time, so REFRESH stands for the automatic rebuild of a slow step. */
    @Test
    void readWithALongTimeoutWaitsForTheRebuildThatOvertakesAFanOut() {
        paddingLength = 1000;
        createView(1, 1000, TuningConfig.DEFAULT);
        limitViewRate(Duration.ofSeconds(100));
        raisePrice();
        runForSeconds(10);
        writer.execute("DELETE FROM orders WHERE seller_id = 1 AND id > 1");
        assertThat(writer.query(READ_PAGE)).isEqualTo("ERROR 55P03");
        assertThat(writer.getErrorMessage()).contains("cannot catch up");

        writer.execute("SET lockstep.wait_timeout = '1min'");
        writer.sendQuery(READ_PRICES);
        runForSeconds(1);
        simulation.network().setInterceptor((_, destination, message) -> {
            boolean isOfFanOut = destination.nodeId() >= VIEW_NODE_ID
                    && message instanceof StreamMessage.Frames frames
                    && frames.frames().stream().anyMatch(frame -> !frame.isLast());
            return isOfFanOut ? null : message;
        });
        openSession(0).execute("REFRESH MATERIALIZED VIEW by_price");

        assertThat(writer.awaitResult()).isEqualTo("1,1");
    }

    @Test
    void fanOutDelaysNoBulkWrite() {
        createView(1, 1000, TuningConfig.DEFAULT);
        writer.execute("SET lockstep.atomicity = 'per_key'");
        long idleNanos = measureBulkWriteNanos(1_000_000);
        limitViewRate(Duration.ofSeconds(15));
        raisePrice();
        for (int i = 0; i < 20; i++) {
            simulation.runFor(Duration.ofMillis(100));
            writer.execute("UPDATE products SET price = price + 1 WHERE product_id = 2");
        }

        assertThat(measureBulkWriteNanos(2_000_000)).isLessThan(2 * idleNanos);
    }

    /** The budget is too large to defer anything, and the output of the burst exceeds the retention many times. */
    @Test
    void stageKeepsTheOutputThatItsViewHasNotApplied() {
        createView(1, 1 << 30, TuningConfig.DEFAULT.withOutputRetentionBytes(64 << 10));
        String readGeneration = "SELECT max(generation) FROM lockstep.view_positions";
        String generation = writer.execute(readGeneration);
        limitViewRate(Duration.ofSeconds(8));

        for (int i = 0; i < 20; i++) {
            raisePrice();
            simulation.runFor(Duration.ofMillis(20));
        }

        writer.execute("SET lockstep.wait_timeout = '5min'");
        runForSeconds(100);
        assertThat(writer.execute(READ_PRICES)).isEqualTo(price + "," + ORDER_COUNT);
        assertThat(writer.execute(readGeneration)).isEqualTo(generation);
    }

    private void createView(int projectorPartitionCount, int budgetRows, TuningConfig tuning) {
        createCluster(
                5,
                new ClusterSettings(3, 3, 1, 2, projectorPartitionCount, 2, 300)
                        .withSetting("fan_out_budget_rows", budgetRows),
                nodeId -> nodeId < VIEW_NODE_ID
                        ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR, Role.GATEWAY)
                        : List.of(Role.VIEW, Role.GATEWAY));
        cluster.setTuning(tuning);
        cluster.startNodesAndWait();
        writer = openSession(0);
        writer.execute(
                "CREATE TABLE products (product_id bigint PRIMARY KEY, price bigint)",
                "CREATE TABLE orders (seller_id bigint, id bigint, product_id bigint, PRIMARY KEY (seller_id, id))",
                "INSERT INTO products VALUES (1, 0)",
                "INSERT INTO products VALUES (2, 0)",
                "INSERT INTO orders SELECT 1, generate_series(1, " + ORDER_COUNT + "), 1",
                """
                CREATE MATERIALIZED VIEW by_price WITH (join_strategy = 'flat') AS
                SELECT seller_id, price, id, repeat('x', %d) FROM orders JOIN products USING (product_id)
                """.formatted(paddingLength),
                "CREATE INDEX ON by_price (seller_id, price, id)");
        runForSeconds(15);
    }

    private FrameThrottle limitViewRate(Duration fanOutDuration) {
        var throttle = new FrameThrottle(simulation, fanOutDuration.toNanos() / CHANGES_PER_FAN_OUT);
        simulation.network().setInterceptor((sender, destination, message) -> {
            return destination.nodeId() < VIEW_NODE_ID ? message : throttle.intercept(sender, destination, message);
        });
        return throttle;
    }

    private void raisePrice() {
        writer.execute("UPDATE products SET price = " + ++price + " WHERE product_id = 1");
    }

    private long measureBulkWriteNanos(long firstId) {
        long startNanos = simulation.nowNanos();
        writer.execute("INSERT INTO orders SELECT i, i, 3 FROM generate_series(%d, %d) i"
                .formatted(firstId, firstId + 30_000));
        return simulation.nowNanos() - startNanos;
    }
}
