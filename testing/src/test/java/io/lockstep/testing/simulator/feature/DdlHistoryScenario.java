package io.lockstep.testing.simulator.feature;

import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.ddl.DdlClient;
import io.lockstep.testing.ddl.DdlWorkload;
import io.lockstep.testing.simulator.FaultSchedule;
import io.lockstep.testing.simulator.ScenarioRunner;
import io.lockstep.testing.simulator.SimulatedCluster;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run of {@link DdlWorkload}: the usual faults, and then faults of a node that is in the middle of DDL. */
final class DdlHistoryScenario {
    private static final Logger LOG = LoggerFactory.getLogger(DdlHistoryScenario.class);
    private static final int GATEWAY_FAULT_COUNT = 3;

    /** Longer than the 30 s after which the controller ends the sessions of an unreachable node. */
    private static final Duration LONG_OUTAGE = Duration.ofSeconds(33);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultSchedule faults;
    private final WorkloadContext context;
    private int targetNodeId = -1;

    DdlHistoryScenario(long seed) {
        simulation = new Simulation(seed);
        DataSizes sizes = DataSizes.drawSizes(simulation);
        cluster = new SimulatedCluster(simulation, sizes.computeMinMemoryBytes());
        faults = new FaultSchedule(cluster);
        context = new WorkloadContext(cluster, faults, sizes);
    }

    ScenarioRunner.Result run() {
        try (context) {
            cluster.startNodesAndWait();
            simulation.runFor(FeatureScenario.LEADER_BALANCING_DURATION);
            DdlWorkload workload = new DdlWorkload(context.checks, simulation.random());
            workload.listSchemaStatements().forEach(sql -> cluster.executeSql(0, sql));
            context.allowTransientErrors();
            workload.listSessions()
                    .forEach(session -> context.startClients(1, client -> session.accept(new Client(client))));
            simulation.runFor(Duration.ofSeconds(3));
            if (simulation.drawBoolean(0.5)) {
                faults.injectFaults(Duration.ofMillis(simulation.drawElement(List.of(3, 20, 100))));
                faults.healAndWait();
            }
            for (int i = 0; i < GATEWAY_FAULT_COUNT; i++) {
                injectGatewayFault();
                faults.healAndWait();
                simulation.runFor(Duration.ofSeconds(2));
            }
            context.stopClientsAndWait();
            // A request whose client has disconnected may still be running.
            simulation.runFor(Duration.ofSeconds(10));
            workload.checkFinalState(cluster::executeWithRetries);
            return new ScenarioRunner.Result(simulation.traceHash(), context.checks);
        }
    }

    private void injectGatewayFault() {
        targetNodeId = -1;
        cluster.waitUntil(
                SimulatedCluster.RECOVERY_TIMEOUT,
                () -> simulation.tryRunUntil(() -> targetNodeId >= 0, Duration.ofSeconds(10))
                        ? ""
                        : "liveness: no transaction reaches its commit");
        SimulatedNode node = simulation.node(targetNodeId);
        simulation.runFor(Duration.ofMillis(simulation.random().nextInt(simulation.drawElement(List.of(5, 20, 80)))));
        Duration outage = simulation.drawBoolean(0.25) ? LONG_OUTAGE : Duration.ofSeconds(1);
        String fault = simulation.drawElement(List.of("kill", "kill", "pause", "isolation"));
        LOG.info(
                "At {} ms: {} of node {} for {}",
                Duration.ofNanos(simulation.nowNanos()).toMillis(),
                fault,
                node.nodeId(),
                outage);
        switch (fault) {
            case "kill" -> node.kill();
            case "pause" -> node.pauseFor(outage);
            default -> simulation.network().partition(List.of(node.nodeId()), cluster.nodeIds());
        }
        simulation.runFor(outage);
    }

    private final class Client implements DdlClient {
        private final BlockingClient client;

        Client(BlockingClient client) {
            this.client = client;
        }

        @Override
        public void allowErrors(String... sqlStates) {
            client.allowErrors(sqlStates);
        }

        @Override
        public Response tryExecute(List<String> statements) {
            return client.tryExecuteSql(statements.toArray(String[]::new));
        }

        @Override
        public void copyRows(String sql, Consumer<String> listener) {
            client.connection().setCopyListener(listener);
            client.tryExecuteSql(sql);
        }

        @Override
        public void scheduleCancel(Duration maxDelay) {
            client.scheduleCancel(maxDelay);
        }

        @Override
        public void sleepUpTo(Duration maxDuration) {
            client.sleepUpTo(maxDuration);
        }

        @Override
        public void recordTargetRequest() {
            faults.recordTargetRequest();
            targetNodeId = client.getNodeId();
        }
    }
}
