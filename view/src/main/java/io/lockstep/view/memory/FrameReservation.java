package io.lockstep.view.memory;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryReservation;

/** The heap that some frames of one replica hold in {@link ViewHeap#frames} and {@link ViewHeap#wideFrames}. */
public final class FrameReservation {
    /** A producer exceeds its target size by one change, so a larger frame has a wide row. */
    private static final int MAX_NARROW_FRAME_BYTES = 2 * Frame.TARGET_PAYLOAD_BYTES;

    private final ViewHeap heap;
    private final MemoryReservation narrow;
    private final MemoryReservation wide;
    private final int narrowFactor;

    /** Counts each byte of a narrow frame {@code narrowFactor} times. */
    public FrameReservation(ViewHeap heap, int narrowFactor) {
        this.heap = heap;
        this.narrowFactor = narrowFactor;
        narrow = heap.frames.createReservation();
        wide = heap.wideFrames.createReservation();
    }

    public static boolean isWide(Frame frame) {
        return frame.sizeBytes() > MAX_NARROW_FRAME_BYTES;
    }

    public boolean tryAdd(Frame frame) {
        return getReservation(frame).tryGrow(getCostBytes(frame));
    }

    /** Counts {@code frame} even beyond the capacity of its pool. */
    public void add(Frame frame) {
        getReservation(frame).forceGrow(getCostBytes(frame));
    }

    /** Waits until {@code frame} fits, counts it, and runs {@code onAdded}. */
    public Cancellable addWhenAvailable(Frame frame, EventLoop loop, Runnable onAdded) {
        return (isWide(frame) ? heap.wideFrames : heap.frames)
                .reserveWhenAvailable(getCostBytes(frame), loop, granted -> {
                    add(frame);
                    granted.release();
                    onAdded.run();
                });
    }

    public void remove(Frame frame) {
        getReservation(frame).shrink(getCostBytes(frame));
    }

    /** Returns whether other frames may be waiting for these. */
    public boolean isContended() {
        return wide.getReservedBytes() > 0 || (narrow.getReservedBytes() > 0 && heap.frames.hasWaiters());
    }

    public void release() {
        narrow.release();
        wide.release();
    }

    private MemoryReservation getReservation(Frame frame) {
        return isWide(frame) ? wide : narrow;
    }

    private long getCostBytes(Frame frame) {
        return (long) frame.sizeBytes() * (isWide(frame) ? 1 : narrowFactor);
    }
}
