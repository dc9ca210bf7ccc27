package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One view partition with 16 replicas. Nodes 0 to 2 hold the shards, and nodes 3 and 4 are the projectors. */
class ManyReplicasSimulationTest {
    private static final int FIRST_VIEW_NODE_ID = 5;
    private static final int READER_NODE_ID = 9;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            21,
            new ClusterSettings(2, 3, 1, ClusterSettings.AUTOMATIC, 1, 2, 300),
            ManyReplicasSimulationTest::listRoles);

    @BeforeEach
    void createView() {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY, price bigint)");
        cluster.executeWithRetries("INSERT INTO items VALUES (1, 0)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW prices AS SELECT id, price FROM items");
    }

    @Test
    void readsAskOnlyAFewSiblingsWhileAllReplicasLag() {
        Set<Integer> contactedIds = new TreeSet<>();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() == READER_NODE_ID && destination.nodeId() >= FIRST_VIEW_NODE_ID) {
                contactedIds.add(destination.nodeId());
            }
            return message instanceof StreamMessage ? null : message;
        });

        for (int i = 0; i < 60; i++) {
            raisePrice();
            assertThat(cluster.executeAndWait(READER_NODE_ID, "SELECT price FROM prices WHERE id = 1")
                            .results())
                    .containsExactly(List.of("0"));
            simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(contactedIds).hasSizeBetween(3, 6);
    }

    @Test
    void viewsLeaveASlowProjector() {
        Set<Integer> producerIds = new TreeSet<>();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof StreamMessage.Frames && destination.nodeId() >= FIRST_VIEW_NODE_ID) {
                producerIds.add(sender.nodeId());
            }
            return message;
        });
        writeWithSlowProjector(10);
        assertThat(producerIds).containsExactly(3, 4);

        writeWithSlowProjector(200);
        producerIds.clear();
        writeWithSlowProjector(10);
        assertThat(producerIds).containsExactly(4);
    }

    /** The projector is never a whole cut behind, so its subscribers cannot tell from its position that it is slow. */
    private void writeWithSlowProjector(int writeCount) {
        for (int i = 0; i < writeCount; i++) {
            simulation.node(3).pauseFor(Duration.ofMillis(30));
            raisePrice();
            simulation.runFor(Duration.ofMillis(35));
        }
    }

    private void raisePrice() {
        assertThat(cluster.executeAndWait(0, "UPDATE items SET price = price + 1 WHERE id = 1")
                        .isSuccess())
                .isTrue();
    }

    private static List<Role> listRoles(int nodeId) {
        if (nodeId < 3) {
            return List.of(Role.CONTROLLER, Role.SHARD, Role.GATEWAY);
        }
        return nodeId < FIRST_VIEW_NODE_ID ? List.of(Role.PROJECTOR) : List.of(Role.VIEW, Role.GATEWAY);
    }
}
