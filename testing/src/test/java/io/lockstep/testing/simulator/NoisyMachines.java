package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Makes the nodes of a simulated cluster differ in speed, as shared virtual machines do. */
final class NoisyMachines {
    private static final long MEAN_STALL_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_STALL_NANOS = MILLISECONDS.toNanos(50);
    private static final double TYPICAL_STALL_SHARE = 0.1;
    private static final double SLOW_STALL_SHARE = 0.45;
    private static final int NODES_PER_SLOW_NODE = 6;

    private NoisyMachines() {}

    /** Gives the network a mean round trip of 2.3 ms. */
    static void addNetworkDelay(Simulation simulation) {
        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(2), 0, 0, 0, Duration.ZERO));
    }

    /** Pauses each of {@code nodeIds} for 10% of the time, and every sixth for 45%. */
    static void startStalls(Simulation simulation, List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            boolean isSlow = nodeId % NODES_PER_SLOW_NODE == NODES_PER_SLOW_NODE - 1;
            scheduleStall(simulation, nodeId, isSlow ? SLOW_STALL_SHARE : TYPICAL_STALL_SHARE);
        }
    }

    /** Makes each node apply cuts later by a constant time, since simulated work takes none. */
    static void delayViews(Simulation simulation, IntToLongFunction delayNanosByNodeId) {
        simulation.network().setInterceptor((sender, destination, message) -> {
            long delayNanos = delayNanosByNodeId.applyAsLong(destination.nodeId());
            if (delayNanos == 0 || !(message instanceof StreamMessage) || destination.lane() != Service.VIEW.lane()) {
                return message;
            }
            simulation.schedule(delayNanos, () -> simulation.network().deliver(sender, destination, message));
            return null;
        });
    }

    private static void scheduleStall(Simulation simulation, int nodeId, double share) {
        long runNanos = Math.round(simulation.random().nextExponential() * MEAN_STALL_NANOS * (1 - share) / share);
        long stallNanos =
                Math.min(Math.round(simulation.random().nextExponential() * MEAN_STALL_NANOS), MAX_STALL_NANOS);
        simulation.schedule(runNanos, () -> {
            simulation.node(nodeId).pauseFor(Duration.ofNanos(stallNanos));
            simulation.schedule(stallNanos, () -> scheduleStall(simulation, nodeId, share));
        });
    }
}
