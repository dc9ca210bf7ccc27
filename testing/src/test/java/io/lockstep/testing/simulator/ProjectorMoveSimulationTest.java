package io.lockstep.testing.simulator;

import static io.lockstep.protocol.cluster.ClusterSettings.AUTOMATIC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.transfer.TransferMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.ByteKey;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A drain moves a projector replica, whose copy is slow. Whichever projector fails meanwhile,
 * each order is exact in the view soon after its commit, and the view is never rebuilt.
 */
class ProjectorMoveSimulationTest extends ScriptedSimulationBase {
    private static final int SERVER_COUNT = 3;
    private static final int PROJECTOR_COUNT = 9;
    private static final int PRODUCT_COUNT = 101;
    private static final long MAX_READ_NANOS = MILLISECONDS.toNanos(250);

    /** The part of a node in the move. */
    enum Victim {
        DRAINED,
        REMAINING,
        ADDED
    }

    private final Set<Integer> producerIds = new TreeSet<>();
    private final Set<Integer> firstPartitionIds = new TreeSet<>();
    private final Multiset<ByteKey> copyCountsByStage = HashMultiset.create();
    private long pageDelayNanos = MILLISECONDS.toNanos(700);
    private ScriptedSession session;
    private int orderCount;
    private int drainedId;
    private int remainingId;
    private int addedId;

    @BeforeEach
    void startMove() {
        var settings = new ClusterSettings(4, 3, 1, AUTOMATIC, AUTOMATIC, 2, 300);
        startCluster(
                SERVER_COUNT + PROJECTOR_COUNT,
                settings.withSetting("history_retention_seconds", 5),
                id -> id < SERVER_COUNT
                        ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY)
                        : List.of(Role.PROJECTOR));
        simulation.network().setInterceptor(this::interceptMessage);
        session = openSession(0);
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY, product_id bigint)", """
                CREATE MATERIALIZED VIEW history AS SELECT o.id, s.sold FROM orders o
                JOIN (SELECT product_id, count(*) AS sold FROM orders GROUP BY 1) s USING (product_id)""");
        placeOrdersFor(40);
        assertThat(producerIds).as("the nodes of all four pairs").hasSize(8);

        List<Integer> pair = List.copyOf(firstPartitionIds);
        assertThat(pair).hasSize(2);
        drainedId = pair.getFirst();
        remainingId = pair.getLast();
        addedId = session.queryInt("SELECT node_id FROM lockstep.nodes WHERE hosted_roles = ''");
        session.execute("ALTER SYSTEM SET drain_node = " + drainedId);
        placeOrdersFor(1);
        assertThat(hostsProjector(addedId)).isTrue();
    }

    @Test
    void copyThatOutlastsTheRetentionIsNotRepeated() {
        pageDelayNanos = MILLISECONDS.toNanos(1900);
        placeOrdersFor(50);
        assertThat(hostsProjector(drainedId)).as("during the copy").isTrue();

        finishMove();
        assertThat(copyCountsByStage).isNotEmpty().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"DRAINED, 1", "DRAINED, 12", "REMAINING, 1", "REMAINING, 12", "ADDED, 1", "ADDED, 12"})
    void crashDuringTheMoveDelaysNoRead(Victim victim, int delaySeconds) {
        int victimId = switch (victim) {
            case DRAINED -> drainedId;
            case REMAINING -> remainingId;
            case ADDED -> addedId;
        };
        placeOrdersFor(delaySeconds);
        simulation.node(victimId).crash();
        placeOrdersFor(10);
        cluster.startNode(victimId);
        finishMove();

        simulation.node(remainingId).crash();
        placeOrdersFor(5);
    }

    @Test
    void drainedReplicaStaysWhileTheRemainingOneIsDown() {
        simulation.node(remainingId).crash();
        placeOrdersFor(90);
        simulation.node(addedId).crash();
        placeOrdersFor(5);

        cluster.startNode(remainingId);
        cluster.startNode(addedId);
        finishMove();
    }

    private void finishMove() {
        for (int second = 0; second < 180 && hostsProjector(drainedId); second++) {
            placeOrdersFor(1);
        }
        assertThat(List.of(drainedId, remainingId, addedId))
                .map(this::hostsProjector)
                .containsExactly(false, true, true);
        assertThat(session.execute("SELECT generation FROM lockstep.view_builds"))
                .isEqualTo("1");
        assertThat(session.execute("SELECT count(*), min(sold) FROM history"))
                .isEqualTo(orderCount + "," + orderCount / PRODUCT_COUNT);
    }

    private boolean hostsProjector(int nodeId) {
        return session.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + nodeId)
                .contains("projector");
    }

    private void placeOrdersFor(int seconds) {
        for (int end = orderCount + 5 * seconds; orderCount < end; orderCount++) {
            session.execute("INSERT INTO orders VALUES (%d, %d)".formatted(orderCount, orderCount % PRODUCT_COUNT));
            long startNanos = simulation.nowNanos();
            assertThat(session.queryInt("SELECT sold FROM history WHERE id = " + orderCount))
                    .isEqualTo(orderCount / PRODUCT_COUNT + 1);
            assertThat(simulation.nowNanos() - startNanos)
                    .as("nanoseconds until order %d is visible", orderCount)
                    .isLessThan(MAX_READ_NANOS);
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    /** Records producers and copies, and makes each entry of a checkpoint a slow page of its own. */
    private @Nullable Message interceptMessage(Address sender, Address destination, Message message) {
        if (message instanceof StreamMessage.Frames frames && !frames.frames().isEmpty()) {
            producerIds.add(sender.nodeId());
        } else if (message instanceof StreamMessage.Subscribe subscribe
                && subscribe.streamId().producerPartition() == 0) {
            firstPartitionIds.add(destination.nodeId());
        } else if (message instanceof RpcEndpoint.Request(long _, TransferMessage.Fetch fetch)
                && fetch.fromKey() == null
                && destination.equals(Service.PROJECTOR.addressOn(destination.nodeId()))) {
            copyCountsByStage.add(new ByteKey(fetch.prefix()));
        } else if (message instanceof RpcEndpoint.Response(long callId, TransferMessage.Entries page)) {
            var response = new RpcEndpoint.Response(callId, keepFirstEntry(page));
            simulation.schedule(pageDelayNanos, () -> simulation.network().deliver(sender, destination, response));
            return null;
        }
        return message;
    }

    private static TransferMessage.Entries keepFirstEntry(TransferMessage.Entries page) {
        var input = new ByteReader(page.packedEntries());
        var output = new ByteWriter();
        output.writeLengthPrefixed(input.readLengthPrefixed());
        output.writeLengthPrefixed(input.readLengthPrefixed());
        return new TransferMessage.Entries(
                output.toByteArray(), input.hasRemaining() ? input.readLengthPrefixed() : page.nextKey());
    }
}
