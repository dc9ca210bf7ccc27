package io.lockstep.view.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.protocol.stream.Watermark;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.view.durability.FrameLog;
import io.lockstep.view.memory.FrameReservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that a replica has yet to apply: first those of its log, then those of the projector's stream. */
final class FrameInput {
    /** A batch keeps a version of a hot key for each of its cuts. */
    private static final int MAX_BATCH_FRAMES = 256;

    /** A frame's changes take about twice its size in the queues of the tables. */
    private static final int HEAP_BYTES_PER_FRAME_BYTE = 3;

    private static final int LOG_READ_BYTES = 512 << 10;

    private final ReplicaContext context;
    private final FrameReservation reservation;
    private final FrameLog log;
    private final ReplicaTasks tasks;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private @Nullable Subscription subscription;
    private @Nullable Cancellable memoryRequest;
    private List<Frame> takenFrames = List.of();
    private StreamPosition endPosition;
    private long lastStreamCut = Long.MAX_VALUE;
    private long queuedBytes;
    private boolean isReadingLog;
    private boolean isLogExhausted;

    FrameInput(ReplicaContext context, FrameLog log, StreamPosition position, ReplicaTasks tasks) {
        this.context = context;
        reservation = new FrameReservation(context.heap(), HEAP_BYTES_PER_FRAME_BYTE);
        this.log = log;
        this.tasks = tasks;
        endPosition = position;
    }

    /** Returns whether all logged frames have been taken, so that {@link #followStream} is due. */
    boolean needsStream() {
        return isLogExhausted && frames.isEmpty() && subscription == null;
    }

    /** Takes the frames of {@code stream} up to the end of {@code lastCut}, and then {@link #needsStream} again. */
    void followStream(Subscription stream, long lastCut) {
        subscription = stream;
        lastStreamCut = lastCut;
    }

    /** See {@link Subscription#park}. Returns null if a frame has yet to be applied. */
    @Nullable
    Watermark parkStream() {
        return subscription == null
                        || !frames.isEmpty()
                        || !takenFrames.isEmpty()
                        || subscription.hasReceivedCut(endPosition.cut())
                ? null
                : subscription.park();
    }

    void unparkStream() {
        requireNonNull(subscription).unpark();
    }

    boolean isFollowingStream() {
        return subscription != null;
    }

    /** Queues up to about {@code maxBytes}, as the heap allows. Taking frames from the stream lets the projector send more. */
    void readAhead(long maxBytes) {
        if (subscription != null) {
            while (queuedBytes < maxBytes
                    && memoryRequest == null
                    && subscription != null
                    && subscription.peek() != null) {
                Frame frame = requireNonNull(subscription.peek());
                if (reservation.tryAdd(frame)) {
                    queueStreamFrame();
                } else {
                    memoryRequest = reservation.addWhenAvailable(
                            frame, context.loop(), () -> tasks.runGuarded(this::queueStreamFrame));
                    // The other replicas release memory by logging their frames.
                    context.requestPass().run();
                }
            }
        } else if (queuedBytes < maxBytes && !isReadingLog && !isLogExhausted) {
            readLog(context.heap().frames, LOG_READ_BYTES);
        }
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns false if only a new message from the projector or released memory can bring further frames. */
    boolean mayHaveMore() {
        return !frames.isEmpty() || subscription == null || (subscription.peek() != null && memoryRequest == null);
    }

    /** Returns whether the queue holds only the beginning of a cut whose end the stream has yet to deliver. */
    boolean awaitsEndOfCut() {
        return subscription != null && !frames.isEmpty() && frames.getFirst().cut() == endPosition.cut();
    }

    /** Removes about {@code maxBytes} of frames, or all if there are fewer. They count until {@link #releaseTakenFrames}. */
    List<Frame> takeFrames(long maxBytes) {
        List<Frame> batch = new ArrayList<>();
        long remainingBytes = queuedBytes - maxBytes;
        while (!frames.isEmpty() && queuedBytes > remainingBytes && batch.size() < MAX_BATCH_FRAMES) {
            batch.add(frames.removeFirst());
            queuedBytes -= batch.getLast().sizeBytes();
        }
        takenFrames = batch;
        return batch;
    }

    void releaseTakenFrames() {
        for (int i = 0; i < takenFrames.size(); i++) {
            reservation.remove(takenFrames.get(i));
        }
        takenFrames = List.of();
    }

    void close() {
        if (subscription != null) {
            subscription.close();
        }
        if (memoryRequest != null) {
            memoryRequest.cancel();
        }
        frames.clear();
        takenFrames = List.of();
        reservation.release();
    }

    private void queueStreamFrame() {
        memoryRequest = null;
        Frame frame = requireNonNull(requireNonNull(subscription).poll());
        if (frame.cut() > lastStreamCut) {
            // The frame shows that the last cut has no changes.
            reservation.remove(frame);
            frame = new Frame(lastStreamCut, lastStreamCut, 0, true, new byte[0]);
            reservation.add(frame);
        }
        queueFrame(frame);
        if (endPosition.cut() > lastStreamCut) {
            subscription.close();
            subscription = null;
        }
    }

    private void readLog(MemoryPool pool, int maxBytes) {
        StreamPosition position = endPosition;
        isReadingLog = true;
        tasks.runBlocking(
                pool, (long) HEAP_BYTES_PER_FRAME_BYTE * maxBytes, () -> log.readNext(position, maxBytes), result -> {
                    isReadingLog = false;
                    switch (result) {
                        case FrameLog.LargeRecord(int length) -> readLog(context.heap().wideFrames, length);
                        case FrameLog.Frames(List<Frame> logged) -> {
                            isLogExhausted = logged.isEmpty();
                            logged.forEach(reservation::add);
                            logged.forEach(this::queueFrame);
                        }
                    }
                });
    }

    private void queueFrame(Frame frame) {
        checkState(
                frame.continuesFrom(endPosition),
                "frame (%s, %s) does not continue from %s",
                frame.cut(),
                frame.part(),
                endPosition);
        endPosition = frame.nextPosition();
        frames.add(frame);
        queuedBytes += frame.sizeBytes();
    }
}
