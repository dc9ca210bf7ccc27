package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints where the reads of 24 simulated machines wait, as mean / p50 / p99 (count) in virtual milliseconds. Run it with
 * {@code -Dtest=ForwardedReadBenchmark}, and other seeds with {@code -Dscripted.seed}.
 */
class ForwardedReadBenchmark extends ScriptedSimulationBase {
    private static final int NODE_COUNT = 24;
    private static final int MAX_VIEW_DELAY_MILLIS = 30;
    private static final int COMMON_VIEW_DELAY_MILLIS = 70;

    /** Two quiet gateways with 40 connections each read from servers that stall. */
    @Test
    void printLatenciesThroughGateways() {
        startCluster(
                NODE_COUNT + 2,
                new ClusterSettings(16, 3, 8, 3, 8, 2, 300),
                nodeId -> nodeId < NODE_COUNT ? List.of(Role.values()) : List.of(Role.GATEWAY));
        PageTraffic.createSchema(cluster);
        NoisyMachines.addNetworkDelay(simulation);
        List<Integer> serverIds = cluster.nodeIds().subList(0, NODE_COUNT);
        NoisyMachines.startStalls(simulation, serverIds);
        PageTraffic traffic = new PageTraffic(cluster);
        serverIds.forEach(traffic::startWriter);
        for (int connection = 0; connection < 80; connection++) {
            traffic.startReader(NODE_COUNT + connection % 2, /* forgetsToken= */ false);
        }
        LongAdder requestCount = new LongAdder();
        simulation.network().setInterceptor((_, _, message) -> {
            requestCount.add(message instanceof RpcEndpoint.Request(long _, ViewMessage.Read _) ? 1 : 0);
            return message;
        });

        simulation.runFor(Duration.ofSeconds(5));

        System.out.printf("through gateways: session %s; %s requests%n", traffic.reads, requestCount);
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
