package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.CreationMarker;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.server.MemoryPlan;
import io.lockstep.server.Node;
import io.lockstep.server.NodeConfig;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Production nodes on simulated machines. The seed chooses the cluster's shape. */
public final class SimulatedCluster {
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
    private static final List<Integer> SEED_IDS = List.of(0, 1, 2);

    private final Simulation simulation;
    private List<Integer> nodeIds;
    private boolean isCreationPending = true;
    private boolean hasSoleSeed;
    private boolean hasStableAddresses;
    private final ClusterSettings settings;
    private ReplicationOptions replication;
    private List<Integer> survivingNodeIds = List.of();

    private long memoryBytes;
    private TuningConfig tuning;
    private final IntFunction<List<Role>> rolesByNodeId;
    private final Map<Integer, Node> nodes = new HashMap<>();

    SimulatedCluster(Simulation simulation) {
        this(simulation, /* minMemoryBytes= */ 0);
    }

    public SimulatedCluster(Simulation simulation, long minMemoryBytes) {
        RandomGenerator random = simulation.random();
        this.simulation = simulation;
        this.nodeIds = IntStream.range(0, simulation.drawElement(List.of(3, 3, 4, 5)))
                .boxed()
                .toList();
        this.settings = new ClusterSettings(
                        /* shardCount= */ random.nextInt(2, 6),
                        /* replicationFactor= */ 3,
                        /* viewPartitions= */ simulation.drawElement(List.of(1, 1, 2, 3)),
                        /* viewReplicas= */ random.nextInt(0, 3),
                        /* projectorPartitions= */ simulation.drawElement(List.of(1, 1, 2, 3)),
                        /* projectorReplicas= */ random.nextInt(1, 3),
                        /* deadNodeTimeoutSeconds= */ simulation.drawElement(List.of(2, 300)))
                .withFreshness(simulation.drawBoolean(0.3) ? ReadFreshness.INITIAL_LATEST : ReadFreshness.SESSION)
                .withSetting("fan_out_budget_rows", simulation.drawElement(List.of(ClusterSettings.AUTOMATIC, 1, 8)))
                .withSetting(
                        ReadFreshness.BOUND_SETTING,
                        simulation.drawElement(List.of(ReadFreshness.AUTOMATIC_BOUND, 20)));
        // The small log is truncated within a run, so that replicas need snapshots and streams lose their input.
        this.replication = ReplicationOptions.forMemoryBudget(simulation.drawElement(List.of(8 << 10, 1 << 20)));
        // The small heap makes every cache evict.
        this.memoryBytes = Math.max(minMemoryBytes, simulation.drawElement(List.of(1 << 20, 32 << 20)));
        this.rolesByNodeId = nodeIds.size() > SEED_IDS.size() + 1 && simulation.drawBoolean(0.4)
                ? SimulatedCluster::listDedicatedRoles
                : _ -> List.of(Role.values());
        this.tuning = random.nextBoolean() ? TuningConfig.DEFAULT : TuningConfig.fromSeed(random.nextLong());
        LOG.info("{} nodes of {} bytes, {}, {}, {}", nodeIds.size(), memoryBytes, settings, replication, tuning);
    }

    SimulatedCluster(Simulation simulation, int nodeCount, ClusterSettings settings) {
        this(simulation, nodeCount, settings, _ -> List.of(Role.values()));
    }

    SimulatedCluster(
            Simulation simulation, int nodeCount, ClusterSettings settings, IntFunction<List<Role>> rolesByNodeId) {
        this.simulation = simulation;
        this.nodeIds = IntStream.range(0, nodeCount).boxed().toList();
        this.settings = settings;
        this.memoryBytes = 32 << 20;
        this.tuning = TuningConfig.DEFAULT;
        this.replication = ReplicationOptions.forMemoryBudget(1 << 20);
        this.rolesByNodeId = rolesByNodeId;
    }

    public Simulation simulation() {
        return simulation;
    }

    public List<Integer> nodeIds() {
        return nodeIds;
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns whether the cluster was created with {@code read_consistency = 'latest'}. */
    public boolean delaysCommits() {
        return settings.freshness().delaysCommits();
    }

    public int shardCount() {
        return settings.shardCount();
    }

    Node getNode(int nodeId) {
        return nodes.get(nodeId);
    }

    public boolean acceptsClients(int nodeId) {
        return simulation.node(nodeId).isRunning() && getNode(nodeId).clientAcceptor() != null;
    }

    boolean isCaughtUp(int nodeId) {
        return simulation.node(nodeId).isRunning() && getNode(nodeId).isCaughtUp();
    }

    Response executeAndWait(int nodeId, Duration timeout, String... statements) {
        SqlClient client = new SqlClient(this, nodeId);
        Response response = executeAndWait(client, timeout, statements);
        client.close();
        return response;
    }

    Response executeAndWait(SqlClient client, Duration timeout, String... statements) {
        List<Response> responses = new ArrayList<>();
        client.execute(Arrays.stream(statements).map(Statement::new).toList(), timeout, responses::add);
        simulation.runUntil(() -> !responses.isEmpty(), timeout);
        return responses.getFirst();
    }

    private static List<Role> listDedicatedRoles(int nodeId) {
        return SEED_IDS.contains(nodeId)
                ? List.of(Role.CONTROLLER, Role.SHARD, Role.GATEWAY)
                : List.of(Role.PROJECTOR, Role.VIEW, Role.GATEWAY);
    }

    void startNode(int nodeId) {
        nodes.put(nodeId, startProcess(simulation.node(nodeId)));
    }

    /** Returns the cause with which the process on {@code machine} stops. */
    Throwable waitForHalt(SimulatedNode machine) {
        List<Throwable> causes = new ArrayList<>();
        machine.setHaltHandler(causes::add);
        simulation.runUntil(() -> !causes.isEmpty(), RECOVERY_TIMEOUT);
        return causes.getFirst();
    }

    Node startProcess(SimulatedNode machine) {
        int nodeId = machine.nodeId();
        String host = hasStableAddresses ? "node" + nodeId + ".invalid" : machine.getHostName();
        // The count is fixed for a disk, and differs among nodes.
        int shardLaneCount = 1 + nodeId * settings.shardCount() % 3;
        NodeDescriptor descriptor = new NodeDescriptor(
                nodeId,
                rolesByNodeId.apply(nodeId),
                host,
                host + ":1",
                host + ":2",
                host + ":3",
                shardLaneCount,
                /* memoryBytes= */ 0,
                FeatureVersion.SUPPORTED);
        return startProcess(machine, descriptor);
    }

    /** Starts a gateway as {@code lockstep gateway} does. It does not belong to {@link #nodeIds}. */
    void startSidecar(int nodeId) {
        SimulatedNode machine = simulation.node(nodeId);
        nodes.put(
                nodeId,
                startProcess(
                        machine, NodeDescriptor.createSidecar(nodeId, machine.getHostName(), 1, /* memoryBytes= */ 0)));
    }

    private Node startProcess(SimulatedNode machine, NodeDescriptor descriptor) {
        NodeConfig config = new NodeConfig(
                descriptor,
                hasSoleSeed ? List.of(0) : SEED_IDS,
                hasSoleSeed ? 1 : nodeIds.size(),
                settings,
                Catalog.EMPTY,
                new MemoryPlan.Shares(memoryBytes, descriptor.roles()),
                replication,
                survivingNodeIds,
                tuning);
        NodeRuntime runtime = machine.start(simulation.random().nextInt(1, 5));
        try {
            if (machine.nodeId() == 0 && isCreationPending) {
                isCreationPending = false;
                runtime.disk().open(CreationMarker.FILE_NAME).close();
            }
            return Node.start(runtime, machine.stateStores(), config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the {@code name = value} of a random {@code ALTER SYSTEM SET} that moves replicas. */
    public String drawLayoutChange() {
        RandomGenerator random = simulation.random();
        return switch (random.nextInt(4)) {
            case 0 -> {
                String name = simulation.drawElement(
                        List.of("view_partitions", "view_replicas", "projector_partitions", "projector_replicas"));
                yield name + " = " + random.nextInt(name.endsWith("partitions") ? ClusterSettings.AUTOMATIC : 1, 4);
            }
            case 1 -> "replication_factor = " + random.nextInt(3, 6);
            default ->
                simulation.drawElement(List.of("drain_node", "drain_node", "resume_node")) + " = "
                        + simulation.drawElement(nodeIds);
        };
    }

    /** Does what SIGTERM does. The process ends within a few seconds. */
    void shutDownNode(int nodeId) {
        SimulatedNode machine = simulation.node(nodeId);
        if (machine.isRunning()) {
            LOG.info("At {} ms: shutdown of node {}", NANOSECONDS.toMillis(simulation.nowNanos()), nodeId);
            getNode(nodeId).shutDown(machine::kill);
        }
    }

    /** Ends every process, and makes later starts pass {@code --unsafe-accept-data-loss} if any node is lost. */
    void stopAndLoseNodes(List<Integer> lostNodeIds) {
        nodeIds.forEach(nodeId -> simulation.node(nodeId).crash());
        nodeIds =
                nodeIds.stream().filter(nodeId -> !lostNodeIds.contains(nodeId)).toList();
        setLostNodeIds(lostNodeIds);
    }

    /** Ends every process, and makes later starts pass {@code --unsafe-accept-data-loss} without ids. */
    void stopAndAcceptDataLoss() {
        stopAndLoseNodes(List.of());
        replication = replication.withUnsafeAcceptDataLoss(List.of());
    }

    void setLostNodeIds(List<Integer> lostNodeIds) {
        replication = ReplicationOptions.forMemoryBudget(memoryBytes / 16);
        replication = lostNodeIds.isEmpty() ? replication : replication.withUnsafeAcceptDataLoss(lostNodeIds);
    }

    /** Applies to later starts. */
    void setMemoryBytes(long byteCount) {
        memoryBytes = byteCount;
        replication = ReplicationOptions.forMemoryBudget(byteCount / 4);
    }

    /** Makes later starts pass {@code --surviving-nodes}. */
    void setSurvivingNodeIds(List<Integer> ids) {
        survivingNodeIds = ids;
    }

    /** Makes a replacement advertise the address of the machine that it replaces. */
    void useStableAddresses() {
        hasStableAddresses = true;
    }

    /** Applies to later starts. */
    void setTuning(TuningConfig value) {
        tuning = value;
    }

    /** Runs for a second to see where the nodes send their reports. Replaces the network's interceptor. */
    int findControllerLeaderId() {
        List<Integer> recipientIds = new ArrayList<>();
        simulation.network().setInterceptor((_, destination, message) -> {
            if (message instanceof FeedMessage.GroupReport) {
                recipientIds.add(destination.nodeId());
            }
            return message;
        });
        simulation.runFor(Duration.ofSeconds(1));
        return recipientIds.getLast();
    }

    /** Starts node 0 without the file that lets it create the cluster. */
    void omitCreationMarker() {
        isCreationPending = false;
    }

    /** Makes node 0 the only seed and the only initial node. */
    void useSoleSeed() {
        hasSoleSeed = true;
    }

    void addEmptyNode(int nodeId) {
        simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        nodeIds = Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
    }

    public void startNodesAndWait() {
        waitUntil(RECOVERY_TIMEOUT, () -> {
            // An earlier disk error can still stop a node.
            nodeIds().stream()
                    .filter(nodeId -> !simulation.node(nodeId).isRunning())
                    .forEach(this::startNode);
            List<Integer> laggingIds =
                    nodeIds().stream().filter(nodeId -> !isCaughtUp(nodeId)).toList();
            return laggingIds.isEmpty()
                    ? ""
                    : "liveness: without faults, the following nodes do not catch up: " + laggingIds;
        });
    }

    /** Polls until {@code describeProblem} returns an empty string, and otherwise fails with its last result. */
    public void waitUntil(Duration timeout, Supplier<String> describeProblem) {
        long deadlineNanos = simulation.nowNanos() + timeout.toNanos();
        for (String problem = describeProblem.get(); !problem.isEmpty(); problem = describeProblem.get()) {
            checkState(simulation.nowNanos() < deadlineNanos, "%s after %s", problem, timeout);
            simulation.runFor(POLL_INTERVAL);
        }
    }

    public Response executeAndWait(int nodeId, String... statements) {
        return executeAndWait(nodeId, RECOVERY_TIMEOUT, statements);
    }

    /** Returns the rows of the last statement, and fails unless all succeed. */
    public List<String> executeSql(int nodeId, String... statements) {
        Response response = executeAndWait(nodeId, statements);
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        return response.results().getLast();
    }

    /** Returns the rows of {@code sql}, which sees every acknowledged write. */
    public List<String> executeWithRetries(String sql) {
        List<Response> responses = new ArrayList<>();
        waitUntil(RECOVERY_TIMEOUT, () -> {
            List<Integer> gatewayIds =
                    nodeIds.stream().filter(this::acceptsClients).toList();
            if (gatewayIds.isEmpty()) {
                return "liveness: no node accepts clients";
            }
            responses.add(executeAndWait(
                    simulation.drawElement(gatewayIds), "SET lockstep.read_consistency = 'latest'", sql));
            return responses.getLast().isSuccess() ? "" : "liveness: " + responses.getLast() + " for " + sql;
        });
        return responses.getLast().results().getLast();
    }
}
