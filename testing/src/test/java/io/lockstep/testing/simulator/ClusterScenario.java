package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.ScenarioRunner.Result;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.DoubleStream;

/** One seeded run of a whole cluster: create the schema, run clients under faults, heal, and check every promise. */
final class ClusterScenario {
    /** P1: every write is in every view this long after all nodes are up. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration WRITE_DURATION = Duration.ofMillis(3);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final ShopWorkload workload;

    ClusterScenario(long seed) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation);
        workload = new ShopWorkload(cluster);
    }

    ClusterScenario enableDuplicateProcesses() {
        workload.faults.enableDuplicateProcesses();
        return this;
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
        workload.faults.injectFaults(WRITE_DURATION);

        workload.stopped = true;
        workload.faults.healAndWait();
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
        return new Result(simulation.traceHash(), workload.checks);
    }

    private PromiseChecker createChecker() {
        Set<Long> writeIds = new TreeSet<>(
                Lists.transform(cluster.executeWithRetries("SELECT write_id FROM write_log"), Long::valueOf));
        return new PromiseChecker(workload.history, workload.log, writeIds, workload.checks);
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
        for (String audit : cluster.executeWithRetries("SELECT mismatch_count, * FROM lockstep.audits")) {
            workload.checks.checkCondition(
                    PromiseCheck.CONTINUOUS_AUDIT,
                    audit.startsWith("0,"),
                    "a view differed from the tables: %s",
                    audit);
        }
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
