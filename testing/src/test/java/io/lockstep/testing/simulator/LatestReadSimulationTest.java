package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads under {@code lockstep.read_consistency = 'latest'} while shard leaders answer the controller late or rarely. */
class LatestReadSimulationTest {
    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 9, new ClusterSettings(18, 3, 1, 0, 1, 2, 300));
    private int rowCount;

    @BeforeEach
    void startCluster() {
        cluster.startNodesAndWait();
        cluster.executeAndWait(0, "CREATE TABLE events (id bigint PRIMARY KEY)");
        cluster.executeAndWait(0, "CREATE MATERIALIZED VIEW event_count AS SELECT count(*) AS row_count FROM events");
        simulation.runFor(Duration.ofSeconds(2));
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {450, 2500})
    void lateConfirmationsCount(long delayMillis) {
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (!isConfirmationRequest(destination, message)) {
                return message;
            }
            simulation.schedule(
                    MILLISECONDS.toNanos(delayMillis),
                    () -> simulation.network().deliver(sender, destination, message));
            return null;
        });

        assertThat(measureLatestRead()).isLessThan(Duration.ofMillis(delayMillis + 100));
    }

    @Test
    void confirmationsOfDifferentRoundsAddUp() {
        simulation
                .network()
                .setInterceptor((_, destination, message) ->
                        isConfirmationRequest(destination, message) && simulation.drawBoolean(0.6) ? null : message);

        assertThat(measureLatestRead()).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void readsContinueWhileNodesAreDrained() {
        cluster.executeAndWait(0, "ALTER SYSTEM SET drain_node = 2");
        cluster.executeAndWait(0, "ALTER SYSTEM SET drain_node = 5");
        for (int count = 0; count < 400; count++) {
            assertThat(measureLatestRead()).isLessThan(Duration.ofMillis(300));
            simulation.runFor(Duration.ofMillis(20));
        }
        assertThat(cluster.executeWithRetries("SELECT leader_node_id FROM lockstep.shards"))
                .doesNotContain("2", "5");
    }

    private static boolean isConfirmationRequest(Address destination, Message message) {
        return destination.equals(Service.CLUSTER_FEED.addressOn(destination.nodeId()))
                && !(message instanceof FeedMessage);
    }

    private Duration measureLatestRead() {
        cluster.executeAndWait(0, "INSERT INTO events VALUES (" + ++rowCount + ")");
        long startNanos = simulation.nowNanos();
        SqlClient.Response response = cluster.executeAndWait(
                1, "SET lockstep.read_consistency = 'latest'", "SELECT row_count FROM event_count");
        assertThat(response.message()).isNull();
        assertThat(response.results().getLast()).containsExactly(Integer.toString(rowCount));
        return Duration.ofNanos(simulation.nowNanos() - startNanos);
    }
}
