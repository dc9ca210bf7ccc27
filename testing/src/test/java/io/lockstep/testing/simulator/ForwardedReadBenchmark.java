package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints where the reads of 24 simulated machines wait, as mean / p50 / p99 (count) in virtual milliseconds. Run it with
 * {@code -Dtest=ForwardedReadBenchmark}, and other seeds with {@code -Dscripted.seed}.
 */
class ForwardedReadBenchmark extends ScriptedSimulationBase {
    private static final int NODE_COUNT = 24;
    private static final int MAX_VIEW_DELAY_MILLIS = 30;
    private static final int COMMON_VIEW_DELAY_MILLIS = 70;

    /** Two quiet gateways read from servers that may stall. A frame carries what one lane sends to one node at one time. */
    @ParameterizedTest
    @CsvSource({"8, false", "80, false", "240, false", "80, true", "240, true"})
    void printLatenciesThroughGateways(int connectionCount, boolean hasStalls) {
        startCluster(
                NODE_COUNT + 2,
                new ClusterSettings(16, 3, 8, 3, 8, 2, 300),
                nodeId -> nodeId < NODE_COUNT ? List.of(Role.values()) : List.of(Role.GATEWAY));
        PageTraffic.createSchema(cluster);
        NoisyMachines.addNetworkDelay(simulation);
        List<Integer> serverIds = cluster.nodeIds().subList(0, NODE_COUNT);
        if (hasStalls) {
            NoisyMachines.startStalls(simulation, serverIds);
        }
        PageTraffic traffic = new PageTraffic(cluster);
        serverIds.forEach(traffic::startWriter);
        for (int connection = 0; connection < connectionCount; connection++) {
            traffic.startReader(NODE_COUNT + connection % 2, /* forgetsToken= */ false);
        }
        Set<List<?>> frames = new HashSet<>();
        LongAdder requestCount = new LongAdder();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof RpcEndpoint.Request request
                    && request.listBodies().getFirst() instanceof ViewMessage.Read) {
                requestCount.add(request.listBodies().size());
                frames.add(List.of(simulation.nowNanos(), sender, destination.nodeId()));
            }
            return message;
        });

        simulation.runFor(Duration.ofSeconds(2));

        System.out.printf(
                "%d connections through gateways, stalls %s: session %s; %s requests in %d frames%n",
                connectionCount, hasStalls, traffic.reads, requestCount, frames.size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"quiet", "stalls", "uneven lag", "stalls, uneven lag", "stalls, uneven lag, high"})
    void printLatencies(String noise) {
        startCluster(NODE_COUNT, new ClusterSettings(16, 3, 8, 3, 8, 2, 300), _ -> List.of(Role.values()));
        PageTraffic.createSchema(cluster);
        NoisyMachines.addNetworkDelay(simulation);
        if (noise.contains("stalls")) {
            NoisyMachines.startStalls(simulation, cluster.nodeIds());
        }
        if (noise.contains("uneven lag")) {
            long[] delays = simulation
                    .random()
                    .longs(NODE_COUNT, 0, MILLISECONDS.toNanos(MAX_VIEW_DELAY_MILLIS))
                    .toArray();
            long commonNanos = noise.contains("high") ? MILLISECONDS.toNanos(COMMON_VIEW_DELAY_MILLIS) : 0;
            NoisyMachines.delayViews(simulation, nodeId -> commonNanos + delays[nodeId]);
        }
        PageTraffic sessions = new PageTraffic(cluster);
        PageTraffic tokenless = new PageTraffic(cluster);
        PageTraffic routed = new PageTraffic(cluster);
        for (int nodeId : cluster.nodeIds()) {
            sessions.startWriter(nodeId);
            sessions.startReader(nodeId, /* forgetsToken= */ false);
            tokenless.startReader(nodeId, /* forgetsToken= */ true);
        }
        routed.startRoutedReaders(16);
        for (int probe = 0; probe < 4; probe++) {
            sessions.startProbes(cluster.nodeIds());
        }

        simulation.runFor(Duration.ofSeconds(10));

        System.out.printf(
                "%s: session %s; no token %s; shared token %s; token read %s; visibility %s%n",
                noise, sessions.reads, tokenless.reads, routed.reads, sessions.tokenReads, sessions.visibility);
    }
}
