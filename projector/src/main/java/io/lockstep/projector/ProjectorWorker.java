package io.lockstep.projector;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import io.lockstep.projector.input.ShardInputs;
import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.stage.StageScheduler;
import io.lockstep.projector.stage.StageServices;
import io.lockstep.projector.stage.StepTimers;
import io.lockstep.projector.state.CacheBudget;
import io.lockstep.projector.state.StateCache;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.projector.state.StoreWriter;
import io.lockstep.protocol.StuckTaskErrors;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StorageException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs and checkpoints the dataflow partitions of one event loop. */
final class ProjectorWorker {
    private static final long CHECKPOINT_INTERVAL_NANOS = SECONDS.toNanos(5);

    /**
     * A stage checkpoints in one of this many intervals. Storing a group costs several times as much as updating it, so
     * rare checkpoints save CPU; the price is a longer replay after a restart, while a sibling serves the streams.
     */
    private static final int INTERVALS_PER_CHECKPOINT = 4;

    /** Lets the requested checkpoints be written first, so that one flush makes them all durable. */
    private static final long FLUSH_DELAY_NANOS = MILLISECONDS.toNanos(500);

    private static final long DELETION_POLL_NANOS = MILLISECONDS.toNanos(10);
    private static final long DISK_SPACE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** What the workers of a node share. {@code dirtyBudgetBytes} applies to each of them. */
    record Resources(
            NodeRuntime runtime,
            ClusterView cluster,
            ReplicaAdmission admission,
            StateStore store,
            CacheBudget cacheBudget,
            ProjectorMemory memory,
            MemoryPool downloads,
            long dirtyBudgetBytes,
            Consumer<Exception> onStoreFailure) {}

    private record PartitionId(long dataflowId, int partition) {}

    private final FeedHistory feedHistory = new FeedHistory();
    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final ReplicaAdmission admission;
    private final StateStore store;
    private final ProjectorServices services;
    private final int index;
    private final int workerCount;
    private final Map<PartitionId, ProjectorReplica> replicas = new LinkedHashMap<>();
    private final Set<PartitionId> deletingPartitions = new HashSet<>();
    private volatile List<ProjectorReplica> publishedReplicas = List.of();
    private volatile boolean isStarted;
    private volatile boolean hasWaitingReplicas;

    /** Set while the store is being replaced. */
    private @Nullable SqlError storeFailure;

    private long intervalCount;
    private long usableDiskBytes = Long.MAX_VALUE;

    ProjectorWorker(Resources resources, int index, int workerCount, int lane) {
        this.index = index;
        this.workerCount = workerCount;
        runtime = resources.runtime();
        cluster = resources.cluster();
        admission = resources.admission();
        store = resources.store();
        loop = runtime.loop(lane);
        services = createServices(resources, lane);
        loop.execute(this::start);
    }

    /** Returns the index of the worker that runs a partition of a dataflow. */
    static int computeIndex(long dataflowId, int partition, int workerCount) {
        return Math.floorMod(dataflowId + partition, workerCount);
    }

    /** Thread-safe. */
    boolean isCaughtUp() {
        return isStarted && !hasWaitingReplicas && publishedReplicas.stream().allMatch(ProjectorReplica::isCaughtUp);
    }

    /** Thread-safe. */
    Stream<ReplicaProgress> listProgress() {
        return publishedReplicas.stream().map(ProjectorReplica::getProgress);
    }

    /** Passes a subscriber's message to this worker's event loop. Thread-safe. */
    void deliver(Address subscriber, StreamMessage message) {
        loop.execute(() -> {
            services.stages().publisher().onMessage(subscriber, message);
            services.stages().scheduler().scheduleRound();
        });
    }

    /** Stops all replicas, and runs {@code onIdle} on this worker's loop once none uses the store. Thread-safe. */
    void suspend(Exception cause, Runnable onIdle) {
        loop.execute(() -> {
            stopReplicas(cause);
            awaitDeletions(onIdle);
        });
    }

    /** Starts the replicas again after {@link #suspend}. Thread-safe. */
    void resume() {
        loop.execute(() -> {
            storeFailure = null;
            applyPlacement();
        });
    }

    private void stopReplicas(Exception cause) {
        if (storeFailure == null) {
            storeFailure = ReplicaFailures.convert(cause);
            applyPlacement();
        }
    }

    private void awaitDeletions(Runnable onIdle) {
        if (deletingPartitions.isEmpty()) {
            services.stages().writer().runAfterPendingWrites(onIdle);
        } else {
            loop.schedule(DELETION_POLL_NANOS, () -> awaitDeletions(onIdle));
        }
    }

    private ProjectorServices createServices(Resources resources, int lane) {
        RpcEndpoint rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        var cache = new StateCache(store, resources.cacheBudget(), loop);
        var publisher = new StreamPublisher(rpc.endpoint());
        var stepTimers = new StepTimers(runtime.metrics(), loop, cluster.cutArrivals());
        // The cache leaves a quarter of the role's memory, and a write holds a copy of its state and frames.
        MemoryPool excessPool = runtime.largeArrays()
                .getPool()
                .createTransientSibling("projector_writes", resources.dirtyBudgetBytes() / 4, /* copyCount= */ 2);
        int maxValueBytes = resources.memory().computeMaxValueBytes(workerCount);
        var scheduler = new StageScheduler(
                loop, cluster, cache, publisher, stepTimers, resources.dirtyBudgetBytes(), excessPool, maxValueBytes);
        var writer = new StoreWriter(loop, store, failure -> {
            stopReplicas(failure);
            resources.onStoreFailure().accept(failure);
        });
        var controller = new ControllerClient(runtime, lane, cluster);
        return new ProjectorServices(
                cluster,
                rpc,
                new StageServices(
                        cluster,
                        controller,
                        store,
                        writer,
                        cache,
                        publisher,
                        scheduler,
                        resources.memory().outputRetentionBytes(),
                        maxValueBytes,
                        runtime.disk(),
                        () -> usableDiskBytes),
                new ShardInputs(
                        runtime,
                        lane,
                        cluster,
                        controller,
                        resources.memory().input(),
                        resources.dirtyBudgetBytes(),
                        scheduler::wake),
                new StreamSubscriber(runtime.network(), lane, cluster, resources.dirtyBudgetBytes() / 8),
                resources.downloads(),
                resources.onStoreFailure());
    }

    private void start() {
        cluster.addCutListener(loop, services.stages().scheduler()::wake);
        cluster.addMetadataListener(loop, () -> {
            applyPlacement();
            // A stage may wait for the end of a span of merged cuts, which arrives without a cut.
            services.stages().scheduler().wake();
        });
        admission.addListener(loop, this::applyPlacement);
        applyPlacement();
        try {
            deleteOrphanedState();
        } catch (StorageException e) {
            services.onStoreFailure().accept(e);
        }
        isStarted = true;
        measureDiskSpace();
        loop.schedule(CHECKPOINT_INTERVAL_NANOS, this::requestCheckpoints);
    }

    private void applyPlacement() {
        Map<PartitionId, Dataflow> placed = listPlacedPartitions();
        for (PartitionId id : List.copyOf(replicas.keySet())) {
            Dataflow dataflow = placed.get(id);
            if (dataflow == null
                    || !getDecision(dataflow)
                            .equals(requireNonNull(replicas.get(id)).decision())) {
                deleteReplica(id);
            }
        }
        placed.forEach((id, dataflow) -> {
            ReplicaAdmission.Decision decision = getDecision(dataflow);
            if (!(decision instanceof ReplicaAdmission.Wait) && !deletingPartitions.contains(id)) {
                loop.taskTracker()
                        .runForOwner(
                                new TaskOwner.Index(dataflow.indexId()),
                                () -> replicas.computeIfAbsent(
                                        id, _ -> new ProjectorReplica(dataflow, id.partition(), decision, services)));
            }
        });
        publishedReplicas = List.copyOf(replicas.values());
        hasWaitingReplicas = placed.values().stream()
                .anyMatch(dataflow -> dataflow.state() == Dataflow.State.ACTIVE
                        && getDecision(dataflow) instanceof ReplicaAdmission.Wait);
    }

    private Map<PartitionId, Dataflow> listPlacedPartitions() {
        Map<PartitionId, Dataflow> placed = new LinkedHashMap<>();
        for (Dataflow dataflow : cluster.metadata().dataflows().values()) {
            for (int partition = 0; partition < dataflow.projectorNodeIds().size(); partition++) {
                if (computeIndex(dataflow.id(), partition, workerCount) == index
                        && dataflow.projectorNodeIds().get(partition).contains(runtime.nodeId())) {
                    placed.put(new PartitionId(dataflow.id(), partition), dataflow);
                }
            }
        }
        return placed;
    }

    private ReplicaAdmission.Decision getDecision(Dataflow dataflow) {
        if (loop.taskTracker().wasStuck(new TaskOwner.Index(dataflow.indexId()))) {
            return new ReplicaAdmission.Quarantine(StuckTaskErrors.INDEX);
        }
        return storeFailure != null
                ? new ReplicaAdmission.Quarantine(storeFailure)
                : admission.getDecision(dataflow.definition());
    }

    private void deleteReplica(PartitionId id) {
        deletingPartitions.add(id);
        requireNonNull(replicas.remove(id)).delete(() -> {
            deletingPartitions.remove(id);
            applyPlacement();
        });
    }

    /** Deletes the stored stages that neither run nor wait for their admission. */
    private void deleteOrphanedState() {
        Set<PartitionId> waiting = Sets.difference(listPlacedPartitions().keySet(), replicas.keySet());
        Set<ByteKey> orphans = new TreeSet<>(ProjectorStore.listStagePrefixes(store));
        listStages().forEach(stage -> orphans.remove(new ByteKey(stage.id().toPrefix())));
        orphans.removeIf(prefix -> {
            StageId id = StageId.fromPrefix(prefix.bytes());
            return computeIndex(id.dataflowId(), id.partition(), workerCount) != index
                    || waiting.contains(new PartitionId(id.dataflowId(), id.partition()));
        });
        StoreUpdate update = new StoreUpdate();
        orphans.forEach(prefix -> update.deletePrefix(prefix.bytes()));
        services.stages().writer().write(update, () -> {});
    }

    private void requestCheckpoints() {
        long firstFeedCut = feedHistory.advanceFirstNeededCut(
                cluster.metadata().retainedCut().number(),
                cluster.metadata().settings().feedRetentionSeconds(),
                loop.nowNanos(),
                usableDiskBytes);
        intervalCount++;
        listStages()
                .filter(stage -> !stage.hasDurableCheckpoint()
                        || (intervalCount + stage.id().dataflowId()) % INTERVALS_PER_CHECKPOINT == 0)
                .forEach(stage -> stage.requestCheckpoint(
                        stage.isFeedOutput()
                                ? firstFeedCut
                                : findFirstNeededCut(stage.id().dataflowId())));
        listStages().forEach(StageReplica::reportSlowStep);
        services.stages().publisher().expireSubscribers();

        loop.schedule(FLUSH_DELAY_NANOS, this::flushCheckpoints);
    }

    /**
     * The output of the retained cut itself is kept: for a build it is the initial content. A long build holds that cut back, but
     * needs no output of other dataflows, which would fill the disk meanwhile.
     */
    private long findFirstNeededCut(long dataflowId) {
        long activeCut = cluster.viewBacklog().activeRetainedCut();
        ClusterMetadata metadata = cluster.metadata();
        Dataflow dataflow = metadata.dataflows().get(dataflowId);
        // A later cut than its activation was computed when the dataflow's consumers already counted.
        boolean isCovered = dataflow != null && dataflow.activeFromCut() < activeCut;
        return Math.max(metadata.retainedCut().number(), isCovered ? activeCut : 0);
    }

    private void measureDiskSpace() {
        Consumer<Long> onMeasured = byteCount -> {
            usableDiskBytes = byteCount;
            loop.schedule(DISK_SPACE_INTERVAL_NANOS, this::measureDiskSpace);
        };
        loop.runBlocking(runtime.disk()::usableBytes, onMeasured, _ -> onMeasured.accept(0L));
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
