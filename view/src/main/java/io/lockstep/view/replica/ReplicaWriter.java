package io.lockstep.view.replica;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.view.durability.Checkpoint;
import io.lockstep.view.durability.Checkpointer;
import io.lockstep.view.durability.FrameLog;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.IndexTables.Availability;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.PartitionKey;
import io.lockstep.view.table.VersionedTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a replica from one checkpoint: it replays the frame log, then follows the stream, and publishes each complete cut. */
public final class ReplicaWriter implements StreamSubscriber.Listener {
    /** One step applies about this much, so that other work on the event loop waits about a millisecond. */
    private static final int SLICE_BYTES = 48 << 10;

    private static final int VACUUM_SLICE_BLOCKS = 128;
    private static final int PRELOAD_SLICE_BLOCKS = 1024;

    /** Receives the reasons for which the writer cannot continue. */
    interface Owner {
        void onPositionNotRetained();

        void onCorruption(Exception cause);
    }

    private final ReplicaContext context;
    private final DataflowDefinition definition;
    private final StreamId streamId;
    private final Owner owner;
    private final ReplicaStore store;
    private final FrameLog log;
    private final IndexTables tables;

    private final Runnable retentionTask;
    private final Checkpointer checkpointer;
    private final ArrayDeque<Frame> replayedFrames = new ArrayDeque<>();
    private final BlockSweep preloadSweep = new BlockSweep(0);
    private @Nullable Subscription subscription;
    /** The replica answers no read until it has reached this cut. */
    private long catchUpCut = Long.MAX_VALUE;

    /** The next frame. The tables reflect all earlier frames unless {@link #hasPendingChanges}. */
    private StreamPosition nextPosition;

    private boolean hasPendingChanges;
    private boolean isReading;
    private boolean isPreloading;
    private boolean isVacuumDue;
    private int ticksWithoutProgress;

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
        this.store = store;
        log = store.createLog();
        nextPosition = checkpoint.position();
        retentionTask = context.history().createRetentionTask(tables);
        checkpointer = new Checkpointer(
                context.loop(),
                context.memory().getReclaimer().getArena(),
                store.getBlocks(),
                log,
                tables,
                checkpoint,
                context.memory().getFrameBufferBytes(),
                this::onWriteFinished);
    }

    public IndexTables getTables() {
        return tables;
    }

    /** Follows each {@link CutHistory#onTick}. */
    public void onTick() {
        retentionTask.run();
        ticksWithoutProgress++;
        isVacuumDue = true;
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    boolean isFollowingStream() {
        return subscription != null;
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
        boolean hasMore = false;
        if (!isReading) {
            hasMore = acceptsFrames && !hasPendingChanges && addFrames();
            applyAndPublish();
            hasMore |= isVacuumDue && vacuumSlice();
            startReading();
        }
        updateAvailability();
        preloadBlocks();
        return hasMore;
    }

    /** Stops serving and applying. The memory stays allocated until {@link #tryRelease} succeeds. */
    void close() {
        tables.setAvailability(Availability.CLOSED);
        checkpointer.close();
        if (subscription != null) {
            subscription.close();
        }
    }

    /** Frees the memory of a closed writer, or returns false while it still uses the disk. */
    boolean tryRelease() {
        if (isReading || checkpointer.isUsingDisk()) {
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

    /** Queues one slice of frames, and returns whether more may be available. */
    private boolean addFrames() {
        for (int sliceBytes = 0; sliceBytes < SLICE_BYTES; ) {
            Frame frame =
                    checkpointer.isFull() ? null : subscription == null ? replayedFrames.poll() : subscription.poll();
            if (frame == null) {
                return false;
            }
            checkState(
                    frame.continuesFrom(nextPosition),
                    "frame (%s, %s) does not continue from %s",
                    frame.cut(),
                    frame.part(),
                    nextPosition);
            nextPosition = frame.nextPosition();
            tables.addFrame(frame);
            checkpointer.addFrame(frame);
            sliceBytes += frame.sizeBytes();
        }
        return true;
    }

    private boolean vacuumSlice() {
        boolean hasMore = false;
        for (VersionedTable table : tables.listTables()) {
            hasMore |= table.vacuum(VACUUM_SLICE_BLOCKS);
        }
        isVacuumDue = hasMore || !tables.getMissingBlocks().isEmpty();
        return hasMore;
    }

    private void applyAndPublish() {
        hasPendingChanges = !tables.applyPendingChanges();
        long completeCut =
                context.cluster().metadata().getMergedCuts(definition.id()).roundDown(nextPosition.cut() - 1);
        if (!hasPendingChanges
                && completeCut >= definition.startCut().number()
                && completeCut > tables.getPublishedCut()) {
            tables.publish(completeCut);
            ticksWithoutProgress = 0;
        }

        writeIfDue();
    }

    private void writeIfDue() {
        if (!hasPendingChanges) {
            checkpointer.writeIfDue(nextPosition, context.memory().isNearlyExhausted());
        }
    }

    private void updateAvailability() {
        if (tables.getPublishedCut() >= catchUpCut) {
            boolean isLagging = context.history().isLagging(tables.getPublishedCut(), ticksWithoutProgress)
                    || !context.cluster().isConnected();
            tables.setAvailability(isLagging ? Availability.LAGGING : Availability.CURRENT);
        }
    }

    private void startReading() {
        if (!tables.getMissingBlocks().isEmpty()) {
            List<DiskBlock> blocks = List.copyOf(tables.getMissingBlocks());
            tables.getMissingBlocks().clear();
            isReading = true;
            runRead(() -> store.loadBlocks(blocks), () -> isReading = false, loaded -> {
                installBlocks(blocks, loaded);
                // Applying at once guarantees progress, because nothing is evicted in between.
                applyAndPublish();
            });
        } else if (subscription == null && replayedFrames.isEmpty()) {
            StreamPosition position = nextPosition;
            isReading = true;
            runRead(() -> log.readNext(position), () -> isReading = false, frames -> {
                if (!replayedFrames.addAll(frames)) {
                    subscribe(position);
                }
            });
        }
    }

    private void subscribe(StreamPosition position) {
        checkpointer.finishReplay(position);
        catchUpCut = context.cluster().latestCut().number();
        subscription = context.subscriber().subscribe(streamId, position, this::listProducerNodeIds, this);
    }

    private List<Integer> listProducerNodeIds() {
        Dataflow dataflow = context.cluster().metadata().dataflows().get(definition.id());
        return dataflow == null ? List.of() : dataflow.projectorNodeIds().get(streamId.producerPartition());
    }

    /** Fills free memory after a restart, so that reads do not have to load each block. */
    private void preloadBlocks() {
        if (!isPreloading
                && !preloadSweep.isFinished(tables)
                && context.memory().canPreload()) {
            List<DiskBlock> blocks = preloadSweep.collect(tables, PRELOAD_SLICE_BLOCKS, BlockTable::findEvicted);
            isPreloading = true;
            runRead(
                    () -> store.loadBlocks(blocks),
                    () -> isPreloading = false,
                    loaded -> installBlocks(blocks, loaded));
        }
    }

    private static void installBlocks(List<DiskBlock> requested, List<LoadedBlock> loaded) {
        loaded.forEach(LoadedBlock::install);
        if (loaded.size() < requested.size()) {
            for (DiskBlock block : requested) {
                checkState(
                        !block.equals(block.table().findEvicted(block.id())),
                        "stored block %s is missing",
                        block.diskId());
            }
        }
    }

    private <T> void runRead(Callable<T> read, Runnable onFinished, Consumer<T> onSuccess) {
        context.loop()
                .runBlocking(
                        read,
                        result -> {
                            onFinished.run();
                            runGuarded(() -> onSuccess.accept(result));
                        },
                        failure -> {
                            onFinished.run();
                            runGuarded(() -> owner.onCorruption(failure));
                        });
    }

    private void runGuarded(Runnable task) {
        context.requestStep().run();
        if (tables.getAvailability() != Availability.CLOSED) {
            try {
                task.run();
            } catch (RuntimeException failure) {
                owner.onCorruption(failure);
            }
        }
    }

    private void onWriteFinished(@Nullable Exception failure) {
        runGuarded(() -> {
            if (failure != null) {
                owner.onCorruption(failure);
            }
        });
    }
}
