package io.lockstep.testing.simulator;

import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Decides when a run injects and heals faults. */
public final class FaultSchedule {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(8);
    private static final Duration NEXT_REQUEST_TIMEOUT = Duration.ofMillis(300);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final FaultInjector injector;
    private final int timeScale;
    private long targetRequestCount;
    private boolean hasInjectedFault;

    public FaultSchedule(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation();
        injector = new FaultInjector(simulation, cluster.nodeIds(), 1, cluster::startNode, cluster::isCaughtUp);
        timeScale = simulation.drawElement(List.of(1, 1, 3, 8));
    }

    /** Stretches a run, so that checkpoints, log truncation, audits and the replacement of replicas take place. */
    public int getTimeScale() {
        return timeScale;
    }

    void enableDuplicateProcesses() {
        injector.enableDuplicateProcesses();
    }

    public Duration getDuration() {
        return FAULT_PHASE.multipliedBy(timeScale);
    }

    public boolean hasInjectedFault() {
        return hasInjectedFault;
    }

    /** Records the start of a request that a fault should interrupt. */
    public void recordTargetRequest() {
        targetRequestCount++;
    }

    /**
     * Runs the simulation for {@link #getDuration}. The cluster is idle most of the time, so a fault at a uniformly random
     * time would rarely interrupt a request. Each comes at most {@code maxDelay} after {@link #recordTargetRequest}.
     */
    public void injectFaults(Duration maxDelay) {
        long endNanos = simulation.nowNanos() + getDuration().toNanos();
        int maxIntervalMillis = timeScale * simulation.random().nextInt(300, 3000);
        while (simulation.nowNanos() < endNanos) {
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(maxIntervalMillis)));
            if (simulation.drawBoolean(0.35)) {
                injector.healAllFaults();
                continue;
            }
            long oldCount = targetRequestCount;
            simulation.tryRunUntil(() -> targetRequestCount > oldCount, NEXT_REQUEST_TIMEOUT.multipliedBy(timeScale));
            simulation.runFor(Duration.ofNanos(simulation.random().nextLong(maxDelay.toNanos())));
            hasInjectedFault = true;
            if (simulation.drawBoolean(0.08)) {
                cluster.shutDownNode(simulation.drawElement(cluster.nodeIds()));
            } else {
                injector.injectFault();
            }
        }
    }

    /** Ends all faults, and waits until every node has caught up. */
    public void healAndWait() {
        injector.healAllFaults();
        cluster.startNodesAndWait();
    }
}
