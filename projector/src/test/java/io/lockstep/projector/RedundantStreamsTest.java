package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Consumers take each frame from the projector replica that sends it first. */
class RedundantStreamsTest {
    private static final int PARTITION_COUNT = 4;
    private static final int KEY_COUNT = 1000;
    private static final Duration CUT_INTERVAL = Duration.ofMillis(10);
    private static final String JOIN =
            "SELECT a.id, b.label, c.label FROM a JOIN b ON b.id = a.ref LEFT JOIN c ON c.id = a.ref";

    private final ProjectorFixture fixture = new ProjectorFixture(1, 64 << 20, PARTITION_COUNT);
    private final Simulation simulation = fixture.simulation;
    private final long[] viewBytesByNode = new long[2 * PARTITION_COUNT + 1];

    @Test
    void noCutWaitsWhileEitherReplicaOfEachPartitionPauses() {
        startViews();
        for (int round = 0; round < 20; round++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                simulation
                        .node(2 * partition + 1 + simulation.random().nextInt(2))
                        .pauseFor(CUT_INTERVAL.multipliedBy(4));
            }
            assertCutsArriveInTime(6);
        }
        fixture.assertViewsAreExact();
    }

    @Test
    void noCutWaitsWhileTheReplicasRestartInTurn() {
        startViews();
        for (int nodeId : new int[] {1, 2, 4, 3}) {
            simulation.node(nodeId).crash();
            assertCutsArriveInTime(100);
            fixture.startProjector(nodeId);
            assertCutsArriveInTime(300);
        }
        fixture.assertViewsAreExact();
    }

    @Test
    void eitherNodeOfOnePairCarriesAllPartitionsWithoutItsSibling() {
        fixture.usePairs(1);
        startViews();
        simulation.network().setInterceptor((sender, destination, message) -> {
            assertThat(message instanceof StreamMessage.Frames
                            && destination.nodeId() != 0
                            && destination.nodeId() != sender.nodeId())
                    .as("an exchange crosses the network")
                    .isFalse();
            return message;
        });
        assertCutsArriveInTime(100);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        for (int nodeId : ProjectorFixture.PROJECTOR_NODE_IDS) {
            simulation.node(nodeId).pauseFor(CUT_INTERVAL.multipliedBy(20));
            assertCutsArriveInTime(100);
            simulation.node(nodeId).crash();
            assertCutsArriveInTime(100);
            fixture.startProjector(nodeId);
            assertCutsArriveInTime(300);
        }

        fixture.assertViewsAreExact();
    }

    @Test
    void buildContinuesWhenItsProjectorsAreReplacedWithinTheInitialCut() {
        IntStream.range(0, 40_000).forEach(id -> fixture.upsertRow("a", id, (long) id % KEY_COUNT, null, null));
        IntStream.range(0, KEY_COUNT).forEach(id -> fixture.upsertRow("b", id, null, null, "label " + id));
        fixture.usePairs(1);
        ProjectorFixture.MaintainedView view = fixture.createView(JOIN, false, PARTITION_COUNT, PARTITION_COUNT);
        simulation.runUntil(() -> view.countChanges() > 0, Duration.ofMinutes(1));
        assertThat(view.countChanges()).isLessThan(40_000);

        fixture.usePairs(PARTITION_COUNT);

        fixture.assertViewsAreExact();
    }

    @Test
    void largeCutIsNotReceivedTwice() {
        int rowCount = 40_000;
        String label = "x".repeat(500);
        IntStream.range(0, rowCount).forEach(id -> fixture.upsertRow("a", id, null, null, label));
        countViewBytes();

        fixture.createView("SELECT id, label FROM a", false, 1, 1);
        fixture.assertViewsAreExact();

        assertThat(viewBytesByNode[1] + viewBytesByNode[2])
                .isBetween((long) rowCount * label.length(), (long) (1.2 * rowCount * label.length()));
    }

    @Test
    void replicaThatLagsFarBehindSendsNoBacklog() {
        fixture.createView("SELECT id, label FROM a", false, 1, 1);
        assertCutsArriveInTime(10);
        simulation.node(2).crash();
        countViewBytes();
        assertCutsArriveInTime(2000);
        long backlogBytes = viewBytesByNode[1];

        fixture.startProjector(2);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(viewBytesByNode[2]).isLessThan(backlogBytes / 10);
    }

    /** With 16 partitions a consumer follows one replica, which here answers its probes but never gets its input. */
    @Test
    void distantSiblingReplacesAStuckReplica() {
        var large = new ProjectorFixture(1, 64 << 20, 16);
        large.createView("SELECT ref, count(*) FROM a GROUP BY ref", false, 16, 1);
        large.publishCutAndAwaitViews();
        large.simulation.network().setInterceptor((sender, destination, message) -> {
            if (destination.nodeId() == 1 && !(message instanceof StreamMessage)) {
                return null;
            }
            if (sender.nodeId() == 2 && message instanceof StreamMessage) {
                large.simulation.schedule(
                        Duration.ofMillis(800).toNanos(),
                        () -> large.simulation.network().deliver(sender, destination, message));
                return null;
            }
            return message;
        });
        IntStream.range(0, 200).forEach(id -> large.upsertRow("a", id, (long) id, null, null));

        large.assertViewsAreExact();
    }

    @Test
    void framesThatStatusesOvertakeStillArrive() {
        startViews();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (!(message instanceof StreamMessage.Frames)) {
                return message;
            }
            simulation.schedule(
                    Duration.ofSeconds(3).toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });
        IntStream.range(0, 200).forEach(id -> fixture.upsertRow("a", id, (long) id, null, null));

        fixture.assertViewsAreExact();
    }

    private void startViews() {
        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(1), 0, 0, 0, Duration.ZERO));
        fixture.createView("SELECT ref, count(*) FROM a GROUP BY ref", false, PARTITION_COUNT, PARTITION_COUNT);
        fixture.createView(JOIN, false, PARTITION_COUNT, PARTITION_COUNT);
        fixture.publishCutAndAwaitViews();
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void countViewBytes() {
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof StreamMessage.Frames frames && destination.nodeId() == 0) {
                viewBytesByNode[sender.nodeId()] +=
                        frames.frames().stream().mapToLong(Frame::sizeBytes).sum();
            }
            return message;
        });
    }

    private void assertCutsArriveInTime(int cutCount) {
        for (int cut = 0; cut < cutCount; cut++) {
            for (String table : new String[] {"a", "b", "c"}) {
                long key = simulation.random().nextLong(KEY_COUNT);
                fixture.upsertRow(table, key, simulation.random().nextLong(KEY_COUNT), null, "cut " + cut);
            }
            fixture.publishCut();
            simulation.runFor(CUT_INTERVAL);
            assertThat(fixture.computeLagCuts()).as("the lag after cut %s", cut).isZero();
        }
    }
}
