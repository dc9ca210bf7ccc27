package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.projector.output.OutputLog;
import io.lockstep.projector.output.RetentionLedger;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Writes the dirty state and the output of one stage. Between steps that is a checkpoint. Within a step that outgrows
 * memory it is a spill; spilling state removes the checkpoint record until the step ends, since the store then matches
 * no cut. A spill stops the operators while it copies the state, and a checkpoint does not.
 *
 * <p>The initial step modifies most records many times, and has no checkpoint to advance. So it defers the write-back of as many as
 * the cache can hold, and spills them in portions after its end.
 */
final class Checkpointer {
    private static final int MIN_SLICE_BYTES = 64 << 10;
    private static final int MAX_SLICE_BYTES = 512 << 10;
    private static final int SLICES_PER_CHECKPOINT = 64;
    private static final long CHECKPOINT_PAUSE_NANOS = MILLISECONDS.toNanos(1);

    /** Small spills keep each batch short, since the writes of all stages share one queue. */
    private static final long MAX_UNWRITTEN_OUTPUT_BYTES = 8 << 20;

    /** A step that has spilled less than this is not what filled the disk. */
    private static final long MIN_SPILL_LIMIT_BYTES = 128 << 20;

    /** Left for the shards' logs, which refuse writes at a quarter of this. */
    private static final long RESERVED_DISK_BYTES = 1L << 30;

    /** A rough ratio for operator state, whose entries are also overwritten by later spills. */
    private static final int HEAP_BYTES_PER_STORED_BYTE = 4;

    /** The output of a runaway join may compress to almost nothing, but still fills the memory of its view. */
    private static final int MAX_COUNTED_COMPRESSION_RATIO = 4;

    private final StageId stageId;
    private final StageState state;
    private final StageOutput output;
    private final StageServices services;
    private final Runnable wakeStage;
    private final FanOutBudget fanOuts;
    private final RetentionLedger ledger;

    /** The last cut that the view needs no longer, as far as the controller has said. */
    private long consumedCut;

    private boolean isHalfFull;
    private boolean isAheadOfView;
    private @Nullable StoreUpdate spill;
    private boolean isWriting;
    private boolean isRequested;
    private boolean isClosed;

    /** The part of the dirty state that is not due for a write, and counts against the cache instead. */
    private long deferredBytes;

    private long writingBytes;
    private long reportedPendingBytes;
    private int reportedWriteCount;
    private long spillCut;
    private long spillOutputBytes;
    private long spilledBytes;
    private long checkpointCut;
    private long writtenCheckpointCut;
    private long firstRetainedCut;
    private long firstNeededCut;

    Checkpointer(
            StageId stageId,
            StageCheckpoint checkpoint,
            StageState state,
            StageOutput output,
            FanOutBudget fanOuts,
            boolean hasViewReplicas,
            StageServices services,
            Runnable wakeStage) {
        this.fanOuts = fanOuts;
        this.stageId = stageId;
        this.state = state;
        this.output = output;
        this.services = services;
        this.wakeStage = wakeStage;
        ledger = new RetentionLedger(checkpoint.outputExtents(), services.outputRetentionBytes());
        checkpointCut = checkpoint.completedCut();
        writtenCheckpointCut = checkpointCut;
        firstRetainedCut = checkpoint.firstRetainedCut();
        firstNeededCut = firstRetainedCut;
        consumedCut = hasViewReplicas ? ReplicaProgress.NO_CUT : Long.MAX_VALUE;
        measureRetainedOutput();
    }

    /** Returns whether {@link #isAheadOfView} needs the position of the view. */
    boolean needsConsumedCut() {
        return isHalfFull && consumedCut != Long.MAX_VALUE;
    }

    /** Returns whether the view has yet to apply so much output that the stage must not produce more. */
    boolean isAheadOfView() {
        if (isAheadOfView) {
            refreshConsumedCut();
        }
        return isAheadOfView;
    }

    long writtenCheckpointCut() {
        return writtenCheckpointCut;
    }

    long getSpilledBytes(long cut) {
        return cut == spillCut ? spilledBytes : 0;
    }

    /** Requests a checkpoint at the next step boundary, which also releases the output before {@code neededCut}. */
    void request(long completedCut, long neededCut) {
        firstNeededCut = Math.max(firstNeededCut, Math.min(neededCut, completedCut + 1));
        isRequested |= completedCut > checkpointCut || firstNeededCut > firstRetainedCut;
    }

    /**
     * Does one slice of due work. Returns null if the operators may run, or else why the stage stops.
     *
     * @param currentCut the last cut of the running step, or between steps that of the completed one
     */
    Stage.@Nullable Outcome advance(long currentCut, boolean isInStep, boolean isInitialStep) {
        if (spill == null) {
            updateDeferredBytes(isInitialStep);
            boolean isStateDue = isStateDue(isInStep) || (deferredBytes > 0 && !isInitialStep && !isWriting);
            if (!isStateDue && output.unwrittenBytes() <= MAX_UNWRITTEN_OUTPUT_BYTES) {
                return null;
            }
            if (isWriting) {
                return Stage.Outcome.WAITING;
            }
            isWriting = true;
            writingBytes = sumUnwrittenBytes();
            if (isStateDue && !isInStep && deferredBytes == 0) {
                startCheckpoint(currentCut);
                return null;
            }
            spill = startSpill(currentCut);
            setDeferredBytes(Math.min(deferredBytes, state.dirtyBytes()));
            writingBytes -= sumUnwrittenBytes();
        }
        if (!state.copyWriteBack(MAX_SLICE_BYTES)) {
            return Stage.Outcome.YIELDED;
        }
        StoreUpdate update = spill;
        long minOutputBytes = spillOutputBytes / MAX_COUNTED_COMPRESSION_RATIO;
        services.writer().write(update, () -> {
            spilledBytes += Math.max(update.getLazyValueBytes(), minOutputBytes);
            onWritten();
        });
        spill = null;
        return null;
    }

    /** Brings the scheduler's totals up to date. */
    void reportPending() {
        long pendingBytes = isClosed ? 0 : writingBytes + sumUnwrittenBytes();
        int writeCount = isWriting && !isClosed ? 1 : 0;
        services.scheduler().addPending(pendingBytes - reportedPendingBytes, writeCount - reportedWriteCount);
        reportedPendingBytes = pendingBytes;
        reportedWriteCount = writeCount;
    }

    void close() {
        isClosed = true;
        setDeferredBytes(0);
        reportPending();
    }

    /** Grows the deferred part at once, and shrinks it by one spill at a time. */
    private void updateDeferredBytes(boolean isInitialStep) {
        long targetBytes = isInitialStep
                ? Math.clamp(deferredBytes + services.cache().getDeferrableBytes(), 0, state.dirtyBytes())
                : 0;
        if (targetBytes > deferredBytes) {
            setDeferredBytes(targetBytes);
        } else if (targetBytes < deferredBytes && !isWriting) {
            long keptBytes = state.dirtyBytes() - services.scheduler().getDirtyLimitBytes(true);
            setDeferredBytes(Math.clamp(keptBytes, targetBytes, deferredBytes));
        }
    }

    private void setDeferredBytes(long byteCount) {
        services.cache().addDeferredBytes(byteCount - deferredBytes);
        deferredBytes = byteCount;
    }

    private long sumUnwrittenBytes() {
        return state.dirtyBytes() - deferredBytes + output.unwrittenBytes();
    }

    private boolean isStateDue(boolean isInStep) {
        return sumUnwrittenBytes() > services.scheduler().getDirtyLimitBytes(isInStep)
                || (isRequested && !isInStep && !isWriting);
    }

    private void startCheckpoint(long completedCut) {
        StoreUpdate update = new StoreUpdate();
        writeOutput(completedCut, update);
        refreshConsumedCut();
        long previousBytes = ledger.sumRetainedBytes();
        long retainedCut = ledger.trim(firstNeededCut, consumedCut);
        update.addDeletedValueBytes(previousBytes - ledger.sumRetainedBytes());
        measureRetainedOutput();
        if (retainedCut > firstRetainedCut) {
            firstRetainedCut = retainedCut;
            output.forEachLog(log -> log.releaseBefore(retainedCut, update));
        }
        var checkpoint = new StageCheckpoint(
                completedCut,
                firstRetainedCut,
                ledger.getExtents(),
                fanOuts.getDebtRows(),
                fanOuts.isDeferring(),
                fanOuts.getRepaidMicros());
        update.put(stageId.toCheckpointKey(), StageCheckpoint.CODEC.encode(checkpoint));
        checkpointCut = completedCut;
        isRequested = false;
        long sliceBytes = Math.clamp(state.dirtyBytes() / SLICES_PER_CHECKPOINT, MIN_SLICE_BYTES, MAX_SLICE_BYTES);
        state.startWriteBack(update, Long.MAX_VALUE);
        copyCheckpoint(update, sliceBytes);
    }

    private void copyCheckpoint(StoreUpdate update, long sliceBytes) {
        if (isClosed) {
            return;
        }
        if (state.copyWriteBack(sliceBytes)) {
            services.writer().write(update, this::onWritten);
        } else {
            services.scheduler().scheduleTask(CHECKPOINT_PAUSE_NANOS, () -> copyCheckpoint(update, sliceBytes));
        }
    }

    private StoreUpdate startSpill(long currentCut) {
        long dueBytes = state.dirtyBytes() - deferredBytes;
        boolean spillsState = dueBytes > services.scheduler().getDirtyLimitBytes(true) * 3 / 4;
        spillOutputBytes = output.unwrittenBytes();
        countSpill(currentCut, spillsState ? dueBytes / HEAP_BYTES_PER_STORED_BYTE : 0);
        StoreUpdate update = new StoreUpdate();
        writeOutput(currentCut, update);
        if (spillsState) {
            update.delete(stageId.toCheckpointKey());
            isRequested = true;
            state.startWriteBack(update, dueBytes);
        }
        return update;
    }

    /** Stops a runaway join at about half of the free disk space, which the shards' logs need too. */
    private void countSpill(long currentCut, long byteCount) {
        spilledBytes = getSpilledBytes(currentCut) + byteCount;
        spillCut = currentCut;
        long usableBytes = services.usableDiskBytes().getAsLong();
        if (spilledBytes > Math.max(usableBytes - RESERVED_DISK_BYTES, MIN_SPILL_LIMIT_BYTES)) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "cut %d has produced %d bytes, and only %d bytes of disk space remain"
                            .formatted(currentCut, spilledBytes, usableBytes));
        }
    }

    private void writeOutput(long lastCut, StoreUpdate update) {
        ledger.add(lastCut, output.unwrittenBytes());
        output.writeSegments(update);
        measureRetainedOutput();
    }

    private void refreshConsumedCut() {
        long reportedCut =
                services.cluster().viewBacklog().consumedCuts().getOrDefault(stageId.dataflowId(), consumedCut);
        if (reportedCut > consumedCut) {
            consumedCut = reportedCut;
            measureRetainedOutput();
        }
    }

    private void measureRetainedOutput() {
        isHalfFull = ledger.isHalfFullAfter(Long.MIN_VALUE);
        isAheadOfView = isHalfFull && ledger.isHalfFullAfter(consumedCut);
    }

    private void onWritten() {
        if (isClosed) {
            return;
        }
        state.finishWriteBack();
        output.forEachLog(OutputLog::onWritten);
        writtenCheckpointCut = checkpointCut;
        isWriting = false;
        writingBytes = 0;
        reportPending();
        wakeStage.run();
    }
}
