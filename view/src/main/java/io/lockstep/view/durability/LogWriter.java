package io.lockstep.view.durability;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.block.BlockWrite;
import io.lockstep.view.memory.FrameReservation;
import io.lockstep.view.memory.ViewHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Collects the applied frames of one replica, and appends them to its {@link FrameLog} off the event loop. */
final class LogWriter {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(2);
    /** Frames without changes only record progress, which lets projectors drop their own empty output. */
    private static final long IDLE_INTERVAL_NANOS = SECONDS.toNanos(20);

    private final EventLoop loop;
    private final FrameLog log;
    private final BackgroundWriter writer;
    private final ViewHeap heap;
    private final FrameReservation reservation;
    private final LongSupplier bufferBytes;
    private final Consumer<StreamPosition> onDurable;
    private List<Frame> unloggedFrames = new ArrayList<>();
    private long unloggedBytes;
    private long lastWriteNanos;
    private long fileNumber;
    private boolean isReplaying = true;
    private boolean isAppending;

    LogWriter(
            EventLoop loop,
            FrameLog log,
            BackgroundWriter writer,
            ViewHeap heap,
            LongSupplier bufferBytes,
            Consumer<StreamPosition> onDurable) {
        this.loop = loop;
        this.log = log;
        this.writer = writer;
        this.heap = heap;
        reservation = new FrameReservation(heap, 1);
        this.bufferBytes = bufferBytes;
        this.onDurable = onDurable;
        lastWriteNanos = loop.nowNanos();
    }

    boolean isFull() {
        return unloggedBytes >= bufferBytes.getAsLong();
    }

    void addFrame(Frame frame) {
        if (isReplaying) {
            return;
        }
        Frame merged = frame;
        if (!unloggedFrames.isEmpty() && isEmptyCut(unloggedFrames.getLast())) {
            Frame empty = unloggedFrames.removeLast();

            unloggedBytes -= empty.sizeBytes();
            merged = new Frame(empty.firstCut(), frame.cut(), frame.part(), frame.isLast(), frame.payload());
        }
        // An idle replica must not keep the pool from becoming empty.
        if (!isEmptyCut(merged)) {
            reservation.add(merged);
        }
        unloggedFrames.add(merged);
        unloggedBytes += merged.sizeBytes();
    }

    void finishReplay() {
        isReplaying = false;
        fileNumber = log.getUnusedFileNumber();
    }

    /** Returns a file number such that the earlier files hold only frames that have been applied by now. */
    long startNextFile() {
        return isReplaying ? 0 : ++fileNumber;
    }

    void appendIfDue() {
        boolean isIdle = unloggedFrames.size() == 1 && isEmptyCut(unloggedFrames.getFirst());
        boolean isDue = loop.nowNanos() - lastWriteNanos >= (isIdle ? IDLE_INTERVAL_NANOS : INTERVAL_NANOS)
                || unloggedBytes >= Math.min(BlockWrite.SLICE_BYTES, bufferBytes.getAsLong() / 4)
                || reservation.isContended();
        if (!isDue || unloggedFrames.isEmpty() || isAppending) {
            return;
        }
        List<Frame> frames = unloggedFrames;
        long number = fileNumber;
        unloggedFrames = new ArrayList<>();
        unloggedBytes = 0;
        lastWriteNanos = loop.nowNanos();
        isAppending = true;
        writer.reserveMemory(
                heap.logAppends,
                FrameLog.getAppendBufferBytes(frames),
                () -> writer.startWrite(
                        () -> {
                            log.append(number, frames);
                            return frames;
                        },
                        this::finishAppend));
    }

    /** Call it once the writer has closed and is not running. */
    void releaseMemory() {
        reservation.release();
        writer.releaseMemory();
    }

    private static boolean isEmptyCut(Frame frame) {
        return frame.payload().length == 0 && frame.part() == 0 && frame.isLast();
    }

    private void finishAppend(List<Frame> frames) {
        isAppending = false;
        writer.releaseMemory();
        frames.stream().filter(frame -> !isEmptyCut(frame)).forEach(reservation::remove);
        onDurable.accept(frames.getLast().nextPosition());
    }
}
