package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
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

    @ParameterizedTest
    @ValueSource(strings = {"quiet", "stalls", "uneven lag", "stalls, uneven lag", "stalls, uneven lag, high"})
    void printLatencies(String noise) {
        startCluster(NODE_COUNT, new ClusterSettings(16, 3, 8, 3, 8, 2, 300), _ -> List.of(Role.values()));
        PageTraffic.createSchema(cluster);
        NoisyMachines.addNetworkDelay(simulation);
        if (noise.contains("stalls")) {
            NoisyMachines.startStalls(cluster);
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
