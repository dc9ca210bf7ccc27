package io.lockstep.simulation;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The {@link NodeRuntime} of one process start. Once the process has ended, none of its tasks runs. */
public final class SimulatedProcess implements NodeRuntime {
    private static final long COMPUTATION_MEMORY_BYTES = 128 << 20;

    private final MemoryPool computationMemory = new MemoryPool("computations", COMPUTATION_MEMORY_BYTES);
    private final Simulation simulation;
    private final SimulatedNode node;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private final ProcessEndpoints endpoints;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    /** Small, so that simulations of wide rows wait for it. */
    private final LargeArrays largeArrays = new LargeArrays(new MemoryPool("large_arrays", 1 << 20));

    private boolean running = true;
    private boolean isPaused;
    private long pauseStartNanos;
    private long stalledNanos;

    SimulatedProcess(Simulation simulation, SimulatedNode node, int loopCount) {
        this.simulation = simulation;
        this.node = node;
        this.endpoints = new ProcessEndpoints(simulation, this);
        for (int i = 0; i < loopCount; i++) {
            loops.add(new SimulatedLoop(simulation, node, computationMemory));
        }
    }

    @Override
    public int nodeId() {
        return node.nodeId();
    }

    @Override
    public int loopCount() {
        return loops.size();
    }

    @Override
    public SimulatedLoop loop(int lane) {
        return loops.get(lane % loops.size());
    }

    @Override
    public Network network() {
        return endpoints;
    }

    @Override
    public Disk disk() {
        return node.disk();
    }

    @Override
    public MeterRegistry metrics() {
        return metrics;
    }

    @Override
    public LargeArrays largeArrays() {
        return largeArrays;
    }

    @Override
    public long getStalledNanos() {
        return stalledNanos;
    }

    @Override
    public RandomGenerator secretRandom() {
        return simulation.random();
    }

    @Override
    public void halt(Throwable cause) {
        if (running) {
            node.halt(cause);
        }
    }

    /** Suspends every loop, as SIGSTOP does. */
    public void pause() {
        pauseStartNanos = isPaused ? pauseStartNanos : simulation.nowNanos();
        isPaused = true;
        loops.forEach(SimulatedLoop::pause);
    }

    public void resume() {
        stalledNanos += isPaused ? simulation.nowNanos() - pauseStartNanos : 0;
        isPaused = false;
        loops.forEach(SimulatedLoop::resume);
    }

    /** Opens a client connection on a random lane. {@code acceptor} runs on that lane and returns the server side. */
    public SimulatedConnection connect(
            Function<Connection, ConnectionHandler> acceptor, SimulatedConnection.Client client) {
        int lane = simulation.random().nextInt(loops.size());
        SimulatedConnection connection = new SimulatedConnection(simulation, loop(lane), lane, acceptor, client);
        connections.removeIf(SimulatedConnection::isClosed);
        connections.add(connection);
        return connection;
    }

    boolean isRunning() {
        return running;
    }

    SimulatedNode getNode() {
        return node;
    }

    ProcessEndpoints endpoints() {
        return endpoints;
    }

    void terminate() {
        running = false;
        loops.forEach(SimulatedLoop::terminate);
        connections.forEach(SimulatedConnection::closeServerSide);
    }
}
