package io.lockstep.projector;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.projector.input.ShardInputs;
import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.stage.StageCheckpoint;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.stage.StageScheduler;
import io.lockstep.projector.stage.StageServices;
import io.lockstep.projector.state.StateCache;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.projector.state.StoreWriter;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.transfer.CheckpointServer;
import io.lockstep.protocol.transfer.TransferMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The projector role of a node: runs the dataflow partitions that the metadata places on it. */
public final class ProjectorHost {
    private static final int LANE = Service.PROJECTOR.lane();
    private static final long CHECKPOINT_INTERVAL_NANOS = SECONDS.toNanos(5);

    /**
     * A stage checkpoints in one of this many intervals. Storing a group costs several times as much as updating it, so
     * rare checkpoints save CPU; the price is a longer replay after a restart, while a sibling serves the streams.
     */
    private static final int INTERVALS_PER_CHECKPOINT = 4;

    /** Lets the requested checkpoints be written first, so that one flush makes them all durable. */
    private static final long FLUSH_DELAY_NANOS = MILLISECONDS.toNanos(500);

    private static final long OUTPUT_RETENTION_BYTES = 2L << 30;

    private record PartitionId(long dataflowId, int partition) {}

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final StateStore store;
    private final ProjectorServices services;
    private final CheckpointServer checkpointServer;
    private final Map<PartitionId, ProjectorReplica> replicas = new LinkedHashMap<>();
    private final Set<PartitionId> deletingPartitions = new HashSet<>();
    private volatile List<ProjectorReplica> publishedReplicas = List.of();
    private volatile boolean isStarted;
    private long intervalCount;
    private long usableDiskBytes = Long.MAX_VALUE;

    /** Starts the role. {@code memoryBytes} bounds the cached operator state and the unwritten output. */
    public ProjectorHost(
            NodeRuntime runtime,
            StateStoreFactory stores,
            ClusterView cluster,
            StatusReporter reporter,
            long memoryBytes) {
        this.runtime = runtime;
        this.cluster = cluster;
        loop = runtime.loop(LANE);
        store = ProjectorStore.open(stores);
        checkpointServer = new CheckpointServer(loop, store, this::hasCheckpoint);
        services = createServices(failure -> ProjectorStore.haltOnFailure(runtime, stores, failure), memoryBytes);
        reporter.addProgressSource(() ->
                publishedReplicas.stream().map(ProjectorReplica::getProgress).toList());
        loop.execute(this::start);
    }

    /** Returns whether every replica has reached the cut that was the latest when it started. Thread-safe. */
    public boolean isCaughtUp() {
        return isStarted && publishedReplicas.stream().allMatch(ProjectorReplica::isCaughtUp);
    }

    private ProjectorServices createServices(Consumer<Exception> onStoreFailure, long memoryBytes) {
        LongSupplier latestCut = () -> cluster.latestCut().number();
        RpcEndpoint rpc =
                RpcEndpoint.bind(runtime.network(), Service.PROJECTOR.addressOn(runtime.nodeId()), this::onRequest);
        var cache = new StateCache(store, memoryBytes * 3 / 4);
        var publisher = new StreamPublisher(rpc.endpoint());
        var scheduler = new StageScheduler(loop, latestCut, cache, publisher, memoryBytes);
        runtime.metrics().gauge("lockstep.projector.cache.bytes", cache, StateCache::usedBytes);
        runtime.metrics().more().counter("lockstep.projector.cache.misses", List.of(), cache, StateCache::missCount);
        return new ProjectorServices(
                cluster,
                rpc,
                new StageServices(
                        store,
                        new StoreWriter(loop, store, onStoreFailure),
                        cache,
                        publisher,
                        scheduler,
                        OUTPUT_RETENTION_BYTES,
                        () -> usableDiskBytes),
                new ShardInputs(runtime, LANE, cluster, scheduler::wake),
                new StreamSubscriber(runtime.network(), LANE, cluster),
                onStoreFailure);
    }

    private void start() {
        cluster.addCutListener(loop, services.stages().scheduler()::wake);
        cluster.addMetadataListener(loop, this::applyPlacement);
        try {
            applyPlacement();
            deleteOrphanedState();
        } catch (StorageException e) {
            services.onStoreFailure().accept(e);
            return;
        }
        isStarted = true;
        loop.schedule(CHECKPOINT_INTERVAL_NANOS, this::requestCheckpoints);
    }

    private void onRequest(Address sender, Message request, Consumer<Message> responder) {
        if (!isStarted) {
            return;
        }
        if (request instanceof StreamMessage message) {
            services.stages().publisher().onMessage(sender, message);
            services.stages().scheduler().scheduleRound();
        } else if (request instanceof TransferMessage.Fetch fetch) {
            checkpointServer.onFetch(fetch, responder);
        }
    }

    private boolean hasCheckpoint(byte[] prefix, long minimumCut) {
        StageCheckpoint checkpoint = StageCheckpoint.read(store, StageId.fromPrefix(prefix));
        return checkpoint != null && checkpoint.completedCut() >= minimumCut;
    }

    private void applyPlacement() {
        Set<PartitionId> removed = new LinkedHashSet<>(replicas.keySet());
        for (Dataflow dataflow : cluster.metadata().dataflows().values()) {
            for (int partition = 0; partition < dataflow.projectorNodeIds().size(); partition++) {
                PartitionId id = new PartitionId(dataflow.id(), partition);
                if (dataflow.projectorNodeIds().get(partition).contains(runtime.nodeId())
                        && !deletingPartitions.contains(id)) {
                    replicas.computeIfAbsent(id, _ -> new ProjectorReplica(dataflow, id.partition(), services));
                    removed.remove(id);
                }
            }
        }
        removed.forEach(this::deleteReplica);
        publishedReplicas = List.copyOf(replicas.values());
    }

    private void deleteReplica(PartitionId id) {
        deletingPartitions.add(id);
        requireNonNull(replicas.remove(id)).delete(() -> {
            deletingPartitions.remove(id);
            applyPlacement();
        });
    }

    private void deleteOrphanedState() {
        Set<ByteKey> orphans = new TreeSet<>(ProjectorStore.listStagePrefixes(store));
        listStages().forEach(stage -> orphans.remove(new ByteKey(stage.id().toPrefix())));
        StoreUpdate update = new StoreUpdate();
        orphans.forEach(prefix -> update.deletePrefix(prefix.bytes()));
        services.stages().writer().write(update, () -> {});
    }

    private void requestCheckpoints() {
        // The output of the retained cut itself is kept: for a build it is the initial content.
        long firstNeededCut = cluster.metadata().retainedCut().number();
        intervalCount++;
        listStages()
                .filter(stage -> !stage.hasDurableCheckpoint()
                        || (intervalCount + stage.id().dataflowId()) % INTERVALS_PER_CHECKPOINT == 0)
                .forEach(stage -> stage.requestCheckpoint(firstNeededCut));
        services.stages().publisher().expireSubscribers();
        loop.runBlocking(
                runtime.disk()::usableBytes, byteCount -> usableDiskBytes = byteCount, _ -> usableDiskBytes = 0);
        loop.schedule(FLUSH_DELAY_NANOS, this::flushCheckpoints);
    }

    private void flushCheckpoints() {
        List<Runnable> acknowledgements = listStages()
                .map(StageReplica::prepareFlush)
                .filter(Objects::nonNull)
                .toList();
        Runnable onDurable = () -> {
            acknowledgements.forEach(Runnable::run);
            loop.schedule(CHECKPOINT_INTERVAL_NANOS - FLUSH_DELAY_NANOS, this::requestCheckpoints);
        };
        if (acknowledgements.isEmpty()) {
            onDurable.run();
        } else {
            services.stages().writer().flush(onDurable);
        }
    }

    private Stream<StageReplica> listStages() {
        return replicas.values().stream().flatMap(replica -> replica.stages().stream());
    }
}
