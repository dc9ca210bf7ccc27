package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With 16 partitions on separate nodes, a consumer follows one replica. The view's producers are the nodes 1 and 2. */
class SingleProducerTest {
    private static final int PARTITION_COUNT = 16;
    private static final Duration CUT_INTERVAL = Duration.ofMillis(20);

    private final ProjectorFixture fixture = new ProjectorFixture(1, 64 << 20, PARTITION_COUNT);
    private final Simulation simulation = fixture.simulation;
    private final Set<Integer> producerIds = new TreeSet<>();
    private Duration firstReplicaInputDelay = Duration.ZERO;

    @BeforeEach
    void createView() {
        IntStream.rangeClosed(1, 2 * PARTITION_COUNT).forEach(nodeId -> fixture.setCapacityPercent(nodeId, 100));
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof StreamMessage.Frames frames
                    && destination.nodeId() == 0
                    && !frames.frames().isEmpty()) {
                producerIds.add(sender.nodeId());
            } else if (message instanceof ShardMessage.StreamRanges && destination.nodeId() == 1) {
                simulation.schedule(
                        firstReplicaInputDelay.toNanos(),
                        () -> simulation.network().deliver(sender, destination, message));
                return null;
            }
            return message;
        });
        fixture.createView("SELECT id, label FROM a", false, PARTITION_COUNT, 1);
        fixture.publishCutAndAwaitViews();
        writeCuts(150);
        assertThat(listProducersOfNextCuts()).containsExactly(1);
    }

    /** The replica is never a cut behind, so only the controller knows that it is slow. */
    @Test
    void consumerLeavesAReplicaOnASlowNodeUntilThatRecovers() {
        fixture.setCapacityPercent(1, 25);
        writeCuts(250);
        assertThat(listProducersOfNextCuts()).containsExactly(2);

        fixture.setCapacityPercent(1, 100);
        writeCuts(250);
        assertThat(listProducersOfNextCuts()).containsExactly(1);
        fixture.assertViewsAreExact();
    }

    /** The delay grows gradually, since a sudden one looks like a stall. */
    @Test
    void consumerStopsWaitingForAReplicaThatFallsBehind() {
        for (int delayMillis = 10; delayMillis <= 300; delayMillis += 10) {
            firstReplicaInputDelay = Duration.ofMillis(delayMillis);
            writeCuts(5);
        }
        for (int cut = 0; cut < 100; cut++) {
            writeCuts(1);
            assertThat(fixture.computeLagCuts()).isZero();
        }

        firstReplicaInputDelay = Duration.ZERO;
        writeCuts(250);
        assertThat(listProducersOfNextCuts()).containsExactly(1);
        fixture.assertViewsAreExact();
    }

    private Set<Integer> listProducersOfNextCuts() {
        producerIds.clear();
        writeCuts(10);
        return producerIds;
    }

    /** Every cut changes every shard. */
    private void writeCuts(int cutCount) {
        for (int cut = 0; cut < cutCount; cut++) {
            for (int id = 0; id < 4 * PARTITION_COUNT; id++) {
                fixture.upsertRow("a", id, null, null, Long.toString(simulation.nowNanos()));
            }
            fixture.publishCut();
            simulation.runFor(CUT_INTERVAL);
        }
    }
}
