package io.lockstep.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.RelayingEndpoint;
import io.lockstep.protocol.shard.RequestBatchReader;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.LeaderQuery;
import io.lockstep.protocol.shard.ShardMessage.LeaderStatus;
import io.lockstep.protocol.shard.ShardMessage.PinPositions;
import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.protocol.shard.ShardMessage.StreamDemand;
import io.lockstep.protocol.shard.ShardMessage.StreamDemands;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.shard.leader.LeaderMemory;
import io.lockstep.shard.leader.LeaderServices;
import io.lockstep.shard.scan.GroupScanService;
import io.lockstep.shard.scan.TableEdgeCache;
import io.lockstep.shard.scan.UndoBudget;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.SpaceReclaimer;
import io.lockstep.shard.state.StateWriter;
import io.lockstep.shard.stream.StreamOutbox;
import io.lockstep.storage.StateStoreFactory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The shard role on one lane: hosts the replicas that the controller places here, and routes messages to them. */
public final class ShardHost implements AutoCloseable {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(500);

    private final ShardLane lane;
    private final EventLoop loop;
    private final RelayingEndpoint endpoint;
    private final ReplicationHost replication;
    private final StatusReporter reporter;
    private final ShardReplica.Context context;
    private final GroupScanService groupScans;
    private final KeepaliveSender keepalives;
    private final SpaceReclaimer spaceReclaimer;
    private final Int2ObjectMap<ShardReplica> replicas = new Int2ObjectOpenHashMap<>();
    private final List<ShardReplica> advancedReplicas = new ArrayList<>();
    private long entryCountAtLastTick = Long.MAX_VALUE;
    private double clusterEntriesPerSecond;
    private boolean corruptStoresDeleted;
    private volatile boolean started;

    /**
     * Opens the state store, which blocks, and starts the role on its loop.
     *
     * @param memoryBytes the heap budget for caches, unwritten entries, active requests and before images of scans
     */
    public ShardHost(
            NodeRuntime runtime,
            ShardLane lane,
            ReplicationHost replication,
            StateStoreFactory stores,
            ClusterView cluster,
            StatusReporter reporter,
            LeaderMemory pools,
            long memoryBytes) {
        this.lane = lane;
        this.loop = runtime.loop(lane.lane());
        this.replication = replication;
        this.reporter = reporter;
        ShardStore store = new ShardStore(runtime, lane, stores);
        StateWriter writer = new StateWriter(
                loop,
                store,
                memoryBytes / 4,
                state -> findReplica(state.shardId()).ifPresent(replica -> replica.onWritten(state)));
        this.endpoint = new RelayingEndpoint(RpcEndpoint.bind(
                        runtime.network(), Service.SHARD.addressOn(runtime.nodeId(), lane.lane()), this::onMessage)
                .endpoint());
        LeaderServices leaderServices =
                new LeaderServices(runtime, endpoint, cluster, store, replication, pools, memoryBytes / 2);
        this.context = new ShardReplica.Context(
                runtime.nodeId(),
                endpoint,
                cluster,
                store,
                writer,
                leaderServices,
                new StreamOutbox(endpoint),
                new UndoBudget(memoryBytes * 7 / 32),
                new TableEdgeCache(memoryBytes / 32),
                this::schedulePublish);
        this.groupScans = new GroupScanService(
                loop,
                store,
                shardId -> findReplica(shardId).map(ShardReplica::scans).orElse(null));
        this.keepalives = new KeepaliveSender(endpoint);
        this.spaceReclaimer = new SpaceReclaimer(loop, store, writer);
        loop.execute(this::start);
    }

    /** Returns whether every replica placed here has caught up. Thread-safe. */
    public boolean isCaughtUp() {
        return started && replication.isCaughtUp();
    }

    private void start() {
        context.cluster().addMetadataListener(loop, this::followMetadata);
        context.cluster()
                .storedCatalogVersion()
                .addListener(loop, () -> replicas.values().forEach(ShardReplica::onCatalogStored));
        onTick();
        started = true;
    }

    private void onMessage(Address sender, Message message, Consumer<Message> responder) {
        if (!started) {
            return;
        }
        // Answers take the path on which their client was last heard.
        if (!(message instanceof ShardMessage.Relayed relayed)) {
            endpoint.removeRelay(sender);
            handleMessage(sender, message, responder);
        } else if (relayed.destination().equals(endpoint.address())) {
            endpoint.setRelay(relayed.origin(), sender);
            handleMessage(relayed.origin(), relayed.body(), responder);
        } else {
            endpoint.forwardMessage(relayed);
        }
    }

    private void handleMessage(Address sender, Message message, Consumer<Message> responder) {
        switch (message) {
            case ShardMessage.RequestBatch batch -> dispatchRequests(sender, new RequestBatchReader(batch));
            case ShardMessage.CancelRequest request ->
                findReplica(request.shardId()).ifPresent(replica -> replica.onCancelRequest(request));
            case LeaderQuery(int shardId) ->
                findReplica(shardId).ifPresent(replica -> replica.sendLeaderStatus(sender));
            case ScanRequest request ->
                findReplica(request.shardId())
                        .ifPresentOrElse(
                                replica -> replica.scans().scan(request, responder),
                                () -> responder.accept(new ScanRefusal(false)));
            case ShardMessage.GroupScanRequest request -> groupScans.scanGroup(request, responder);
            case ShardMessage.SizeRequest request ->
                findReplica(request.shardId())
                        .ifPresentOrElse(
                                replica -> replica.scans().estimateSizes(request, responder),
                                () -> responder.accept(new ScanRefusal(false)));
            case PinPositions request ->
                replicas.values().forEach(replica -> replica.scans().pin(request));
            case StreamDemands(List<StreamDemand> demands) ->
                demands.forEach(demand -> findReplica(demand.shardId())
                        .ifPresent(replica -> replica.stream().onDemand(sender, demand)));
            case ShardMessage.Keepalive _ -> {}
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    private void dispatchRequests(Address sender, RequestBatchReader requests) {
        while (requests.hasNext()) {
            Request request = requests.readRequest();
            ShardReplica replica = replicas.get(request.shardId());
            if (replica != null) {
                replica.onRequest(sender, request);
            } else {
                context.endpoint().send(sender, new LeaderStatus(request.shardId(), ReplicatedGroup.NO_LEADER, 0));
            }
        }
    }

    private Optional<ShardReplica> findReplica(int shardId) {
        return Optional.ofNullable(replicas.get(shardId));
    }

    private void schedulePublish(ShardReplica replica) {
        if (advancedReplicas.isEmpty()) {
            loop.executeAfterEvents(this::publish);
        }
        advancedReplicas.add(replica);
    }

    /** Sends entries before positions, so that a projector usually has a cut's entries when the cut arrives. */
    private void publish() {
        advancedReplicas.forEach(ShardReplica::sendCommittedEntries);
        context.outbox().flush();
        advancedReplicas.forEach(replica -> replica.reportPosition(reporter));
        advancedReplicas.clear();
    }

    private void followMetadata() {
        ClusterMetadata metadata = context.cluster().metadata();
        replication.setPacingPolicy(metadata.getPacingPolicy().withClusterLoad(clusterEntriesPerSecond));
        Set<Integer> storedShardIds = new HashSet<>(replication.listStoredGroupIds());
        storedShardIds.addAll(context.store().listLoadedShardIds());
        for (GroupPlacement placement : metadata.shards()) {
            int shardId = placement.groupId();
            if (!lane.includes(shardId)) {
                checkState(
                        !storedShardIds.contains(shardId),
                        "%s stores shard %s, so the data directory was written with another lane count",
                        lane,
                        shardId);
            } else if (placement.hostNodeIds().contains(context.nodeId())) {
                if (!replicas.containsKey(shardId)) {
                    replicas.put(shardId, new ShardReplica(context, replication, placement));
                }
                replicas.get(shardId).advanceCatalog(metadata.catalog().version());
            } else if (replicas.containsKey(shardId) || storedShardIds.contains(shardId)) {
                removeReplica(shardId);
            }
        }
    }

    private void removeReplica(int shardId) {
        replication.removeGroup(shardId);
        findReplica(shardId).ifPresent(ShardReplica::close);
        replicas.remove(shardId);
        context.store().takeState(shardId);
        context.writer().deleteShard(shardId);
    }

    private void onTick() {
        long entryCount = context.cluster().latestCut().countEntries();
        clusterEntriesPerSecond = (entryCount - entryCountAtLastTick) * 1e9 / TICK_NANOS;
        entryCountAtLastTick = entryCount;
        followMetadata();
        replicas.values().forEach(replica -> replica.onTick(context.cluster().metadata()));

        keepalives.onTick(context.cluster().metadata());
        if (replication.isDiskAlmostFull()) {
            spaceReclaimer.reclaimSpace();
        }
        if (!corruptStoresDeleted && replicas.values().stream().allMatch(ShardReplica::isCaughtUp)) {
            corruptStoresDeleted = true;
            context.store().deleteCorruptGenerations(loop);
        }
        loop.schedule(TICK_NANOS, this::onTick);
    }

    /** Closes the state store. Stop the event loops first. */
    @Override
    public void close() {
        context.store().close();
    }
}
