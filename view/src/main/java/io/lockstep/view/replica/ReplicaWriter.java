package io.lockstep.view.replica;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Watermark;
import io.lockstep.protocol.view.ReplicaChecksum;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.view.durability.Checkpoint;
import io.lockstep.view.durability.Checkpointer;
import io.lockstep.view.durability.FrameLog;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.memory.FrameReservation;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.IndexTables.Availability;
import io.lockstep.view.table.PartitionKey;
import io.lockstep.view.table.VersionedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica from one checkpoint: it replays the frame log, then follows the stream, and publishes each complete cut.
 * It applies a few frames on the event loop, and a backlog on another thread, so that replicas catch up in parallel. See journal/design/bulk-load.md.
 */
public final class ReplicaWriter implements StreamSubscriber.Listener {
    /** The position of a checkpoint within the stream of a restore source, whose frames differ from the replica's own. */
    static final StreamPosition UNFINISHED_RESTORE = new StreamPosition(-1, 0);

    /** One step applies about this much, so that other work on the event loop waits about a millisecond. */
    private static final int SLICE_BYTES = 48 << 10;

    /** A smaller backlog is not worth two thread switches. */
    private static final int MIN_BATCH_BYTES = 4 * SLICE_BYTES;

    private static final int MIN_IDLE_TICKS = 2;
    private static final int VACUUM_SLICE_BLOCKS = 128;
    /** The most blocks that a step edits, vacuums or requests, in bytes. */
    private static final int SLICE_QUOTA_BYTES = 2 << 20;

    /** One index that has stopped must not make the old versions in a shared table grow without bound. */
    private static final long MAX_SHARED_LAG_MICROS = 2 * CutHistory.MAX_HOLD_BACK_MICROS;

    /** Receives the reasons for which the writer cannot continue. */
    interface Owner {
        void onPositionNotRetained();

        void onCorruption(Exception cause);
    }

    private final ReplicaContext context;
    private final DataflowDefinition definition;
    private final int partition;

    /** The dataflow whose start cut is the first content of the tables: this replica's own, or a restore source. */
    private final DataflowDefinition origin;

    private final Owner owner;
    private final IndexTables tables;
    private final ReplicaTasks tasks;
    private final FrameInput input;
    private final BlockLoader loader;
    private final CutSizeLimit cutSizeLimit;
    private final Runnable retentionTask;
    private final Checkpointer checkpointer;
    private final ChecksumSampler checksums;

    /** The tables of the running replicas that share those of this one. */
    private final List<IndexTables> users = new ArrayList<>();

    /** The replica answers no read until it has reached this cut. */
    private long catchUpCut = Long.MAX_VALUE;

    /** The next frame. The tables reflect all earlier frames unless {@link #hasPendingChanges}. */
    private StreamPosition nextPosition;

    private FanOutProgress fanOut = FanOutProgress.NONE;
    private boolean hasPendingChanges;
    /** Whether the pending changes are the rest of a batch, and so too many for the event loop. */
    private boolean isBatchUnfinished;

    /** Set while {@link IdleReplicas} publishes the cuts, until the next step. */
    private @Nullable Cancellable idlePublication;

    private boolean isVacuumDue;
    private boolean areTablesReleased;
    private int ticksWithoutProgress;
    private int ticksWithoutChanges;
    private int ticksWithoutRetention;

    ReplicaWriter(
            ReplicaContext context,
            DataflowDefinition definition,
            DataflowDefinition origin,
            PartitionKey key,
            ReplicaStore store,
            IndexTables tables,
            Checkpoint checkpoint,
            Owner owner) {
        this.context = context;
        this.definition = definition;
        this.tables = tables;
        this.owner = owner;
        this.origin = origin;
        partition = key.partition();
        nextPosition = checkpoint.position();
        FrameLog log = store.createLog();
        tasks = new ReplicaTasks(context, tables, owner::onCorruption);
        input = new FrameInput(context, log, nextPosition, tasks);
        loader = new BlockLoader(context, store, tables, tasks);
        checksums = new ChecksumSampler(
                new ReplicaId(definition.id(), partition, context.runtime().nodeId()),
                tables,
                context.loop().random().nextLong());
        cutSizeLimit = new CutSizeLimit(context, tasks);
        retentionTask = context.history().createRetentionTask(tables, this::findNewestReadableCut);
        checkpointer = new Checkpointer(
                context.loop(),
                context.heap(),
                store.getBlocks(),
                log,
                tables,
                checkpoint,
                context.memory()::getFrameBufferBytes,
                this::onWriteFinished);
    }

    public IndexTables getTables() {
        return tables;
    }

    /** Returns whether another thread is modifying the tables, whose counters are then only approximate. */
    public boolean isApplyingBatch() {
        return tasks.areTablesOffLoop();
    }

    /** Returns whether the replica is applying the first cut of a dataflow that no read can use yet. */
    public boolean isInInitialBuild() {
        return tables.getAppliedCut() == ReplicaProgress.NO_CUT && getPriority() == ReplicaPriority.BUILDING;
    }

    /** Follows each {@link CutHistory#onTick}. */
    public void onTick() {
        users.removeIf(IndexTables::isClosed);
        ticksWithoutRetention++;
        ticksWithoutProgress++;
        ticksWithoutChanges = Math.min(ticksWithoutChanges + 1, MIN_IDLE_TICKS);
        isVacuumDue = true;
    }

    /** Returns the checksum at the last cut that the tables have held exactly, or null if the layout has none. */
    public @Nullable ReplicaChecksum findChecksum() {
        // An idle replica publishes cuts without a step.
        sampleChecksum();
        return checksums.findLastSample();
    }

    private void sampleChecksum() {
        if (!hasPendingChanges && nextPosition.part() == 0 && tables.getAppliedCut() >= nextPosition.cut() - 1) {
            checksums.takeSample();
        }
    }

    void addUser(IndexTables user) {
        users.add(user);
    }

    FanOutProgress getFanOutProgress() {
        return fanOut;
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    ReplicaTasks getTasks() {
        return tasks;
    }

    boolean isFollowingStream() {
        return input.isFollowingStream();
    }

    /** Returns whether frames of the restored cut have yet to be taken. */
    boolean needsRestoreSource() {
        return origin.id() != definition.id()
                && nextPosition.cut() <= origin.startCut().number();
    }

    boolean isPreloadingLookups() {
        return loader.isPreloadingLookups();
    }

    boolean isWriting() {
        return checkpointer.isWriting();
    }

    /** Returns whether the dataflow has been replaced or dropped. */
    ReplicaPriority getPriority() {
        return ReplicaPriority.forDataflow(context.cluster(), definition.id());
    }

    void fail(Exception cause) {
        owner.onCorruption(cause);
    }

    void requestCheckpoint() {
        checkpointer.requestCheckpoint();
        writeIfDue();
    }

    /** Does a bounded amount of work, and returns whether more is ready. */
    boolean step(boolean acceptsFrames) {
        unpark();
        long maxBatchBytes = context.memory().getMaxBatchBytes();
        MemoryPool frameMemory = context.heap().frames;
        if (frameMemory.getAvailableBytes() < frameMemory.getCapacityBytes() / 2) {
            // Backlogs leave the other half to the replicas that are up to date.
            maxBatchBytes = Math.min(maxBatchBytes, Math.max(input.getQueuedBytes(), MIN_BATCH_BYTES));
        }
        input.readAhead(Math.max(maxBatchBytes, MIN_BATCH_BYTES));
        boolean hasMore = !isApplyingBatch() && stepTables(acceptsFrames, maxBatchBytes);
        updateAvailability();
        if (!hasMore && ticksWithoutChanges == MIN_IDLE_TICKS) {
            tryPark();
        }
        return hasMore;
    }

    private void tryPark() {
        boolean isIdle = !hasPendingChanges
                && !isApplyingBatch()
                && tables.getAvailability() == Availability.CURRENT
                && nextPosition.equals(new StreamPosition(tables.getAppliedCut() + 1, 0))
                && !context.cluster().metadata().getMergedCuts(definition.id()).hasSpanAfter(tables.getAppliedCut());
        Watermark watermark = isIdle ? input.parkStream() : null;
        if (watermark != null) {
            idlePublication = context.idleReplicas().followWatermark(watermark, definition.id(), tables);
        }
    }

    private void unpark() {
        if (idlePublication != null) {
            idlePublication.cancel();
            idlePublication = null;
            input.unparkStream();
        }
    }

    /** Stops serving and applying. The memory stays allocated until {@link #tryRelease} succeeds. */
    void close() {
        unpark();
        tables.setAvailability(Availability.CLOSED);
        checkpointer.close();
        input.close();
    }

    /** Frees the memory of a closed writer, or returns false while other threads still work for it. */
    boolean tryRelease() {
        if (!tasks.isIdle() || checkpointer.isUsingDisk()) {
            return false;
        }
        if (!areTablesReleased) {
            areTablesReleased = true;
            checkpointer.releaseMemory();
            // Only the event loop may pass blocks to the reclaimer.
            tables.listTables().forEach(table -> table.getBlocks().finishCheckpoint());
            tasks.modifyTablesOffLoop(() -> tables.listTables().forEach(VersionedTable::close), () -> {});
        }
        return tasks.isIdle();
    }

    @Override
    public void onFramesAvailable() {
        unpark();
        context.requestStep().run();
    }

    @Override
    public void onPositionNotRetained() {
        owner.onPositionNotRetained();
    }

    private boolean stepTables(boolean acceptsFrames, long maxBatchBytes) {
        advanceRetention();
        // A slice that arrives during a batch is discarded.
        if (context.memory().canPreload() && !isBatchUnfinished && input.getQueuedBytes() < MIN_BATCH_BYTES) {
            loader.preloadSlice();
        }
        if (loader.isLoading()) {
            return false;
        }
        if (!acceptsFrames) {
            writeIfDue();
            return false;
        }
        if (isBatchUnfinished) {
            startBatch(List.of());
            return false;
        }
        if (hasPendingChanges || checkpointer.isFull()) {
            return applySlice(List.of());
        }
        if (input.needsStream()) {
            subscribe();
        }
        boolean hasBacklog = maxBatchBytes > 0
                && (input.awaitsEndOfCut() || input.getQueuedBytes() >= Math.min(MIN_BATCH_BYTES, maxBatchBytes));
        if (hasBacklog
                && input.awaitsEndOfCut()
                && input.getQueuedBytes() < maxBatchBytes
                && !isFrameMemoryContended()) {
            return applySlice(List.of());
        }
        List<Frame> frames = takeFrames(hasBacklog ? maxBatchBytes : SLICE_BYTES);
        // A wide frame exceeds a slice, so it can only be the last.
        if (hasBacklog || (!frames.isEmpty() && FrameReservation.isWide(frames.getLast()))) {
            startBatch(frames);
            return false;
        }
        return applySlice(frames);
    }

    private boolean isFrameMemoryContended() {
        return context.heap().frames.hasWaiters() || context.heap().wideFrames.hasWaiters();
    }

    private void startBatch(List<Frame> frames) {
        hasPendingChanges = true;
        tasks.modifyTablesOffLoop(() -> isBatchUnfinished = !applyBatch(frames), () -> {
            tables.releaseLargeBuffers();
            // The ticks during the batch must not age its cut, or the cut that readers are using would expire at once.
            advanceRetention();
            publishIfComplete(!isBatchUnfinished);
            updateAvailability();
        });
    }

    private void advanceRetention() {
        if (ticksWithoutRetention > 0) {
            tables.onTick(tasks::runInBackground);
        }
        for (; ticksWithoutRetention > 0; ticksWithoutRetention--) {
            retentionTask.run();
        }
    }

    /** An index and its shared tables retain each other's cuts, unless it lags by so much that it refuses most reads. */
    private long findNewestReadableCut() {
        long cut = tables.getAppliedCut();
        for (IndexTables reader : Iterables.concat(List.of(tables), users)) {
            long readerCut = reader.getPublishedCut();
            if (readerCut < cut
                    && readerCut != ReplicaProgress.NO_CUT
                    && context.cluster().computeLagMicros(readerCut) <= MAX_SHARED_LAG_MICROS) {
                cut = readerCut;
            }
        }
        return cut;
    }

    private List<Frame> takeFrames(long maxBytes) {
        List<Frame> frames = input.takeFrames(maxBytes);
        for (Frame frame : frames) {
            long cutBytes = cutSizeLimit.addFrame(frame);
            if (cutBytes >= definition.getLargeStepBytes()) {
                fanOut = FanOutProgress.ofViewReplica(frame.cut(), cutBytes);
            }
            checkpointer.addFrame(frame);
            nextPosition = frame.nextPosition();
            ticksWithoutChanges = frame.payload().length > 0 ? 0 : ticksWithoutChanges;
        }
        if (tables.getAvailability() == Availability.CATCHING_UP) {
            context.history().skipUnreadCuts(tables, findCompleteCut());
        }
        return frames;
    }

    /** Returns whether more work may be ready. */
    private boolean applySlice(List<Frame> frames) {
        boolean hasChanges = hasPendingChanges || !frames.isEmpty();
        frames.forEach(tables::addFrame);
        applyAndPublish();
        isVacuumDue = isVacuumDue && tables.vacuum(VACUUM_SLICE_BLOCKS, SLICE_QUOTA_BYTES);
        loader.startLoadingMissingBlocks(this::applyAndPublish);
        return isVacuumDue || hasPendingChanges || (hasChanges && input.mayHaveMore());
    }

    /** Runs off the event loop. Returns false if it has stopped early, because the memory is exhausted. */
    private boolean applyBatch(List<Frame> frames) {
        BooleanSupplier hasMemory = () -> !context.memory().isExhausted();
        boolean isComplete = true;
        for (Frame frame : frames) {
            tables.addFrame(frame);
            // One frame at a time keeps the queued changes in the processor's cache.
            isComplete =
                    isComplete && hasMemory.getAsBoolean() && tables.applyPendingChanges(SLICE_QUOTA_BYTES, hasMemory);
        }
        // The first attempt may only request blocks, so the second runs in any case.
        for (int attempt = 1; !tables.applyPendingChanges(SLICE_QUOTA_BYTES, hasMemory); attempt++) {
            if (attempt > 1 && !hasMemory.getAsBoolean()) {
                tables.getMissingBlocks().clear();
                return false;
            }
            loader.loadMissingBlocks(SLICE_QUOTA_BYTES);
        }
        int sliceCount = 1 + frames.stream().mapToInt(Frame::sizeBytes).sum() / SLICE_BYTES;
        for (int i = 0;
                i < sliceCount && hasMemory.getAsBoolean() && tables.vacuum(VACUUM_SLICE_BLOCKS, SLICE_QUOTA_BYTES);
                i++) {
            loader.loadMissingBlocks(SLICE_QUOTA_BYTES);
        }
        return true;
    }

    private void applyAndPublish() {
        publishIfComplete(tables.applyPendingChanges(SLICE_QUOTA_BYTES, () -> false));
    }

    private void publishIfComplete(boolean areChangesApplied) {
        hasPendingChanges = !areChangesApplied;
        if (areChangesApplied) {
            input.releaseTakenFrames();
        }
        long completeCut = findCompleteCut();
        if (!hasPendingChanges && completeCut >= origin.startCut().number() && completeCut > tables.getAppliedCut()) {
            tables.publish(completeCut);
            sampleChecksum();
            ticksWithoutProgress = 0;
        }
        writeIfDue();
    }

    private long findCompleteCut() {
        return context.cluster().metadata().getMergedCuts(definition.id()).roundDown(nextPosition.cut() - 1);
    }

    private void writeIfDue() {
        if (!isApplyingBatch()) {
            checkpointer.writeIfDue(
                    needsRestoreSource() ? UNFINISHED_RESTORE : nextPosition,
                    context.memory().needsUrgentCheckpoints());
        }
    }

    private void updateAvailability() {
        if (tables.getPublishedCut()
                >= Math.max(catchUpCut, tables.getRetention().horizon())) {
            boolean isLagging = context.history().isLagging(tables.getPublishedCut(), ticksWithoutProgress)
                    || !context.cluster().isConnected();
            tables.setAvailability(isLagging ? Availability.LAGGING : Availability.CURRENT);
        }
    }

    private void subscribe() {
        if (catchUpCut == Long.MAX_VALUE) {
            checkpointer.finishReplay(nextPosition);
        }
        catchUpCut = context.cluster().latestCut().number();
        long dataflowId = needsRestoreSource() ? origin.id() : definition.id();
        StreamId streamId = StreamId.ofViewPartition(dataflowId, partition, definition.projectorPartitions());
        input.followStream(
                context.subscriber()
                        .subscribe(
                                streamId,
                                nextPosition,
                                () -> context.cluster()
                                        .metadata()
                                        .getProjectorNodeIds(dataflowId, streamId.producerPartition()),
                                this),
                needsRestoreSource() ? origin.startCut().number() : Long.MAX_VALUE);
    }

    private void onWriteFinished(@Nullable Exception failure) {
        tasks.runGuarded(() -> {
            if (failure != null) {
                owner.onCorruption(failure);
            }
        });
    }
}
