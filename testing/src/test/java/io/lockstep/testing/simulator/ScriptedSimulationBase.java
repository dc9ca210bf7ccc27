package io.lockstep.testing.simulator;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Base of the tests that take a simulated cluster through one fixed sequence of statements and faults. */
abstract class ScriptedSimulationBase {
    static final int GATEWAY_ID = 3;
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
        return startCluster(3);
    }

    ScriptedSession startCluster(int nodeCount) {
        startCluster(nodeCount, DEFAULT_SETTINGS, _ -> List.of(Role.values()));
        return openSession(0);
    }

    /** Adds node {@link #GATEWAY_ID}, whose faults affect no replica, to such a cluster, and returns a session on it. */
    ScriptedSession startClusterWithGateway() {
        startCluster(4, DEFAULT_SETTINGS, id -> id == GATEWAY_ID ? List.of(Role.GATEWAY) : List.of(Role.values()));
        return openSession(GATEWAY_ID);
    }

    void startCluster(int nodeCount, ClusterSettings settings, IntFunction<List<Role>> rolesByNodeId) {
        createCluster(nodeCount, settings, rolesByNodeId);
        cluster.startNodesAndWait();
    }

    void createCluster(int nodeCount, ClusterSettings settings, IntFunction<List<Role>> rolesByNodeId) {
        simulation = new Simulation(Long.getLong("scripted.seed", 1));
        cluster = new SimulatedCluster(simulation, nodeCount, settings, rolesByNodeId);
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

    /** Delays what {@code nodeId} sends, so that a test can act between two round trips. A crash loses what is delayed. */
    void delayMessagesFrom(int nodeId, Duration delay) {
        delayMessages((senderId, _) -> senderId == nodeId, delay);
    }

    /** {@code isDelayed} takes the ids of the sending and the receiving node. */
    void delayMessages(BiPredicate<Integer, Integer> isDelayed, Duration delay) {
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (!isDelayed.test(sender.nodeId(), destination.nodeId())) {
                return message;
            }
            simulation.schedule(delay.toNanos(), () -> {
                if (simulation.node(sender.nodeId()).isRunning()) {
                    network.deliver(sender, destination, message);
                }
            });
            return null;
        });
    }

    /** Kills and restarts node {@link #GATEWAY_ID}, and waits until the locks of its sessions have expired. */
    void crashGateway() {
        simulation.node(GATEWAY_ID).kill();
        runForSeconds(2);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        cluster.startNodesAndWait();
        runForSeconds(40);
    }
}
