package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.DoubleStream;

/** One seeded run of a whole cluster: create the schema, run clients under faults, heal, and check every promise. */
final class ClusterScenario {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(8);

    /** P1: every write is in every view this long after all nodes are up. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration NEXT_WRITE_TIMEOUT = Duration.ofMillis(100);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final ShopWorkload workload;

    record Result(long traceHash, long acknowledgedWriteCount, long checkedReadCount, long auditCount) {}

    ClusterScenario(long seed) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation);
        faults = new FaultInjector(simulation, cluster.nodeIds(), 1, cluster::startNode, cluster::isCaughtUp);
        workload = new ShopWorkload(cluster);
    }

    Result run() {
        cluster.startNodesAndWait();
        workload.createSchema();
        cluster.executeWithRetries("CREATE TABLE probes (id bigint PRIMARY KEY, version bigint)");
        List<SessionClient> clients = DoubleStream.of(0, 0.3, 0.5, 0.5, 0.8)
                .mapToObj(writeProbability -> new SessionClient(workload, writeProbability))
                .toList();
        AdminClient admin = new AdminClient(workload);
        new VerifyingClient(workload).scheduleNextAudit();
        injectFaults();

        workload.stopped = true;
        faults.healAllFaults();
        cluster.startNodesAndWait();
        checkServiceResumes();
        cluster.waitUntil(
                SimulatedCluster.RECOVERY_TIMEOUT,
                () -> clients.stream().allMatch(SessionClient::isFinished)
                        ? ""
                        : "liveness: a query or write has no response");
        createChecker().checkAllPromises();
        // A write whose client gave up may still commit, so each attempt reads the committed writes again.
        cluster.waitUntil(
                VISIBILITY_TIMEOUT,
                () -> describeFinalDifference(createChecker().computeFinalModel()));
        cluster.waitUntil(
                SimulatedCluster.RECOVERY_TIMEOUT,
                () -> admin.isFinished() ? "" : "liveness: a DDL statement has no response");
        checkWritesSucceed();
        checkAuditsFoundNothing();

        ClientHistory history = workload.history;
        long writeCount = history.writes.stream()
                .filter(record -> record.response().isSuccess())
                .count();
        return new Result(
                simulation.traceHash(),
                writeCount,
                (long) history.cutReads.size() + history.keyedTableReads.size(),
                cluster.executeWithRetries("SELECT cut FROM lockstep.audits").size());
    }

    private void injectFaults() {
        long endNanos = simulation.nowNanos() + workload.timeScale * FAULT_PHASE.toNanos();
        int maxIntervalMillis = workload.timeScale * simulation.random().nextInt(300, 3000);
        while (simulation.nowNanos() < endNanos) {
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(maxIntervalMillis)));
            if (simulation.drawBoolean(0.35)) {
                faults.healAllFaults();
            } else {
                runIntoNextWrite();
                workload.faultInjected = true;
                if (simulation.drawBoolean(0.08)) {
                    cluster.shutDownNode(simulation.drawElement(cluster.nodeIds()));
                } else {
                    faults.injectFault();
                }
            }
        }
    }

    /** The cluster is idle most of the time, so a fault at a uniformly random time would rarely interrupt a write. */
    private void runIntoNextWrite() {
        long writeId = workload.nextWriteId();
        simulation.tryRunUntil(
                () -> workload.nextWriteId() > writeId, NEXT_WRITE_TIMEOUT.multipliedBy(workload.timeScale));
        simulation.runFor(Duration.ofNanos(simulation.random().nextLong(MILLISECONDS.toNanos(3))));
    }

    private PromiseChecker createChecker() {
        Set<Long> writeIds = new TreeSet<>(
                Lists.transform(cluster.executeWithRetries("SELECT write_id FROM write_log"), Long::valueOf));
        return new PromiseChecker(workload.history, workload.log, writeIds);
    }

    /** Reads every view through every node, and every table, without a token. */
    private String describeFinalDifference(ShopModel model) {
        for (ShopRelation relation : Iterables.concat(List.copyOf(workload.views), ShopRelation.TABLES)) {
            boolean isTable = relation.query() == null;
            if (!isTable && !workload.existingViewNames.contains(relation.name())) {
                continue;
            }
            ShopQuery query = new ShopQuery(relation, null);
            for (int nodeId : isTable ? List.of(0) : cluster.nodeIds()) {
                Response response = cluster.executeAndWait(nodeId, query.toString());
                String difference = response.isSuccess()
                        ? query.describeDifference(model, response.results().getFirst())
                        : response + " for " + query;
                if (!difference.isEmpty()) {
                    return "P1: final read through node " + nodeId + ": " + difference;
                }
            }
        }
        return "";
    }

    /** No fault changes a stored row, so a finding is a false alarm or a bug that the audit's repair has hidden. */
    private void checkAuditsFoundNothing() {
        List<String> audits = cluster.executeWithRetries("SELECT * FROM lockstep.audits WHERE mismatch_count > 0");
        checkState(audits.isEmpty(), "P7: the continuous audit has reported a difference from the tables: %s", audits);
    }

    /** A {@code 'latest'} read that succeeds shows that its view has every acknowledged write. */
    private void checkServiceResumes() {
        long startNanos = simulation.nowNanos();
        checkWritesSucceed();
        for (ShopRelation view : ShopRelation.VIEWS) {
            cluster.executeWithRetries(new ShopQuery(view, null).toString());
        }
        Duration elapsed = Duration.ofNanos(simulation.nowNanos() - startNanos);
        checkState(
                elapsed.compareTo(VISIBILITY_TIMEOUT) <= 0,
                "P1: writes and 'latest' reads resumed only %s after all nodes were up",
                elapsed);
    }

    private void checkWritesSucceed() {
        for (int key = 0; key < 2 * cluster.shardCount(); key++) {
            cluster.executeWithRetries("INSERT INTO probes VALUES (" + key
                    + ", 1) ON CONFLICT (id) DO UPDATE SET version = probes.version + 1");
        }
    }
}
