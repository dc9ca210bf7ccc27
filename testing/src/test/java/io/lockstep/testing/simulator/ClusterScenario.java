package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/** One seeded run of a whole cluster: create the schema, run clients under faults, heal, and check every promise. */
final class ClusterScenario {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(8);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    /** P1: every write is in every view this long after all nodes are up. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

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
        createSchema();
        List<SessionClient> clients = DoubleStream.of(0, 0.3, 0.5, 0.5, 0.8)
                .mapToObj(writeProbability -> new SessionClient(workload, writeProbability))
                .toList();
        AdminClient admin = new AdminClient(workload);
        new VerifyingClient(workload).scheduleNextAudit();
        injectFaults();

        workload.stopped = true;
        healAndWaitForNodes();
        waitUntil(
                RECOVERY_TIMEOUT,
                () -> clients.stream().allMatch(SessionClient::isFinished)
                        ? ""
                        : "liveness: a query or write has no response");
        createChecker().checkAllPromises();
        // A write whose client gave up may still commit, so each attempt reads the committed writes again.
        waitUntil(
                VISIBILITY_TIMEOUT,
                () -> describeFinalDifference(createChecker().computeFinalModel()));
        waitUntil(RECOVERY_TIMEOUT, () -> admin.isFinished() ? "" : "liveness: a DDL statement has no response");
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
                countAudits());
    }

    private void createSchema() {
        healAndWaitForNodes();
        List<String> statements = new ArrayList<>(ShopModel.CREATE_TABLES);
        for (ShopRelation view : ShopRelation.VIEWS) {
            statements.add(view.formatCreateView());
            if (simulation.drawBoolean(0.7)) {
                statements.add(view.formatCreateIndex());
            }
        }
        for (String sql : statements) {
            Response response = executeAndWait(simulation.drawElement(cluster.nodeIds()), sql);
            checkState(response.isSuccess(), "DDL failed without any fault: %s for %s", response, sql);
        }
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
                faults.injectFault();
            }
        }
    }

    /** The cluster is idle most of the time, so a fault at a uniformly random time would rarely interrupt a write. */
    private void runIntoNextWrite() {
        long writeId = workload.nextWriteId();
        simulation.tryRunUntil(() -> workload.nextWriteId() > writeId, POLL_INTERVAL.multipliedBy(workload.timeScale));
        simulation.runFor(Duration.ofNanos(simulation.random().nextLong(MILLISECONDS.toNanos(3))));
    }

    private void healAndWaitForNodes() {
        faults.healAllFaults();
        waitUntil(RECOVERY_TIMEOUT, () -> {
            // A disk error from before the healing can still stop a node.
            cluster.nodeIds().stream()
                    .filter(nodeId -> !simulation.node(nodeId).isRunning())
                    .forEach(cluster::startNode);
            List<Integer> laggingIds = cluster.nodeIds().stream()
                    .filter(nodeId -> !cluster.isCaughtUp(nodeId))
                    .toList();
            return laggingIds.isEmpty()
                    ? ""
                    : "liveness: without faults, the following nodes do not catch up: " + laggingIds;
        });
    }

    private PromiseChecker createChecker() {
        Set<Long> writeIds = new TreeSet<>();
        waitUntil(VISIBILITY_TIMEOUT, () -> {
            Response response =
                    executeAndWait(0, "SET lockstep.read_consistency = 'latest'", "SELECT write_id FROM write_log");
            if (!response.isSuccess()) {
                return "liveness: cannot scan a table: " + response;
            }
            response.results().getLast().forEach(row -> writeIds.add(Long.valueOf(row)));
            return "";
        });
        return new PromiseChecker(workload.history, workload.log, writeIds);
    }

    /** Reads every view through every node, and every table, without a token. */
    private String describeFinalDifference(ShopModel model) {
        for (ShopRelation relation : Iterables.concat(workload.views, ShopRelation.TABLES)) {
            boolean isTable = relation.query() == null;
            if (!isTable && !workload.existingViewNames.contains(relation.name())) {
                continue;
            }
            ShopQuery query = new ShopQuery(relation, null);
            for (int nodeId : isTable ? List.of(0) : cluster.nodeIds()) {
                Response response = executeAndWait(nodeId, query.toString());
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
        waitUntil(VISIBILITY_TIMEOUT, () -> {
            Response response = executeAndWait(0, "SELECT * FROM lockstep.audits WHERE mismatch_count > 0");
            checkState(
                    response.results().stream().allMatch(List::isEmpty),
                    "P7: the continuous audit has reported a difference from the tables: %s",
                    response);
            return response.isSuccess() ? "" : "liveness: cannot read the audits: " + response;
        });
    }

    private int countAudits() {
        return executeAndWait(0, "SELECT cut FROM lockstep.audits").results().stream()
                .mapToInt(List::size)
                .sum();
    }

    private void checkWritesSucceed() {
        for (int key = 0; key < 2 * cluster.shardCount(); key++) {
            String sql = "INSERT INTO write_log (shard_key, write_id) VALUES (" + key + ", 0) ON CONFLICT DO NOTHING";
            int nodeId = simulation.drawElement(cluster.nodeIds());
            waitUntil(VISIBILITY_TIMEOUT, () -> {
                Response response = executeAndWait(nodeId, sql);
                return response.isSuccess() ? "" : "liveness: cannot write: " + response;
            });
        }
    }

    /** Polls until {@code describeProblem} returns an empty string, and otherwise fails with its last result. */
    private void waitUntil(Duration timeout, Supplier<String> describeProblem) {
        long deadlineNanos = simulation.nowNanos() + timeout.toNanos();
        for (String problem = describeProblem.get(); !problem.isEmpty(); problem = describeProblem.get()) {
            checkState(simulation.nowNanos() < deadlineNanos, "%s after %s", problem, timeout);
            simulation.runFor(POLL_INTERVAL);
        }
    }

    private Response executeAndWait(int nodeId, String... statements) {
        return cluster.executeAndWait(nodeId, RECOVERY_TIMEOUT, statements);
    }
}
