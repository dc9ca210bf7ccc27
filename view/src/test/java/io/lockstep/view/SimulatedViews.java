package io.lockstep.view;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.EncodedShape;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.protocol.view.client.RoutingViewClient;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.view.memory.ViewMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Two view replicas of a {@link ViewModel}, a node with only a client, and stand-ins for the projector and controller. */
public final class SimulatedViews {
    static final List<Integer> VIEW_NODE_IDS = List.of(0, 1);
    static final int GATEWAY_NODE_ID = 2;
    static final int PROJECTOR_NODE_ID = 3;
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final long HEAP_BYTES = 8 << 20;
    static final String RETIRED = "retired";

    /** The cut of a result, or the SQLSTATE of a failure. */
    record Result(long cut, @Nullable String failure) {}

    final Simulation simulation;
    final ViewModel model;
    final MutableClusterView cluster;
    final FakeProjector projector;
    /** Applies to the nodes that start later. */
    ReplicaAdmission admission = ReplicaAdmission.UNRESTRICTED;

    private final long memoryBytes;
    private final Map<Integer, ViewHost> hosts = new HashMap<>();
    private final Map<Integer, ViewClient> clients = new HashMap<>();
    private final Map<Integer, Supplier<List<ReplicaProgress>>> progressSources = new HashMap<>();

    SimulatedViews(long seed, long memoryBytes) {
        this(seed, memoryBytes, false);
    }

    SimulatedViews(long seed, long memoryBytes, boolean hasWideRows) {
        this.memoryBytes = memoryBytes;
        simulation = new Simulation(seed);
        model = new ViewModel(seed, hasWideRows);
        cluster = new MutableClusterView(createMetadata(), createCut(0));
        projector = new FakeProjector(simulation.node(PROJECTOR_NODE_ID).start());
        clients.put(
                GATEWAY_NODE_ID,
                new RoutingViewClient(simulation.node(GATEWAY_NODE_ID).start(), 0, cluster, LocalViews.NONE));
        writeCut(hasWideRows ? 300 : 3000);
        VIEW_NODE_IDS.forEach(this::startViewNode);
        VIEW_NODE_IDS.forEach(this::awaitLatestCut);
    }

    void startViewNode(int nodeId) {
        startViewNode(nodeId, memoryBytes);
    }

    void startViewNode(int nodeId, long cacheBytes) {
        NodeRuntime runtime = simulation.node(nodeId).start();
        progressSources.put(nodeId, List::of);
        var host = new ViewHost(
                runtime,
                cluster,
                createReporter(nodeId),
                admission,
                new ViewMemory(cacheBytes, HEAP_BYTES, 0, (cacheBytes + HEAP_BYTES) * 2 / 5),
                TuningConfig.DEFAULT);
        hosts.put(nodeId, host);
        clients.put(nodeId, new RoutingViewClient(runtime, 0, cluster, host));
    }

    long writeCut(int changeCount) {
        appendCut(model.advanceCut(changeCount, 0.8));
        return model.getLatestCut();
    }

    void appendCut(List<Frame> frames) {
        projector.append(frames);
        cluster.publishCut(createCut(frames.getLast().cut()));
    }

    LocalViews.LocalRead prepareLocalRead(int nodeId, ReadShape shape) {
        return requireNonNull(hosts.get(nodeId)).prepare(0, shape);
    }

    boolean isCaughtUp(int nodeId) {
        return requireNonNull(hosts.get(nodeId)).isCaughtUp();
    }

    /** Writes a cut every 100 ms. */
    void writeFor(Duration duration) {
        for (long elapsed = 0; elapsed < duration.toMillis(); elapsed += 100) {
            writeCut(20);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    Optional<ReplicaProgress> findProgress(int nodeId) {
        return requireNonNull(progressSources.get(nodeId)).get().stream().findFirst();
    }

    void awaitLatestCut(int nodeId) {
        simulation.runUntil(
                () -> isCaughtUp(nodeId)
                        && findProgress(nodeId)
                                .filter(progress -> progress.appliedCut() == model.getLatestCut())
                                .isPresent(),
                TIMEOUT);
    }

    void updateDataflow(UnaryOperator<Dataflow> change) {
        ClusterMetadata metadata = cluster.metadata();
        Dataflow dataflow = requireNonNull(metadata.dataflows().get(ViewModel.DATAFLOW_ID));
        cluster.publishMetadata(createMetadata(metadata.version() + 1, metadata.nodes(), change.apply(dataflow)));
    }

    /** Runs {@code operation} on the client's event loop, and simulates until it passes a result to its callback. */
    <T> T call(int nodeId, BiConsumer<ViewClient, Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        simulation
                .node(nodeId)
                .process()
                .loop(0)
                .execute(() -> operation.accept(requireNonNull(clients.get(nodeId)), results::add));
        simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
        return results.getFirst();
    }

    /** Reads as a gateway does, and checks a successful result against the model. */
    Result read(int nodeId, ReadRequest request) {
        ByteWriter rows = new ByteWriter();
        long cut = -1;
        for (ReadRequest next = request; next != null; ) {
            Object outcome = readPage(nodeId, next, rows);
            if (!(outcome instanceof Page page)) {
                return new Result(-1, outcome.toString());
            }
            rows.writeBytes(page.rows());
            cut = page.cut();
            next = page.next();
        }
        assertThat(cut).isBetween(request.cut(), request.isExactCut() ? request.cut() : model.getLatestCut());
        assertThat(rows.toByteArray()).as("node %s, cut %s", nodeId, cut).isEqualTo(model.computeRows(request, cut));
        return new Result(cut, null);
    }

    /** Starts a read without simulating; see {@link #createCallback}. */
    void startRead(int nodeId, ReadRequest request, Consumer<Object> onResult) {
        simulation
                .node(nodeId)
                .process()
                .loop(0)
                .execute(() -> requireNonNull(clients.get(nodeId))
                        .prepare(EncodedShape.of(ViewModel.SHAPE))
                        .read(request, CutPreference.NONE, SECONDS.toNanos(5), LagPolicy.WAIT)
                        .addCallback(createCallback(onResult)));
    }

    private Object readPage(int nodeId, ReadRequest request, ByteWriter rows) {
        return call(nodeId, (client, onResult) -> {
            PreparedRead read = client.prepare(EncodedShape.of(ViewModel.SHAPE));
            Page localPage = read.tryRead(request, CutPreference.NONE, rows);
            if (localPage != null) {
                onResult.accept(localPage);
                return;
            }
            read.read(request, CutPreference.NONE, SECONDS.toNanos(5), LagPolicy.WAIT)
                    .addCallback(createCallback(onResult));
        });
    }

    /** Passes the page, the SQLSTATE or {@link #RETIRED} to {@code onResult}. */
    static BiConsumer<Page, Throwable> createCallback(Consumer<Object> onResult) {
        return (page, failure) -> {
            if (failure instanceof SqlException e) {
                onResult.accept(
                        e.error().equals(ShardResult.STALE_PLAN)
                                ? RETIRED
                                : e.error().sqlState());
            } else {
                onResult.accept(page);
            }
        };
    }

    private StatusReporter createReporter(int nodeId) {
        return new StatusReporter() {
            @Override
            public void reportCommit(
                    int shardId,
                    long term,
                    long index,
                    long bulkEntryCount,
                    long catalogVersion,
                    PrepareStatus prepares) {}

            @Override
            public void addProgressSource(Supplier<List<ReplicaProgress>> source) {
                progressSources.put(nodeId, source);
            }

            @Override
            public void addCaughtUpCondition(BooleanSupplier condition) {}

            @Override
            public void addRecoveryCondition(BooleanSupplier condition) {}
        };
    }

    public static Cut createCut(long number) {
        return new Cut(number, 0, 0, new long[1], new long[1]);
    }

    public static ClusterMetadata createMetadata() {
        Map<Integer, ClusterNode> nodes = new TreeMap<>();
        for (int nodeId : VIEW_NODE_IDS) {
            nodes.put(
                    nodeId,
                    new ClusterNode(
                            new NodeDescriptor(nodeId, List.of(Role.VIEW), "", "", "", ""),
                            1,
                            ClusterNode.Liveness.UP,
                            false));
        }
        var definition = new DataflowDefinition(
                ViewModel.DATAFLOW_ID,
                1,
                "priced_items",
                1,
                ViewModel.QUERY,
                ViewModel.KEYS,
                false,
                createCut(ViewModel.START_CUT),
                1,
                1);
        return createMetadata(
                1,
                nodes,
                new Dataflow(
                        definition,
                        List.of(List.of(PROJECTOR_NODE_ID)),
                        List.of(VIEW_NODE_IDS),
                        ViewModel.START_CUT,
                        Dataflow.NEVER));
    }

    private static ClusterMetadata createMetadata(long version, Map<Integer, ClusterNode> nodes, Dataflow dataflow) {
        return new ClusterMetadata(
                1,
                version,
                ClusterSettings.DEFAULT,
                Catalog.EMPTY,
                nodes,
                new GroupPlacement(-1, List.of(), List.of(), List.of(), 0, -1, 0),
                List.of(),
                Map.of(dataflow.id(), dataflow),
                createCut(0));
    }
}
