package io.lockstep.runtime.rpc;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four event loops call one peer, with a round trip of about 2 ms. A request is a {@code Response}, whose id the peer returns. */
class CallBatcherTest {
    private static final int LOOP_COUNT = 4;
    private static final Address SERVICE = new Address(1, 0, 1);
    private static final long SLOW_ID = -1;

    private final Simulation simulation = new Simulation(1);
    private final List<CallBatcher> batchers = new ArrayList<>();
    private final Map<Long, Long> latencyNanosById = new TreeMap<>();
    private final List<Long> timedOutIds = new ArrayList<>();
    private NodeRuntime client;
    private int batchCount;
    private int lostBatchNumber;

    @BeforeEach
    void startNodes() {
        client = simulation.node(0).start(LOOP_COUNT);
        NodeRuntime server = simulation.node(1).start(1);
        RpcEndpoint.bind(server.network(), SERVICE, (_, request, responder) -> {
            if (request.equals(createRequest(SLOW_ID))) {
                server.loop(0).schedule(SECONDS.toNanos(1), () -> responder.accept(request));
            } else {
                responder.accept(request);
            }
        });
        SharedCallQueues queues = new SharedCallQueues();
        for (int lane = 0; lane < LOOP_COUNT; lane++) {
            batchers.add(new CallBatcher(
                    RpcEndpoint.bindClient(client.network(), lane), SERVICE, SECONDS.toNanos(2), queues));
        }
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != 0 || ++batchCount != lostBatchNumber) {
                simulation.schedule(
                        MILLISECONDS.toNanos(1), () -> simulation.network().deliver(sender, destination, message));
            }
            return null;
        });
    }

    @Test
    void loopsShareOneBatchPerRoundTrip() {
        startCalls(1000, MICROSECONDS.toNanos(200));

        assertThat(latencyNanosById).hasSize(1000);
        assertThat(batchCount).isLessThan(120);
        assertThat(latencyNanosById.values()).allMatch(nanos -> nanos < MILLISECONDS.toNanos(6));
    }

    @Test
    void callIsSentAtOnceIfNoBatchIsInFlight() {
        startCalls(100, MILLISECONDS.toNanos(5));

        assertThat(latencyNanosById.values()).hasSize(100).allMatch(nanos -> nanos < MILLISECONDS.toNanos(3));
    }

    @Test
    void slowRequestDelaysNoOther() {
        scheduleCall(SLOW_ID, 0);
        startCalls(100, MICROSECONDS.toNanos(200));

        assertThat(latencyNanosById.remove(SLOW_ID)).isGreaterThan(SECONDS.toNanos(1));
        assertThat(latencyNanosById.values()).hasSize(100).allMatch(nanos -> nanos < MILLISECONDS.toNanos(6));
    }

    @Test
    void lostBatchFailsOnlyItsOwnCalls() {
        lostBatchNumber = 1;
        startCalls(3, MILLISECONDS.toNanos(1));

        assertThat(timedOutIds).containsExactly(0L);
        assertThat(latencyNanosById.values()).hasSize(2).allMatch(nanos -> nanos < MILLISECONDS.toNanos(8));
    }

    private void startCalls(int count, long intervalNanos) {
        for (long id = 0; id < count; id++) {
            scheduleCall(id, id * intervalNanos);
        }
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void scheduleCall(long id, long delayNanos) {
        int lane = Math.floorMod(id, LOOP_COUNT);
        client.loop(lane).schedule(delayNanos, () -> {
            long startNanos = simulation.nowNanos();
            var _ = batchers.get(lane)
                    .call(
                            createRequest(id),
                            response -> {
                                assertThat(response).isEqualTo(createRequest(id));
                                assertThat(latencyNanosById.put(id, simulation.nowNanos() - startNanos))
                                        .isNull();
                            },
                            () -> timedOutIds.add(id),
                            () -> {});
        });
    }

    private static Message createRequest(long id) {
        return new RpcEndpoint.Response(id, new RpcEndpoint.Batch(List.of()));
    }
}
