package io.lockstep.testing.simulator;

import static io.lockstep.protocol.cluster.ClusterSettings.AUTOMATIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Twelve nodes without settings keep a view exact while its projectors spread, contract and fail. */
class ProjectorSpanSimulationTest extends ScriptedSimulationBase {
    private static final int NODE_COUNT = 12;

    private final Set<Integer> producerIds = new TreeSet<>();
    private ScriptedSession session;
    private int orderCount;

    @Test
    void readsFollowWritesWhileProjectorsMove() {
        var settings = new ClusterSettings(8, 3, AUTOMATIC, AUTOMATIC, AUTOMATIC, 2, 300);
        startCluster(
                NODE_COUNT + 1,
                settings.withSetting("history_retention_seconds", 5),
                id -> id == NODE_COUNT ? List.of(Role.GATEWAY) : List.of(Role.values()));
        simulation.network().setInterceptor((sender, _, message) -> {
            if (message instanceof StreamMessage.Frames frames
                    && !frames.frames().isEmpty()) {
                producerIds.add(sender.nodeId());
            }
            return message;
        });
        session = openSession(NODE_COUNT);
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY, product_id bigint)", """
                CREATE MATERIALIZED VIEW history AS SELECT o.id, s.sold FROM orders o
                JOIN (SELECT product_id, count(*) AS sold FROM orders GROUP BY 1) s USING (product_id)""");
        assertThat(listProducersAfter(30)).hasSize(2);

        session.execute("ALTER SYSTEM SET projector_partitions = 4");
        assertThat(listProducersAfter(10)).hasSize(8);

        session.execute("ALTER SYSTEM SET projector_partitions = 0");
        List<Integer> homeIds = listProducersAfter(10);
        assertThat(homeIds).hasSize(2);

        simulation.node(homeIds.getFirst()).crash();
        assertThat(listProducersAfter(5)).containsExactly(homeIds.getLast());
        assertThat(session.execute("SELECT generation FROM lockstep.view_builds"))
                .isEqualTo("1");
        assertThat(session.execute("SELECT count(*), min(sold) FROM history"))
                .isEqualTo(orderCount + "," + orderCount / 7);
    }

    private List<Integer> listProducersAfter(int seconds) {
        placeOrders(5 * seconds);
        producerIds.clear();
        placeOrders(20);
        return List.copyOf(producerIds);
    }

    private void placeOrders(int count) {
        for (int end = orderCount + count; orderCount < end; orderCount++) {
            session.execute("INSERT INTO orders VALUES (%d, %d)".formatted(orderCount, orderCount % 7));
            assertThat(session.queryInt("SELECT sold FROM history WHERE id = " + orderCount))
                    .isEqualTo(orderCount / 7 + 1);
            simulation.runFor(Duration.ofMillis(200));
        }
    }
}
