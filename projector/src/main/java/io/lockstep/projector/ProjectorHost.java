package io.lockstep.projector;

import io.lockstep.projector.stage.StageCheckpoint;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.state.CacheBudget;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.transfer.CheckpointServer;
import io.lockstep.protocol.transfer.TransferMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The projector role of a node. It divides the dataflow partitions that are placed on it among its workers. */
public final class ProjectorHost {
    private static final int MAX_WORKER_COUNT = 8;

    private final List<ProjectorWorker> workers = new ArrayList<>();
    private final StateStore store;
    private final CheckpointServer checkpointServer;

    /** Starts the role. {@code memoryBytes} bounds the cached operator state and the unwritten output. */
    public ProjectorHost(NodeRuntime runtime, StateStoreFactory stores, ClusterView cluster, long memoryBytes) {

        store = ProjectorStore.open(stores);
        checkpointServer = new CheckpointServer(runtime.loop(Service.PROJECTOR.lane()), store, this::hasCheckpoint);
        // Each worker receives the shards' entries and writes to sockets by itself, so a small node has only one.
        int workerCount = Math.clamp(runtime.loopCount() / 2 - 1, 1, MAX_WORKER_COUNT);
        var cacheBudget = new CacheBudget(memoryBytes * 3 / 4, workerCount);
        var resources = new ProjectorWorker.Resources(
                runtime,
                cluster,
                store,
                cacheBudget,
                memoryBytes / workerCount,
                failure -> ProjectorStore.haltOnFailure(runtime, stores, failure));
        for (int index = 0; index < workerCount; index++) {
            workers.add(new ProjectorWorker(resources, index, workerCount));
        }
        runtime.metrics().gauge("lockstep.projector.cache.bytes", cacheBudget, CacheBudget::usedBytes);
        runtime.metrics()
                .more()
                .counter("lockstep.projector.cache.misses", List.of(), cacheBudget, CacheBudget::missCount);
        var _ = RpcEndpoint.bind(runtime.network(), Service.PROJECTOR.addressOn(runtime.nodeId()), this::onRequest);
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
        StageCheckpoint checkpoint = StageCheckpoint.read(store, StageId.fromPrefix(prefix));
        return checkpoint != null && checkpoint.completedCut() >= minimumCut;
    }
}
