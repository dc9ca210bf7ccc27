package io.lockstep.gateway;

import io.lockstep.gateway.activity.CoarseClock;
import io.lockstep.gateway.activity.StatementStatistics;
import io.lockstep.gateway.frontend.ActivityService;
import io.lockstep.gateway.frontend.ClientRegistry;
import io.lockstep.gateway.frontend.LaneBackend;
import io.lockstep.gateway.lane.ConfirmationWaiters;
import io.lockstep.gateway.lane.ConfirmedCuts;
import io.lockstep.gateway.lane.CutWaiters;
import io.lockstep.gateway.lane.ExportPins;
import io.lockstep.gateway.lane.GatewayMemory;
import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.lane.LeaseWaiters;
import io.lockstep.gateway.lane.NodeResources;
import io.lockstep.gateway.lane.SequenceCache;
import io.lockstep.gateway.lane.TokenReporter;
import io.lockstep.gateway.lane.TurnQueue;
import io.lockstep.gateway.lane.WritePacer;
import io.lockstep.gateway.statement.StatementCache;
import io.lockstep.pgwire.BufferPool;
import io.lockstep.pgwire.ScramVerifier;
import io.lockstep.protocol.activity.ActivityClient;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Privilege;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The role that serves SQL clients. It has no durable state, and each connection stays on one event loop. */
public final class Gateway {
    /** The administrator of a new cluster. */
    public static final String BOOTSTRAP_USER = "lockstep";

    private static final long BYTES_PER_TABLE_SCAN = 2 << 20;
    private static final long MIN_STATEMENT_CACHE_BYTES = 1 << 20;
    private static final long MAX_STATEMENT_CACHE_BYTES = 16 << 20;
    private static final int MIN_CONCURRENT_TABLE_SCANS = 32;

    private final NodeRuntime runtime;
    private final ClusterView cluster;
    private final IntFunction<ViewClient> viewClients;
    private final IntFunction<ShardClient> shardClients;
    private final NodeResources resources;
    private final ClientRegistry clients;
    /** Each element is created and used by the event loop with its index. */
    private final @Nullable LaneBackend[] backends;

    /**
     * Creates the role.
     *
     * @param viewClients creates the client of a lane, and is called on that lane's loop
     * @param shardClients the same for shards
     */
    public Gateway(
            NodeRuntime runtime,
            ClusterView cluster,
            IntFunction<ViewClient> viewClients,
            IntFunction<ShardClient> shardClients,
            GatewayMemory memory,
            TuningConfig tuning) {
        this.runtime = runtime;
        this.cluster = cluster;
        this.viewClients = viewClients;
        this.shardClients = shardClients;
        Semaphore scanPermits = new Semaphore(Math.clamp(
                memory.operators().getCapacityBytes() / BYTES_PER_TABLE_SCAN,
                MIN_CONCURRENT_TABLE_SCANS,
                Integer.MAX_VALUE));
        this.resources = new NodeResources(
                new GatewayMetrics(runtime.metrics()),
                memory,
                scanPermits,
                new SequenceCache(),
                new ConfirmedCuts(runtime, cluster),
                tuning,
                runtime.loop(0).wallClockMicros());
        this.backends = new LaneBackend[runtime.loopCount()];
        this.clients = new ClientRegistry(cluster, runtime.nodeId());
        ActivityService.start(runtime, clients, resources.metrics(), index -> backends[index]);
        var _ = runtime.metrics().gauge("lockstep.gateway.connections", clients, ClientRegistry::size);
    }

    /** Returns the catalog of a new cluster, whose only user is {@link #BOOTSTRAP_USER}. */
    public static Catalog createInitialCatalog(String password, RandomGenerator secretRandom) {
        String verifier = ScramVerifier.fromPassword(password, secretRandom).encode();
        return Catalog.EMPTY
                .apply(new CatalogChange.CreateUser(BOOTSTRAP_USER, verifier, Privilege.ADMIN))
                .withDefinitions(List.of(new Declaration.Database(Map.of(), /* foldsUnicodeCase= */ true)))
                .withVersion(0);
    }

    /** Starts serving {@code connection}. Call it on the connection's event loop. */
    public ConnectionHandler accept(Connection connection) {
        int index = connection.lane() % backends.length;
        LaneBackend backend = backends[index];
        if (backend == null) {
            backend = new LaneBackend(
                    createLane(index),
                    clients,
                    new BufferPool(
                            resources.memory().sessions(), resources.memory().socketOutput()),
                    new StatementCache(computeStatementCacheBytes()));
            backends[index] = backend;
        }
        return backend.accept(connection);
    }

    /** Refuses new sessions, and closes each existing one between two transactions. Thread-safe. */
    public void shutDown() {
        clients.shutDown();
    }

    /** Thread-safe. */
    public int getSessionCount() {
        return clients.size();
    }

    private long computeStatementCacheBytes() {
        return Math.clamp(
                resources.memory().operators().getCapacityBytes() / 2 / backends.length,
                MIN_STATEMENT_CACHE_BYTES,
                MAX_STATEMENT_CACHE_BYTES);
    }

    private Lane createLane(int lane) {
        EventLoop loop = runtime.loop(lane);
        ViewClient views = viewClients.apply(lane);
        ShardScanner scanner = new ShardScanner(runtime, lane, cluster);
        return new Lane(
                runtime,
                lane,
                loop,
                cluster,
                new ControllerClient(runtime, lane, cluster),
                shardClients.apply(lane),
                scanner,
                new ExportPins(loop, scanner),
                views,
                new AuditClient(runtime, lane, cluster),
                new ActivityClient(runtime, lane, cluster),
                new StatementStatistics(),
                new CoarseClock(loop),
                new CutWaiters(cluster, loop),
                new LeaseWaiters(runtime.nodeId(), cluster, loop),
                new ConfirmationWaiters(resources.confirmedCuts(), loop),
                new TurnQueue(loop),
                new TokenReporter(),
                new WritePacer(WritePacer.Kind.TRANSACTION, loop, cluster),
                new WritePacer(WritePacer.Kind.BULK, loop, cluster),
                resources);
    }
}
