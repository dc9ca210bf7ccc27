package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.SimulatedThread;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.ScenarioRunner.Result;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Checks P8 in one seeded run. Clients raise counters, and others read them without a token right after each acknowledgement, while nodes
 * fail, cuts are delayed, and the cluster's read consistency and staleness bound change.
 */
final class FreshReadScenario {
    private static final int COUNTER_COUNT = 4;
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(4);

    enum Check implements CheckCounts.Check {
        P8_DEFAULT(100_000),
        P8_EXPLICIT(250_000),
        P8_UNCHANGED_ROW(1_000);

        private final int minCount;

        Check(int minCount) {
            this.minCount = minCount;
        }

        @Override
        public int getMinCount() {
            return minCount;
        }
    }

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultSchedule faults;
    private final CheckCounts checks = new CheckCounts();
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final long[] acknowledgedVersions = new long[COUNTER_COUNT];
    private final long[] sentVersions = new long[COUNTER_COUNT];

    /** Whether the acknowledgement of each version came from a statement that changed no row. */
    private final boolean[] isAcknowledgedUnchanged = new boolean[COUNTER_COUNT];

    private final List<Runnable> acknowledgementListeners = new ArrayList<>();
    private boolean isDefaultKnownLatest;
    private boolean hasUnresolvedSwitch;
    private int settingChangeCount;
    private boolean isStopped;

    FreshReadScenario(long seed) {
        simulation = new Simulation(seed);
        isDefaultKnownLatest = simulation.drawBoolean(0.7);
        int partitionCount = simulation.random().nextInt(1, 3);
        ClusterSettings settings = new ClusterSettings(3, 3, partitionCount, 2, 1, 2, 300)
                .withFreshness(isDefaultKnownLatest ? ReadFreshness.INITIAL_LATEST : ReadFreshness.SESSION);
        cluster = new SimulatedCluster(
                simulation, 5, settings, nodeId -> nodeId < 3 ? List.of(Role.values()) : List.of(Role.GATEWAY));
        faults = new FaultSchedule(cluster);
    }

    Result run() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE counters (id bigint PRIMARY KEY, version bigint)");
        cluster.executeSql(
                0, "INSERT INTO counters SELECT g, 0 FROM generate_series(0, " + (COUNTER_COUNT - 1) + ") g");
        cluster.executeSql(0, "CREATE MATERIALIZED VIEW versions AS SELECT id, version FROM counters");
        cluster.executeSql(0, "CREATE INDEX ON versions (id)");
        try {
            for (int i = 0; i < 3; i++) {
                startClient(this::runWriter);
                startClient(this::runReader);
            }
            startClient(this::changeSetting);
            threads.add(SimulatedThread.start(simulation, this::delayCuts));
            faults.injectFaults(Duration.ofMillis(3));
            isStopped = true;
            faults.healAndWait();
            notifyReaders();
            simulation.runUntil(
                    () -> threads.stream().allMatch(SimulatedThread::isFinished), SimulatedCluster.RECOVERY_TIMEOUT);
        } finally {
            threads.stream().filter(thread -> !thread.isFinished()).forEach(SimulatedThread::close);
        }
        return new Result(simulation.traceHash(), checks);
    }

    private void startClient(Consumer<Client> session) {
        threads.add(SimulatedThread.start(simulation, thread -> {
            while (!isStopped) {
                sleepUpTo(thread, 50);
                int nodeId = simulation.drawElement(cluster.nodeIds());
                if (cluster.acceptsClients(nodeId)) {
                    Client client = new Client(thread, nodeId);
                    session.accept(client);
                    client.connection.close();
                }
            }
        }));
    }

    /** Writers often repeat the version of another, and then change no row if that one has committed. */
    private void runWriter(Client client) {
        while (client.mayContinue()) {
            int id = simulation.random().nextInt(COUNTER_COUNT);
            int otherId = simulation.drawBoolean(0.2) ? (id + 1) % COUNTER_COUNT : id;
            long version = Math.max(sentVersions[id], sentVersions[otherId])
                    + simulation.random().nextInt(2);
            List<Integer> ids =
                    IntStream.of(id, otherId).distinct().sorted().boxed().toList();
            ids.forEach(written -> sentVersions[written] = version);
            faults.recordTargetRequest();
            Response response = client.execute(Lists.transform(
                    ids,
                    written -> new Statement(
                            "UPDATE counters SET version = $2 WHERE id = $1 AND version < $2", written, version)));
            if (response.isSuccess()) {
                ids.stream()
                        .filter(written -> version > acknowledgedVersions[written])
                        .forEach(written -> {
                            acknowledgedVersions[written] = version;
                            isAcknowledgedUnchanged[written] = !response.tags().contains("UPDATE 1");
                        });
                notifyReaders();
            }
            sleepUpTo(client.thread, 40);
        }
    }

    private void runReader(Client client) {
        while (client.mayContinue()) {
            if (simulation.drawBoolean(0.5)) {
                client.thread.awaitResult(resume -> acknowledgementListeners.add(() -> resume.accept(true)));
            }
            readCounters(client);
        }
    }

    private void readCounters(Client client) {
        List<Statement> statements = new ArrayList<>();
        for (int count = simulation.random().nextInt(1, 4); count > 0; count--) {
            statements.add(
                    simulation.drawBoolean(0.8)
                            ? new Statement(
                                    "SELECT id, version FROM versions WHERE id = $1",
                                    simulation.random().nextInt(COUNTER_COUNT))
                            : new Statement("SELECT id, max(version) FROM "
                                    + simulation.drawElement(List.of("versions", "counters")) + " GROUP BY id"));
        }
        if (simulation.drawBoolean(0.2)) {
            statements.addFirst(new Statement("BEGIN READ ONLY"));
            statements.add(new Statement("COMMIT"));
        }
        long[] requiredVersions = acknowledgedVersions.clone();
        boolean[] isUnchanged = isAcknowledgedUnchanged.clone();
        boolean wasDefaultLatest = isDefaultKnownLatest;
        int earlierChangeCount = settingChangeCount;
        Response response = client.execute(statements);
        boolean isDefault = client.consistency.equals("default");
        boolean mustBeFresh = isDefault
                ? wasDefaultLatest && earlierChangeCount == settingChangeCount
                : client.consistency.equals("latest");
        if (!response.isSuccess() || !mustBeFresh) {
            return;
        }
        for (String row : response.results().stream().flatMap(List::stream).toList()) {
            long[] fields =
                    Arrays.stream(row.split(",")).mapToLong(Long::parseLong).toArray();
            int id = (int) fields[0];
            checks.checkCondition(
                    isUnchanged[id] ? Check.P8_UNCHANGED_ROW : isDefault ? Check.P8_DEFAULT : Check.P8_EXPLICIT,
                    fields[1] >= requiredVersions[id],
                    "at %s ms, counter %s has version %s through node %s, but %s was acknowledged before the read",
                    simulation.nowNanos() / MILLISECONDS.toNanos(1),
                    id,
                    fields[1],
                    client.nodeId,
                    requiredVersions[id]);
        }
    }

    private void changeSetting(Client client) {
        sleepUpTo(client.thread, 1500);
        if (simulation.drawBoolean(0.5)) {
            int boundMillis = simulation.drawElement(List.of(ReadFreshness.AUTOMATIC_BOUND, 0, 5, 40, 300));
            client.execute(List.of(new Statement("ALTER SYSTEM SET staleness_bound_ms = " + boundMillis)));
            return;
        }
        boolean isLatest = simulation.drawBoolean(0.6);
        if (!isLatest) {
            isDefaultKnownLatest = false;
            settingChangeCount++;
        }
        Response response = client.execute(List.of(new Statement(
                "ALTER SYSTEM SET read_consistency = '" + ReadFreshness.formatConsistency(isLatest) + "'")));
        // A switch to 'session' whose outcome is unknown may take effect after a later statement.
        hasUnresolvedSwitch |= !isLatest && !response.isSuccess();
        isDefaultKnownLatest |= isLatest && response.isSuccess() && !hasUnresolvedSwitch;
    }

    /** Makes committed writes miss the cuts, and a node miss the cuts and the setting, while all other messages pass. */
    private void delayCuts(SimulatedThread thread) {
        SimulatedNetwork network = simulation.network();
        while (!isStopped) {
            sleepUpTo(thread, 1500);
            int nodeId = simulation.drawElement(cluster.nodeIds());
            boolean dropsReports = simulation.drawBoolean(0.5);
            boolean dropsUpdates = simulation.drawBoolean(0.5);
            network.setInterceptor((_, destination, message) -> (dropsReports
                                    && message instanceof FeedMessage.GroupReport)
                            || (dropsUpdates && message instanceof FeedMessage.Update && destination.nodeId() == nodeId)
                    ? null
                    : message);
            sleepUpTo(thread, 800);
            network.setInterceptor(SimulatedNetwork.Interceptor.NONE);
        }
    }

    private void notifyReaders() {
        List<Runnable> listeners = List.copyOf(acknowledgementListeners);
        acknowledgementListeners.clear();
        listeners.forEach(Runnable::run);
    }

    private void sleepUpTo(SimulatedThread thread, int maxMillis) {
        thread.sleep(Duration.ofNanos(simulation.random().nextLong(MILLISECONDS.toNanos(maxMillis))));
    }

    /** One connection, which ends at its first error. */
    private final class Client {
        final SimulatedThread thread;
        final int nodeId;
        final String consistency = simulation.drawElement(List.of("default", "default", "latest", "latest", "session"));
        final SqlClient connection;
        private boolean hasFailed;

        Client(SimulatedThread thread, int nodeId) {
            this.thread = thread;
            this.nodeId = nodeId;
            connection = new SqlClient(
                    cluster,
                    nodeId,
                    consistency.equals("default") ? "" : "-c lockstep.read_consistency=" + consistency);
        }

        boolean mayContinue() {
            return !isStopped && !hasFailed && simulation.drawBoolean(0.97);
        }

        Response execute(List<Statement> statements) {
            Response response =
                    thread.awaitResult(onResponse -> connection.execute(statements, RESPONSE_TIMEOUT, onResponse));
            checkState(
                    response.isSuccess() || response.isTransientError(),
                    "unexpected %s for %s",
                    response,
                    statements.getFirst().sql());
            hasFailed = !response.isSuccess();
            return response;
        }
    }
}
