package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the messages of a large projector tier. Each is a socket write, which costs more than the changes in it. */
class ProjectorScaleOutTest {
    private static final int PARTITION_COUNT = 32;
    private static final int VIEW_PARTITION_COUNT = 64;
    private static final int EXCHANGE_DEPTH = 2;
    private static final int CUTS_PER_SECOND = 25;
    private static final int MAX_MESSAGES_PER_SECOND = 3500;
    private static final int KEY_COUNT = 1000;
    private static final int SLOW_NODE_ID = 1;

    private static final long SLOW_NODE_KEY = LongStream.range(0, KEY_COUNT)
            .filter(key -> KeyCodec.partitionOfValue(key, PARTITION_COUNT) == 0)
            .findFirst()
            .orElseThrow();

    private final ProjectorFixture fixture = new ProjectorFixture(1, 64 << 20, PARTITION_COUNT);
    private final Simulation simulation = fixture.simulation;
    private long messageCount;
    private Duration slowNodeInputDelay = Duration.ZERO;

    @BeforeEach
    void createViews() {
        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(3), 0, 0, 0, Duration.ZERO));
        simulation.network().setInterceptor(this::interceptMessage);
        for (String query : List.of(
                "SELECT ref, count(*) FROM a GROUP BY ref",
                "SELECT a.id, b.label, c.label FROM a JOIN b ON b.id = a.ref LEFT JOIN c ON c.id = a.ref")) {
            fixture.createView(query, false, PARTITION_COUNT, VIEW_PARTITION_COUNT);
        }
        fixture.publishCutAndAwaitViews();
    }

    @Test
    void nodeSendsOneMessagePerPeerAndExchangeDepthInEachCut() {
        double messagesPerCut = measureMessagesPerSecond(CUTS_PER_SECOND, 50) / CUTS_PER_SECOND;

        assertThat(messagesPerCut).isLessThan(1.1 * EXCHANGE_DEPTH * PARTITION_COUNT);
        assertThat(fixture.computeLagCuts()).isZero();
        fixture.assertViewsAreExact();
    }

    @Test
    void frequentCutsShareMessages() {
        assertThat(measureMessagesPerSecond(200, 100)).isLessThan(MAX_MESSAGES_PER_SECOND);
        assertThat(fixture.computeLagCuts()).isLessThan(12);
        fixture.assertViewsAreExact();
    }

    @Test
    void consumersLeaveAReplicaThatLagsWithoutStalling() {
        for (int delayMillis = 20; delayMillis <= 140; delayMillis += 20) {
            slowNodeInputDelay = Duration.ofMillis(delayMillis);
            measureMessagesPerSecond(40, 8);
        }

        assertThat(measureMessagesPerSecond(40, 20)).isLessThan(MAX_MESSAGES_PER_SECOND);
        assertThat(fixture.computeLagCuts()).isLessThan(4);
        fixture.assertViewsAreExact();
    }

    /** Writes {@code cutCount} cuts, and returns the rate at which the average projector node sent stream messages. */
    private double measureMessagesPerSecond(int cutsPerSecond, int cutCount) {
        messageCount = 0;
        for (int cut = 0; cut < cutCount; cut++) {
            for (String table : List.of("a", "a", "b", "c")) {
                fixture.upsertRow(
                        table,
                        simulation.random().nextInt(KEY_COUNT),
                        simulation.random().nextLong(KEY_COUNT),
                        null,
                        "cut " + cut);
            }
            fixture.upsertRow("a", SLOW_NODE_KEY, null, null, "cut " + cut);
            fixture.publishCut();
            simulation.runFor(Duration.ofSeconds(1).dividedBy(cutsPerSecond));
        }
        return (double) messageCount * cutsPerSecond / cutCount / (2 * PARTITION_COUNT);
    }

    private @Nullable Message interceptMessage(Address sender, Address destination, Message message) {
        if (message instanceof StreamMessage && sender.nodeId() != 0) {
            messageCount++;
        } else if (message instanceof ShardMessage.StreamRanges
                && destination.nodeId() == SLOW_NODE_ID
                && slowNodeInputDelay.isPositive()) {
            simulation.schedule(
                    slowNodeInputDelay.toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        }
        return message;
    }
}
