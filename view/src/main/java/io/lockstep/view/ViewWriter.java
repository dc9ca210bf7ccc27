package io.lockstep.view;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.CutAgeTimer;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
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
import io.lockstep.runtime.WriteStage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.IdleQueue;
import io.lockstep.sql.SqlError;
import io.lockstep.view.durability.CheckpointTransfer;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.ViewHeap;
import io.lockstep.view.replica.CutHistory;
import io.lockstep.view.replica.IdleReplicas;
import io.lockstep.view.replica.MemoryBudget;
import io.lockstep.view.replica.PreferredCuts;
import io.lockstep.view.replica.ReplicaContext;
import io.lockstep.view.replica.ReplicaWriter;
import io.lockstep.view.replica.ViewReplica;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.PartitionKey;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Drives all the view replicas of a node on one event loop, and serves {@code Service.VIEW}. */
final class ViewWriter {
    /** After this long a step visits no further replica, and lets the event loop do other work first. */
    private static final long STEP_NANOS = 700_000;

    private final EventLoop loop;
    private final ClusterView cluster;

    private final MemoryBudget memory;
    private final PublishedReplicas published;
    private final CutAgeTimer applyTimer;
    private final CutHistory history;
    private final PreferredCuts preferredCuts;
    private final ReplicaSet replicaSet;
    /** The replicas that have requested a step, in the order of their requests. */
    private final ObjectLinkedOpenHashSet<PartitionKey> dueKeys = new ObjectLinkedOpenHashSet<>();

    /** The replicas that have more of a build's first cut to apply. */
    private final IdleQueue<PartitionKey> builds;

    private final CheckpointServer checkpointServer;
    private List<ReplicaWriter> writers = List.of();
    private boolean isStepScheduled;
    private boolean isPassRequested;
    private int initializedWriterCount;
    private boolean isPreparingSlab;
    private boolean acceptsFrames = true;
    private volatile List<ReplicaProgress> progress = List.of();
    private volatile boolean isCaughtUp;

    ViewWriter(
            NodeRuntime runtime,
            ClusterView cluster,
            MemoryBudget memory,
            ViewHeap heap,
            ReplicaAdmission admission,
            PublishedReplicas published) {

        this.cluster = cluster;
        this.memory = memory;
        this.published = published;
        loop = runtime.loop(Service.VIEW.lane());
        applyTimer = new CutAgeTimer(WriteStage.APPLY, runtime.metrics(), loop, cluster);
        builds = new IdleQueue<>(loop, this::stepBuild);
        history = new CutHistory(cluster.latestCut().number());
        preferredCuts = new PreferredCuts(loop, cluster, this::publishPreferredCuts);
        var rpc = RpcEndpoint.bind(runtime.network(), Service.VIEW.addressOn(runtime.nodeId()), this::onRequest);
        var subscriber = new StreamSubscriber(runtime.network(), Service.VIEW.lane(), cluster);
        checkpointServer = new CheckpointServer(
                loop,
                fetch -> findTransferSource(fetch).flatMap(ViewReplica::prepareTransfer),
                (fetch, cause) -> findTransferSource(fetch).ifPresent(replica -> replica.onCorruption(cause)));
        replicaSet = new ReplicaSet(
                loop,
                new ReplicaContext(
                        runtime,
                        cluster,
                        rpc,
                        subscriber,
                        memory,
                        heap,
                        history,
                        new IdleReplicas(cluster),
                        this::requestPass,
                        this::requestPass),
                admission,
                this::requestStep);
        admission.addListener(loop, replicaSet::reconcile);
        cluster.addMetadataListener(loop, replicaSet::reconcile);
        Arena arena = memory.getReclaimer().getArena();
        for (CacheAllowance.Priority priority : CacheAllowance.Priority.values()) {
            arena.getCacheAllowance().getPool(priority).registerMetrics(runtime.metrics());
        }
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
                    // A build must not be activated before checkUnevictableLimit has seen its initial scan.
                    long appliedCut = tables == null || replica.appliedCut() == ReplicaProgress.NO_CUT
                            ? ReplicaProgress.NO_CUT
                            : tables.getPublishedCut();
                    return new ReplicaProgress(
                            replica.dataflowId(),
                            Role.VIEW,
                            replica.partition(),
                            appliedCut,
                            replica.checkpointCut(),
                            tables == null || appliedCut != ReplicaProgress.NO_CUT
                                    ? 0
                                    : tables.getSpine().getEntryCount(),
                            0,
                            replica.failure(),
                            replica.readCost(),
                            replica.hasRowErrors(),
                            replica.oldestPinnedCut(),
                            replica.fanOut());
                })
                .toList();
    }

    void onCorruption(IndexTables tables, Exception cause) {
        for (ViewReplica replica : replicaSet.getReplicas().values()) {
            ReplicaWriter writer = replica.findWriter();
            if (writer != null && writer.getTables().equals(tables)) {
                // A reader cannot tell which of the tables that it has joined is damaged.
                replica.listSharedReplicas().forEach(shared -> shared.onCorruption(cause));
                replica.onCorruption(cause);
            }
        }
    }

    private void onTick() {
        history.onTick(cluster.latestCut().number(), loop.nowNanos());
        history.setLocalPins(published.listPinnedCuts());
        history.setHeldBackCut(published.findHeldBackCut());
        writers.forEach(ReplicaWriter::onTick);
        checkUnevictableLimit();
        prepareSpareSlab();
        loop.schedule(CutHistory.TICK_NANOS, this::onTick);
    }

    private void checkUnevictableLimit() {
        memory.onTick(writers);
        requestPass();
        publishStatus();
    }

    private void prepareSpareSlab() {
        Arena arena = memory.getReclaimer().getArena();
        if (!isPreparingSlab && arena.needsSpareSlab()) {
            isPreparingSlab = true;
            loop.runInBackground(
                    Executors.callable(arena::addSpareSlab, true),
                    _ -> isPreparingSlab = false,
                    _ -> isPreparingSlab = false);
        }
    }

    private void requestStep(PartitionKey key) {
        dueKeys.add(key);
        scheduleStep();
    }

    private void requestPass() {
        isPassRequested = true;
        scheduleStep();
    }

    private void scheduleStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            loop.execute(this::step);
        }
    }

    private void step() {
        isStepScheduled = false;
        published.installOfferedBlocks(memory);
        stepReplicas();
        finishStep();
    }

    private void stepBuild(PartitionKey key) {
        stepReplica(key);
        finishStep();
    }

    private void finishStep() {
        boolean hasRemovedReplica = false;
        int previousInitializedCount = initializedWriterCount;
        initializedWriterCount = 0;
        List<ReplicaWriter> running = new ArrayList<>(writers.size());
        for (ViewReplica replica : replicaSet.getReplicas().values()) {

            hasRemovedReplica |= replica.isRemoved();
            ReplicaWriter writer = replica.findWriter();
            if (writer != null) {
                running.add(writer);
                initializedWriterCount += writer.getTables().getAppliedCut() == ReplicaProgress.NO_CUT ? 0 : 1;
            }
        }
        if (!running.equals(writers)) {
            writers = running;
            publishStatus();
        }
        preferredCuts.setPublishedCuts(writers.stream()
                .mapToLong(writer -> writer.getTables().getPublishedCut())
                .toArray());
        boolean wasStalled = !acceptsFrames;
        boolean wereBuildsStalled = !memory.admitsBuilds();
        acceptsFrames = memory.enforce(writers);
        if (initializedWriterCount > previousInitializedCount) {
            checkUnevictableLimit();
        }
        if (hasRemovedReplica) {
            replicaSet.reconcile();
        }
        isPassRequested |= (wasStalled && acceptsFrames) || (wereBuildsStalled && memory.admitsBuilds());
        if (!dueKeys.isEmpty() || isPassRequested || memory.isEvictionUnfinished()) {
            scheduleStep();
        }
    }

    private void stepReplicas() {
        if (isPassRequested) {
            isPassRequested = false;
            dueKeys.addAll(replicaSet.getReplicas().keySet());
        }
        long startNanos = loop.nowNanos();
        for (int count = dueKeys.size(); count > 0 && loop.nowNanos() - startNanos < STEP_NANOS; count--) {
            stepReplica(dueKeys.removeFirst());
        }
    }

    private void stepReplica(PartitionKey key) {
        ViewReplica replica = replicaSet.getReplicas().get(key);
        if (replica != null && replica.step(acceptsFrames && !isPausedBuild(replica))) {
            ReplicaWriter writer = replica.findWriter();
            if (writer != null && writer.isInInitialBuild()) {
                builds.add(key);
            } else {
                dueKeys.add(key);
            }
        }
    }

    private boolean isPausedBuild(ViewReplica replica) {
        ReplicaWriter writer = replica.findWriter();
        return !memory.admitsBuilds() && writer != null && writer.isInInitialBuild();
    }

    private void publishPreferredCuts(long commonCut, long stableCut) {
        published.setPreferredCuts(commonCut, stableCut, cluster);
        applyTimer.advanceTo(commonCut);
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
                        .ifPresent(replica -> {
                            SqlError reason = ReplicaFailures.create("the audit found a difference");
                            replica.listSharedReplicas().forEach(shared -> shared.quarantine(reason));
                            replica.quarantine(reason);
                        });
                responder.accept(new ViewMessage.Acknowledged());
            }
            case ViewMessage.VerifyStorage(ReplicaId id, var phase, long position) ->
                findRunningReplica(new PartitionKey(id.dataflowId(), id.partition()))
                        .ifPresentOrElse(
                                replica -> replica.verifyStorage(phase, position, responder),
                                () -> responder.accept(new ViewMessage.Declined(Reason.UNAVAILABLE)));
            case ViewMessage.FindSplitKeys(ReplicaId id, int maxRangeCount) ->
                findRunningReplica(new PartitionKey(id.dataflowId(), id.partition()))
                        .ifPresentOrElse(
                                replica -> replica.findSplitKeys(maxRangeCount, responder),
                                () -> responder.accept(new ViewMessage.Declined(Reason.UNAVAILABLE)));
            case ViewMessage.FetchChecksums _ ->
                responder.accept(new ViewMessage.Checksums(writers.stream()
                        .map(ReplicaWriter::findChecksum)
                        .filter(Objects::nonNull)
                        .toList()));
            case TransferMessage.Fetch fetch -> {
                findTransferSource(fetch).ifPresent(ViewReplica::holdForTransfer);
                checkpointServer.onFetch(fetch, responder);
            }
            default -> {}
        }
    }

    private Optional<ViewReplica> findTransferSource(TransferMessage.Fetch fetch) {
        return findRunningReplica(CheckpointTransfer.decodePrefix(fetch.prefix()));
    }

    private Optional<ViewReplica> findRunningReplica(PartitionKey key) {
        return Optional.ofNullable(replicaSet.getReplicas().get(key)).filter(replica -> replica.findWriter() != null);
    }
}
