package io.lockstep.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.host.RaftHost;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.VersionRange;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Production controllers and feeds in the simulator, with fake shards and dataflow replicas that tests can steer. */
final class ControllerCluster {
    static final List<Role> ALL_ROLES = List.of(Role.values());
    static final ClusterSettings SETTINGS = new ClusterSettings(12, 3, 1, ClusterSettings.AUTOMATIC, 1, 2, 20);
    /** Allows 64 dataflows and a catalog of 256 KiB. */
    private static final long NODE_MEMORY_BYTES = 64 << 20;

    private static final ReplicationOptions REPLICATION_OPTIONS = ReplicationOptions.forMemoryBudget(1 << 20);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int HEARTBEATS_PER_SECOND = 5;

    record Member(ControllerHost host, ControllerClient client, FakeShards shards, ReplicationHost replication) {
        ClusterView view() {
            return host.clusterView();
        }
    }

    /** The eventual result of one client call. */
    static final class Result<T> {
        @Nullable
        T value;

        @Nullable
        SqlError error;

        boolean isDone() {
            return value != null || error != null;
        }
    }

    @FunctionalInterface
    interface ClientCall<T> {
        LoopFuture<T> start(ControllerClient client);
    }

    final Simulation simulation;
    final NavigableMap<Integer, Member> members = new TreeMap<>();
    boolean hasCheckpoints = true;
    long scannedRowCount;
    Predicate<Dataflow> isScanning = _ -> false;
    Predicate<Dataflow> hasFailed = _ -> false;
    SqlError injectedFailure = ReplicaFailures.create("injected failure");

    /** If set, it replaces {@link #injectedFailure} for dataflows that are being built. */
    @Nullable
    SqlError injectedBuildFailure;

    IntToLongFunction readLoadByPartition = _ -> 0;

    /** How many cuts the replicas on a node are behind. */
    IntUnaryOperator lagCutsByNodeId = _ -> 0;

    long maxAppliedCut = Long.MAX_VALUE;

    /** What the nodes that start from now on support. */
    VersionRange featureVersions = FeatureVersion.SUPPORTED;

    private final ClusterBootstrap bootstrap;
    private final IntFunction<List<Role>> rolesByNodeId;
    private final Map<ReplicaId, Long> readCosts = new HashMap<>();
    private final Map<Long, Cut> observedCuts = new HashMap<>();

    ControllerCluster(long seed, int nodeCount) {
        this(seed, nodeCount, SETTINGS, _ -> ALL_ROLES);
    }

    ControllerCluster(long seed, int nodeCount, ClusterSettings settings, IntFunction<List<Role>> rolesByNodeId) {

        this.simulation = new Simulation(seed);
        this.bootstrap =
                new ClusterBootstrap(List.of(0, 1, 2), nodeCount, settings, Catalog.EMPTY, false, List.of(), List.of());
        this.rolesByNodeId = rolesByNodeId;
        try {
            simulation.node(0).disk().open(CreationMarker.FILE_NAME).close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        IntStream.range(0, nodeCount).forEach(this::startNode);
        runUntil(() -> members.size() == nodeCount);
        awaitStable();
    }

    void startNode(int nodeId) {
        startNode(nodeId, bootstrap, REPLICATION_OPTIONS);
    }

    void startNodeAcceptingLossOf(int nodeId, List<Integer> lostNodeIds) {
        startNode(
                nodeId,
                new ClusterBootstrap(
                        bootstrap.seedIds(),
                        bootstrap.initialNodeCount(),
                        bootstrap.settings(),
                        bootstrap.catalog(),
                        true,
                        lostNodeIds,
                        List.of()),
                REPLICATION_OPTIONS.withUnsafeAcceptDataLoss(lostNodeIds));
    }

    private void startNode(int nodeId, ClusterBootstrap nodeBootstrap, ReplicationOptions options) {
        NodeRuntime runtime = simulation.node(nodeId).start(1);
        String address = "host" + nodeId + ":1";
        NodeDescriptor descriptor = new NodeDescriptor(
                nodeId,
                rolesByNodeId.apply(nodeId),
                "zone" + nodeId % 3,
                address,
                address,
                address,
                1,
                NODE_MEMORY_BYTES,
                featureVersions);
        ReplicationHost replication =
                RaftHost.open(runtime, Service.REPLICATION.addressOn(nodeId), options, (_, _) -> 0);
        ControllerHost.start(runtime, List.of(replication), nodeBootstrap, descriptor, host -> {
            ClusterView view = host.clusterView();
            host.statusReporter().addProgressSource(() -> listProgress(nodeId, view));
            view.addCutListener(runtime.loop(0), () -> checkCut(view));
            members.put(
                    nodeId,
                    new Member(
                            host,
                            new ControllerClient(runtime, 0, view),
                            new FakeShards(runtime, replication, host),
                            replication));
        });
    }

    void crashNode(int nodeId) {
        simulation.node(nodeId).crash();
        members.remove(nodeId);
    }

    Member getMember(int nodeId) {
        return requireNonNull(members.get(nodeId));
    }

    ClusterMetadata getMetadata() {
        return members.firstEntry().getValue().view().metadata();
    }

    ViewBacklog getViewBacklog() {
        return members.firstEntry().getValue().view().viewBacklog();
    }

    Cut getLatestCut() {
        return members.firstEntry().getValue().view().latestCut();
    }

    int getLeaderId() {
        return getMetadata().controller().leaderId();
    }

    int countLedShards(int nodeId) {
        return Collections.frequency(Lists.transform(getMetadata().shards(), GroupPlacement::leaderId), nodeId);
    }

    List<Dataflow> listDataflows(Dataflow.State state) {
        return getMetadata().dataflows().values().stream()
                .filter(dataflow -> dataflow.state() == state)
                .toList();
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNanos = simulation.nowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.nowNanos())
                    .as(() -> "time; metadata: " + (members.isEmpty() ? "none" : getMetadata()))
                    .isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    /** Waits until the running nodes are up, no replica moves and every shard has a running leader. */
    void awaitStable() {
        runUntil(() ->
                members.values().stream().allMatch(member -> member.host().isCaughtUp())
                        && getMetadata().nodes().values().stream()
                                .allMatch(node -> (node.liveness() == ClusterNode.Liveness.UP)
                                        == members.containsKey(node.nodeId()))
                        && Iterables.all(
                                getMetadata().listGroups(),
                                group -> !group.isMoving() && members.containsKey(group.leaderId())));
    }

    /** Proposes one entry to {@code shardId} and returns its index, or 0 if the shard has no leader. */
    long write(int shardId) {
        return getMetadata().shards().get(shardId).hostNodeIds().stream()
                .filter(members::containsKey)
                .mapToLong(nodeId -> getMember(nodeId).shards().tryWrite(shardId))
                .max()
                .orElse(0);
    }

    void awaitCovered(int shardId, long index) {
        assertThat(index).isPositive();
        runUntil(() -> members.values().stream()
                .allMatch(member -> member.view().latestCut().covers(shardId, index)));
    }

    <T> Result<T> startCall(int nodeId, ClientCall<T> call) {
        Result<T> result = new Result<>();
        call.start(getMember(nodeId).client())
                .addCallbacks(
                        value -> result.value = value, failure -> result.error = SqlException.convertFailure(failure));
        return result;
    }

    <T> T awaitValue(Result<T> result) {
        runUntil(result::isDone);
        assertThat(result.error).isNull();
        return requireNonNull(result.value);
    }

    SqlError awaitError(Result<?> result) {
        runUntil(result::isDone);
        assertThat(result.value).isNull();
        return requireNonNull(result.error);
    }

    <T> T call(ClientCall<T> call) {
        return awaitValue(startCall(members.firstKey(), call));
    }

    Result<Long> startChange(CatalogChange change) {
        return startCall(
                members.lastKey(), client -> client.changeCatalog(change, null).effectiveCut());
    }

    Result<Boolean> startAlterSystem(String name, int value) {
        return startCall(
                members.firstKey(),
                client -> client.alterSystem(name, "" + value).thenApply(_ -> true));
    }

    Table createTable(String name) {
        Table table = Table.of(0, name, List.of(TableColumn.of("id", SqlType.BIGINT, true)), List.of(0));
        awaitValue(startChange(new CatalogChange.CreateTable(table, List.of())));
        return requireNonNull(getMetadata().catalog().findTable(name));
    }

    View createView(String name, Plan plan) {
        awaitValue(startChange(defineView(name, plan)));
        return (View) requireNonNull(getMetadata().catalog().findRelation(name));
    }

    static CatalogChange defineView(String name, Plan plan) {
        return new CatalogChange.CreateView(
                new View(0, name, List.of(ResultColumn.of("id", SqlType.BIGINT)), plan, "", false));
    }

    /** One cut number must have one meaning on every node, and its metadata must be visible first. */
    private void checkCut(ClusterView view) {
        Cut cut = view.latestCut();
        Cut first = observedCuts.computeIfAbsent(cut.number(), _ -> cut);
        checkState(
                Arrays.equals(cut.indexes(), first.indexes()) && Arrays.equals(cut.terms(), first.terms()),
                "cut %s differs between nodes",
                cut.number());
        checkState(
                view.metadata().catalog().version() >= cut.catalogVersion(),
                "cut %s precedes its catalog",
                cut.number());
        Cut previous = observedCuts.getOrDefault(cut.number() - 1, cut);
        for (int shardId = 0; shardId < cut.shardCount(); shardId++) {
            checkState(cut.covers(shardId, previous.index(shardId)), "cut %s lowers shard %s", cut.number(), shardId);
        }
    }

    /** Adds one replica's share of the reads between two heartbeats. */
    private long advanceReadCost(int nodeId, Dataflow dataflow, int partition) {
        long load = readLoadByPartition.applyAsLong(partition)
                / dataflow.viewNodeIds().get(partition).size();
        return readCosts.merge(
                new ReplicaId(dataflow.id(), partition, nodeId), load / HEARTBEATS_PER_SECOND, Long::sum);
    }

    private List<ReplicaProgress> listProgress(int nodeId, ClusterView view) {
        List<ReplicaProgress> replicas = new ArrayList<>();
        for (Dataflow dataflow : view.metadata().dataflows().values()) {
            long cutNumber = isScanning.test(dataflow)
                    ? ReplicaProgress.NO_CUT
                    : Math.min(maxAppliedCut, view.latestCut().number() - lagCutsByNodeId.applyAsInt(nodeId));
            SqlError injected = injectedBuildFailure != null && dataflow.state() == Dataflow.State.BUILDING
                    ? injectedBuildFailure
                    : injectedFailure;
            SqlError failure = hasFailed.test(dataflow) ? injected : null;
            for (Role role : List.of(Role.PROJECTOR, Role.VIEW)) {
                for (int partition = 0; partition < dataflow.getNodeIds(role).size(); partition++) {
                    if (dataflow.getNodeIds(role).get(partition).contains(nodeId)) {
                        replicas.add(new ReplicaProgress(
                                dataflow.id(),
                                role,
                                partition,
                                cutNumber,
                                failure == null && hasCheckpoints ? cutNumber : ReplicaProgress.NO_CUT,
                                scannedRowCount,
                                0,
                                failure,
                                role == Role.VIEW ? advanceReadCost(nodeId, dataflow, partition) : 0,
                                /* hasRowErrors= */ false,
                                ReplicaProgress.NO_PIN));
                    }
                }
            }
        }
        return replicas;
    }
}
