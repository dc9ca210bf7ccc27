package io.lockstep.projector;

import io.lockstep.projector.input.ShardInputs;
import io.lockstep.projector.stage.StageCheckpoint;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.state.CacheBudget;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.transfer.CheckpointServer;
import io.lockstep.protocol.transfer.TransferMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The projector role of a node. It divides the dataflow partitions that are placed on it among its workers. */
public final class ProjectorHost {
    private static final int MAX_WORKER_COUNT = 8;

    /** The sibling may be the only replica left, and its frames share its links with the pages of these downloads. */
    private static final long MAX_DOWNLOAD_COUNT = 4;

    private static final Logger LOG = LoggerFactory.getLogger(ProjectorHost.class);

    private final List<ProjectorWorker> workers = new ArrayList<>();
    private final EventLoop loop;
    private final ProjectorStore store;
    private final CheckpointServer checkpointServer;
    private final RetryBackoff storeBackoff = new RetryBackoff();
    private boolean isReplacingStore;

    /** Starts the role, which blocks. */
    public ProjectorHost(
            NodeRuntime runtime,
            StateStoreFactory stores,
            ClusterView cluster,
            ReplicaAdmission admission,
            ProjectorMemory memory) {
        ShardInputs.deleteSpillFiles(runtime.disk());
        loop = runtime.loop(Service.PROJECTOR.lane());
        store = new ProjectorStore(stores);
        checkpointServer = new CheckpointServer(loop, store, this::hasCheckpoint, this::onTransferFailure);
        int[] lanes = selectWorkerLanes(runtime.loopCount(), memory.maxWorkerCount());
        int workerCount = lanes.length;
        var cacheBudget = new CacheBudget(memory.stateBytes() * 3 / 4, workerCount);
        var resources = new ProjectorWorker.Resources(
                runtime,
                cluster,
                admission,
                store,
                cacheBudget,
                memory,
                new MemoryPool("projector_downloads", MAX_DOWNLOAD_COUNT * CheckpointServer.PAGE_BYTES),
                memory.stateBytes() / workerCount,
                failure -> loop.execute(() -> onStoreFailure(failure)));
        for (int index = 0; index < workerCount; index++) {
            workers.add(new ProjectorWorker(resources, index, workerCount, lanes[index]));
        }
        runtime.metrics().gauge("lockstep.projector.cache.bytes", cacheBudget, CacheBudget::usedBytes);
        runtime.metrics()
                .more()
                .counter("lockstep.projector.cache.misses", List.of(), cacheBudget, CacheBudget::missCount);
        runtime.metrics()
                .more()
                .counter("lockstep.projector.cache.read.aheads", List.of(), cacheBudget, CacheBudget::readAheadCount);
        var _ = RpcEndpoint.bind(runtime.network(), Service.PROJECTOR.addressOn(runtime.nodeId()), this::onRequest);
    }

    /**
     * Returns the lanes from the projector's own on that belong to no shard lane. Each worker receives the shards' entries
     * and writes to sockets by itself, so at most half of the loops have one, and fewer on a small node.
     */
    private static int[] selectWorkerLanes(int loopCount, int maxWorkerCount) {
        return IntStream.iterate(Service.PROJECTOR.lane(), lane -> lane + 1)
                .filter(lane -> lane % ShardLane.LANE_STRIDE != 0)
                .limit(Math.clamp(
                        Math.min(loopCount / 2 - (loopCount < 6 ? 1 : 0), maxWorkerCount), 1, MAX_WORKER_COUNT))
                .toArray();
    }

    /** Returns whether every replica has reached the cut that was the latest when it started. Thread-safe. */
    public boolean isCaughtUp() {
        return workers.stream().allMatch(ProjectorWorker::isCaughtUp);
    }

    /** Thread-safe. */
    public List<ReplicaProgress> listProgress() {
        return workers.stream().flatMap(ProjectorWorker::listProgress).toList();
    }

    private void onRequest(Address sender, Message request, Consumer<Message> responder) {
        switch (request) {
            case StreamMessage.Subscribe subscribe ->
                getWorker(subscribe.streamId()).deliver(sender, subscribe);
            case StreamMessage.Unsubscribe unsubscribe ->
                getWorker(unsubscribe.streamId()).deliver(sender, unsubscribe);
            case StreamMessage.Credit credit -> getWorker(credit.streamId()).deliver(sender, credit);
            case StreamMessage.Probes probes -> workers.forEach(worker -> worker.deliver(sender, probes));
            case TransferMessage.Fetch fetch -> checkpointServer.onFetch(fetch, responder);
            default -> {}
        }
    }

    private ProjectorWorker getWorker(StreamId streamId) {
        return workers.get(
                ProjectorWorker.computeIndex(streamId.dataflowId(), streamId.producerPartition(), workers.size()));
    }

    private boolean hasCheckpoint(byte[] prefix, long minimumCut) {
        try {
            StageCheckpoint checkpoint =
                    isReplacingStore ? null : StageCheckpoint.read(store, StageId.fromPrefix(prefix));
            return checkpoint != null && checkpoint.completedCut() >= minimumCut;
        } catch (RuntimeException e) {
            LOG.warn("Cannot read the checkpoint of {}", StageId.fromPrefix(prefix), e);
            return false;
        }
    }

    /** A transfer also fails if the store has been replaced since it began. */
    private void onTransferFailure(Exception cause) {
        if (cause instanceof StorageException failure && failure.isCorruption()) {
            onStoreFailure(cause);
        }
    }

    /** Stops all replicas, and restarts them on an empty store. */
    private void onStoreFailure(Exception cause) {
        if (isReplacingStore) {
            return;
        }
        isReplacingStore = true;
        LOG.error("Discarding the projector's state store", cause);
        AtomicInteger runningCount = new AtomicInteger(workers.size());
        workers.forEach(worker -> worker.suspend(cause, () -> {
            if (runningCount.decrementAndGet() == 0) {
                loop.execute(this::replaceStore);
            }
        }));
    }

    private void replaceStore() {
        long delayNanos = storeBackoff.computeNextDelayNanos(loop.nowNanos());
        loop.runBlocking(
                Executors.callable(store::replace, true),
                _ -> loop.schedule(delayNanos, () -> {
                    isReplacingStore = false;
                    workers.forEach(ProjectorWorker::resume);
                }),
                failure -> {
                    LOG.error("Cannot replace the projector's state store", failure);
                    loop.schedule(delayNanos, this::replaceStore);
                });
    }
}
