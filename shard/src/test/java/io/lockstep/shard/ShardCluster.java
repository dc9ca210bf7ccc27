package io.lockstep.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.host.RaftHost;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.shard.leader.LeaderMemory;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import io.lockstep.storage.StateStoreFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three simulated nodes with Raft and the shard role, a client node, and a stand-in controller that never fails. */
final class ShardCluster {
    static final int SHARD_COUNT = 4;
    static final List<Integer> NODE_IDS = List.of(0, 1, 2);
    static final int CLIENT_NODE_ID = 3;
    static final StatementOptions OPTIONS = new StatementOptions(0, null, 5000, 0);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final Simulation simulation;
    final MutableClusterView view;
    final NodeRuntime clientRuntime;
    final ShardClient client;
    final ShardScanner scanner;
    final List<MemoryPool> writeSetPools = new ArrayList<>();
    /** Cuts do not advance for these shards. */
    final Set<Integer> delayedShardIds = new HashSet<>();

    private final Map<Integer, ShardHost> hosts = new TreeMap<>();
    private final long[] terms = new long[SHARD_COUNT];
    private final long[] indexes = new long[SHARD_COUNT];
    private final int[] leaderIds = new int[SHARD_COUNT];
    private final int memoryBytes;
    private Catalog catalog = Catalog.EMPTY;

    ShardCluster(long seed, String... schema) {
        this(seed, 16 << 20, schema);
    }

    ShardCluster(long seed, int memoryBytes, String... schema) {
        this.memoryBytes = memoryBytes;
        simulation = new Simulation(seed);
        view = new MutableClusterView(createMetadata(), Cut.createEmpty(0, 0, 0, SHARD_COUNT));
        clientRuntime = simulation.node(CLIENT_NODE_ID).start();
        client = new ShardClient(clientRuntime, 0, view);
        scanner = new ShardScanner(clientRuntime, 0, view);
        List.of(schema).forEach(this::applyDdl);
        NODE_IDS.forEach(this::startNode);
        publishCuts();
        awaitCaughtUp();
    }

    void startNode(int nodeId) {
        startNode(nodeId, UnaryOperator.identity());
    }

    void startNode(int nodeId, UnaryOperator<StateStoreFactory> storeDecorator) {
        NodeRuntime runtime = simulation.node(nodeId).start();
        ReplicationHost replication = RaftHost.open(
                runtime,
                Service.REPLICATION.addressOn(nodeId),
                ReplicationOptions.forMemoryBudget(1 << 20),
                (_, _) -> 0);
        writeSetPools.add(new MemoryPool("write_sets", 24 << 20));
        hosts.put(
                nodeId,
                new ShardHost(
                        runtime,
                        new ShardLane(0, 1),
                        replication,
                        storeDecorator.apply(simulation.node(nodeId).stateStores()),
                        view,
                        new PositionRecorder(nodeId),
                        new LeaderMemory(writeSetPools.getLast(), new MemoryPool("open_transactions", 24 << 20)),
                        memoryBytes));
    }

    void awaitCaughtUp() {
        simulation.runUntil(() -> hosts.values().stream().allMatch(ShardHost::isCaughtUp), TIMEOUT);
    }

    int getLeaderId(long shardKey) {
        return leaderIds[getShardId(shardKey)];
    }

    static int getShardId(long shardKey) {
        return KeyCodec.partitionOfValue(shardKey, SHARD_COUNT);
    }

    void applyDdl(String sql) {
        applyChange(((Command.Ddl) analyze(sql)).change());
    }

    /** Changes the schema of later plans. The nodes learn of it with the next published change. */
    void applyUnpublishedDdl(String sql) {
        catalog = catalog.apply(((Command.Ddl) analyze(sql)).change());
    }

    void applyChange(CatalogChange change) {
        catalog = catalog.apply(change);
        view.publishMetadata(createMetadata());
    }

    ShardStatement prepare(String sql, Object... parameters) {
        ShardPlan plan = switch (analyze(sql)) {
            case Command.Write write -> ShardPlan.ofWrite(catalog, write.plan());
            case Command query -> ShardPlan.ofQuery(catalog, ScanQuery.match(((Command.Query) query).plan()));
        };
        return new ShardStatement(plan, parameters);
    }

    List<ShardStatement> prepareAll(String... statements) {
        return Stream.of(statements).map(sql -> prepare(sql)).toList();
    }

    ShardResult execute(long shardKey, String... statements) {
        return await(callback ->
                submitTransaction(KeyCodec.encodeValue(shardKey), prepareAll(statements), OPTIONS, callback));
    }

    /** Sends a whole transaction in one request, as the gateway does. */
    void submitTransaction(
            byte[] shardKey,
            List<ShardStatement> statements,
            StatementOptions options,
            Consumer<ShardResult> callback) {
        ShardTransaction transaction = client.begin(List.of(shardKey), _ -> true);
        transaction.commit(statements, options, result -> {
            transaction.rollback();
            callback.accept(result);
        });
    }

    static void addRow(ParameterBatch batch, byte[] shardKey, Object[] values) {
        byte[] row = RowCodec.encode(values);
        batch.add(shardKey, row, 0, row.length);
    }

    void submitBatch(ShardPlan plan, ParameterBatch batch, Consumer<ShardResult> callback) {
        client.begin(batch.listShardKeys(), _ -> true)
                .commit(List.of(new ShardStatement(plan, new byte[0], batch.toPackedRows(), false)), OPTIONS, callback);
    }

    ShardResult commit(long shardKey, String... statements) {
        ShardResult result = execute(shardKey, statements);
        assertThat(result.error()).isNull();
        return result;
    }

    SqlError fail(long shardKey, String... statements) {
        SqlError error = execute(shardKey, statements).error();
        assertThat(error).isNotNull();
        return error;
    }

    List<String> query(long shardKey, String sql) {
        ShardResult result = await(callback -> client.read(KeyCodec.encodeValue(shardKey), prepareAll(sql), OPTIONS)
                .addCallback((value, _) -> callback.accept(value)));
        assertThat(result.error()).isNull();
        return formatRows(result);
    }

    static List<String> formatRows(ShardResult result) {
        return result.statements().getLast().decodeRows().stream()
                .map(Arrays::toString)
                .toList();
    }

    Cut awaitCut() {
        simulation.runFor(Duration.ofMillis(50));
        return view.latestCut();
    }

    /** Scans all shards in pages of a few rows, or throws the error. */
    List<Object[]> scan(Cut cut, int storageId) {
        return scan(cut, storageId, ShardMessage.ScanRequest.Access.FORWARD);
    }

    List<Object[]> scan(Cut cut, int storageId, ShardMessage.ScanRequest.Access access) {
        List<Object[]> rows = new ArrayList<>();
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            for (byte[] key = {}; key != null; ) {
                ScanPage page = scanPage(cut, shardId, storageId, key, access);
                rows.addAll(PackedRows.decode(page.packedRows()));
                key = page.nextKey();
            }
        }
        return rows;
    }

    private ScanPage scanPage(
            Cut cut, int shardId, int storageId, byte[] nextKey, ShardMessage.ScanRequest.Access access) {
        boolean isBackward = access == ShardMessage.ScanRequest.Access.BACKWARD;
        Object outcome = await(callback -> scanner.scan(
                new ShardMessage.ScanRequest(
                        cut,
                        shardId,
                        storageId,
                        isBackward ? KeyRange.ALL.start() : nextKey,
                        isBackward && nextKey.length > 0 ? nextKey : KeyRange.ALL.end(),
                        64,
                        access,
                        null),
                callback::accept,
                callback::accept));
        if (outcome instanceof SqlError error) {
            throw new SqlException(error);
        }
        return (ScanPage) outcome;
    }

    int getStorageId(String tableName) {
        return catalog.findTable(tableName).storageId();
    }

    <T> T await(Consumer<Consumer<T>> request) {
        List<T> results = new ArrayList<>();
        clientRuntime.loop(0).execute(() -> request.accept(results::add));
        simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
        return results.getFirst();
    }

    private Command analyze(String sql) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse(sql), List.of())
                .command();
    }

    private ClusterMetadata createMetadata() {
        List<GroupPlacement> shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId -> GroupPlacement.create(shardId, NODE_IDS))
                .toList();
        return new ClusterMetadata(
                1,
                catalog.version(),
                new ClusterSettings(SHARD_COUNT, 3, 1, 0, 1, 2, 300),
                catalog,
                Map.of(),
                GroupPlacement.create(GroupPlacement.CONTROLLER_GROUP_ID, NODE_IDS),
                shards,
                Map.of(),
                Cut.createEmpty(0, 0, 0, SHARD_COUNT));
    }

    private void publishCuts() {
        Cut previous = view.latestCut();
        Cut next = new Cut(previous.number() + 1, catalog.version(), 0, terms.clone(), indexes.clone());
        for (int shardId : delayedShardIds) {
            next.terms()[shardId] = previous.term(shardId);
            next.indexes()[shardId] = previous.index(shardId);
        }
        if (!Arrays.equals(next.indexes(), previous.indexes())) {
            view.publishCut(next);
        }
        simulation.schedule(MILLISECONDS.toNanos(5), this::publishCuts);
    }

    private final class PositionRecorder implements StatusReporter {
        private final int nodeId;

        PositionRecorder(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public void reportCommit(
                int shardId, long term, long index, long bulkEntryCount, long catalogVersion, PrepareStatus prepares) {
            if (index > indexes[shardId]) {
                terms[shardId] = term;
                indexes[shardId] = index;
                leaderIds[shardId] = nodeId;
            }
        }

        @Override
        public void addProgressSource(Supplier<List<ReplicaProgress>> source) {}

        @Override
        public void addCaughtUpCondition(BooleanSupplier condition) {}

        @Override
        public void addRecoveryCondition(BooleanSupplier condition) {}
    }
}
