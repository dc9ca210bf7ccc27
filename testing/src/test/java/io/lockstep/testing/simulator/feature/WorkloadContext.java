package io.lockstep.testing.simulator.feature;

import io.lockstep.simulation.SimulatedThread;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.CheckCounts;
import io.lockstep.testing.simulator.FaultSchedule;
import io.lockstep.testing.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The state that the workloads of one run share, and the threads of their clients. */
final class WorkloadContext implements AutoCloseable {
    private static final int MAX_SESSION_GAP_MILLIS = 500;

    /** The simulated disks of all nodes and their old images are in the heap, with dozens of copies of each row. */
    private static final long RUN_WRITE_BYTES = 12 << 20;

    private static final int MIN_RUN_WRITE_COUNT = 6;

    final SimulatedCluster cluster;
    final FaultSchedule faults;
    final DataSizes sizes;
    final CheckCounts checks = new CheckCounts();

    private final Simulation simulation;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final Set<BlockingClient> openClients = new LinkedHashSet<>();
    private boolean hasDisruptiveStatements;
    private boolean isStopped;
    private long nextWriteNanos;

    WorkloadContext(SimulatedCluster cluster, FaultSchedule faults, DataSizes sizes) {
        this.cluster = cluster;
        this.faults = faults;
        this.sizes = sizes;
        simulation = cluster.simulation();
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Declares statements that fail others as a fault does, for example by moving leaders. */
    void allowTransientErrors() {
        hasDisruptiveStatements = true;
    }

    /** Returns whether anything has happened that explains a transient error. */
    boolean allowsTransientErrors() {
        return faults.hasInjectedFault() || hasDisruptiveStatements;
    }

    boolean allowsMemoryErrors() {
        return cluster.getMemoryBytes() < sizes.computeMinMemoryBytes();
    }

    /** Returns whether a write of {@code sizeBytes} may start. This spreads the budget of the run over its duration. */
    boolean tryReserveWrite(long sizeBytes) {
        if (simulation.nowNanos() < nextWriteNanos) {
            return false;
        }
        nextWriteNanos = simulation.nowNanos()
                + faults.getDuration().toNanos() / Math.max(MIN_RUN_WRITE_COUNT, RUN_WRITE_BYTES / sizeBytes);
        return true;
    }

    /** Starts clients that run {@code session} repeatedly, each time on a new connection to a random node. */
    void startClients(int clientCount, Consumer<BlockingClient> session) {
        for (int i = 0; i < clientCount; i++) {
            threads.add(SimulatedThread.start(simulation, thread -> {
                while (!isStopped) {
                    runSession(thread, session);
                    thread.sleep(Duration.ofMillis(
                            simulation.random().nextInt(MAX_SESSION_GAP_MILLIS * faults.getTimeScale())));
                }
            }));
        }
    }

    /** Runs {@code session} concurrently with the caller, unless the node that it draws is down. */
    void startSession(Consumer<BlockingClient> session) {
        threads.add(SimulatedThread.start(simulation, thread -> runSession(thread, session)));
    }

    void stopClientsAndWait() {
        isStopped = true;
        cluster.waitUntil(
                SimulatedCluster.RECOVERY_TIMEOUT,
                () -> threads.stream().allMatch(SimulatedThread::isFinished)
                        ? ""
                        : "liveness: no response to " + openClients);
    }

    @Override
    public void close() {
        threads.forEach(SimulatedThread::close);
    }

    private void runSession(SimulatedThread thread, Consumer<BlockingClient> session) {
        int nodeId = simulation.drawElement(cluster.nodeIds());
        if (!cluster.acceptsClients(nodeId)) {
            return;
        }
        BlockingClient client = new BlockingClient(this, thread, nodeId);
        openClients.add(client);
        try {
            session.accept(client);
        } catch (BlockingClient.RequestFailedException _) {
            // The client has checked that the error is allowed. It ends the session.
        }
        openClients.remove(client);
        client.connection().close();
    }
}
