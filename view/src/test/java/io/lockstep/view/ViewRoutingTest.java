package io.lockstep.view;

import static io.lockstep.view.SimulatedViews.GATEWAY_NODE_ID;
import static io.lockstep.view.SimulatedViews.PROJECTOR_NODE_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.EncodedShape;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewRoutingTest {
    private final SimulatedViews views = new SimulatedViews(1, 64 << 20);
    private final Simulation simulation = views.simulation;

    private static ReadRequest requestPage(long minimumCut) {
        return new ReadRequest(0, new byte[0], null, false, 0, 3, minimumCut, false);
    }

    @Test
    void answersSynchronouslyFromLocalReplica() {
        boolean isAnswered = views.<Boolean>call(
                0,
                (client, onResult) -> onResult.accept(client.prepare(EncodedShape.of(ViewModel.SHAPE))
                                .tryRead(requestPage(1), CutPreference.NONE, new ByteWriter())
                        != null));
        assertThat(isAnswered).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localWaitEndsOnceTheCutIsBothPublishedAndKnown(boolean isPublishedFirst) {
        List<Frame> frames = views.model.advanceCut(20, 0.8);
        long cut = views.model.getLatestCut();
        LoopFuture<Boolean> laterWait = startLocalWait(cut + 1);
        LoopFuture<Boolean> wait = startLocalWait(cut);
        List<Runnable> events = List.of(
                () -> views.projector.append(frames), () -> views.cluster.publishCut(SimulatedViews.createCut(cut)));

        for (Runnable event : isPublishedFirst ? events : events.reversed()) {
            assertThat(wait.isDone()).isFalse();
            event.run();
            simulation.runFor(Duration.ofMillis(30));
        }

        assertThat(wait.resultNow()).isTrue();
        assertThat(laterWait.isDone()).isFalse();
        simulation.runFor(Duration.ofMillis(100));
        assertThat(laterWait.resultNow()).as("other replicas should be asked").isFalse();
    }

    @Test
    void onePublicationReleasesManyLocalWaits() {
        long cut = views.model.getLatestCut() + 1;
        List<LoopFuture<Boolean>> waits = views.call(0, (client, onResult) -> {
            PreparedRead read = client.prepare(EncodedShape.of(ViewModel.SHAPE));
            onResult.accept(Stream.generate(() -> read.awaitLocalCut(requestPage(cut), SECONDS.toNanos(5)))
                    .limit(1000)
                    .toList());
        });
        views.writeCut(20);
        simulation.runFor(Duration.ofMillis(50));

        assertThat(waits).allMatch(LoopFuture::resultNow);
    }

    private LoopFuture<Boolean> startLocalWait(long cut) {
        return views.call(
                0,
                (client, onResult) -> onResult.accept(client.prepare(EncodedShape.of(ViewModel.SHAPE))
                        .awaitLocalCut(requestPage(cut), SECONDS.toNanos(5))));
    }

    @Test
    void largeShapeIsNotCompiledWithinTheCall() {
        Expression wideValue = new Expression.Literal("a".repeat(EncodedShape.MAX_SMALL_BYTES), SqlType.TEXT);
        var shape = new ReadShape(
                ViewModel.DATAFLOW_ID, Expressions.TRUE, List.of(wideValue), new RowEncoding.StoredRows());
        Object outcome = views.call(0, (client, onResult) -> {
            PreparedRead read = client.prepare(EncodedShape.of(shape));
            assertThat(read.tryRead(requestPage(1), CutPreference.NONE, new ByteWriter()))
                    .isNull();
            read.read(requestPage(1), CutPreference.NONE, SECONDS.toNanos(5), LagPolicy.WAIT)
                    .addCallback(SimulatedViews.createCallback(onResult));
        });

        assertThat(((Page) outcome).decodeRows()).hasSize(3);
    }

    @Test
    void readsFromSiblingWhileLocalReplicaLags() {
        simulation.network().blockLink(PROJECTOR_NODE_ID, 0);
        long cut = views.writeCut(20);
        assertThat(views.read(0, requestPage(cut)).cut()).isEqualTo(cut);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(views.read(0, requestPage(0)).cut()).isEqualTo(cut);
    }

    @Test
    void refusesOnlyTokenReadsWhileAllReplicasLag() {
        simulation.node(PROJECTOR_NODE_ID).process().pause();
        long cut = views.writeCut(20);
        assertThat(views.read(0, requestPage(cut)).failure()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
        assertThat(views.read(0, requestPage(0)).cut()).isEqualTo(cut - 1);
        assertThat(views.read(GATEWAY_NODE_ID, requestPage(0)).cut()).isEqualTo(cut - 1);
    }

    @Test
    void refusesForwardedReadsOnlyWhileTheyAreManyAndSlow() {
        ReadRequest continuation = ReadRequest.ofPartition(0, views.model.getLatestCut());
        assertThat(findRefusal(2000, requestPage(0))).isEmpty();

        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(90), 0, 0, 0, Duration.ZERO));

        assertThat(findRefusal(500, requestPage(0))).isEmpty();
        assertThat(findRefusal(2000, requestPage(0))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(findRefusal(2000, continuation)).isEmpty();
        assertThat(findRefusal(500, requestPage(0))).isEmpty();
    }

    /** Returns the SQLSTATE that refuses {@code request} behind other reads, which must all succeed, or "". */
    private String findRefusal(int runningReadCount, ReadRequest request) {
        List<Object> outcomes = new ArrayList<>();
        String sqlState = views.call(GATEWAY_NODE_ID, (client, onResult) -> {
            PreparedRead read = client.prepare(EncodedShape.of(ViewModel.SHAPE));
            for (int offset = 1; offset <= runningReadCount; offset++) {
                read.read(
                                new ReadRequest(0, new byte[0], null, false, offset, 1, 0, false),
                                CutPreference.NONE,
                                SECONDS.toNanos(5),
                                LagPolicy.WAIT)
                        .addCallback(SimulatedViews.createCallback(outcomes::add));
            }
            try {
                read.tryRead(request, CutPreference.NONE, new ByteWriter());
                onResult.accept("");
            } catch (SqlException refusal) {
                onResult.accept(refusal.error().sqlState());
            }
        });
        simulation.runUntil(() -> outcomes.size() == runningReadCount, SimulatedViews.TIMEOUT);
        assertThat(outcomes).hasOnlyElementsOfType(Page.class);
        return sqlState;
    }

    @Test
    void hedgesAroundPausedReplica() {
        simulation.node(0).process().pause();
        long startNanos = simulation.nowNanos();
        for (int i = 0; i < 20; i++) {
            assertThat(views.read(GATEWAY_NODE_ID, requestPage(views.writeCut(5)))
                            .failure())
                    .isNull();
        }
        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(50));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void avoidsASlowReplicaAndReturnsToIt(int slowNodeId) {
        Multiset<Integer> requestNodeIds = HashMultiset.create();
        AtomicInteger delayedNodeId = new AtomicInteger(slowNodeId);
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof RpcEndpoint.Request request) {
                requestNodeIds.add(
                        destination.nodeId(),
                        Iterables.size(Iterables.filter(request.listBodies(), ViewMessage.Read.class)));
            }
            if (sender.nodeId() != delayedNodeId.get() || destination.nodeId() != GATEWAY_NODE_ID) {
                return message;
            }
            simulation.schedule(
                    MILLISECONDS.toNanos(2), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });

        readDistinctPages(1000, Duration.ofMillis(1));
        assertThat(requestNodeIds.count(slowNodeId)).isLessThan(50);

        delayedNodeId.set(1 - slowNodeId);
        requestNodeIds.clear();
        readDistinctPages(1000, Duration.ofMillis(1));
        assertThat(requestNodeIds.count(slowNodeId)).isGreaterThan(700);
    }

    private void readDistinctPages(int count, Duration interval) {
        List<Object> outcomes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            var request = new ReadRequest(0, new byte[0], null, false, index, 1, 0, false);
            simulation.schedule(
                    index * interval.toNanos(), () -> views.startRead(GATEWAY_NODE_ID, request, outcomes::add));
        }
        simulation.runUntil(() -> outcomes.size() == count, SimulatedViews.TIMEOUT);
        assertThat(outcomes).hasOnlyElementsOfType(Page.class);
    }

    @Test
    void reportsUnavailableWithoutReplicas() {
        SimulatedViews.VIEW_NODE_IDS.forEach(nodeId -> simulation.node(nodeId).crash());
        assertThat(views.read(GATEWAY_NODE_ID, requestPage(0)).failure()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    }

    @Test
    void sharesRemoteResultOnlyWithReadsThatItsCutSatisfies() {
        long initialMessageCount = simulation.network().messageCount();
        for (int i = 0; i < 100; i++) {
            assertThat(views.read(GATEWAY_NODE_ID, requestPage(1)).cut()).isEqualTo(1);
        }
        assertThat(simulation.network().messageCount() - initialMessageCount).isLessThan(10);
        assertThat(views.read(GATEWAY_NODE_ID, requestPage(views.writeCut(20))).cut())
                .isEqualTo(2);
        views.writeFor(Duration.ofMillis(100));
        assertThat(views.read(GATEWAY_NODE_ID, requestPage(0)).cut()).isEqualTo(3);
    }

    @Test
    void sharesResultAtItsExactCutAndNeverReplacesItWithAnOlderOne() {
        long newestCut = views.writeCut(20);
        ReadRequest page = requestPage(newestCut);
        LongFunction<ReadRequest> atExactCut = cut -> new ReadRequest(
                page.partition(), page.from(), page.to(), page.isReverse(), page.offset(), page.limit(), cut, true);
        views.read(GATEWAY_NODE_ID, page);
        long initialMessageCount = simulation.network().messageCount();
        for (int i = 0; i < 100; i++) {
            assertThat(views.read(GATEWAY_NODE_ID, atExactCut.apply(newestCut)).cut())
                    .isEqualTo(newestCut);
        }
        assertThat(simulation.network().messageCount() - initialMessageCount).isLessThan(10);
        assertThat(views.read(GATEWAY_NODE_ID, atExactCut.apply(1)).cut()).isEqualTo(1);
        assertThat(views.read(GATEWAY_NODE_ID, requestPage(0)).cut()).isEqualTo(newestCut);
    }

    @Test
    void sendsOneRequestForIdenticalConcurrentReads() {
        long initialMessageCount = simulation.network().messageCount();
        List<Object> outcomes = startReads(100, _ -> requestPage(1));
        simulation.runUntil(() -> outcomes.size() == 100, SimulatedViews.TIMEOUT);
        assertThat(outcomes).hasOnlyElementsOfType(Page.class);
        assertThat(simulation.network().messageCount() - initialMessageCount).isLessThan(10);
    }

    @Test
    void refusesReadsBeyondTheWaitQueue() {
        List<Object> outcomes = startReads(20_000, i -> requestPage(2 + i));
        simulation.runFor(Duration.ofMillis(4));
        assertThat(outcomes).hasSizeGreaterThan(3000).containsOnly(SqlState.INSUFFICIENT_RESOURCES);
    }

    private List<Object> startReads(int readCount, IntFunction<ReadRequest> requests) {
        return views.call(GATEWAY_NODE_ID, (client, onResult) -> {
            List<Object> outcomes = new ArrayList<>();
            PreparedRead read = client.prepare(EncodedShape.of(ViewModel.SHAPE));
            IntStream.range(0, readCount)
                    .forEach(i -> read.read(requests.apply(i), CutPreference.NONE, SECONDS.toNanos(5), LagPolicy.WAIT)
                            .addCallback(SimulatedViews.createCallback(outcomes::add)));
            onResult.accept(outcomes);
        });
    }

    @Test
    void keepsPinnedCutUntilItsLeaseEnds() {
        ReadRequest scan = ReadRequest.ofPartition(0, 1);
        views.<Cancellable>call(GATEWAY_NODE_ID, (client, onResult) -> onResult.accept(client.pinCut(1)));
        views.writeFor(Duration.ofSeconds(15));
        assertThat(views.read(0, scan).failure()).isNull();
        assertThat(views.read(0, ReadRequest.ofPartition(0, 2)).failure()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);

        simulation.node(GATEWAY_NODE_ID).crash();
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(views.read(0, scan).failure()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
    }

    @Test
    void keepsThePreviousCutAfterASlowBatch() {
        SimulatedViews.VIEW_NODE_IDS.stream()
                .skip(1)
                .forEach(nodeId -> simulation.node(nodeId).crash());
        simulation.node(0).setMaxBlockingTime(Duration.ofSeconds(8));
        long startNanos = simulation.nowNanos();
        IntStream.range(0, 10).forEach(_ -> views.writeCut(2000));
        simulation.runUntil(() -> views.findProgress(0).orElseThrow().appliedCut() > 1, SimulatedViews.TIMEOUT);
        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isGreaterThan(Duration.ofMillis(1200));

        simulation.runFor(Duration.ofMillis(300));

        assertThat(views.read(0, ReadRequest.ofPartition(0, 1)).failure()).isNull();
    }

    @Test
    void keepsACutThatIsPinnedForOnePartition() {
        ReadRequest scan = ReadRequest.ofPartition(0, 1);
        views.<Cancellable>call(
                GATEWAY_NODE_ID,
                (client, onResult) -> onResult.accept(
                        client.prepare(EncodedShape.of(ViewModel.SHAPE)).pinCut(scan)));
        views.writeFor(Duration.ofSeconds(15));
        assertThat(views.read(0, scan).failure()).isNull();
    }

    @Test
    void sendsNoMessageForConsecutiveBriefPins() {
        long initialMessageCount = simulation.network().messageCount();
        simulation.runFor(Duration.ofSeconds(4));
        long idleMessageCount = simulation.network().messageCount() - initialMessageCount;
        for (int i = 0; i < 80; i++) {
            long cut = i;
            Cancellable pin = views.call(GATEWAY_NODE_ID, (client, onResult) -> onResult.accept(client.pinCut(cut)));
            simulation.runFor(Duration.ofMillis(50));
            pin.cancel();
        }
        assertThat(simulation.network().messageCount() - initialMessageCount).isLessThan(2 * idleMessageCount + 20);
    }

    @Test
    void neverReadsRetiredDataflowAtLaterCut() {
        views.updateDataflow(dataflow -> dataflow.retireAt(2));
        views.writeFor(Duration.ofMillis(300));
        assertThat(views.read(0, requestPage(0)).cut()).isEqualTo(1);
        assertThat(views.read(0, requestPage(2)).failure()).isEqualTo(SimulatedViews.RETIRED);
    }
}
