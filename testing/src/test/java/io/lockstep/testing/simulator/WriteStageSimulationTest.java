package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.Simulation;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteStageSimulationTest {
    private static final int NODE_COUNT = 3;
    private static final Duration EXCHANGE_DELAY = Duration.ofMillis(20);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation, NODE_COUNT, new ClusterSettings(4, 3, 2, 3, 2, 1, 300), _ -> List.of(Role.values()));

    @Test
    void delayOfFramesAppearsOncePerExchange() {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY, kind bigint)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW kinds AS SELECT kind, count(*) FROM items GROUP BY kind");
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (!(message instanceof StreamMessage.Frames)) {
                return message;
            }
            simulation.schedule(
                    EXCHANGE_DELAY.toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });

        for (int id = 0; id < 400; id++) {
            cluster.executeWithRetries("INSERT INTO items VALUES (" + id + ", " + id % 7 + ")");
            simulation.runFor(Duration.ofMillis(10));
        }

        assertThat(computeMeanMillis("output_0")).isBetween(0.0, 5.0);
        assertThat(computeMeanMillis("input_1")).isBetween(17.0, 25.0);
        assertThat(computeMeanMillis("output_2")).isBetween(37.0, 45.0);
        assertThat(computeMeanMillis("apply")).isBetween(37.0, 65.0);
        assertThat(computeMeanMillis("report")).isBetween(0.0, 10.0);
    }

    private double computeMeanMillis(String stage) {
        double totalMillis = 0;
        long count = 0;
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            var metrics = simulation.node(nodeId).process().metrics();
            for (Timer timer :
                    metrics.get("lockstep.write.stage").tag("stage", stage).timers()) {
                totalMillis += timer.totalTime(MILLISECONDS);
                count += timer.count();
            }
        }
        assertThat(count).as("samples of %s", stage).isPositive();
        return totalMillis / count;
    }
}
