package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A bulk write with references to other shards, on a network where opening a connection takes most of a second. */
class ColdLinkSimulationTest {
    private static final int SHARD_COUNT = 32;
    private static final int CLUSTER_SIZE = 48;
    private static final Duration CONNECT_DELAY = Duration.ofMillis(800);

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, CLUSTER_SIZE, new ClusterSettings(SHARD_COUNT, 3, 1, 0, 1, 2, 300));
    private final Map<List<Integer>, Long> connectedNanosByLink = new HashMap<>();
    private boolean dropsKeepalives;

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @Test
    void shardNodesConnectBeforeTheFirstReferenceCheck() {
        assertThat(measureProductLoad()).isLessThan(CONNECT_DELAY);
    }

    @Test
    void bulkWriteOpensTheMissingConnectionsOfManyLeadersConcurrently() {
        dropsKeepalives = true;

        assertThat(measureProductLoad()).isBetween(CONNECT_DELAY, CONNECT_DELAY.multipliedBy(6));
    }

    private Duration measureProductLoad() {
        simulation.network().setInterceptor(this::delayUntilConnected);
        cluster.startNodesAndWait();
        cluster.executeAndWait(0, "CREATE TABLE sellers (id bigint PRIMARY KEY)");
        cluster.executeAndWait(0, "CREATE TABLE products (id bigint PRIMARY KEY, seller_id bigint REFERENCES sellers)");
        simulation.runFor(Duration.ofSeconds(10));
        insertRows("INSERT INTO sellers SELECT n FROM generate_series(0, 199) n");
        long startNanos = simulation.nowNanos();
        insertRows("INSERT INTO products SELECT n, n % 200 FROM generate_series(1000, 5000) n");
        return Duration.ofNanos(simulation.nowNanos() - startNanos);
    }

    private void insertRows(String sql) {
        assertThat(cluster.executeAndWait(0, "SET lockstep.atomicity = 'per_key'", sql)
                        .message())
                .isNull();
    }

    private Message delayUntilConnected(Address sender, Address destination, Message message) {
        if (dropsKeepalives && message instanceof ShardMessage.Keepalive) {
            return null;
        }
        long delayNanos = connectedNanosByLink.computeIfAbsent(
                        List.of(sender.nodeId(), destination.nodeId()),
                        _ -> simulation.nowNanos() + CONNECT_DELAY.toNanos())
                - simulation.nowNanos();
        if (delayNanos <= 0) {
            return message;
        }
        simulation.schedule(delayNanos, () -> simulation.network().deliver(sender, destination, message));
        return null;
    }
}
