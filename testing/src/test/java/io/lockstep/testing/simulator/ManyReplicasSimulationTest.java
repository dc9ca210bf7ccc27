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
    void viewsDoNotWaitForASlowProjector() {
        Duration pause = Duration.ofMillis(30);
        simulation.runFor(Duration.ofSeconds(3));
        for (int price = 1; price <= 64; price++) {
            long startNanos = simulation.nowNanos();
            simulation.node(3 + price / 16 % 2).pauseFor(pause);
            raisePrice();
            simulation.runFor(pause.dividedBy(3));

            assertThat(cluster.executeAndWait(FIRST_VIEW_NODE_ID + price % 16, "SELECT price FROM prices WHERE id = 1")
                            .results())
                    .containsExactly(List.of(Integer.toString(price)));
            assertThat(simulation.nowNanos() - startNanos).isLessThan(pause.toNanos());
            simulation.runFor(pause);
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
