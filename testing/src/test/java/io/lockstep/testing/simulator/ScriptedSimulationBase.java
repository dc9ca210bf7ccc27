package io.lockstep.testing.simulator;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Base of the tests that take a simulated cluster through one fixed sequence of statements and faults. */
abstract class ScriptedSimulationBase {
    static final ClusterSettings DEFAULT_SETTINGS = new ClusterSettings(3, 3, 1, 0, 1, 2, 300);

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();

    Simulation simulation;
    SimulatedCluster cluster;

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    /** Starts three nodes with all roles in a new simulation, and returns a session on node 0. */
    ScriptedSession startCluster() {
        startCluster(3, DEFAULT_SETTINGS, _ -> List.of(Role.values()));
        return openSession(0);
    }

    void startCluster(int nodeCount, ClusterSettings settings, IntFunction<List<Role>> rolesByNodeId) {
        simulation = new Simulation(Long.getLong("scripted.seed", 1));
        cluster = new SimulatedCluster(simulation, nodeCount, settings, rolesByNodeId);
        cluster.startNodesAndWait();
    }

    ScriptedSession openSession(int nodeId) {
        return new ScriptedSession(cluster, nodeId);
    }

    void runForSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    void isolateNode(int nodeId) {
        simulation.network().partition(List.of(nodeId), cluster.nodeIds());
    }

    /** Delays what {@code nodeId} sends to other nodes, so that a test can act between two of its round trips. */
    void delayMessagesFrom(int nodeId, Duration delay) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != nodeId) {
                return message;
            }
            simulation.schedule(delay.toNanos(), () -> network.deliver(sender, destination, message));
            return null;
        });
    }
}
