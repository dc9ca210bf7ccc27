package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.view.durability.Checkpoint;
import io.lockstep.view.durability.Checkpointer;
import io.lockstep.view.durability.FrameLog;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.IndexTables.Availability;
import io.lockstep.view.table.PartitionKey;
import io.lockstep.view.table.VersionedTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica from one checkpoint: it replays the frame log, then follows the stream, and publishes each complete cut.
 * It applies a few frames on the event loop, and a backlog on another thread, so that replicas catch up in parallel and
 * in large, sorted batches. See journal/bulk-load.md.
 */
public final class ReplicaWriter implements StreamSubscriber.Listener {
    /** One step applies about this much, so that other work on the event loop waits about a millisecond. */
    private static final int SLICE_BYTES = 24 << 10;

    /** A smaller backlog is not worth two thread switches. */
    private static final int MIN_BATCH_BYTES = 4 * SLICE_BYTES;

    private static final int VACUUM_SLICE_BLOCKS = 128;

    /** Receives the reasons for which the writer cannot continue. */
    interface Owner {
        void onPositionNotRetained();

        void onCorruption(Exception cause);
    }

    private final ReplicaContext context;
    private final DataflowDefinition definition;
    private final StreamId streamId;
    private final Owner owner;
    private final IndexTables tables;
    private final ReplicaTasks tasks;
    private final FrameInput input;
    private final BlockLoader loader;
    private final Runnable retentionTask;
    private final Checkpointer checkpointer;
    /** The replica answers no read until it has reached this cut. */
    private long catchUpCut = Long.MAX_VALUE;

    /** The next frame. The tables reflect all earlier frames unless {@link #hasPendingChanges}. */
    private StreamPosition nextPosition;

    private boolean hasPendingChanges;
    private boolean isVacuumDue;
    private int ticksWithoutProgress;
    private int ticksWithoutRetention;

    ReplicaWriter(
            ReplicaContext context,
            DataflowDefinition definition,
            PartitionKey key,
            ReplicaStore store,
            IndexTables tables,
            Checkpoint checkpoint,
            Owner owner) {
        this.context = context;
        this.definition = definition;
        this.tables = tables;
        this.owner = owner;
        streamId = StreamId.ofViewPartition(key.dataflowId(), key.partition(), definition.projectorPartitions());
        nextPosition = checkpoint.position();
        FrameLog log = store.createLog();
        tasks = new ReplicaTasks(context, tables, owner::onCorruption);
        input = new FrameInput(log, nextPosition, tasks);
        loader = new BlockLoader(store, tables, tasks);
        retentionTask = context.history().createRetentionTask(tables);
        checkpointer = new Checkpointer(
                context.loop(),
                context.memory().getReclaimer().getArena(),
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

    /** Follows each {@link CutHistory#onTick}. */
    public void onTick() {
        ticksWithoutRetention++;
        ticksWithoutProgress++;
        isVacuumDue = true;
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

    boolean isWriting() {
        return checkpointer.isWriting();
    }

    void requestCheckpoint() {
        checkpointer.requestCheckpoint();
        writeIfDue();
    }

    /** Does a bounded amount of work, and returns whether more is ready. */
    boolean step(boolean acceptsFrames) {
        long maxBatchBytes = context.memory().getMaxBatchBytes();
        input.readAhead(Math.max(maxBatchBytes, MIN_BATCH_BYTES));
        boolean hasMore = !isApplyingBatch() && stepTables(acceptsFrames, maxBatchBytes);
        updateAvailability();
        return hasMore;
    }

    /** Stops serving and applying. The memory stays allocated until {@link #tryRelease} succeeds. */
    void close() {
        tables.setAvailability(Availability.CLOSED);
        checkpointer.close();
        input.close();
    }

    /** Frees the memory of a closed writer, or returns false while other threads still work for it. */
    boolean tryRelease() {
        if (!tasks.isIdle() || checkpointer.isUsingDisk()) {
            return false;
        }
        tables.listTables().forEach(VersionedTable::close);
        return true;
    }

    @Override
    public void onFramesAvailable() {
        context.requestStep().run();
    }

    @Override
    public void onPositionNotRetained() {
        owner.onPositionNotRetained();
    }

    private boolean stepTables(boolean acceptsFrames, long maxBatchBytes) {
        advanceRetention();
        if (context.memory().canPreload()) {
            loader.preloadSlice();
        }
        if (loader.isLoading()) {
            return false;
        }
        boolean acceptsInput = acceptsFrames && !hasPendingChanges && !checkpointer.isFull();
        if (acceptsInput && input.needsStream()) {
            subscribe();
        }
        boolean hasBacklog =
                input.awaitsEndOfCut() || input.getQueuedBytes() >= Math.min(MIN_BATCH_BYTES, maxBatchBytes);
        if (!acceptsInput || !hasBacklog || maxBatchBytes == 0) {
            return applySlice(acceptsInput ? takeFrames(SLICE_BYTES) : List.of());
        }
        if (input.awaitsEndOfCut() && input.getQueuedBytes() < maxBatchBytes) {
            return applySlice(List.of());
        }
        List<Frame> frames = takeFrames(maxBatchBytes);
        hasPendingChanges = true;
        tasks.modifyTablesOffLoop(() -> applyBatch(frames), () -> {
            // The ticks during the batch must not age its cut, or the cut that readers are using would expire at once.
            advanceRetention();
            applyAndPublish();
            updateAvailability();
        });
        return false;
    }

    private void advanceRetention() {
        for (; ticksWithoutRetention > 0; ticksWithoutRetention--) {
            retentionTask.run();
        }
    }

    private List<Frame> takeFrames(long maxBytes) {
        List<Frame> frames = input.takeFrames(maxBytes);
        for (Frame frame : frames) {
            checkpointer.addFrame(frame);
            nextPosition = frame.nextPosition();
        }
        if (tables.getAvailability() == Availability.CATCHING_UP) {
            context.history().skipUnreadCuts(tables, findCompleteCut());
        }
        return frames;
    }

    /** Returns whether more work may be ready. */
    private boolean applySlice(List<Frame> frames) {
        frames.forEach(tables::addFrame);
        applyAndPublish();
        boolean hasMoreToVacuum = isVacuumDue && vacuumTables(VACUUM_SLICE_BLOCKS);
        isVacuumDue &= hasMoreToVacuum || !tables.getMissingBlocks().isEmpty();
        loader.startLoadingMissingBlocks(this::applyAndPublish);
        return hasMoreToVacuum || (!frames.isEmpty() && input.mayHaveMore());
    }

    /** Runs off the event loop. */
    private void applyBatch(List<Frame> frames) {
        frames.forEach(tables::addFrame);
        while (!tables.applyPendingChanges()) {
            loader.loadMissingBlocks();
        }
        int sliceCount = 1 + frames.stream().mapToInt(Frame::sizeBytes).sum() / SLICE_BYTES;
        vacuumTables(sliceCount * VACUUM_SLICE_BLOCKS);
        loader.loadMissingBlocks();
    }

    private boolean vacuumTables(int maxBlockCount) {
        boolean hasMore = false;
        for (VersionedTable table : tables.listTables()) {
            hasMore |= table.vacuum(maxBlockCount);
        }
        return hasMore;
    }

    private void applyAndPublish() {
        hasPendingChanges = !tables.applyPendingChanges();
        long completeCut = findCompleteCut();
        if (!hasPendingChanges
                && completeCut >= definition.startCut().number()
                && completeCut > tables.getPublishedCut()) {
            tables.publish(completeCut);
            ticksWithoutProgress = 0;
        }
        writeIfDue();
    }

    private long findCompleteCut() {
        return context.cluster().metadata().getMergedCuts(definition.id()).roundDown(nextPosition.cut() - 1);
    }

    private void writeIfDue() {
        if (!hasPendingChanges) {
            checkpointer.writeIfDue(nextPosition, context.memory().isNearlyExhausted());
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
        checkpointer.finishReplay(nextPosition);
        catchUpCut = context.cluster().latestCut().number();
        input.followStream(context.subscriber().subscribe(streamId, nextPosition, this::listProducerNodeIds, this));
    }

    private List<Integer> listProducerNodeIds() {
        return context.cluster().metadata().getProjectorNodeIds(definition.id(), streamId.producerPartition());
    }

    private void onWriteFinished(@Nullable Exception failure) {
        tasks.runGuarded(() -> {
            if (failure != null) {
                owner.onCorruption(failure);
            }
        });
    }
}
