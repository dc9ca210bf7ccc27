package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControllerPlacementTest {
    private final ControllerCluster cluster = new ControllerCluster(5, 9);
    private IntToLongFunction delayMillisByNodeId = _ -> 0;

    @BeforeEach
    void measureUndelayedLinks() {
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            // A queue empties now and then. A delay that never does would count as distance within a minute.
            boolean areQueuesEmpty = NANOSECONDS.toMillis(cluster.simulation.nowNanos()) % 3000 < 250;
            if (sender.nodeId() == destination.nodeId() || areQueuesEmpty) {
                return message;
            }
            cluster.simulation.schedule(
                    MILLISECONDS.toNanos(delayMillisByNodeId.applyAsLong(sender.nodeId())
                            + delayMillisByNodeId.applyAsLong(destination.nodeId())),
                    () -> cluster.simulation.network().deliver(sender, destination, message));
            return null;
        });
        runWithWrites(Duration.ofSeconds(3));
    }

    @Test
    void controllerMovesToTheFastestLinksAndStaysThere() {
        delayMillisByNodeId = nodeId -> nodeId < 3 ? 4 : 1;
        // Each of two leaders observes the links for a minute.
        runWithWrites(Duration.ofSeconds(130));

        GroupPlacement controller = cluster.getMetadata().controller();
        assertThat(cluster.getMetadata().nodes().values()).noneMatch(ClusterNode::isSlow);
        assertThat(controller.voters()).hasSize(3).allMatch(nodeId -> nodeId >= 3);

        runWithWrites(Duration.ofSeconds(80));
        assertThat(cluster.getMetadata().controller()).isEqualTo(controller);
    }

    @Test
    void similarLinksMoveNothing() {
        GroupPlacement controller = cluster.getMetadata().controller();
        delayMillisByNodeId = nodeId -> nodeId < 3 ? 6 : 5;

        runWithWrites(Duration.ofSeconds(80));

        assertThat(cluster.getMetadata().controller()).isEqualTo(controller);
    }

    @Test
    void oneFastLinkAmongEquallyDelayedOnesMovesNothing() {
        GroupPlacement controller = cluster.getMetadata().controller();
        int fastId = (controller.leaderId() + 1) % 3;
        delayMillisByNodeId = nodeId -> nodeId == fastId ? 0 : 6;

        runWithWrites(Duration.ofSeconds(80));

        assertThat(cluster.getMetadata().controller()).isEqualTo(controller);
    }

    @Test
    void linksThatAreSlowInTurnsMoveNothing() {
        GroupPlacement controller = cluster.getMetadata().controller();

        for (int turn = 0; turn < 6; turn++) {
            int delayedRemainder = turn % 3;
            delayMillisByNodeId = nodeId -> (nodeId + nodeId / 3) % 3 == delayedRemainder ? 4 : 1;
            runWithWrites(Duration.ofSeconds(25));
        }

        assertThat(cluster.getMetadata().controller()).isEqualTo(controller);
    }

    /** Links are measured only under load. */
    private void runWithWrites(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            for (int shardId = 0; shardId < 10; shardId++) {
                cluster.write(shardId);
            }
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
    }
}
