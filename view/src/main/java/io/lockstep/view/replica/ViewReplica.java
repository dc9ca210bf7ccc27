package io.lockstep.view.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.transfer.CheckpointDownload;
import io.lockstep.protocol.transfer.CheckpointReader;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.view.durability.Checkpoint;
import io.lockstep.view.durability.CheckpointTransfer;
import io.lockstep.view.durability.Checkpointer;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one replica. Its state can be recomputed, so whatever cannot be trusted is discarded.
 *
 * <pre>
 * RECOVER  once the replicas of its shared tables RUN, read the checkpoint, then RUN
 * RUN      a {@link ReplicaWriter} applies frames; COPY if they are no longer retained, DISCARD on corruption,
 *          RECOVER if a shared table closes
 * DISCARD  delete the stored state, then COPY
 * COPY     download a sibling's checkpoint, with backoff after failures, then RECOVER; meanwhile the controller sees a failure
 * RESTORE  from COPY, if the controller has started a restore source: RUN from its start cut, with an empty store
 * REMOVE   from any state: delete the stored state, then REMOVED
 * </pre>
 */
public final class ViewReplica implements ReplicaWriter.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(ViewReplica.class);
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
    /** The delay doubles with each failure, up to about seven minutes. */
    private static final int MAX_BACKOFF_EXPONENT = 11;

    private static final long BACKOFF_RESET_NANOS = MINUTES.toNanos(30);
    /** How long after a sibling's last request this replica keeps projectors from dropping the frames that it needs. */
    private static final long TRANSFER_HOLD_NANOS = SECONDS.toNanos(15);

    /** So many transfers of one checkpoint suggest that a projector has lost the frames after it. */
    private static final int MAX_TRANSFERS_PER_CHECKPOINT = 8;

    /** The encoded and decoded record, and the items from which the directory is built. */
    private static final int HEAP_BYTES_PER_ROOT_BYTE = 8;
    /** A page of a sibling's checkpoint, its entries, and the buffer from which they are written. */
    private static final int DOWNLOAD_HEAP_BYTES = 3 << 20;

    private static final SqlError RESTORE_FAILED = ReplicaFailures.create("its restore lacks frames");

    private enum State {
        RECOVER,
        RUN,
        DISCARD,
        COPY,
        RESTORE,
        REMOVE,
        REMOVED
    }

    private record LoadedState(
            DataflowDefinition origin, Checkpoint checkpoint, IndexTables tables, List<ReplicaWriter> sharedWriters) {}

    private final ReplicaContext context;
    private final DataflowDefinition definition;
    private final PartitionKey key;
    private final List<PartitionKey> sharedKeys;
    private final Function<PartitionKey, @Nullable ViewReplica> localReplicas;

    private final ReplicaStore store;
    private State state = State.RECOVER;
    private @Nullable ReplicaWriter writer;
    private @Nullable SqlError failure;

    /** Set from the start of a restore until a checkpoint includes the restored cut. */
    private @Nullable DataflowDefinition restoreSource;

    private long lastRestoreSourceId;
    private boolean isRestoredCheckpointRequested;
    private ReplicaAdmission.Decision admission = new ReplicaAdmission.Wait();
    private int failureCount;
    private long lastFailureNanos;
    private boolean isBusy;
    private boolean hasDeletionFailed;
    private long retryAtNanos;
    private long holdUntilNanos;
    private long reportedCheckpointCut = ReplicaProgress.NO_CUT;
    private int copyAttemptCount;
    private @Nullable StreamPosition transferredPosition;
    private int transferCount;

    public ViewReplica(
            ReplicaContext context,
            DataflowDefinition definition,
            int partition,
            Function<PartitionKey, @Nullable ViewReplica> localReplicas) {
        this.localReplicas = localReplicas;
        sharedKeys = definition.listSharedIds().stream()
                .map(id -> new PartitionKey(id, partition))
                .toList();
        this.context = context;
        this.definition = definition;
        key = new PartitionKey(definition.id(), partition);
        store = new ReplicaStore(context.runtime().disk(), key);
        retryAtNanos = context.loop().nowNanos();
        holdUntilNanos = retryAtNanos;
    }

    public @Nullable ReplicaWriter findWriter() {
        return state == State.RUN ? writer : null;
    }

    /** Returns the replicas on this node whose tables the reads of this one join. */
    public List<ViewReplica> listSharedReplicas() {
        return sharedKeys.isEmpty()
                ? List.of()
                : sharedKeys.stream()
                        .map(localReplicas)
                        .filter(Objects::nonNull)
                        .toList();
    }

    public boolean isRemoved() {
        return state == State.REMOVED;
    }

    /** Returns whether the node need not wait for this replica before it is up. */
    public boolean isServingOrAbandoned() {
        ReplicaWriter running = findWriter();
        return isAbandoned()
                || listSharedReplicas().stream().anyMatch(ViewReplica::isAbandoned)
                || (running != null && running.getTables().getAvailability() != IndexTables.Availability.CATCHING_UP);
    }

    private boolean isAbandoned() {
        return failureCount > 1 || admission instanceof ReplicaAdmission.Quarantine;
    }

    /** The replica loads nothing until {@code decision} allows it. */
    public void setAdmission(ReplicaAdmission.Decision decision) {
        admission = decision;
        if (decision instanceof ReplicaAdmission.Quarantine(SqlError cause)) {
            quarantine(cause);
        }
    }

    public void remove() {
        if (state != State.REMOVED) {
            enter(State.REMOVE);
        }
    }

    /** Does a bounded amount of work, and returns whether more is ready. */
    public boolean step(boolean acceptsFrames) {
        if (state == State.RUN
                && requireNonNull(writer).getTables().getAvailability() == IndexTables.Availability.CLOSED) {
            onSharedTableClosed();
        }
        if (state == State.RUN && restoreSource != null) {
            advanceRestore(restoreSource, requireNonNull(writer));
        }
        if (state == State.RUN) {
            try {
                return requireNonNull(writer).step(acceptsFrames);
            } catch (RuntimeException cause) {
                onCorruption(cause);
            }
        }
        if (writer != null && writer.tryRelease()) {
            writer = null;
        }
        if (writer == null && !isBusy && isStateWorkDue()) {
            switch (state) {
                case RECOVER -> recover();
                case DISCARD -> runBlocking(0, this::deleteStoredState, _ -> advance(State.DISCARD, State.COPY));
                case COPY -> restoreOrCopy();
                case RESTORE -> restore(requireNonNull(restoreSource));
                case REMOVE -> runBlocking(0, this::deleteStoredState, _ -> enter(State.REMOVED));
                case RUN, REMOVED -> {}
            }
        }
        return false;
    }

    public ReplicaProgress getProgress() {
        ReplicaWriter running = findWriter();
        if (running == null || restoreSource != null) {
            reportedCheckpointCut = ReplicaProgress.NO_CUT;
        } else if (context.loop().nowNanos() - holdUntilNanos >= 0) {
            long durableCut = running.getCheckpointer().getDurablePosition().cut() - 1;
            reportedCheckpointCut = durableCut >= definition.startCut().number() ? durableCut : ReplicaProgress.NO_CUT;
        }
        long appliedCut =
                running == null ? ReplicaProgress.NO_CUT : running.getTables().getPublishedCut();
        return new ReplicaProgress(
                key.dataflowId(),
                Role.VIEW,
                key.partition(),
                appliedCut,
                reportedCheckpointCut,
                0,
                0,
                findFailure(),
                running == null ? 0 : running.getTables().getReadCost(),
                running != null && hasRowErrors(running.getTables()),
                running == null ? ReplicaProgress.NO_PIN : findOldestPinnedCut(running.getTables()),
                running == null ? FanOutProgress.NONE : running.getFanOutProgress());
    }

    private @Nullable SqlError findFailure() {
        SqlError result = failure;
        for (ViewReplica shared : listSharedReplicas()) {
            // Expired input alone would let the controller try a restore, which cannot repair another failure.
            if (result == null || (shared.failure != null && ReplicaFailures.isInputExpired(result))) {
                result = shared.failure;
            }
        }
        return result;
    }

    private boolean hasRowErrors(IndexTables tables) {
        return tables.getReadFailures().isFailing(context.loop().nowNanos()) || tables.storesErrors();
    }

    private long findOldestPinnedCut(IndexTables tables) {
        Dataflow dataflow = context.cluster().metadata().dataflows().get(key.dataflowId());
        return dataflow == null
                ? ReplicaProgress.NO_PIN
                : context.history().findOldestPinnedCut(tables, dataflow.activeFromCut());
    }

    /** Stops the reported checkpoint cut from advancing while a sibling copies this replica. */
    public void holdForTransfer() {
        holdUntilNanos = context.loop().nowNanos() + TRANSFER_HOLD_NANOS;
    }

    /** Opens the stored checkpoint if projectors still retain the frames after it, and otherwise starts a newer one. */
    public Optional<CheckpointReader> prepareTransfer() {
        ReplicaWriter running = findWriter();
        if (running == null || !running.isFollowingStream() || restoreSource != null) {
            return Optional.empty();
        }
        Checkpointer checkpointer = running.getCheckpointer();
        StreamPosition position = checkpointer.getCheckpointPosition();
        boolean isReady = position.cut() > reportedCheckpointCut
                && !position.equals(new StreamPosition(definition.startCut().number(), 0));
        if (!isReady) {
            running.requestCheckpoint();
            return Optional.empty();
        }
        transferCount = position.equals(transferredPosition) ? transferCount + 1 : 1;
        transferredPosition = position;
        if (transferCount % MAX_TRANSFERS_PER_CHECKPOINT == 0) {
            running.requestCheckpoint();
        }
        return Optional.of(new CheckpointTransfer.Reader(store.getBlocks()));
    }

    /** Answers {@link ViewMessage.VerifyStorage}. */
    public void verifyStorage(ViewMessage.VerifyStorage.Phase phase, long position, Consumer<Message> responder) {
        ReplicaWriter running = requireNonNull(findWriter());
        var verification = new StorageVerification(
                context, store, running, responder, cause -> onVerificationFailure(running, cause, responder));
        running.getTasks().runWithTables(() -> verification.verifySlice(phase, position));
    }

    /** The replica must have a writer. An index is not divided unless {@link IndexLayout#storesViewRows}. */
    public void findSplitKeys(int maxRangeCount, Consumer<Message> responder) {
        ReplicaWriter running = requireNonNull(findWriter());
        IndexTables tables = running.getTables();
        int rangeCount = tables.getLayout().storesViewRows() ? maxRangeCount : 1;
        running.getTasks()
                .runWithTables(() -> responder.accept(
                        new ViewMessage.SplitKeys(tables.getSpine().findSplitKeys(rangeCount))));
    }

    private void onVerificationFailure(ReplicaWriter verified, Exception cause, Consumer<Message> responder) {
        if (!verified.equals(findWriter())) {
            // Its files were deleted meanwhile.
            responder.accept(new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE));
            return;
        }
        // The audit must learn the cause before its other reads of this replica fail.
        responder.accept(new ViewMessage.StorageVerified(
                false,
                0,
                "its storage cannot be read: " + ReplicaFailures.convert(cause).message()));
        onCorruption(cause);
    }

    /** Stops serving at once, and replaces the state with a sibling's. */
    public void quarantine(SqlError reason) {
        if (state == State.RUN || state == State.RECOVER || state == State.RESTORE) {
            failure = reason;
            enter(State.DISCARD);
        }
    }

    @Override
    public void onPositionNotRetained() {
        if (restoreSource != null) {
            quarantine(RESTORE_FAILED);
            return;
        }
        LOG.info(
                "Projectors no longer retain the input of {} of view {}; copying a sibling",
                key,
                definition.relationName());
        failure = ReplicaFailures.INPUT_EXPIRED;
        enter(State.COPY);
    }

    @Override
    public void onCorruption(Exception cause) {
        LOG.error("Discarding {} of view {}", key, definition.relationName(), cause);
        context.runtime().metrics().counter("lockstep.view.corruptions").increment();
        long nowNanos = context.loop().nowNanos();
        failureCount = nowNanos - lastFailureNanos > BACKOFF_RESET_NANOS ? 1 : failureCount + 1;
        lastFailureNanos = nowNanos;
        retryAtNanos = nowNanos + (RETRY_DELAY_NANOS << Math.min(failureCount - 1, MAX_BACKOFF_EXPONENT));
        quarantine(ReplicaFailures.convert(cause));
    }

    /** Readers use the tables without a lock, so a replica never exchanges a shared one while it runs. */
    private void onSharedTableClosed() {
        if (restoreSource != null) {
            quarantine(RESTORE_FAILED);
        } else {
            enter(State.RECOVER);
        }
    }

    /** Returns the running writers of the shared tables, by dataflow id. */
    private Map<Long, ReplicaWriter> findSharedWriters() {
        Map<Long, ReplicaWriter> writers = new LinkedHashMap<>();
        for (ViewReplica shared : listSharedReplicas()) {
            ReplicaWriter running = shared.findWriter();
            if (running != null) {
                writers.put(shared.key.dataflowId(), running);
            }
        }
        return writers;
    }

    private void enter(State next) {
        if (state == State.RUN) {
            requireNonNull(writer).close();
        }
        restoreSource = next == State.RESTORE || next == State.RUN ? restoreSource : null;
        state = next;
        context.requestStep().run();
    }

    /** Backoff and admission delay loading, but not the deletion that frees the disk. */
    private boolean isStateWorkDue() {
        boolean hasDelayElapsed = context.loop().nowNanos() - retryAtNanos >= 0;
        return switch (state) {
            case RECOVER, COPY, RESTORE ->
                hasDelayElapsed
                        && admission instanceof ReplicaAdmission.Run
                        && (state == State.COPY || findSharedWriters().size() == sharedKeys.size());
            case DISCARD -> hasDelayElapsed || !hasDeletionFailed;
            case RUN, REMOVE, REMOVED -> true;
        };
    }

    private void advance(State expected, State next) {
        if (state == expected) {
            enter(next);
        }
    }

    private boolean deleteStoredState() throws IOException {
        store.delete();
        return true;
    }

    private void recover() {
        Map<Long, ReplicaWriter> shared = findSharedWriters();
        runBlocking(
                0,
                this::openStore,
                rootBytes -> runBlocking(
                        HEAP_BYTES_PER_ROOT_BYTE * rootBytes, () -> loadTables(definition, shared), this::startWriter));
    }

    private long openStore() throws IOException {
        long rootBytes = store.recover();
        context.memory().checkRootBytes(rootBytes);
        return rootBytes;
    }

    private LoadedState loadTables(DataflowDefinition origin, Map<Long, ReplicaWriter> shared) throws IOException {
        long startCut = origin.startCut().number();
        IndexLayout layout = definition.planLayout();
        Checkpoint checkpoint = store.readCheckpoint().orElseGet(() -> Checkpoint.createEmpty(startCut, layout));
        if (checkpoint.position().equals(ReplicaWriter.UNFINISHED_RESTORE)) {
            store.delete();
            store.recover();
            checkpoint = Checkpoint.createEmpty(startCut, layout);
        }
        long oldestCut = Math.max(startCut, checkpoint.position().cut() - 1);
        return new LoadedState(
                origin,
                checkpoint,
                new IndexTables(
                        layout,
                        definition.viewPartitions(),
                        context.memory().getReclaimer(),
                        store,
                        checkpoint.tables(),
                        Maps.transformValues(shared, ReplicaWriter::getTables),
                        oldestCut),
                List.copyOf(shared.values()));
    }

    private void startWriter(LoadedState loaded) {
        writer = new ReplicaWriter(
                context, definition, loaded.origin(), key, store, loaded.tables(), loaded.checkpoint(), this);
        if (state == State.RECOVER || state == State.RESTORE) {
            loaded.sharedWriters().forEach(shared -> shared.addUser(loaded.tables()));
            failure = null;
            enter(State.RUN);
        } else {
            writer.close();
        }
    }

    /** Each source is tried once, so that the controller sees the failure of a restore. */
    private void restoreOrCopy() {
        DataflowDefinition source =
                context.cluster().metadata().dataflows().findRestoreSource(definition, key.partition());
        if (source == null || source.id() == lastRestoreSourceId) {
            copySibling();
            return;
        }
        lastRestoreSourceId = source.id();
        restoreSource = source;
        isRestoredCheckpointRequested = false;
        enter(State.RESTORE);
    }

    private void restore(DataflowDefinition source) {
        Map<Long, ReplicaWriter> shared = findSharedWriters();
        runBlocking(
                0,
                () -> {
                    store.delete();
                    store.recover();
                    return loadTables(source, shared);
                },
                this::startWriter);
    }

    private void advanceRestore(DataflowDefinition source, ReplicaWriter running) {
        if (running.needsRestoreSource()) {
            if (!context.cluster().metadata().dataflows().containsKey(source.id())) {
                quarantine(RESTORE_FAILED);
            }
        } else if (!isRestoredCheckpointRequested) {
            isRestoredCheckpointRequested = true;
            running.getCheckpointer().requestCheckpoint();
        } else if (running.getCheckpointer().getCheckpointPosition().cut()
                > source.startCut().number()) {
            restoreSource = null;
        }
    }

    private void copySibling() {
        ClusterMetadata metadata = context.cluster().metadata();
        Dataflow dataflow = metadata.dataflows().get(key.dataflowId());
        List<Integer> liveIds = dataflow == null
                ? List.of()
                : dataflow.viewNodeIds().get(key.partition()).stream()
                        .filter(nodeId -> nodeId != context.runtime().nodeId() && metadata.isLive(nodeId))
                        .toList();
        if (liveIds.isEmpty()) {
            return;
        }
        // Many new replicas at once spread over the siblings, starting with those that are not copying themselves.
        List<Integer> siblingIds = new ArrayList<>(liveIds);
        Collections.shuffle(siblingIds, new SplittableRandom(context.runtime().nodeId()));
        // So do the indexes of one node.
        Collections.rotate(siblingIds, Iterables.indexOf(metadata.dataflows().keySet(), id -> id == key.dataflowId()));
        siblingIds.sort(Comparator.comparing(nodeId -> !metadata.isResponsive(nodeId)));
        isBusy = true;
        Address sibling = Service.VIEW.addressOn(siblingIds.get(Math.floorMod(copyAttemptCount++, siblingIds.size())));
        context.heap()
                .downloads
                .reserveWhenAvailable(DOWNLOAD_HEAP_BYTES, context.loop(), memory -> startDownload(sibling, memory));
    }

    private void startDownload(Address sibling, MemoryReservation memory) {
        var target = new CheckpointTransfer.Writer(store.getBlocks());
        CheckpointDownload.start(context.rpc(), sibling, target, CheckpointTransfer.encodePrefix(key), 0, isCopied -> {
            memory.release();
            isBusy = false;
            if (isCopied && state == State.COPY) {
                enter(State.RECOVER);
            } else {
                retryAtNanos = context.loop().nowNanos() + RETRY_DELAY_NANOS;
            }
        });
    }

    /** Runs the work of the current state, which may have changed by the time of {@code onSuccess}. */
    private <T> void runBlocking(long heapBytes, Callable<T> work, Consumer<T> onSuccess) {
        State startState = state;
        isBusy = true;
        context.runBlocking(
                context.heap().tasks,
                heapBytes,
                work,
                result -> {
                    isBusy = false;
                    onSuccess.accept(result);
                    context.requestStep().run();
                },
                cause -> {
                    isBusy = false;
                    hasDeletionFailed = startState == State.DISCARD;
                    if (startState == State.REMOVE) {
                        LOG.warn("Cannot delete {}; the next start of this node will", key, cause);
                        enter(State.REMOVED);
                    } else {
                        onCorruption(cause);
                    }
                });
    }
}
