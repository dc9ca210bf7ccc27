package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Reads {@code lockstep.sequences}, as every backup does. */
class SequenceListSimulationTest {
    private static final int SEQUENCE_COUNT = 20;

    @Test
    void sequencesShareControllerRequests() {
        var simulation = new Simulation(1);
        var cluster = new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 3, 1, 1, 300));
        cluster.startNodesAndWait();
        List<String> expectedRows = new ArrayList<>();
        for (int value = 1; value <= SEQUENCE_COUNT; value++) {
            cluster.executeSql(0, "CREATE SEQUENCE s" + value);
            cluster.executeSql(0, "SELECT setval('s%d', %<d)".formatted(value));
            expectedRows.add("s%d=%<d".formatted(value));
        }
        var requestCount = new AtomicInteger();
        simulation.network().setInterceptor((_, destination, message) -> {
            if (destination.equals(Service.CONTROLLER.addressOn(destination.nodeId()))
                    && !(message instanceof FeedMessage)) {
                requestCount.incrementAndGet();
            }
            return message;
        });

        for (int nodeId : cluster.nodeIds()) {
            assertThat(cluster.executeSql(
                            nodeId, "SELECT sequence_name || '=' || last_value::text FROM lockstep.sequences"))
                    .containsExactlyInAnyOrderElementsOf(expectedRows);
        }
        assertThat(requestCount).hasValueBetween(1, SEQUENCE_COUNT - 1);
    }
}
