package io.lockstep.view.durability;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.block.BlockStore;
import io.lockstep.view.memory.ViewHeap;
import io.lockstep.view.table.IndexTables;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the applied frames of one replica durable: it logs them continuously, and replaces the log with a checkpoint
 * when that is worth its cost. A checkpoint is paced, so that it does not delay the fsync of the Raft log. See
 * journal/design/background-storage.md.
 */
public final class Checkpointer {
    /** Bounds the replay time after a crash. */
    private static final long MAX_LOG_BYTES = 128L << 20;
    /**
     * The log of so short a time may exceed that size. A load or a build changes most chunks of an index within seconds, and
     * would otherwise store a whole chunk for each row.
     */
    private static final long MIN_LOG_NANOS = SECONDS.toNanos(60);

    /** A checkpoint waits until it writes at most this many bytes for each byte of the log that it replaces. */
    private static final int MAX_WRITE_AMPLIFICATION = 2;

    private static final int MANIFEST_COST_PER_BLOCK = 64;
    /** The pause after each slice of 1 MiB, unless something waits for the checkpoint. */
    private static final long SLICE_PAUSE_NANOS = MILLISECONDS.toNanos(30);

    private final EventLoop loop;
    private final ViewHeap heap;
    private final Runnable onMemoryReserved;
    private final BlockStore store;
    private final FrameLog log;
    private final IndexTables tables;
    private final LongSupplier bufferBytes;
    private final BackgroundWriter logAppends;
    private final BackgroundWriter checkpointSlices;
    private final LogWriter logWriter;
    private long bytesSinceCheckpoint;
    private long checkpointStartNanos;
    private long nextDiskId;
    private StreamPosition checkpointPosition;
    private StreamPosition durablePosition;
    private CheckpointWrite.Phase phase = CheckpointWrite.Phase.FINISHED;
    private boolean hasCapturedBlocks;
    private boolean isCheckpointRequested;
    private boolean isAwaited;
    private boolean isMemoryRequested;

    /**
     * Continues from {@code checkpoint}.
     *
     * @param bufferBytes the most frames to hold in memory while a write is in progress
     * @param onWriteFinished follows each write, and receives a failure if the stored state cannot be used any more
     */
    public Checkpointer(
            EventLoop loop,
            ViewHeap heap,
            BlockStore store,
            FrameLog log,
            IndexTables tables,
            Checkpoint checkpoint,
            LongSupplier bufferBytes,
            Consumer<@Nullable Exception> onWriteFinished) {
        this.loop = loop;
        this.heap = heap;
        onMemoryReserved = () -> onWriteFinished.accept(null);
        this.store = store;
        this.log = log;
        this.tables = tables;
        this.bufferBytes = bufferBytes;
        checkpointStartNanos = loop.nowNanos();
        nextDiskId = checkpoint.nextDiskId();
        checkpointPosition = checkpoint.position();
        durablePosition = checkpoint.position();
        logAppends = new BackgroundWriter(loop, onWriteFinished);
        checkpointSlices = new BackgroundWriter(loop, onWriteFinished);
        logWriter = new LogWriter(loop, log, logAppends, heap, bufferBytes, this::advanceDurablePosition);
    }

    public StreamPosition getCheckpointPosition() {
        return checkpointPosition;
    }

    /** Returns where the replica would resume after a crash. */
    public StreamPosition getDurablePosition() {
        return durablePosition;
    }

    /** Returns whether a checkpoint is making progress toward blocks that can be evicted. */
    public boolean isWriting() {
        return hasCapturedBlocks && !checkpointSlices.isFailing();
    }

    /** Returns whether another thread is using the files or the captured blocks. */
    public boolean isUsingDisk() {
        return logAppends.isRunning() || checkpointSlices.isRunning();
    }

    public boolean isFull() {
        return logWriter.isFull();
    }

    public void requestCheckpoint() {
        isCheckpointRequested = true;
    }

    public void addFrame(Frame frame) {
        bytesSinceCheckpoint += frame.payload().length == 0 ? 0 : frame.sizeBytes();
        logWriter.addFrame(frame);
    }

    /** Records that the log ends at {@code position}, and that later frames are new. */
    public void finishReplay(StreamPosition position) {
        logWriter.finishReplay();
        advanceDurablePosition(position);
    }

    /**
     * Starts the writes that are due. No other method uses the tables, which with their pending changes reflect
     * exactly the frames before {@code position}.
     */
    public void writeIfDue(StreamPosition position, boolean isMemoryShort) {
        logWriter.appendIfDue();
        if (hasCapturedBlocks && phase != CheckpointWrite.Phase.WRITING) {
            hasCapturedBlocks = false;
            tables.listTables().forEach(table -> table.getBlocks().finishCheckpoint());
        }
        boolean isDue = isCheckpointRequested || isLogTooLong();
        isAwaited = isMemoryShort
                || (isDue && phase != CheckpointWrite.Phase.FINISHED)
                || (checkpointSlices.hasMemory() && heap.checkpoints.hasWaiters());
        // A compaction frees no memory, unless the next checkpoint waits for it.
        checkpointSlices.setUrgent(isMemoryShort && (isDue || phase != CheckpointWrite.Phase.COMPACTING));
        if (isMemoryRequested && checkpointSlices.hasMemory()) {
            isMemoryRequested = false;
            startCheckpoint(position);
        } else if (isDue && !isMemoryRequested && phase == CheckpointWrite.Phase.FINISHED) {
            isMemoryRequested = true;
            checkpointSlices.reserveMemory(
                    heap.checkpoints, CheckpointWrite.estimateHeapBytes(tables), onMemoryReserved);
        }
    }

    /** Starts no further write. */
    public void close() {
        logAppends.close();
        checkpointSlices.close();
    }

    /** Call it after {@link #close}, once no thread {@link #isUsingDisk uses the disk}. */
    public void releaseMemory() {
        logWriter.releaseMemory();
        checkpointSlices.releaseMemory();
    }

    private boolean isLogTooLong() {
        if (bytesSinceCheckpoint < bufferBytes.getAsLong() / 4) {
            return false;
        }
        long checkpointCost = tables.sumOverBlockTables(
                blocks -> blocks.getDirtyBytes() + (long) MANIFEST_COST_PER_BLOCK * blocks.getIdLimit());
        return bytesSinceCheckpoint >= checkpointCost / MAX_WRITE_AMPLIFICATION
                || (bytesSinceCheckpoint >= MAX_LOG_BYTES && loop.nowNanos() - checkpointStartNanos >= MIN_LOG_NANOS);
    }

    private void startCheckpoint(StreamPosition position) {
        var write = new CheckpointWrite(store, tables, position, nextDiskId);
        nextDiskId = write.getNextDiskId();
        phase = CheckpointWrite.Phase.WRITING;
        hasCapturedBlocks = true;
        isCheckpointRequested = false;
        bytesSinceCheckpoint = 0;
        checkpointStartNanos = loop.nowNanos();
        startSlice(write, logWriter.startNextFile());
    }

    private void startSlice(CheckpointWrite write, long firstNeededLogNumber) {
        checkpointSlices.startWrite(
                () -> {
                    CheckpointWrite.Phase reached = write.writeSlice();
                    if (reached == CheckpointWrite.Phase.FINISHED) {
                        log.deleteBefore(firstNeededLogNumber);
                    }
                    return reached;
                },
                reached -> {
                    phase = reached;
                    if (reached != CheckpointWrite.Phase.WRITING) {
                        checkpointPosition = write.getPosition();
                        advanceDurablePosition(checkpointPosition);
                        checkpointSlices.releaseMemory();
                    }
                    if (reached != CheckpointWrite.Phase.FINISHED) {
                        loop.schedule(isAwaited ? 0 : SLICE_PAUSE_NANOS, () -> startSlice(write, firstNeededLogNumber));
                    }
                });
    }

    private void advanceDurablePosition(StreamPosition position) {
        durablePosition = Comparators.max(durablePosition, position);
    }
}
