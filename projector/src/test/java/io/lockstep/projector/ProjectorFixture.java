package io.lockstep.projector;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.lockstep.projector.input.InputMemory;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.StateStoreFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pairs of projector nodes in a simulation. Node 0 stands in for the shards, the controller and the view replicas. */
final class ProjectorFixture {
    static final ImmutableList<Integer> PROJECTOR_NODE_IDS = ImmutableList.of(1, 2);

    private static final int MIN_SHARD_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** A dataflow and the models of its view partitions. */
    record MaintainedView(String query, Plan plan, List<ViewModel> partitions) {
        boolean hasApplied(long cut) {
            return partitions.stream().allMatch(partition -> partition.appliedCut() >= cut);
        }

        long countChanges() {
            return partitions.stream().mapToLong(ViewModel::changeCount).sum();
        }
    }

    final Simulation simulation;
    final FakeShards shards;

    /** The input pools of the projectors that have been started. */
    final List<MemoryPool> pools = new ArrayList<>();

    int compilerVersion = DataflowDefinition.COMPILER_VERSION;
    int fanOutBudgetRows;
    ReplicaAdmission admission = ReplicaAdmission.UNRESTRICTED;
    UnaryOperator<StateStoreFactory> storeDecorator = UnaryOperator.identity();
    private final NodeRuntime driver;
    private final long memoryBytes;
    private final Map<Integer, ClusterNode> nodes = new TreeMap<>();
    private final StreamSubscriber subscriber;
    private final Map<Long, Dataflow> dataflows = new TreeMap<>();
    private final Map<Integer, Supplier<List<ReplicaProgress>>> progressSources = new HashMap<>();
    private final List<MaintainedView> views = new ArrayList<>();
    private final MutableClusterView cluster;
    private Catalog catalog = Catalog.EMPTY;
    private Cut retainedCut;
    private int usedPairCount;

    ProjectorFixture(long seed, long memoryBytes) {
        this(seed, memoryBytes, 1);
    }

    /** Creates the tables a, b and c, each with the columns (id, ref, amount, label). */
    ProjectorFixture(long seed, long memoryBytes, int nodePairCount) {
        usedPairCount = nodePairCount;
        this.memoryBytes = memoryBytes;
        simulation = new Simulation(seed);
        driver = simulation.node(0).start();
        shards = new FakeShards(driver, Math.max(MIN_SHARD_COUNT, nodePairCount));
        retainedCut = Cut.createEmpty(0, 0, 0, shards.shardCount());
        for (String name : List.of("a", "b", "c")) {
            var create = (Command.Ddl) analyze(
                    "CREATE TABLE " + name + " (id bigint PRIMARY KEY, ref bigint, amount numeric, label text)");
            catalog = catalog.apply(requireNonNull(create.change()));
        }
        cluster = new MutableClusterView(createMetadata(), retainedCut);
        subscriber = new StreamSubscriber(driver.network(), 0, cluster);
        IntStream.rangeClosed(1, 2 * nodePairCount).forEach(this::startProjector);
    }

    void startProjector(int nodeId) {
        startProjector(nodeId, 2);
    }

    void startProjector(int nodeId, int loopCount) {
        SimulatedNode node = simulation.node(nodeId);
        var host = new ProjectorHost(
                node.start(loopCount), storeDecorator.apply(node.stateStores()), cluster, admission, createMemory());
        progressSources.put(nodeId, host::listProgress);
    }

    private ProjectorMemory createMemory() {

        return new ProjectorMemory(
                memoryBytes,
                Integer.MAX_VALUE,
                new InputMemory(
                        createPool("entries"),
                        createPool("cuts"),
                        createPool("spilled_pages"),
                        createPool("scan_pages"),
                        createPool("wide_scan_pages"),
                        createPool("merged_changes")),
                TuningConfig.DEFAULT.outputRetentionBytes());
    }

    private MemoryPool createPool(String name) {
        pools.add(new MemoryPool(name, memoryBytes / 8));
        return pools.getLast();
    }

    List<ReplicaProgress> getProgress(int nodeId) {
        return requireNonNull(progressSources.get(nodeId)).get();
    }

    /** Starts a dataflow for an index on the first column of {@code query}. */
    MaintainedView createView(String query, boolean isFlat, int projectorPartitions, int viewPartitions) {
        publishCut();
        Plan plan = ((Command.Query) analyze(query)).plan();
        List<SortKey> keys = List.of(SortKey.ascending(0));
        var definition = new DataflowDefinition(
                dataflows.size() + 1,
                1,
                query,
                1,
                plan,
                keys,
                isFlat,
                cluster.latestCut(),
                projectorPartitions,
                viewPartitions,
                compilerVersion,
                fanOutBudgetRows,
                /* restoreTarget= */ null,
                fanOutBudgetRows == 0 ? null : IndexLayout.choose(plan, keys, isFlat, viewPartitions, 2));
        var dataflow = new Dataflow(
                definition, listReplicaSets(projectorPartitions), List.of(), Dataflow.NEVER, Dataflow.NEVER);
        dataflows.put(definition.id(), dataflow);
        cluster.publishMetadata(createMetadata());
        views.add(new MaintainedView(
                query,
                plan,
                IntStream.range(0, viewPartitions)
                        .mapToObj(partition -> new ViewModel(dataflow, partition, subscriber, cluster))
                        .toList()));
        return views.getLast();
    }

    /** Replaces the projectors of all dataflows at once by those of the first {@code pairCount} pairs. */
    void usePairs(int pairCount) {
        usedPairCount = pairCount;
        dataflows.replaceAll((_, dataflow) -> dataflow.withPlacement(
                listReplicaSets(dataflow.projectorNodeIds().size()), dataflow.viewNodeIds()));
        cluster.publishMetadata(createMetadata());
    }

    private List<List<Integer>> listReplicaSets(int partitionCount) {
        return IntStream.range(0, partitionCount)
                .map(partition -> partition % usedPairCount)
                .mapToObj(pair -> List.of(2 * pair + 1, 2 * pair + 2))
                .toList();
    }

    /** Publishes that a projector node is up, with this share of its capacity. */
    void setCapacityPercent(int nodeId, int percent) {
        var descriptor = new NodeDescriptor(nodeId, List.of(Role.PROJECTOR), "", "", "", "");
        nodes.put(nodeId, new ClusterNode(descriptor, 1, ClusterNode.Liveness.UP, false).withCapacityPercent(percent));
        cluster.publishMetadata(createMetadata());
    }

    void upsertRow(String table, long id, @Nullable Long ref, @Nullable String amount, @Nullable String label) {
        shards.writeRow(requireNonNull(catalog.findTable(table)), id, new Object[] {
            id, ref, amount == null ? null : new BigDecimal(amount), label
        });
    }

    void deleteRow(String table, long id) {
        shards.writeRow(requireNonNull(catalog.findTable(table)), id, null);
    }

    void publishCut() {
        cluster.publishCut(shards.createCut(cluster.latestCut().number() + 1));
    }

    /** Makes all dataflows merge the following cuts, until {@link #closeMergedSpan}. */
    void openMergedSpan() {
        updateMergedCuts(cuts -> cuts.openAt(cluster.latestCut().number() + 1));
    }

    /** Opens a span of merged cuts for one dataflow, or closes its open one. */
    void toggleMergedSpan(long dataflowId) {
        Dataflow dataflow = requireNonNull(dataflows.get(dataflowId));
        MergedCuts cuts = dataflow.mergedCuts();
        long cut = cluster.latestCut().number();
        dataflows.put(
                dataflowId,
                dataflow.withMergedCuts(
                        cuts.findStepEnd(cut + 1) == MergedCuts.OPEN ? cuts.closeAt(cut) : cuts.openAt(cut + 1)));
        cluster.publishMetadata(createMetadata());
    }

    void closeMergedSpan() {
        updateMergedCuts(cuts -> cuts.closeAt(cluster.latestCut().number()));
    }

    /** Does what the controller does for a stage that waits to defer a fan-out, and returns whether there was one. */
    boolean announceBacklogSpan() {
        for (Supplier<List<ReplicaProgress>> source : progressSources.values()) {
            for (ReplicaProgress replica : source.get()) {
                Dataflow dataflow = requireNonNull(dataflows.get(replica.dataflowId()));
                long deferredCut = replica.fanOut().deferredCut();
                if (deferredCut != ReplicaProgress.NO_CUT
                        && dataflow.mergedCuts().findSpan(deferredCut) == null
                        && views.get((int) dataflow.id() - 1).hasApplied(deferredCut - 1)) {
                    MergedCuts spans = dataflow.mergedCuts()
                            .addBacklogSpan(deferredCut, cluster.latestCut().number() + 1);
                    dataflows.put(dataflow.id(), dataflow.withMergedCuts(spans));
                    cluster.publishMetadata(createMetadata());
                    publishCut();
                    return true;
                }
            }
        }
        return false;
    }

    /** Announces spans until all views have applied the latest cut, and returns their number. */
    int resolveDeferredFanOuts() {
        int spanCount = 0;
        for (Duration waited = Duration.ZERO; computeLagCuts() > 0; waited = waited.plus(POLL_INTERVAL)) {
            assertThat(waited).as("the wait for the views").isLessThan(TIMEOUT);
            simulation.runFor(POLL_INTERVAL);
            spanCount += announceBacklogSpan() ? 1 : 0;
        }
        return spanCount;
    }

    void compactMergedSpans() {
        updateMergedCuts(cuts -> cuts.compactBefore(cluster.latestCut().number() + 1));
    }

    private void updateMergedCuts(UnaryOperator<MergedCuts> update) {
        dataflows.replaceAll((_, dataflow) -> dataflow.withMergedCuts(update.apply(dataflow.mergedCuts())));
        cluster.publishMetadata(createMetadata());
    }

    /** Activates a dataflow at its start cut, and announces that active ones need no cut before the latest. */
    void releaseOutputOfActiveDataflow(long dataflowId) {
        Dataflow built = requireNonNull(dataflows.get(dataflowId));
        DataflowDefinition definition = built.definition();
        dataflows.put(
                dataflowId,
                new Dataflow(
                        definition,
                        built.projectorNodeIds(),
                        built.viewNodeIds(),
                        definition.startCut().number(),
                        Dataflow.NEVER));
        cluster.publishMetadata(createMetadata());
        long cut = cluster.latestCut().number();
        cluster.publishViewBacklog(new ViewBacklog(cut, 0, List.of(), Map.of(), Map.of(), Map.of(), List.of(), cut));
    }

    long getStartCut(long dataflowId) {
        return requireNonNull(dataflows.get(dataflowId)).definition().startCut().number();
    }

    /** Discards the shard logs and releases the projectors' output up to the latest cut. */
    void discardHistory() {
        retainedCut = cluster.latestCut();
        shards.truncateLogs(retainedCut);
        cluster.publishMetadata(createMetadata());
    }

    /** Returns how many cuts the slowest view partition is behind. */
    long computeLagCuts() {
        return cluster.latestCut().number()
                - views.stream()
                        .flatMap(view -> view.partitions().stream())
                        .mapToLong(ViewModel::appliedCut)
                        .min()
                        .orElseThrow();
    }

    void publishCutAndAwaitViews() {
        publishCut();
        long cut = cluster.latestCut().number();
        for (MaintainedView view : views) {
            view.partitions()
                    .forEach(partition -> assertThat(
                                    simulation.tryRunUntil(() -> partition.appliedCut() == cut, TIMEOUT))
                            .as("%s reaches cut %s", view.query(), cut)
                            .isTrue());
        }
    }

    void assertViewsAreExact() {
        publishCutAndAwaitViews();
        for (MaintainedView view : views) {
            assertThat(formatRows(view.partitions().stream().flatMap(ViewModel::readRows)))
                    .as("%s", view.query())
                    .isEqualTo(formatRows(executeBatch(view.plan()).stream()));
        }
    }

    private List<Object[]> executeBatch(Plan plan) {
        ScanProvider scans = query -> RowSource.of(shards.getRows(((Plan.TableScan) query.scan()).table()));
        var execution = new QueryExecution(
                plan,
                EvaluationContext.EMPTY,
                scans,
                new ExecutionResources(
                        driver.loop(0), driver.disk(), new MemoryPool("operators", 1L << 30), TuningConfig.DEFAULT));
        List<RowPage> pages = new ArrayList<>();
        while (pages.isEmpty() || !pages.getLast().isLast()) {
            int pageCount = pages.size();
            execution.fetch(pages::add, error -> {
                throw new SqlException(error);
            });
            simulation.runUntil(() -> pages.size() > pageCount, TIMEOUT);
        }
        return pages.stream().flatMap(page -> page.rows().stream()).toList();
    }

    private static List<String> formatRows(Stream<Object[]> rows) {
        return rows.map(Arrays::toString).sorted().toList();
    }

    private Command analyze(String sql) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse(sql), List.of())
                .command();
    }

    private ClusterMetadata createMetadata() {
        List<GroupPlacement> groups = IntStream.range(0, shards.shardCount())
                .mapToObj(shardId -> GroupPlacement.create(shardId, List.of(0)))
                .toList();
        return new ClusterMetadata(
                1,
                1,
                ClusterSettings.DEFAULT,
                catalog,
                new TreeMap<>(nodes),
                groups.getFirst(),
                groups,
                new TreeMap<>(dataflows),
                retainedCut);
    }
}
