package io.lockstep.view.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.view.durability.FrameLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that a replica has yet to apply: first those of its log, then those of the projector's stream. */
final class FrameInput {
    /** A batch keeps a version for each of its cuts, so many cuts make the changes of a hot key expensive. */
    private static final int MAX_BATCH_FRAMES = 256;

    private final FrameLog log;
    private final ReplicaTasks tasks;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private @Nullable Subscription subscription;
    private StreamPosition endPosition;
    private long queuedBytes;
    private boolean isReadingLog;
    private boolean isLogExhausted;

    FrameInput(FrameLog log, StreamPosition position, ReplicaTasks tasks) {
        this.log = log;
        this.tasks = tasks;
        endPosition = position;
    }

    /** Returns whether all logged frames have been taken, so that {@link #followStream} is due. */
    boolean needsStream() {
        return isLogExhausted && frames.isEmpty() && subscription == null;
    }

    void followStream(Subscription stream) {
        subscription = stream;
    }

    boolean isFollowingStream() {
        return subscription != null;
    }

    /** Queues up to about {@code maxBytes}. Taking frames from the stream lets the projector send more. */
    void readAhead(long maxBytes) {
        if (subscription != null) {
            while (queuedBytes < maxBytes && subscription.peek() != null) {
                queueFrame(requireNonNull(subscription.poll()));
            }
        } else if (queuedBytes < maxBytes && !isReadingLog && !isLogExhausted) {
            StreamPosition position = endPosition;
            isReadingLog = true;
            tasks.runBlocking(() -> log.readNext(position), logged -> {
                isReadingLog = false;
                isLogExhausted = logged.isEmpty();
                logged.forEach(this::queueFrame);
            });
        }
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns false if only a new message from the projector can bring further frames. */
    boolean mayHaveMore() {
        return !frames.isEmpty() || subscription == null || subscription.peek() != null;
    }

    /** Returns whether the queue holds only the beginning of a cut whose end the stream has yet to deliver. */
    boolean awaitsEndOfCut() {
        return subscription != null && !frames.isEmpty() && frames.getFirst().cut() == endPosition.cut();
    }

    /** Removes about {@code maxBytes} of frames, or all if there are fewer. */
    List<Frame> takeFrames(long maxBytes) {
        List<Frame> batch = new ArrayList<>();
        long remainingBytes = queuedBytes - maxBytes;
        while (!frames.isEmpty() && queuedBytes > remainingBytes && batch.size() < MAX_BATCH_FRAMES) {
            batch.add(frames.removeFirst());
            queuedBytes -= batch.getLast().sizeBytes();
        }
        return batch;
    }

    void close() {
        if (subscription != null) {
            subscription.close();
        }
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
