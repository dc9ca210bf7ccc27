package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Merged cuts of a flat view when no further cut follows. Each price change takes the view 300 ms. */
class IdleMergedCutsSimulationTest {
    private static final long NANOS_PER_CHANGE = MILLISECONDS.toNanos(3);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 3, 1, 1, 300));
    private final Map<Long, MergedCuts> mergedCutsByVersion = new TreeMap<>();
    private long expectedPrice;

    @BeforeEach
    void createView() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE products (product_id bigint PRIMARY KEY, price bigint)");
        cluster.executeSql(0, "CREATE TABLE orders (product_id bigint, id bigint, PRIMARY KEY (product_id, id))");
        cluster.executeSql(
                0, "INSERT INTO products VALUES (1, 0)", "INSERT INTO orders SELECT 1, generate_series(1, 50)");
        cluster.executeSql(
                0,
                "CREATE MATERIALIZED VIEW by_price AS SELECT price, id FROM orders JOIN products USING (product_id)");
        var throttle = new FrameThrottle(simulation, NANOS_PER_CHANGE);
        simulation.network().setInterceptor((sender, destination, message) -> {
            recordMergedCuts(message);
            return throttle.intercept(sender, destination, message);
        });
    }

    @Test
    void spanThatClosesAfterTheLastWriteIsComputed() {
        for (int round = 0; round < 4; round++) {
            cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
                raisePrice();
                return getMergedCuts().findSpan(MergedCuts.OPEN) == null ? "no span is open" : "";
            });
            raisePrice();
            cluster.waitUntil(
                    SimulatedCluster.RECOVERY_TIMEOUT,
                    () -> getMergedCuts().findSpan(MergedCuts.OPEN) == null ? "" : "a span is still open");
            simulation.runFor(Duration.ofSeconds(1));

            assertViewHasExpectedPrice();
        }
    }

    @Test
    void downtimeIsNotLag() {
        simulation.runFor(Duration.ofSeconds(10));
        for (int i = 0; i < 2; i++) {
            raisePrice();
            simulation.runFor(Duration.ofMillis(20));
        }
        cluster.nodeIds().forEach(nodeId -> simulation.node(nodeId).crash());
        simulation.runFor(Duration.ofHours(1));

        cluster.nodeIds().forEach(cluster::startNode);
        simulation.runUntil(() -> cluster.acceptsClients(0), SimulatedCluster.RECOVERY_TIMEOUT);
        cluster.executeSql(0, "INSERT INTO products VALUES (2, 0)");
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(getMergedCuts()).isEqualTo(MergedCuts.NONE);
        assertViewHasExpectedPrice();
    }

    private void raisePrice() {
        cluster.executeSql(0, "UPDATE products SET price = " + ++expectedPrice + " WHERE product_id = 1");
    }

    /** The read has no token, so it neither waits nor causes a cut. */
    private void assertViewHasExpectedPrice() {
        assertThat(cluster.executeSql(0, "SELECT count(*) FROM by_price WHERE price = " + expectedPrice))
                .containsExactly("50");
    }

    private void recordMergedCuts(Message message) {
        if (message instanceof FeedMessage.Update update) {
            for (MetadataDelta delta : update.deltas()) {
                delta.dataflowChanges()
                        .forEach(change -> mergedCutsByVersion.put(delta.version(), change.mergedCuts()));
            }
        }
    }

    private MergedCuts getMergedCuts() {
        return Iterables.getLast(mergedCutsByVersion.values(), MergedCuts.NONE);
    }
}
