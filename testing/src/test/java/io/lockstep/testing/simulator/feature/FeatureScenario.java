package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Lists;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.FaultSchedule;
import io.lockstep.testing.simulator.ScenarioRunner;
import io.lockstep.testing.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run of a random subset of the workloads: create the schema, inject faults, heal, and check the final state. */
final class FeatureScenario {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureScenario.class);
    private static final List<Function<WorkloadContext, Workload>> WORKLOADS = List.of(
            TransactionWorkload::new,
            BulkWriteWorkload::new,
            KeyMoveWorkload::new,
            IndexWorkload::new,
            SchemaChangeWorkload::new,
            ConstraintRaceWorkload::new,
            RefillWorkload::new,
            SequenceWorkload::new,
            AdvisoryLockWorkload::new,
            CursorWorkload::new,
            ChangeFeedWorkload::new,
            ViewWorkload::new,
            BackupWorkload::new,
            SessionWorkload::new,
            AdministrationWorkload::new);

    /** A new cluster moves its leaders, which aborts open transactions. */
    static final Duration LEADER_BALANCING_DURATION = Duration.ofSeconds(3);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultSchedule faults;
    private final WorkloadContext context;
    private final List<Function<WorkloadContext, Workload>> workloadFactories;

    /** With {@code hasSmallMemory}, the nodes hold every row but may refuse the largest transactions. */
    FeatureScenario(long seed, boolean hasSmallMemory) {
        simulation = new Simulation(seed);
        DataSizes sizes = DataSizes.drawSizes(simulation);
        cluster = new SimulatedCluster(
                simulation, hasSmallMemory ? sizes.computeRowMemoryBytes() : sizes.computeMinMemoryBytes());
        faults = new FaultSchedule(cluster);
        context = new WorkloadContext(cluster, faults, sizes);
        // Drawn before a node consumes random numbers, so that a change of the server cannot leave a workload with too
        // few seeds.
        workloadFactories = drawWorkloadFactories();
    }

    ScenarioRunner.Result run() {
        return run(workloadFactories);
    }

    /** Runs one workload, in half of the seeds beside another. */
    ScenarioRunner.Result runBesideOthers(Function<WorkloadContext, Workload> factory) {
        return run(simulation.drawBoolean(0.5) ? List.of(factory) : List.of(factory, workloadFactories.getFirst()));
    }

    private ScenarioRunner.Result run(List<Function<WorkloadContext, Workload>> factories) {
        try (context) {
            cluster.startNodesAndWait();
            simulation.runFor(LEADER_BALANCING_DURATION);
            List<Workload> workloads = createWorkloads(factories);
            context.sizes.listCatalogStatements().forEach(this::executeDdl);
            workloads.forEach(workload -> workload.listSchemaStatements().forEach(this::executeDdl));
            workloads.forEach(Workload::startClients);
            // Until the first fault, even a transient error fails the run.
            if (simulation.drawBoolean(0.1)) {
                simulation.runFor(faults.getDuration());
            } else {
                faults.injectFaults(Duration.ofMillis(simulation.drawElement(List.of(3, 20, 100))));
            }
            faults.healAndWait();
            context.stopClientsAndWait();
            workloads.forEach(Workload::checkFinalState);
            return new ScenarioRunner.Result(simulation.traceHash(), context.checks);
        }
    }

    /** A subset, because workloads exclude states of others: DDL, for example, prevents the resumption of a feed. */
    private List<Function<WorkloadContext, Workload>> drawWorkloadFactories() {
        List<Function<WorkloadContext, Workload>> factories = new ArrayList<>(WORKLOADS);
        Collections.shuffle(factories, simulation.random());
        return factories.subList(0, simulation.random().nextInt(2, 7));
    }

    private List<Workload> createWorkloads(List<Function<WorkloadContext, Workload>> factories) {
        List<Workload> workloads =
                factories.stream().map(factory -> factory.apply(context)).toList();
        LOG.info(
                "{}, {}",
                context.sizes,
                Lists.transform(workloads, workload -> workload.getClass().getSimpleName()));
        return workloads;
    }

    private void executeDdl(String sql) {
        cluster.executeSql(simulation.drawElement(cluster.nodeIds()), sql);
    }
}
