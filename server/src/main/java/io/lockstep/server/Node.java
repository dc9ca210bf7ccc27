package io.lockstep.server;

import static java.util.Objects.requireNonNull;

import io.lockstep.audit.AuditHost;
import io.lockstep.controller.ControllerHost;
import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.gateway.Gateway;
import io.lockstep.gateway.lane.GatewayMemory;
import io.lockstep.projector.ProjectorHost;
import io.lockstep.projector.ProjectorMemory;
import io.lockstep.projector.input.InputMemory;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.client.RoutingViewClient;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.shard.leader.LeaderMemory;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.view.ViewHost;
import io.lockstep.view.memory.ViewMemory;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Wires the roles of one node. The same class runs in a real process and in the simulator. */
public final class Node {

    private final NodeRuntime runtime;
    private final StateStoreFactory stores;
    private final NodeConfig config;
    private final NodeMemory memory;
    private final ShardLanes shardLanes;
    private volatile @Nullable ControllerHost controller;
    private volatile @Nullable Gateway gateway;
    private volatile @Nullable CrashLoopGuard crashLoopGuard;
    private volatile boolean isShuttingDown;

    private Node(NodeRuntime runtime, StateStoreFactory stores, NodeConfig config, NodeMemory memory)
            throws IOException {
        this.runtime = runtime;
        this.stores = stores;
        this.config = config;
        this.memory = memory;
        memory.startTimer(runtime.loop(0));
        this.shardLanes = new ShardLanes(runtime, config.descriptor().shardLaneCount(), config.replication());
    }

    /**
     * Recovers from disk and starts joining the cluster. Call it before the loops run.
     */
    static Node start(NodeRuntime runtime, StateStoreFactory stores, NodeConfig config, NodeMemory memory)
            throws IOException {
        Node node = new Node(runtime, stores, config, memory);
        ClusterBootstrap bootstrap = new ClusterBootstrap(
                config.seedIds(),
                config.initialNodeCount(),
                config.initialSettings(),
                config.initialCatalog(),
                config.replication().acceptDataLoss(),
                config.replication().lostNodeIds(),
                config.survivingNodeIds());
        ControllerHost.start(
                runtime, node.shardLanes.replicationHosts(), bootstrap, config.descriptor(), node::startRoles);
        return node;
    }

    /** Starts a node whose runtime has memory pools of its own, as a simulated one does. */
    public static Node start(NodeRuntime runtime, StateStoreFactory stores, NodeConfig config) throws IOException {
        return start(runtime, stores, config, new NodeMemory(config.memory(), runtime.metrics()));
    }

    /** Returns the acceptor of client connections, once this node has joined the cluster. Thread-safe. */
    public @Nullable Function<Connection, ConnectionHandler> clientAcceptor() {
        return gateway == null ? null : gateway::accept;
    }

    /** Moves work to the other nodes, and runs {@code onFinished} when the process should end. Thread-safe. */
    public void shutDown(Runnable onFinished) {
        isShuttingDown = true;
        if (controller == null) {
            onFinished.run();
        } else {
            requireNonNull(crashLoopGuard).recordShutdown();
            GracefulShutdown.start(
                    runtime,
                    controller.clusterView(),
                    shardLanes.replicationHosts(),
                    requireNonNull(gateway),
                    controller::releaseLease,
                    onFinished);
        }
    }

    /** Returns whether every replica on this node has caught up, and the node is not shutting down. Thread-safe. */
    public boolean isCaughtUp() {
        return controller != null && controller.isCaughtUp();
    }

    /** Returns whether this node is still catching up while another gateway is up. Thread-safe. */
    public boolean shouldDeferClients() {
        return controller != null
                && !controller.isCaughtUp()
                && controller.clusterView().metadata().nodes().values().stream()
                        .anyMatch(node -> node.hasRole(Role.GATEWAY)
                                && node.isUp()
                                && !node.descriptor().isSidecar());
    }

    private void startRoles(ControllerHost joined) {
        ClusterView cluster = joined.clusterView();
        StatusReporter reporter = joined.statusReporter();
        reporter.addCaughtUpCondition(() -> !isShuttingDown);
        LongTaskExchange.start(runtime, cluster);
        if (config.hasRole(Role.SHARD)) {
            shardLanes.startShards(
                    stores,
                    cluster,
                    reporter,
                    new LeaderMemory(
                            memory.createPool(MemoryPlan.Pool.WRITE_SETS),
                            memory.createPool(MemoryPlan.Pool.OPEN_TRANSACTIONS)),
                    config.memory().getBudget(Role.SHARD));
        }
        var guard = new CrashLoopGuard(runtime, cluster, joined::listProgress);
        crashLoopGuard = guard;
        if (config.hasRole(Role.PROJECTOR)) {
            ProjectorHost projector = new ProjectorHost(runtime, stores, cluster, guard, createProjectorMemory());
            reporter.addProgressSource(projector::listProgress);
            reporter.addRecoveryCondition(projector::isCaughtUp);
        }
        LocalViews views = startViews(cluster, reporter, guard);
        AuditHost.start(runtime, cluster, config.memory().auditBytes());
        var forwardedReads = new RoutingViewClient.NodeState();
        gateway = new Gateway(
                runtime,
                cluster,
                lane -> new RoutingViewClient(runtime, lane, cluster, views, forwardedReads),
                lane -> new ShardClient(runtime, lane, cluster, shardLanes::getVoterTerm),
                new GatewayMemory(
                        memory.createPool(MemoryPlan.Pool.QUERY_OPERATORS),
                        memory.createPool(MemoryPlan.Pool.QUERY_SCAN_PAGES),
                        memory.createPool(MemoryPlan.Pool.WIDE_ROWS),
                        memory.createPool(MemoryPlan.Pool.SESSIONS),
                        memory.createSocketOutputPool()),
                config.tuning());
        controller = joined;
    }

    private ProjectorMemory createProjectorMemory() {
        return new ProjectorMemory(
                config.memory().getBudget(Role.PROJECTOR),
                new InputMemory(
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_ENTRIES),
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_CUTS),
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_SPILLED_PAGES),
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_SCAN_PAGES),
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_WIDE_SCAN_PAGES),
                        memory.createPool(MemoryPlan.Pool.PROJECTOR_MERGED_CHANGES)),
                config.tuning().outputRetentionBytes());
    }

    private LocalViews startViews(ClusterView cluster, StatusReporter reporter, ReplicaAdmission admission) {
        if (!config.hasRole(Role.VIEW)) {
            return LocalViews.NONE;
        }
        ViewHost views = new ViewHost(
                runtime,
                cluster,
                reporter,
                admission,
                new ViewMemory(
                        config.memory().viewCacheBytes(),
                        config.memory().viewHeapBytes(),
                        config.memory().viewMetadataBytes(),
                        config.memory().viewUnevictableBytes()),
                config.tuning());
        reporter.addRecoveryCondition(views::isCaughtUp);
        return views;
    }
}
