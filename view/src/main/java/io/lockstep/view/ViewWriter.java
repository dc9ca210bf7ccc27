package io.lockstep.view;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.transfer.CheckpointServer;
import io.lockstep.protocol.transfer.TransferMessage;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStore;
import io.lockstep.view.durability.CheckpointStore;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.replica.CutHistory;
import io.lockstep.view.replica.MemoryBudget;
import io.lockstep.view.replica.ReplicaContext;
import io.lockstep.view.replica.ReplicaWriter;
import io.lockstep.view.replica.ViewReplica;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.PartitionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Drives all the view replicas of a node on one event loop, and serves {@code Service.VIEW}. */
final class ViewWriter {
    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final ViewStores stores;
    private final MemoryBudget memory;
    private final PublishedReplicas published;
    private final Runnable onCutPublished;
    private final CutHistory history;
    private final RpcEndpoint rpc;
    private final StreamSubscriber subscriber;
    private final ReplicaSet replicaSet;
    private CheckpointServer checkpointServer;
    private List<ReplicaWriter> writers = List.of();
    private boolean isStepScheduled;
    private boolean acceptsFrames = true;
    private volatile List<ReplicaProgress> progress = List.of();
    private volatile boolean isCaughtUp;

    ViewWriter(
            NodeRuntime runtime,
            ClusterView cluster,
            ViewStores stores,
            MemoryBudget memory,
            PublishedReplicas published,
            Runnable onCutPublished) {
        this.runtime = runtime;
        this.cluster = cluster;
        this.stores = stores;
        this.memory = memory;
        this.published = published;
        this.onCutPublished = onCutPublished;
        loop = runtime.loop(Service.VIEW.lane());
        history = new CutHistory(cluster.latestCut().number());
        rpc = RpcEndpoint.bind(runtime.network(), Service.VIEW.addressOn(runtime.nodeId()), this::onRequest);
        subscriber = new StreamSubscriber(runtime.network(), Service.VIEW.lane(), cluster);
        StateStore store = stores.openLatest();
        checkpointServer = new CheckpointServer(loop, store, this::canServeCheckpoint);
        replicaSet = new ReplicaSet(loop, createContext(store));
        cluster.addMetadataListener(loop, replicaSet::reconcile);
        Arena arena = memory.getReclaimer().getArena();
        runtime.metrics().gauge("lockstep.view.memory.used.bytes", arena, Arena::getAllocatedBytes);
        runtime.metrics().gauge("lockstep.view.memory.reserved.bytes", arena, Arena::getReservedBytes);
        loop.schedule(CutHistory.TICK_NANOS, this::onTick);
    }

    /** Thread-safe. */
    boolean isCaughtUp() {
        return isCaughtUp;
    }

    /** Returns the progress as of the last tick, with the current applied cuts. Thread-safe. */
    List<ReplicaProgress> listProgress() {
        return progress.stream()
                .map(replica -> {
                    IndexTables tables =
                            published.findTables(new PartitionKey(replica.dataflowId(), replica.partition()));
                    long appliedCut = tables == null ? ReplicaProgress.NO_CUT : tables.getPublishedCut();
                    return new ReplicaProgress(
                            replica.dataflowId(),
                            Role.VIEW,
                            replica.partition(),
                            appliedCut,
                            replica.checkpointCut(),
                            0,
                            0,
                            replica.failure());
                })
                .toList();
    }

    void onCorruption(IndexTables tables, Exception cause) {
        for (ViewReplica replica : replicaSet.getReplicas().values()) {
            ReplicaWriter writer = replica.findWriter();
            if (writer != null && writer.getTables().equals(tables)) {
                replica.onCorruption(cause);
            }
        }
    }

    private ReplicaContext createContext(StateStore store) {
        AtomicBoolean isReplaced = new AtomicBoolean();
        return new ReplicaContext(runtime, cluster, rpc, subscriber, store, memory, history, this::requestStep, () -> {
            if (!isReplaced.getAndSet(true)) {
                replaceStore();
            }
        });
    }

    private void replaceStore() {
        replicaSet.suspend();
        loop.runBlocking(
                stores::openReplacement,
                store -> {
                    checkpointServer = new CheckpointServer(loop, store, this::canServeCheckpoint);
                    replicaSet.resume(createContext(store));
                },
                runtime::halt);
    }

    private void onTick() {
        history.onTick(cluster.latestCut().number(), loop.nowNanos());
        writers.forEach(ReplicaWriter::onTick);
        requestStep();
        publishStatus();
        loop.schedule(CutHistory.TICK_NANOS, this::onTick);
    }

    private void requestStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            loop.execute(this::step);
        }
    }

    private void step() {
        isStepScheduled = false;
        published.installOfferedBlocks(memory);
        boolean hasMore = false;
        boolean hasRemovedReplica = false;
        List<ReplicaWriter> running = new ArrayList<>(writers.size());
        for (ViewReplica replica : replicaSet.getReplicas().values()) {
            hasMore |= replica.step(acceptsFrames);
            hasRemovedReplica |= replica.isRemoved();
            ReplicaWriter writer = replica.findWriter();
            if (writer != null) {
                running.add(writer);
            }
        }
        if (!running.equals(writers)) {
            writers = running;
            publishStatus();
        }
        publishCommonCut();
        boolean wasStalled = !acceptsFrames;
        acceptsFrames = memory.enforce(writers);
        if (hasRemovedReplica) {
            replicaSet.reconcile();
        }
        if (hasMore || (wasStalled && acceptsFrames)) {
            requestStep();
        }
    }

    private void publishCommonCut() {
        long commonCut = Long.MAX_VALUE;
        for (ReplicaWriter writer : writers) {
            long cut = writer.getTables().getPublishedCut();
            if (history.isRecent(cut)) {
                commonCut = Math.min(commonCut, cut);
            }
        }
        published.setCommonCut(commonCut);
        onCutPublished.run();
    }

    private void publishStatus() {
        Map<PartitionKey, IndexTables> tablesByKey = new HashMap<>();
        replicaSet.getReplicas().forEach((key, replica) -> {
            ReplicaWriter writer = replica.findWriter();
            if (writer != null) {
                tablesByKey.put(key, writer.getTables());
            }
        });
        published.setTables(tablesByKey);
        progress = replicaSet.getReplicas().values().stream()
                .map(ViewReplica::getProgress)
                .toList();
        isCaughtUp = replicaSet.isCaughtUp();
    }

    private void onRequest(Address sender, Message request, Consumer<Message> responder) {
        switch (request) {
            case ViewMessage.PinCuts pins -> history.onPinCuts(sender, pins, loop.nowNanos());
            case ViewMessage.Quarantine(ReplicaId id) -> {
                findRunningReplica(new PartitionKey(id.dataflowId(), id.partition()))
                        .ifPresent(replica -> replica.quarantine("the audit found a difference"));
                responder.accept(new ViewMessage.Acknowledged());
            }
            case ViewMessage.VerifyStorage(ReplicaId id, long position) ->
                findRunningReplica(new PartitionKey(id.dataflowId(), id.partition()))
                        .ifPresentOrElse(
                                replica -> replica.verifyStorage(position, responder),
                                () -> responder.accept(new ViewMessage.Declined(Reason.UNAVAILABLE)));
            case TransferMessage.Fetch fetch -> {
                findRunningReplica(CheckpointStore.parsePrefix(fetch.prefix())).ifPresent(ViewReplica::holdForTransfer);
                checkpointServer.onFetch(fetch, responder);
            }
            default -> {}
        }
    }

    private boolean canServeCheckpoint(byte[] prefix, long unusedMinimumCut) {
        return findRunningReplica(CheckpointStore.parsePrefix(prefix))
                .map(ViewReplica::prepareTransfer)
                .orElse(false);
    }

    private Optional<ViewReplica> findRunningReplica(PartitionKey key) {
        return Optional.ofNullable(replicaSet.getReplicas().get(key)).filter(replica -> replica.findWriter() != null);
    }
}
