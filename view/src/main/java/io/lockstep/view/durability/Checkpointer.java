package io.lockstep.view.durability;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.EventLoop;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.TableManifest;
import io.lockstep.view.table.VersionedTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the applied frames of one replica durable, with one write at a time off the event loop. */
public final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(2);
    /** Bounds the replay time after a crash. */
    private static final long MAX_LOG_BYTES = 128L << 20;
    /** A checkpoint waits until it writes at most this many bytes for each byte of the log that it replaces. */
    private static final int MAX_WRITE_AMPLIFICATION = 2;

    private static final int MANIFEST_COST_PER_BLOCK = 64;

    private final EventLoop loop;
    private final Arena arena;
    private final CheckpointStore store;
    private final FrameLog log;
    private final IndexTables tables;
    private final long bufferBytes;
    private final Consumer<@Nullable Exception> onWriteFinished;
    private List<Frame> unloggedFrames = new ArrayList<>();
    private long unloggedBytes;
    private long bytesSinceCheckpoint;
    private long lastWriteNanos;
    private long nextDiskId;
    private StreamPosition checkpointPosition;
    private StreamPosition durablePosition;
    private boolean isReplaying = true;
    private boolean isCheckpointRequested;
    private boolean isWriting;
    private @Nullable Runnable retry;

    /**
     * Continues from {@code checkpoint}.
     *
     * @param bufferBytes the most frames to hold in memory while a write is in progress
     * @param onWriteFinished receives the failure, if any, of each write
     */
    public Checkpointer(
            EventLoop loop,
            Arena arena,
            CheckpointStore store,
            FrameLog log,
            IndexTables tables,
            Checkpoint checkpoint,
            long bufferBytes,
            Consumer<@Nullable Exception> onWriteFinished) {
        this.loop = loop;
        this.arena = arena;
        this.store = store;
        this.log = log;
        this.tables = tables;
        this.bufferBytes = bufferBytes;
        this.onWriteFinished = onWriteFinished;
        nextDiskId = checkpoint.nextDiskId();
        checkpointPosition = checkpoint.position();
        durablePosition = checkpoint.position();
        lastWriteNanos = loop.nowNanos();
    }

    public StreamPosition getCheckpointPosition() {
        return checkpointPosition;
    }

    /** Returns where the replica would resume after a crash. */
    public StreamPosition getDurablePosition() {
        return durablePosition;
    }

    public boolean isWriting() {
        return isWriting;
    }

    public boolean isFull() {
        return unloggedBytes >= bufferBytes;
    }

    public void requestCheckpoint() {
        isCheckpointRequested = true;
    }

    public void addFrame(Frame frame) {
        bytesSinceCheckpoint += frame.sizeBytes();
        if (!isReplaying) {
            unloggedFrames.add(frame);
            unloggedBytes += frame.sizeBytes();
        }
    }

    /** Records that the log ends at {@code position}, and that later frames are new. */
    public void finishReplay(StreamPosition position) {
        isReplaying = false;
        advanceDurablePosition(position);
    }

    /** Starts a write if one is due. The tables reflect exactly the frames before {@code position}. */
    public void writeIfDue(StreamPosition position) {
        boolean isIntervalOver = loop.nowNanos() - lastWriteNanos >= LOG_INTERVAL_NANOS;
        if (isWriting || !(isIntervalOver || isCheckpointRequested || unloggedBytes >= bufferBytes / 4)) {
            return;
        }
        if (retry != null) {
            if (isIntervalOver) {
                retry.run();
            }
        } else if (isCheckpointRequested || isLogTooLong()) {
            writeCheckpoint(position);
        } else if (!unloggedFrames.isEmpty()) {
            List<Frame> frames = takeUnloggedFrames();
            startWrite(() -> log.append(frames), () -> advanceDurablePosition(position));
        }
    }

    private boolean isLogTooLong() {
        long checkpointCost = tables.sumOverBlockTables(
                blocks -> blocks.getDirtyBytes() + (long) MANIFEST_COST_PER_BLOCK * blocks.getIdLimit());
        return bytesSinceCheckpoint
                >= Math.min(MAX_LOG_BYTES, Math.max(bufferBytes, checkpointCost / MAX_WRITE_AMPLIFICATION));
    }

    private void writeCheckpoint(StreamPosition position) {
        List<BlockTable.Capture> captures = new ArrayList<>();
        List<Supplier<TableManifest>> manifests = new ArrayList<>();
        for (VersionedTable table : tables.listTables()) {
            BlockTable.Capture capture = table.getBlocks().captureCheckpoint(nextDiskId);
            Function<long[], TableManifest> buildManifest = table.captureManifest();
            nextDiskId += capture.dirtyAddresses().length;
            captures.add(capture);
            manifests.add(() -> buildManifest.apply(capture.diskIds()));
        }
        isCheckpointRequested = false;
        bytesSinceCheckpoint = 0;
        takeUnloggedFrames();
        long endDiskId = nextDiskId;
        boolean coversLog = !isReplaying;
        startWrite(
                () -> {
                    store.write(
                            new Checkpoint(
                                    Checkpoint.FORMAT_VERSION,
                                    position,
                                    endDiskId,
                                    manifests.stream().map(Supplier::get).toList()),
                            captures,
                            arena);
                    if (coversLog) {
                        log.delete();
                    }
                },
                () -> {
                    tables.listTables().forEach(table -> table.getBlocks().finishCheckpoint());
                    checkpointPosition = position;
                    advanceDurablePosition(position);
                });
    }

    private void advanceDurablePosition(StreamPosition position) {
        durablePosition = Comparators.max(durablePosition, position);
    }

    private List<Frame> takeUnloggedFrames() {
        List<Frame> frames = unloggedFrames;
        unloggedFrames = new ArrayList<>();
        unloggedBytes = 0;
        return frames;
    }

    private interface Write {
        void run() throws IOException;
    }

    private void startWrite(Write write, Runnable onSuccess) {
        isWriting = true;
        retry = null;
        lastWriteNanos = loop.nowNanos();
        loop.runInBackground(
                () -> {
                    write.run();
                    return true;
                },
                _ -> {
                    isWriting = false;
                    onSuccess.run();
                    onWriteFinished.accept(null);
                },
                failure -> {
                    LOG.warn("Cannot write view state; retrying: {}", failure.toString());
                    isWriting = false;
                    retry = () -> startWrite(write, onSuccess);
                    onWriteFinished.accept(failure);
                });
    }
}
